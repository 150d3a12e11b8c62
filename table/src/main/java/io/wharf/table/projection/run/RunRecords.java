package io.wharf.table.projection.run;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Lists;
import io.wharf.table.merge.MergeShares;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.ProjectionMergeShare;
import io.wharf.table.proto.ProjectionMergeStep;
import io.wharf.table.proto.ProjectionPart;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.proto.ProjectionSpan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Deterministic functions of the descriptors of stored runs. None of them reads storage. */
public final class RunRecords {
    private static final int MIN_CACHED_PART_COUNT = 256;

    /** By the identity of a long run. The merge policy counts each run several times for each commit. */
    private static final LoadingCache<ProjectionRunRecord, Long> ENTRY_COUNTS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(RunRecords::sumEntries);

    private RunRecords() {}

    public static List<ObjectReference> listObjects(ProjectionRunRecord run) {
        return run.getSharesCount() == 0
                ? listObjects(run.getPartsList())
                : listObjects(Stream.concat(run.getPartsList().stream(), listStagedParts(run).stream())
                        .toList());
    }

    /** Returns the objects that {@code step} adds. */
    public static List<ObjectReference> listObjects(ProjectionMergeStep step) {
        return step.getJoinsShares()
                ? listSpanObjects(step.getOutputPartsList())
                : listObjects(step.getOutputPartsList());
    }

    public static List<ObjectReference> listSpanObjects(List<ProjectionPart> parts) {
        return parts.stream()
                .flatMap(part -> part.getSpansList().stream())
                .map(ProjectionSpan::getObject)
                .distinct()
                .toList();
    }

    static List<ProjectionPart> listStagedParts(ProjectionRunRecord run) {
        return run.getSharesList().stream()
                .flatMap(share -> share.getStep().getOutputPartsList().stream())
                .toList();
    }

    public static MergeShares getShares(ProjectionRunRecord run) {
        return new MergeShares(Lists.transform(run.getSharesList(), ProjectionMergeShare::getHeader));
    }

    /** Returns {@code runs} with {@code share} staged, or empty if an input has changed, or if the output does not accept it. */
    public static Optional<List<ProjectionRunRecord>> stageShare(
            List<ProjectionRunRecord> runs, ProjectionMergeShare share) {
        return findRun(runs, share.getStep().getOutputId())
                .filter(output -> getShares(output).acceptsShare(share.getHeader())
                        && applyStep(runs, share.getStep()).isPresent())
                .map(output -> {
                    List<ProjectionMergeShare> shares = new ArrayList<>(output.getSharesList());
                    shares.add(share);
                    shares.sort(
                            Comparator.comparingInt(other -> other.getHeader().getNumber()));
                    List<ProjectionRunRecord> newRuns = new ArrayList<>(runs);
                    newRuns.set(
                            runs.indexOf(output),
                            output.toBuilder()
                                    .clearShares()
                                    .addAllShares(shares)
                                    .build());
                    return newRuns;
                });
    }

    public static boolean hasShares(List<ProjectionRunRecord> runs, long runId) {
        return findRun(runs, runId).filter(run -> run.getSharesCount() > 0).isPresent();
    }

    public static Optional<ProjectionRunRecord> findRun(List<ProjectionRunRecord> runs, long runId) {
        return runs.stream().filter(run -> run.getId() == runId).findFirst();
    }

    /** Parts that are no longer staged may have been collected. */
    private static boolean areOutputPartsStaged(List<ProjectionRunRecord> runs, ProjectionMergeStep step) {
        return findRun(runs, step.getOutputId())
                .filter(output -> Lists.transform(listStagedParts(output), ProjectionPart::getObject)
                        .equals(Lists.transform(step.getOutputPartsList(), ProjectionPart::getObject)))
                .isPresent();
    }

    private static List<ObjectReference> listObjects(List<ProjectionPart> parts) {
        return parts.stream()
                .flatMap(part -> Stream.concat(
                        Stream.of(part.getObject()),
                        part.getSpansList().stream().map(ProjectionSpan::getObject)))
                .distinct()
                .toList();
    }

    /** Returns the number of entries, with those below the time floor that are still stored. */
    public static long countEntries(ProjectionRunRecord run) {
        return run.getPartsCount() < MIN_CACHED_PART_COUNT ? sumEntries(run) : ENTRY_COUNTS.get(run);
    }

    private static long sumEntries(ProjectionRunRecord run) {
        return run.getPartsList().stream().mapToLong(RunRecords::countEntries).sum();
    }

    static int countEntries(ProjectionPart part) {
        return part.getEntryCount() - part.getFirstOrdinal();
    }

    /** Returns those of {@code runs} that keep a part, without the entries whose time is before {@code time}, and without staged shares, which may have some. */
    public static List<ProjectionRunRecord> dropEntriesBefore(List<ProjectionRunRecord> runs, long time) {
        return runs.stream()
                .map(run -> run.getSharesCount() == 0
                        ? run
                        : run.toBuilder().clearShares().build())
                .flatMap(run -> dropEntriesBefore(run, time).stream())
                .toList();
    }

    /** Returns {@code run} without the entries whose time is before {@code time}, or empty if no part remains. NULL times remain. */
    public static Optional<ProjectionRunRecord> dropEntriesBefore(ProjectionRunRecord run, long time) {
        if (run.getPartsList().stream().allMatch(part -> part.getMinTime() >= time)) {
            return Optional.of(run);
        }
        List<ProjectionPart> parts = run.getPartsList().stream()
                .filter(part -> part.getHasNullTimes() || part.getMaxTime() >= time)
                .toList();
        return parts.isEmpty()
                ? Optional.empty()
                : Optional.of(run.toBuilder()
                        .clearParts()
                        .addAllParts(parts)
                        .setTimeFloor(Math.max(time, getTimeFloor(run)))
                        .build());
    }

    /**
     * Returns {@code runs} after {@code step}, or empty if one of its inputs has changed since it was planned. The sum of the entries
     * stays the same. Unchanged records keep their identity, and runs without entries are removed.
     */
    public static Optional<List<ProjectionRunRecord>> applyStep(
            List<ProjectionRunRecord> runs, ProjectionMergeStep step) {
        if (step.getJoinsShares() && !areOutputPartsStaged(runs, step)) {
            return Optional.empty();
        }
        Map<Long, ProjectionRunRecord> runsById = new LinkedHashMap<>();
        runs.forEach(run -> runsById.put(run.getId(), run));
        List<Long> remainingInputIds = new ArrayList<>();
        for (ProjectionMergeStep.Input input : step.getInputsList()) {
            ProjectionRunRecord run = runsById.get(input.getId());
            if (run == null
                    || countEntries(run) != input.getEntryCount()
                    || getTimeFloor(run) != (input.hasTimeFloor() ? input.getTimeFloor() : Long.MIN_VALUE)) {
                return Optional.empty();
            }
            if (input.getMovedEntryCount() == input.getEntryCount()) {
                runsById.remove(input.getId());
            } else {
                runsById.put(input.getId(), sliceRun(run, input.getMovedEntryCount(), input.getEntryCount()));
                remainingInputIds.add(input.getId());
            }
        }
        ProjectionRunRecord output =
                runsById.getOrDefault(step.getOutputId(), ProjectionRunRecord.getDefaultInstance()).toBuilder()
                        .setId(step.getOutputId())
                        .addAllParts(step.getOutputPartsList())
                        .clearShares()
                        .clearInputIds()
                        .addAllInputIds(remainingInputIds)
                        .build();
        if (output.getPartsCount() > 0) {
            runsById.put(output.getId(), output);
        }
        return Optional.of(List.copyOf(runsById.values()));
    }

    /** Returns a new run, unless there are no {@code parts}. */
    static Optional<ProjectionRunRecord> createRun(List<ProjectionPart> parts) {
        return parts.isEmpty()
                ? Optional.empty()
                : Optional.of(ProjectionRunRecord.newBuilder()
                        .setId(RunMergePolicy.createRunId())
                        .addAllParts(parts)
                        .build());
    }

    static long getTimeFloor(ProjectionRunRecord run) {
        return run.hasTimeFloor() ? run.getTimeFloor() : Long.MIN_VALUE;
    }

    /** Returns the parts of {@code run} that hold its entries from index {@code start} to before {@code end}, without earlier entries. */
    static ProjectionRunRecord sliceRun(ProjectionRunRecord run, long start, long end) {
        ProjectionRunRecord.Builder slice = run.toBuilder().clearParts();
        long partStart = 0;
        for (ProjectionPart part : run.getPartsList()) {
            long partEnd = partStart + countEntries(part);
            if (partEnd > start && partStart < end) {
                slice.addParts(
                        partStart >= start
                                ? part
                                : part.toBuilder()
                                        .setFirstOrdinal(part.getFirstOrdinal() + (int) (start - partStart))
                                        .build());
            }
            partStart = partEnd;
        }
        return slice.build();
    }
}
