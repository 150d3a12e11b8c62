package io.wharf.table.projection.state;

import com.google.common.collect.Lists;
import io.wharf.common.FormatFeature;
import io.wharf.common.memory.MemoryPool;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableStorage;
import io.wharf.table.partial.PartialRow;
import io.wharf.table.partial.PartialRowList;
import io.wharf.table.partial.RowResolver;
import io.wharf.table.projection.run.StoredRun;
import io.wharf.table.proto.ProjectionDelta;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.write.MergeTaskRunner;
import io.wharf.table.write.MergeTasks;
import io.wharf.table.write.UploadScope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Derives the projection deltas of one transaction's writes, from nothing but the staged tables. It remembers the last delta of each
 * table, so after a catch-up it reads only the rows that have changed. The bases of all writes that it was given stay pinned until the
 * commit. One thread uses it.
 */
public final class ProjectionDeltas {
    /** A batch of point writes has twice the inline rows of a statement, a catch-up three times, and a partial row counts twice. */
    private static final int INLINE_ROW_FACTOR = 6;

    private static final long MAX_INLINE_BYTES = 8 << 20;

    /** Bounds the positions that a correction holds in memory. */
    static final long MAX_CORRECTED_POSITION_COUNT = MemoryPool.HEAP.getHeapBytes() / 100;

    private final Map<Long, DerivedDelta> deltasByTableId = new HashMap<>(0);
    private final Set<DerivedDelta> seenStagedDeltas = Collections.newSetFromMap(new IdentityHashMap<>(0));

    /** Returns {@code write}, which encodes {@code staged}, with its delta. It may read files and upload runs. */
    public TableWrite addDelta(TableWrite write, StagedWrite staged) {
        if (staged.view().getProjections().isEmpty()) {
            return write;
        }
        staged.scope().storage().getClusterFormat().requireFeature(FormatFeature.PROJECTIONS);
        DerivedDelta stagedDelta = staged.view().getProjections().getStagedDelta();
        // A statement that has run again brings a delta that is closer than the last one.
        boolean isNewlyStaged = stagedDelta != null && seenStagedDeltas.add(stagedDelta);
        DerivedDelta delta = deriveDelta(
                staged, isNewlyStaged ? stagedDelta : deltasByTableId.getOrDefault(write.getTableId(), stagedDelta));
        if (delta == null) {
            return write.toBuilder()
                    .setProjectionDelta(ProjectionDelta.newBuilder().setDiscardsContent(true))
                    .build();
        }
        MergeTasks runner = new MergeTasks(staged.scope(), staged.view().getDefinition());
        UnaryOperator<DerivedDelta> merger = unmerged -> unmerged.withContent(
                unmerged.createUploader(staged.scope()).mergeUploads(unmerged.stored(), runner), unmerged.inline());
        delta = merger.apply(delta)
                .withFloors(delta.floors().stream()
                        .map(floor -> floor.moveToView(
                                staged, (survivors, changes) -> merger.apply(addChanges(staged, survivors, changes))))
                        .toList());
        deltasByTableId.put(write.getTableId(), delta);
        ProjectionDelta.Builder encoded = delta.encodeContent(
                write.hasPartialRows()
                        ? new InlineRows(
                                List.of(RowResolver.readRows(listPartialRows(staged.view()), delta.columns())),
                                List.of())
                        : InlineRows.EMPTY);
        delta.floors()
                .forEach(floor ->
                        encoded.addFloors(floor.encodeFloor(staged.view().getProjections())));
        return write.toBuilder().setProjectionDelta(encoded).build();
    }

    /** Returns the sum of the results of {@link DeltaCollector#finishPart}, with at most one run for each projection of {@code table}. */
    public static ProjectionDelta mergeParts(
            UploadScope scope, TableState table, List<ProjectionDelta> parts, MergeTaskRunner runner) {
        return DerivedDelta.createEmpty(table).createUploader(scope).mergeSpills(parts, runner);
    }

    /**
     * Returns {@code after} with the delta of the statement that has turned {@code before} into it, so that its commit does not read
     * the rows again. {@code statement} has the new files and the deleted committed rows.
     */
    public static TableState addStatement(StagedWrite before, TableState after, ProjectionDelta statement) {
        TableProjections projections = before.view().getProjections();
        DerivedDelta earlier =
                projections.isEmpty() ? null : new ProjectionDeltas().deriveDelta(before, projections.getStagedDelta());
        if (earlier == null) {
            return after;
        }
        // The statement omits the uncommitted rows that it deletes, so the earlier ones keep their masks here.
        SegmentTree view = new StagedWrite(before.scope(), before.committed(), after, false).removeInlineRows();
        for (TableSegment segment : view.listSegments(
                RowIdSpace.STAGED.firstId, before.view().getCounters().nextStagedId())) {
            view = view.removeSegment(segment);
        }
        for (TableSegment segment : earlier.view().listSegments(RowIdSpace.STAGED.firstId, RowIdSpace.STAGED.endId)) {
            view = view.putSegment(segment);
        }
        ProjectionDelta sum = earlier.createUploader(before.scope()).sumUploads(List.of(earlier.stored(), statement));
        return after.withProjections(projections.withStagedDelta(
                earlier.withContent(sum, earlier.inline()).withTrees(before.committed(), view)));
    }

    /** Returns {@code target}, which shares the files of {@code source}, with the runs of {@code source} if those serve all its projections. */
    public static TableState shareRuns(UploadScope scope, TableState source, TableState target) {
        DerivedDelta empty = DerivedDelta.createEmpty(target);
        TableProjections projections = source.getProjections();
        if (projections.isEmpty()
                || projections.getAnchor().size() == 0
                || !projections.listIncompleteLayoutIds().isEmpty()
                || !empty.hasSameLayouts(DerivedDelta.createEmpty(source))) {
            return target;
        }
        ProjectionDelta.Builder shared = ProjectionDelta.newBuilder()
                .setUploadedAddedRowCount(projections.getAnchor().listSegments().stream()
                        .mapToLong(TableSegment::getLiveRowCount)
                        .sum());
        for (StoredProjection projection : projections.listProjections()) {
            long layoutId = projection.layout().getId();
            shared.addSharedBuilder()
                    .setLayoutId(layoutId)
                    .addAllRuns(Lists.transform(projection.listVisibleRuns(), StoredRun::getRecord));
            shared.addUploadsBuilder()
                    .setLayoutId(layoutId)
                    .addAllRuns(ProjectionMaintenance.writePendingRows(
                            scope, projection, projection.pending().getEndNumber()));
        }
        return target.withProjections(target.getProjections()
                .withStagedDelta(empty.withContent(shared.build(), InlineRows.EMPTY)
                        .withTrees(SegmentTree.EMPTY, projections.getAnchor())));
    }

    /** Returns null if it would have to read many rows of shared files, since the time of a clone must not depend on its size. */
    private @Nullable DerivedDelta deriveDelta(StagedWrite staged, @Nullable DerivedDelta previous) {
        DerivedDelta start = DerivedDelta.createEmpty(staged.view());
        SegmentTree view = staged.removeInlineRows();
        long rowCount = TreeDifferences.countStagedRows(staged.committed(), view);
        // Only the source version of a shared file protects shared runs from garbage collection.
        Optional<List<ChangedRows>> corrections = previous != null
                        && previous.hasSameLayouts(start)
                        && (staged.sharesFiles() || previous.stored().getSharedCount() == 0)
                ? TreeDifferences.findCorrections(
                                staged.view(),
                                previous.base(),
                                previous.view(),
                                staged.committed(),
                                view,
                                MAX_CORRECTED_POSITION_COUNT)
                        .filter(rows -> ChangedRows.countRows(rows) < rowCount)
                : Optional.empty();
        if (corrections.isPresent()) {
            return addChanges(staged, Objects.requireNonNull(previous), corrections.get())
                    .withTrees(staged.committed(), view);
        }
        if (staged.sharesFiles()
                && rowCount > staged.scope().storage().getOptions().fileRowCount()) {
            return null;
        }
        List<ChangedRows> changes = TreeDifferences.listStagedRows(staged.committed(), view);
        return FloorPlanner.tryDeriveDelta(
                        staged, start, changes, (survivors, rows) -> addChanges(staged, survivors, rows))
                .orElseGet(() -> addChanges(staged, start, changes))
                .withTrees(staged.committed(), view);
    }

    private DerivedDelta addChanges(StagedWrite staged, DerivedDelta delta, List<ChangedRows> changes) {
        if (changes.isEmpty()) {
            return delta;
        }
        long tableId = staged.view().getDefinition().id();
        long sizeBytes = delta.inline().computeSizeBytes();
        for (Map.Entry<Long, DerivedDelta> other : deltasByTableId.entrySet()) {
            sizeBytes +=
                    other.getKey() == tableId ? 0 : other.getValue().inline().computeSizeBytes();
        }
        sizeBytes += ChangedRows.estimateSizeBytes(changes, delta.columns());
        TableStorage storage = staged.scope().storage();
        int inlineRowLimit = storage.getOptions().inlineRowLimit();
        // A large correction takes long anyway, and must leave the inline capacity to the round under the reservation.
        boolean isLargeCorrection =
                delta.stored().getUploadsCount() > 0 && ChangedRows.countRows(changes) > inlineRowLimit;
        if (!isLargeCorrection
                && sizeBytes <= MAX_INLINE_BYTES
                && delta.inline().countRows() + ChangedRows.countRows(changes) <= getMaxInlineRowCount(storage)) {
            List<RowBatch> cached = new ArrayList<>();
            List<ChangedRows> unread = storage.getRemovedRows().takeRows(staged.view(), changes, cached);
            return delta.withContent(
                    delta.stored(),
                    delta.inline()
                            .addRows(new InlineRows(List.of(), cached))
                            .addRows(InlineRows.readRows(storage, staged.view(), delta.columns(), unread)));
        }
        RunUploader uploader = delta.createUploader(staged.scope());
        ProjectionDelta uploaded = uploader.uploadRows(changes, delta.inline());
        return delta.withContent(uploader.sumUploads(List.of(delta.stored(), uploaded)), InlineRows.EMPTY);
    }

    static long getMaxInlineRowCount(TableStorage storage) {
        return (long) INLINE_ROW_FACTOR * storage.getOptions().inlineRowLimit();
    }

    /** Returns the rows of {@link TableWrite#getPartialRows}. The other rows of the uncommitted chunk are inline. */
    private static List<PartialRow> listPartialRows(TableState view) {
        TableSegment chunk = Objects.requireNonNull(view.findLastChunk(RowIdSpace.STAGED));
        PartialRowList rows = Objects.requireNonNull(((MemoryChunk) chunk.getRows()).findPartialRows());
        return rows.selectRows(chunk.streamLivePositions(0, rows.size())).stream()
                .filter(row -> row.replacedRowId() != PartialRow.NO_ROW_ID)
                .toList();
    }
}
