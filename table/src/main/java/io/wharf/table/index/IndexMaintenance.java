package io.wharf.table.index;

import com.google.common.collect.Lists;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import io.wharf.table.merge.MergeStep;
import io.wharf.table.merge.WorkShare;
import io.wharf.table.proto.IndexEdit;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.write.Changes;
import io.wharf.table.write.SegmentRewriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** Creates the commits that build and merge the indexes of one table in {@code state}. None of them conflicts with a write. */
public record IndexMaintenance(DatabaseState state, long tableId) {
    /** Bounds the work that a conflict or a restart discards. */
    private static final int MAX_STEP_FILE_COUNT = 4;

    /** The nodes of a group take ranges with the row ids of this many files in turn. */
    private static final long STRIPE_FILE_COUNT = 16;

    /** A session and maintenance that build one index start at opposite ends of the table. */
    public enum BuildOrder {
        OLDEST_FIRST,
        NEWEST_FIRST
    }

    /** Returns the ids of the layouts that have, or should get, runs. */
    public List<Long> listLayoutIds() {
        return getTable().getIndexes().indexes().stream()
                .filter(index -> !index.isEmpty() || isMaintained(index))
                .map(index -> index.layout().getId())
                .toList();
    }

    private boolean isMaintained(StoredIndex index) {
        return (!index.layout().isPrimaryKey()
                        || !index.isEmpty()
                        || PrimaryKeyRuns.areWorthBuilding(state.getStorage(), getTable(), index))
                && index.layout().isStorable();
    }

    /** Returns the task that uploads the next step of a merge or build of the index {@code layoutId}, or empty if none is due. */
    public Optional<Supplier<TransactionChanges>> findNextStep(long layoutId, BuildOrder order) {
        return findMerges(layoutId)
                .flatMap(merges -> merges.chooseMerges(List.of(), Set.of()).stream()
                        .findFirst()
                        .<Supplier<TransactionChanges>>map(merge -> () -> writeMergeStep(merges, merge)))
                .or(() -> findBuildStep(
                        layoutId, order, IndexBuild.getDefaultThreadCount(state.getStorage()), WorkShare.ALL));
    }

    private TransactionChanges writeMergeStep(IndexMerges merges, IndexMerges.Merge merge) {
        try (LiveRowFilter liveRows = new LiveRowFilter()) {
            return merges.findStep(merge, WorkShare.ALL, liveRows)
                    .flatMap(MergeStep::writer)
                    .orElseThrow()
                    .apply(state.getStorage().getProjectionWorkers());
        }
    }

    private Optional<StoredIndex> findMaintainedIndex(long layoutId) {
        return Optional.ofNullable(state.findTableState(tableId))
                .map(table -> table.getIndexes().findIndex(layoutId))
                .filter(this::isMaintained);
    }

    /** Returns empty unless the index {@code layoutId} has runs that may be merged. */
    public Optional<IndexMerges> findMerges(long layoutId) {
        return findMaintainedIndex(layoutId)
                .filter(index -> !index.isOutdated() && !index.runs().isEmpty())
                .map(index -> new IndexMerges(
                        state,
                        tableId,
                        index,
                        !listFilesToCover(getTable(), index).isEmpty()));
    }

    /** Returns the task that indexes the next files of {@code work} on {@code threadCount} threads, or empty if the index {@code layoutId} covers them. */
    public Optional<Supplier<TransactionChanges>> findBuildStep(
            long layoutId, BuildOrder order, int threadCount, WorkShare work) {
        StoredIndex index = findMaintainedIndex(layoutId).orElse(null);
        if (index == null) {
            return Optional.empty();
        } else if (index.isOutdated()) {
            return work.isAssignedNode()
                    ? Optional.of(() -> createCommit(createClearingEdit(index)))
                    : Optional.empty();
        }
        List<TableSegment> files = listFilesToCover(getTable(), index).stream()
                .filter(file -> work.hasUnit(file.getFirstRowId()
                        / (STRIPE_FILE_COUNT * state.getStorage().getOptions().fileRowCount())))
                .toList();
        int fileCount = Math.min(files.size(), Math.max(MAX_STEP_FILE_COUNT, 2 * threadCount));
        int firstIndex = order == BuildOrder.OLDEST_FIRST ? 0 : files.size() - fileCount;
        List<TableSegment> sources = files.subList(firstIndex, firstIndex + fileCount);
        return sources.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        () -> createCommit(new IndexBuild(state.getUploadScope(), getTable(), index.layout(), sources)
                                .writeRuns(threadCount)
                                .addAllSources(Lists.transform(sources, SegmentRewriter::describeInput))));
    }

    /** Returns, in order, the files that the next steps of a build cover. */
    static List<TableSegment> listFilesToCover(TableState table, StoredIndex index) {
        return index.layout().isPrimaryKey()
                ? OverlappingFiles.listFilesToCover(table, index)
                : index.listUncoveredFiles(table.getTree());
    }

    /** Returns the builds for those of {@code segments} that are in memory, so that a flush commits files that are covered. */
    public List<IndexBuild> prepareFlush(List<Segment> segments) {
        List<TableSegment> chunks = segments.stream()
                .filter(segment -> segment.data() instanceof MemoryRows)
                .map(segment -> getTable().getSegmentOfAddress(segment.data().getFirstRowId()))
                .toList();
        List<IndexBuild> builds = new ArrayList<>();
        for (StoredIndex index : getTable().getIndexes().indexes()) {
            List<TableSegment> sources = chunks.stream()
                    .filter(chunk -> !index.layout().isPrimaryKey()
                            || (!index.isEmpty() && OverlappingFiles.shouldCoverChunk(getTable(), chunk)))
                    .toList();
            if (!sources.isEmpty() && isMaintained(index)) {
                builds.add(new IndexBuild(state.getUploadScope(), getTable(), index.layout(), sources));
            }
        }
        return builds;
    }

    /**
     * Uploads new runs for all files. Returns the function from the newest state to the commit that replaces the content of the
     * index {@code layoutId} with the runs of the files that have not been rewritten since. An index that is not writable only loses its runs.
     */
    public Function<DatabaseState, TransactionChanges> rebuildIndex(long layoutId) {
        StoredIndex index = Objects.requireNonNull(getTable().getIndexes().findIndex(layoutId));
        if (!isMaintained(index)) {
            return _ -> createCommit(createClearingEdit(index));
        }
        StoredIndex empty = StoredIndex.createEmpty(index.layout());
        IndexBuild build = new IndexBuild(
                state.getUploadScope(),
                getTable(),
                empty.layout(),
                empty.listUncoveredFiles(getTable().getTree()).stream()
                        .filter(file -> !index.layout().isPrimaryKey() || index.coversSegment(file))
                        .toList());
        List<RunGroup> groups = build.writeRunGroups();
        StoredIndex rebuilt = empty.addContent(build.createEdit(groups).getAdditions(), 0);
        return newest -> createCommit(RunGroup.encodeCurrentRuns(
                        rebuilt, groups, Objects.requireNonNullElse(newest.findTableState(tableId), getTable()))
                .setReplacesContent(true));
    }

    private static IndexEdit.Builder createClearingEdit(StoredIndex index) {
        return IndexEdit.newBuilder()
                .setAdditions(StoredIndex.createEmpty(index.layout()).encodeIndex())
                .setReplacesContent(true);
    }

    private TransactionChanges createCommit(IndexEdit.Builder edit) {
        return Changes.startMaintenance(state, tableId)
                .addIndexEdits(edit.setTableId(tableId))
                .build();
    }

    private TableState getTable() {
        return state.getTableState(tableId);
    }
}
