package io.wharf.table.index;

import io.wharf.table.TableSnapshot;
import io.wharf.table.merge.MergeShares;
import io.wharf.table.merge.MergeStep;
import io.wharf.table.merge.WorkShare;
import io.wharf.table.proto.IndexEdit;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.run.KeySpan;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import io.wharf.table.write.Changes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The merges of the runs of one index in one state. Any number of them can run at once, on any nodes. */
public final class IndexMerges {
    /**
     * Names a merge in later states too.
     *
     * @param entryCount about how many entries its output will have
     * @param isStarted whether a step has committed. The last of {@code runIds} is then the output
     */
    public record Merge(List<Long> runIds, long entryCount, boolean isStarted) {}

    /** A run with this share of entries of deleted rows is rewritten. That costs at most four entries for each one that it drops. */
    private static final double MAX_DEAD_FRACTION = 0.25;

    private static final double NEGLIGIBLE_DEAD_FRACTION = 0.02;
    private static final int LARGE_MERGE_FILE_COUNT = 4;
    private static final int SAMPLED_PART_COUNT = 8;
    private static final int ENTRIES_PER_SAMPLE = 128;

    private final DatabaseState state;
    private final long tableId;
    private final StoredIndex index;
    private final SegmentTree tree;
    private final boolean expectsRuns;

    IndexMerges(DatabaseState state, long tableId, StoredIndex index, boolean expectsRuns) {
        this.state = state;
        this.tableId = tableId;
        this.index = index;
        this.tree = state.getTableState(tableId).getTree();
        this.expectsRuns = expectsRuns;
    }

    /** Returns the merges that can start beside {@code runningMerges}, the most urgent first. They include those of {@link #sampleStaleRuns}. */
    public List<Merge> chooseMerges(List<Merge> runningMerges, Set<Long> staleRunIds) {
        return MergePolicy.chooseMerges(index, tree.getRowCount(), runningMerges, staleRunIds, expectsRuns).stream()
                .map(merge -> new Merge(merge.listRunIds(), merge.countAllEntries(), merge.output() != null))
                .toList();
    }

    /**
     * Returns the next step of {@code work}'s node. Returns empty if {@code merge} has ended, or if another has taken one of its runs.
     *
     * @param liveRows serves all steps of {@code merge}
     */
    public Optional<MergeStep> findStep(Merge merge, WorkShare work, LiveRowFilter liveRows) {
        Set<Long> runIds = Set.copyOf(merge.runIds());
        for (RunMerge unfinished : MergePolicy.listUnfinishedMerges(index)) {
            if (unfinished.listRunIds().stream().anyMatch(runIds::contains)) {
                return unfinished.inputs().stream().allMatch(input -> runIds.contains(input.getId()))
                        ? Optional.of(createStep(unfinished, work, liveRows))
                        : Optional.empty();
            }
        }
        Map<Long, IndexRun> runsById = index.mapRunsById();
        return merge.isStarted() || !runsById.keySet().containsAll(runIds)
                ? Optional.empty()
                : Optional.of(createStep(
                        new RunMerge(merge.runIds().stream().map(runsById::get).toList(), null), work, liveRows));
    }

    /** Returns whether all nodes of the group take part in {@code merge}. */
    public boolean isDivided(Merge merge) {
        return merge.isStarted() && state.getStorage().isMergeDivisible(merge.entryCount());
    }

    private MergeStep createStep(RunMerge merge, WorkShare work, LiveRowFilter liveRows) {
        boolean isDivided =
                merge.getShares().countShares(work) > 1 && state.getStorage().isMergeDivisible(merge.countAllEntries());
        Optional<Function<RunMerge.Writer, IndexEdit.Builder>> writeEdit;
        if (!isDivided) {
            writeEdit = Optional.of(writer -> merge.writeStep(writer, MergeShares.TASKS_PER_SHARE));
        } else if (merge.output() == null) {
            writeEdit = Optional.of(writer -> merge.writeStep(writer, MergeShares.FIRST_STEP_TASK_COUNT));
        } else {
            writeEdit =
                    merge.getShares().findMissingShare(work).map(share -> writer -> merge.writeShare(writer, share));
        }
        return new MergeStep(
                merge.countEntries(),
                merge.inputs().size(),
                writeEdit.map(write -> executor -> Changes.startMaintenance(state, tableId)
                        .addIndexEdits(write.apply(createWriter(merge, liveRows, executor))
                                .setTableId(tableId))
                        .build()));
    }

    private RunMerge.Writer createWriter(RunMerge merge, LiveRowFilter liveRows, Executor executor) {
        return new RunMerge.Writer(
                new RunWriter(state.getUploadScope(), index.layout(), _ -> {}, !isDominant(merge)),
                isWorthPurging(merge)
                        ? entries -> liveRows.filterEntries(state, tableId, entries)
                        : UnaryOperator.identity(),
                executor);
    }

    /** Most searches find their key in a run with over half of the entries, so its filters would take storage and save few reads. */
    private boolean isDominant(RunMerge merge) {
        return 2 * merge.countAllEntries() > tree.getLiveRowCount();
    }

    /** The test of the entries' rows reads the masks of their files, so a large merge omits it while the index has few deleted rows. */
    private boolean isWorthPurging(RunMerge merge) {
        return merge.inputs().size() == 1
                || merge.countAllEntries()
                        < (long) LARGE_MERGE_FILE_COUNT
                                * state.getStorage().getOptions().fileRowCount()
                || estimateDeadEntryCount() >= NEGLIGIBLE_DEAD_FRACTION * index.countEntries();
    }

    public long countEntries() {
        return index.countEntries();
    }

    private long estimateDeadEntryCount() {
        return index.countEntries()
                - MergePolicy.listUnfinishedMerges(index).stream()
                        .mapToLong(RunMerge::countRepeatedEntries)
                        .sum()
                - tree.getLiveRowCount()
                + countLiveRows(index.listUncoveredSegments(tree));
    }

    private static long countLiveRows(List<TableSegment> segments) {
        return segments.stream().mapToLong(TableSegment::getLiveRowCount).sum();
    }

    /** Returns the ids of the runs in which the entries of deleted rows cluster. It reads a few leaves of each run that is small enough for that. */
    public Set<Long> sampleStaleRuns() {
        long deadEntryCount = estimateDeadEntryCount();
        return index.runs().stream()
                .filter(run -> run.getEntryCount() * MAX_DEAD_FRACTION <= deadEntryCount
                        && sampleDeadFraction(run) >= MAX_DEAD_FRACTION)
                .map(IndexRun::getId)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Takes the entries at both ends of evenly spaced parts. */
    private double sampleDeadFraction(IndexRun run) {
        int sampleCount = 0;
        int deadCount = 0;
        int stride = Math.ceilDiv(run.getParts().size(), SAMPLED_PART_COUNT);
        for (int partIndex = 0; partIndex < run.getParts().size(); partIndex += stride) {
            IndexPart part = run.getParts().get(partIndex).getDescriptor();
            KeySpan span = new KeySpan(
                    part.getFirstKey().toByteArray(),
                    KeySpan.createForStoredPrefix(part.getLastKey().toByteArray())
                            .end());
            for (boolean descending : new boolean[] {false, true}) {
                EntryCursor entries = RunCursor.openForQuery(state.getStorage(), run, span, descending);
                for (int count = 0; count < ENTRIES_PER_SAMPLE && entries.advanceEntry(); count++, sampleCount++) {
                    deadCount += tree.findLiveAddress(entries.getRowId()) == TableSnapshot.ABSENT ? 1 : 0;
                }
            }
        }
        return (double) deadCount / Math.max(1, sampleCount);
    }
}
