package io.wharf.table.projection.state;

import com.google.common.collect.Range;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.RowIds;
import io.wharf.table.index.IndexMaintenance.BuildOrder;
import io.wharf.table.merge.MergeStep;
import io.wharf.table.merge.WorkShare;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.run.MergeSteps;
import io.wharf.table.projection.run.PartMoves;
import io.wharf.table.projection.run.RunMergePolicy;
import io.wharf.table.projection.run.RunWriter;
import io.wharf.table.projection.state.StoredProjection.RunRole;
import io.wharf.table.proto.ProjectionBuild;
import io.wharf.table.proto.ProjectionEdit;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.write.Changes;
import io.wharf.table.write.UploadScope;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the commits that refresh, merge and build one projection in {@code state}, which is pinned until they are committed. None of
 * them conflicts with a write.
 */
public final class ProjectionMaintenance {
    /** A refresh is due at this multiple of the rows that a commit may have inline. */
    private static final int REFRESH_ROW_FACTOR = 16;

    /** Bounds the work that a restart discards. */
    private static final int BUILD_FILES_PER_THREAD = 4;

    /** The nodes of a group take ranges with the row ids of this many files in turn. */
    private static final long STRIPE_FILE_COUNT = 32;

    /** No query reads the runs of an unfinished build, so their merges wait for many inputs, which rewrites an entry less often. */
    private static final int MAX_BUILT_RUN_COUNT = 64;

    private final DatabaseState state;
    private final TableState table;
    private final StoredProjection projection;

    private ProjectionMaintenance(DatabaseState state, TableState table, StoredProjection projection) {
        this.state = state;
        this.table = table;
        this.projection = projection;
    }

    /** Returns an instance for each projection of the table {@code tableId}, which need not exist. */
    public static List<ProjectionMaintenance> listProjections(DatabaseState state, long tableId) {
        TableState table = state.findTableState(tableId);
        return table == null
                ? List.of()
                : table.getProjections().listProjections().stream()
                        .map(projection -> new ProjectionMaintenance(state, table, projection))
                        .toList();
    }

    public static Optional<ProjectionMaintenance> findProjection(DatabaseState state, long tableId, long layoutId) {
        return listProjections(state, tableId).stream()
                .filter(projection -> projection.getLayoutId() == layoutId)
                .findFirst();
    }

    public long getLayoutId() {
        return projection.layout().getId();
    }

    public String getName() {
        return projection.layout().getDefinition().name();
    }

    /** Returns whether the projection is incomplete, or is being rebuilt. */
    public boolean needsBuild() {
        return projection.needsBuild();
    }

    /** Returns the build that has started and not ended, or null. */
    public @Nullable ProjectionBuild getBuild() {
        return projection.build();
    }

    /** Returns whether a second builder would mostly repeat the steps of the first. */
    public boolean hasFewRemainingSteps() {
        ProjectionBuild build = projection.build();
        return build == null || build.getRowCount() - build.getReadRowCount() <= 2 * getStepRowCount();
    }

    public long getPendingBytes() {
        return projection.pending().getSizeBytes();
    }

    public List<Long> listRunIds() {
        return projection.runs().getRecords().stream()
                .map(ProjectionRunRecord::getId)
                .toList();
    }

    /** Returns whether enough rows are pending for a run. */
    public boolean isRefreshDue() {
        return projection.pending().isRefreshDue(getDueRowCount());
    }

    /** Uploads the run of most pending rows, or of all if no refresh is due. */
    public TransactionChanges writeRefresh() {
        PendingList pending = projection.pending();
        long endNumber = Math.min(projection.getRefreshLimit(), pending.chooseRefreshEnd(getDueRowCount()));
        ProjectionEdit.Builder edit =
                ProjectionEdit.newBuilder().addAllRuns(writePendingRows(state.getUploadScope(), projection, endNumber));
        edit.getRefreshBuilder()
                .setFirstNumber(pending.getFirstNumber())
                .setEndNumber(endNumber)
                .setFloorChangeCount(projection.changeCounts().floor());
        return createCommit(edit);
    }

    /** Returns the commit that drops all runs and pending rows. Queries scan the table until a build has ended. */
    public TransactionChanges createDiscard() {
        return createCommit(ProjectionEdit.newBuilder().setDiscardEditCount(projection.editCount()));
    }

    /** Uploads the run of the pending deltas before {@code endNumber}, unless all their entries cancel. */
    static List<ProjectionRunRecord> writePendingRows(UploadScope scope, StoredProjection projection, long endNumber) {
        ProjectionLayout layout = projection.layout();
        try (RunWriter writer = new RunWriter(scope, layout.getShape(), _ -> {})) {
            for (long number = projection.pending().getFirstNumber(); number < endNumber; number++) {
                writer.addRows(projection
                        .pending()
                        .decodeRows(layout, number, number + 1)
                        .computeEntries(layout));
            }
            return writer.finishRun().stream().toList();
        }
    }

    /** See {@link RunMergePolicy#chooseMerge}. */
    public Optional<RunMergePolicy.Merge> chooseMerge(Set<Long> busyRunIds) {
        Map<RunRole, List<ProjectionRunRecord>> runsByRole = projection.runs().getRecords().stream()
                .collect(Collectors.groupingBy(run -> projection.findRole(run.getId())));
        List<ProjectionRunRecord> built = runsByRole.getOrDefault(RunRole.BUILT, List.of());
        return RunMergePolicy.chooseMerge(runsByRole.getOrDefault(RunRole.KEPT, List.of()), busyRunIds)
                .or(() -> built.stream()
                                        .filter(run -> !busyRunIds.contains(run.getId()))
                                        .count()
                                >= MAX_BUILT_RUN_COUNT
                        ? RunMergePolicy.chooseMerge(built, busyRunIds)
                        : Optional.empty());
    }

    /** Returns the task that uploads the next step of {@code merge}, or empty if the merge has ended or another one has taken an input. */
    public Optional<Supplier<TransactionChanges>> findMergeStep(RunMergePolicy.Merge merge) {
        return findMergeStep(merge, WorkShare.ALL)
                .flatMap(MergeStep::writer)
                .map(writer -> () -> writer.apply(state.getStorage().getProjectionWorkers()));
    }

    /** The same for one of the nodes that divide {@code merge}. */
    public Optional<MergeStep> findMergeStep(RunMergePolicy.Merge merge, WorkShare work) {
        return new MergeSteps(
                        state.getUploadScope(),
                        projection.layout().getShape(),
                        projection.runs().getRecords())
                .findStep(merge, work, this::createCommit);
    }

    /** Returns a move of parts among the runs that are neither in {@code busyRunIds} nor in an unfinished merge. */
    public Optional<PartMoves.Move> chooseMove(Set<Long> busyRunIds) {
        List<ProjectionRunRecord> runs = projection.runs().getRecords();
        Set<Long> excludedIds = new HashSet<>(busyRunIds);
        RunMergePolicy.listUnfinishedMerges(runs).forEach(merge -> excludedIds.addAll(merge.getRunIds()));
        return createMoves()
                .chooseMove(runs.stream()
                        .filter(run ->
                                !excludedIds.contains(run.getId()) && projection.findRole(run.getId()) == RunRole.KEPT)
                        .toList());
    }

    /** Returns the commit of {@code move}, which was chosen in this state. */
    public TransactionChanges writeMove(PartMoves.Move move) {
        return createCommit(
                ProjectionEdit.newBuilder().setPartMove(createMoves().writeMove(move)));
    }

    private PartMoves createMoves() {
        return new PartMoves(state.getUploadScope(), projection.layout().getShape());
    }

    /** Returns the started merges in which all nodes of the group take part. */
    public List<RunMergePolicy.Merge> listDividedMerges() {
        List<ProjectionRunRecord> runs = projection.runs().getRecords();
        return RunMergePolicy.listUnfinishedMerges(runs).stream()
                .filter(merge -> projection.findRole(merge.outputId()) != RunRole.REPLACED
                        && state.getStorage().isMergeDivisible(merge.countEntries(runs)))
                .toList();
    }

    /** Returns the commit that starts a build from the present version. The present content serves queries until its end. */
    public TransactionChanges createBuildStart() {
        ProjectionEdit.Builder edit = ProjectionEdit.newBuilder();
        edit.getBuildStartBuilder()
                .setEditCount(projection.editCount())
                .getBuildBuilder()
                .addAllReplacedRunIds(projection.listVisibleRuns().stream()
                        .map(run -> run.getRecord().getId())
                        .toList())
                .setReplacedEndNumber(projection.pending().getEndNumber())
                .setBaseVersion(state.getVersion())
                .setEndRowId(table.getRowCount() == 0 ? 0 : RowIdSpace.STAGED.firstId)
                .setRowCount(table.getRowCount());
        return createCommit(edit);
    }

    /** Uploads, on all cores, the runs of the first or last remaining rows. {@code base} has the build's base version, and is pinned. */
    public TransactionChanges writeBuildStep(DatabaseState base, BuildOrder order) {
        return findBuildStep(base, order, WorkShare.ALL).orElseThrow().get();
    }

    /** The same as a task, for the rows of {@code work}. Returns empty if only those of other nodes remain. */
    public Optional<Supplier<TransactionChanges>> findBuildStep(DatabaseState base, BuildOrder order, WorkShare work) {
        SegmentTree tree = base.getTableState(table.getDefinition().id()).getTree();
        List<Range<Long>> ranges =
                List.copyOf(ProjectionEdits.listRemainingIds(Objects.requireNonNull(projection.build()))
                        .asRanges());
        return (order == BuildOrder.OLDEST_FIRST ? ranges : ranges.reversed())
                .stream()
                        .flatMap(ids -> selectIds(tree, ids, order, work).stream())
                        .findFirst()
                        .map(step -> () -> uploadBuildStep(base, step));
    }

    private TransactionChanges uploadBuildStep(DatabaseState base, ProjectionBuild step) {
        TableState baseTable = base.getTableState(table.getDefinition().id());
        // The present definition may lack a missing value that the files of the base need.
        ProjectionLayout layout = Objects.requireNonNull(
                        baseTable.getProjections().findProjection(getLayoutId()))
                .layout();
        SegmentTree tree = baseTable.getTree();
        List<ChangedRows> rows = tree.listSegments(step.getFirstRowId(), step.getEndRowId()).stream()
                .map(segment -> selectRange(tree, segment, step.getFirstRowId(), step.getEndRowId()))
                .filter(range -> range.rowCount() > 0)
                .toList();
        RunUploader uploader = new RunUploader(state.getUploadScope(), List.of(layout), layout.getInputColumns());
        return createCommit(ProjectionEdit.newBuilder()
                .setBuildStep(step.toBuilder().setBaseVersion(base.getVersion()))
                .addAllRuns(uploader.uploadRows(rows, InlineRows.EMPTY)
                        .getUploads(0)
                        .getRunsList()));
    }

    /** Returns a part of {@code ids} with a bounded number of rows of {@code work}, or empty if it has none. */
    private Optional<ProjectionBuild> selectIds(SegmentTree tree, Range<Long> ids, BuildOrder order, WorkShare work) {
        ProjectionBuild.Builder step =
                ProjectionBuild.newBuilder().setFirstRowId(ids.lowerEndpoint()).setEndRowId(ids.upperEndpoint());
        List<TableSegment> segments = tree.listSegments(ids.lowerEndpoint(), ids.upperEndpoint());
        long stripeIdCount = STRIPE_FILE_COUNT * state.getStorage().getOptions().fileRowCount();
        boolean ascends = order == BuildOrder.OLDEST_FIRST;
        boolean hasSegment = false;
        for (TableSegment segment : ascends ? segments : segments.reversed()) {
            boolean isOwn = work.hasUnit(Math.max(ids.lowerEndpoint(), segment.getFirstRowId()) / stripeIdCount);
            if (isOwn && step.getReadRowCount() < getStepRowCount()) {
                hasSegment = true;
                step.setReadRowCount(step.getReadRowCount() + segment.getRowCount());
            } else {
                // The segment is either before or after those of the step.
                var _ = hasSegment == ascends
                        ? step.setEndRowId(segment.getFirstRowId())
                        : step.setFirstRowId(segment.getEndRowId());
                if (hasSegment) {
                    break;
                }
            }
        }
        return hasSegment || (segments.isEmpty() && work.isAssignedNode())
                ? Optional.of(step.build())
                : Optional.empty();
    }

    private long getDueRowCount() {
        return (long) REFRESH_ROW_FACTOR * state.getStorage().getOptions().inlineRowLimit();
    }

    private long getStepRowCount() {
        TableStorage.Options options = state.getStorage().getOptions();
        return (long) BUILD_FILES_PER_THREAD * options.workerThreadCount() * options.fileRowCount();
    }

    /** Nodes may divide the unflushed rows of one version differently, so a range can end inside a segment. */
    private static ChangedRows selectRange(SegmentTree tree, TableSegment segment, long firstRowId, long endRowId) {
        if (firstRowId <= segment.getFirstRowId() && segment.getEndRowId() <= endRowId) {
            return ChangedRows.selectLiveRows(tree, segment, true);
        }
        RowIds rowIds = segment.getRows().getRowIds();
        IntStream positions = segment.streamLivePositions(rowIds.getRank(firstRowId), rowIds.getRank(endRowId));
        return ChangedRows.selectPositions(tree, segment, true, positions.toArray());
    }

    private TransactionChanges createCommit(ProjectionEdit.Builder edit) {
        long tableId = table.getDefinition().id();
        return Changes.finishCommit(Changes.startMaintenance(state, tableId)
                .addProjectionEdits(edit.setTableId(tableId).setLayoutId(getLayoutId())));
    }
}
