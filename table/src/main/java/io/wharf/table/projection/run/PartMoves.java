package io.wharf.table.projection.run;

import com.google.common.collect.Lists;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.ProjectionShape;
import io.wharf.table.proto.ProjectionPart;
import io.wharf.table.proto.ProjectionPartMove;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.write.UploadScope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Appends the parts of a run whose keys follow those of a larger run to that one, without rewriting them. So rows that arrive in key order
 * leave the hierarchy of merges, and only late and updated ones continue in it. See journal/parallel-maintenance.md.
 */
public record PartMoves(UploadScope scope, ProjectionShape shape) {
    /** The parts of a run with the entries of fewer data files would need too many descriptors. */
    private static final long MIN_SOURCE_FILE_COUNT = 128;

    /** The parts of {@code source} from {@code startIndex} to before {@code endIndex} go to the end of {@code target}, or to a new run. */
    public record Move(
            ProjectionRunRecord source,
            int startIndex,
            int endIndex,
            @Nullable ProjectionRunRecord target) {
        public List<Long> listRunIds() {
            return target == null ? List.of(source.getId()) : List.of(source.getId(), target.getId());
        }
    }

    /** Returns a move among {@code idleRuns}, which are in no merge. It reads nothing. */
    public Optional<Move> chooseMove(List<ProjectionRunRecord> idleRuns) {
        long minEntryCount =
                MIN_SOURCE_FILE_COUNT * scope.storage().getOptions().fileRowCount();
        List<ProjectionRunRecord> runs = idleRuns.stream()
                .filter(run -> RunRecords.countEntries(run) >= minEntryCount)
                .sorted(Comparator.<ProjectionRunRecord>comparingLong(RunRecords::countEntries)
                        .reversed())
                .toList();
        return runs.stream()
                .skip(1)
                .flatMap(source -> findMove(source, runs.getFirst()).stream())
                .findFirst();
    }

    /** A run's last part has its NULL and future times, which would precede no later part. So that of the source stays, and that of the target leaves. */
    private Optional<Move> findMove(ProjectionRunRecord source, ProjectionRunRecord target) {
        int endIndex = source.getPartsCount() - 1;
        int lastTargetIndex = target.getPartsCount() - 1;
        int startIndex = findFirstFollowingPart(source, target, lastTargetIndex);
        if (startIndex < endIndex) {
            return Optional.of(new Move(source, startIndex, endIndex, target));
        }
        return lastTargetIndex > 0
                        && findFirstFollowingPart(source, target, lastTargetIndex - 1) < endIndex - 1
                        && isMovable(target.getParts(lastTargetIndex), target)
                ? Optional.of(new Move(target, lastTargetIndex, lastTargetIndex + 1, null))
                : Optional.empty();
    }

    /** Returns the index from which the parts of {@code source}, but for its last, can follow the part of {@code target} at {@code targetIndex}. */
    private int findFirstFollowingPart(ProjectionRunRecord source, ProjectionRunRecord target, int targetIndex) {
        RunLayout layout = new RunLayout(shape);
        RowBatch targetKeys = new Part(target.getParts(targetIndex), 0, null).getKeyBounds(layout);
        int index = source.getPartsCount() - 1;
        while (index > 0) {
            ProjectionPart part = source.getParts(index - 1);
            if (!isMovable(part, source)
                    || !isMovable(part, target)
                    || layout.compareKeys(targetKeys, 1, new Part(part, 0, null).getKeyBounds(layout), 0) >= 0) {
                break;
            }
            index--;
        }
        return index;
    }

    /** Returns whether all entries of {@code part} count in {@code run}. */
    private static boolean isMovable(ProjectionPart part, ProjectionRunRecord run) {
        return part.getFirstOrdinal() == 0 && part.getMinTime() >= RunRecords.getTimeFloor(run);
    }

    /** Uploads the spans that the parts get in their new run. */
    public ProjectionPartMove writeMove(Move move) {
        ProjectionPartMove.Builder edit = ProjectionPartMove.newBuilder()
                .setSourceId(move.source.getId())
                .setStartIndex(move.startIndex)
                .setOutputId(RunMergePolicy.createRunId());
        if (move.target != null) {
            edit.setTargetId(move.target.getId()).setTargetEntryCount(RunRecords.countEntries(move.target));
        }
        return edit.addAllParts(SpanWriter.addSpans(
                        new PartUploader(scope, new RunLayout(shape), RunOptions.DEFAULT, _ -> {}),
                        move.target == null ? List.of() : move.target.getPartsList(),
                        move.source.getPartsList().subList(move.startIndex, move.endIndex).stream()
                                .map(part -> part.toBuilder().clearSpans().build())
                                .toList()))
                .build();
    }

    /** Returns {@code runs} after {@code move}, or empty if its parts or its target have changed. */
    public static Optional<List<ProjectionRunRecord>> applyMove(
            List<ProjectionRunRecord> runs, ProjectionPartMove move) {
        ProjectionRunRecord source =
                RunRecords.findRun(runs, move.getSourceId()).orElse(null);
        ProjectionRunRecord target = move.hasTargetId()
                ? RunRecords.findRun(runs, move.getTargetId()).orElse(null)
                : ProjectionRunRecord.getDefaultInstance();
        int endIndex = move.getStartIndex() + move.getPartsCount();
        if (source == null
                || target == null
                || endIndex > source.getPartsCount()
                || RunRecords.countEntries(target) != move.getTargetEntryCount()) {
            return Optional.empty();
        }
        List<ProjectionPart> remainingParts = new ArrayList<>(source.getPartsList());
        List<ProjectionPart> movedParts = remainingParts.subList(move.getStartIndex(), endIndex);
        if (!movedParts.stream().allMatch(part -> isMovable(part, source) && isMovable(part, target))
                || !Lists.transform(movedParts, ProjectionPart::getObject)
                        .equals(Lists.transform(move.getPartsList(), ProjectionPart::getObject))) {
            return Optional.empty();
        }
        movedParts.clear();
        List<ProjectionRunRecord> newRuns = new ArrayList<>(runs);
        newRuns.removeIf(run -> run.getId() == source.getId() || (move.hasTargetId() && run.getId() == target.getId()));
        if (!remainingParts.isEmpty()) {
            newRuns.add(
                    source.toBuilder().clearParts().addAllParts(remainingParts).build());
        }
        newRuns.add(target.toBuilder()
                .setId(move.getOutputId())
                .addAllParts(move.getPartsList())
                .build());
        return Optional.of(newRuns);
    }
}
