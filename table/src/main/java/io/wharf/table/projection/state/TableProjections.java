package io.wharf.table.projection.state;

import com.google.common.collect.Sets;
import io.wharf.data.TableDefinition;
import io.wharf.table.ColumnRange;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The projections of one table, one for each layout of its definition. Immutable.
 *
 * <p>They describe the rows of one tree of segments, their <b>anchor</b>. A table that is derived from a committed one, such as a
 * transaction's view, has other segments, and {@link ProjectionAccess} adds the difference.
 */
public final class TableProjections {
    public static final TableProjections NONE = new TableProjections(List.of(), SegmentTree.EMPTY, null, null);

    private final List<StoredProjection> projections;
    private final SegmentTree anchor;

    /** In a transaction's view: a delta that a statement has brought along. The commit derives only the remainder. */
    private final @Nullable DerivedDelta stagedDelta;

    /** In a transaction's view: the last range whose rows a statement has deleted. It only suggests a time floor. */
    private final @Nullable ColumnRange deletedRange;

    private TableProjections(
            List<StoredProjection> projections,
            SegmentTree anchor,
            @Nullable DerivedDelta stagedDelta,
            @Nullable ColumnRange deletedRange) {
        this.deletedRange = deletedRange;
        this.stagedDelta = stagedDelta;
        this.projections = projections;
        this.anchor = anchor;
    }

    /** Returns the projections of {@code table}, with the content that they have here. A new one is complete if {@code segments} is empty. */
    public TableProjections adaptToDefinition(TableDefinition table, SegmentTree segments) {
        List<StoredProjection> adapted = new ArrayList<>(0);
        SegmentTree newAnchor = isEmpty() ? segments : anchor;
        for (ProjectionLayout layout : ProjectionLayout.listLayouts(table)) {
            StoredProjection existing = findProjection(layout.getId());
            adapted.add(
                    existing == null
                            ? StoredProjection.createEmpty(layout, newAnchor.size() == 0)
                            : existing.withLayout(layout));
        }
        return adapted.isEmpty()
                ? NONE
                : new TableProjections(List.copyOf(adapted), newAnchor, stagedDelta, deletedRange);
    }

    /** Returns a transaction's projections with the content that they have in the newer {@code committed} table. */
    public TableProjections rebaseOnto(TableState committed) {
        return mapProjections(projection -> {
                    ProjectionLayout layout = projection.layout();
                    StoredProjection newer = committed.getProjections().findProjection(layout.getId());
                    return newer == null
                            ? StoredProjection.createEmpty(
                                    layout, committed.getTree().size() == 0)
                            : newer.withLayout(layout);
                })
                .withAnchor(committed.getTree());
    }

    public boolean isEmpty() {
        return projections.isEmpty();
    }

    public boolean hasLayout(long layoutId) {
        return findProjection(layoutId) != null;
    }

    /** Returns the projections of the table without rows. */
    public TableProjections clearContent() {
        return mapProjections(projection -> StoredProjection.createEmpty(projection.layout(), true))
                .withAnchor(SegmentTree.EMPTY);
    }

    /** Declares that the content describes the rows of {@code segments}. */
    @SuppressWarnings("ReferenceEquality")
    public TableProjections withAnchor(SegmentTree segments) {
        return isEmpty() || segments == anchor
                ? this
                : new TableProjections(projections, segments, stagedDelta, deletedRange);
    }

    /** Returns the layout ids of the projections that need a build. */
    List<Long> listIncompleteLayoutIds() {
        return projections.stream()
                .filter(projection -> !projection.isComplete())
                .map(projection -> projection.layout().getId())
                .toList();
    }

    /** Returns the heap of the pending lists. */
    public long computePendingBytes() {
        long sizeBytes = 0;
        for (StoredProjection projection : projections) {
            sizeBytes += projection.pending().getSizeBytes();
        }
        return sizeBytes;
    }

    /** Returns the heap of the runs' descriptors. */
    public long computeMetadataBytes() {
        long sizeBytes = 0;
        for (StoredProjection projection : projections) {
            sizeBytes += projection.runs().getHeapBytes();
        }
        return sizeBytes;
    }

    /** Returns the objects of the runs that {@code other} does not have. */
    public List<ObjectReference> listObjectsChangedFrom(TableProjections other) {
        Set<ProjectionRunRecord> otherRuns = Sets.newIdentityHashSet();
        other.projections.forEach(
                projection -> otherRuns.addAll(projection.runs().getRecords()));
        return StoredRuns.listObjects(projections.stream()
                .flatMap(projection -> projection.runs().getRecords().stream())
                .filter(run -> !otherRuns.contains(run))
                .toList());
    }

    @Nullable
    DerivedDelta getStagedDelta() {
        return stagedDelta;
    }

    TableProjections withStagedDelta(DerivedDelta delta) {
        return new TableProjections(projections, anchor, delta, deletedRange);
    }

    @Nullable
    ColumnRange getDeletedRange() {
        return deletedRange;
    }

    public TableProjections withDeletedRange(ColumnRange range) {
        return isEmpty() ? this : new TableProjections(projections, anchor, stagedDelta, range);
    }

    /** Returns whether the commit may read rows of {@code committed} in order to correct the staged delta. */
    @SuppressWarnings("ReferenceEquality")
    public boolean hasDeltaBasedOn(SegmentTree committed) {
        return stagedDelta != null && stagedDelta.base() == committed;
    }

    SegmentTree getAnchor() {
        return anchor;
    }

    List<StoredProjection> listProjections() {
        return projections;
    }

    public List<ProjectionLayout> listLayouts() {
        return projections.stream().map(StoredProjection::layout).toList();
    }

    @Nullable
    StoredProjection findProjection(long layoutId) {
        for (StoredProjection projection : projections) {
            if (projection.layout().getId() == layoutId) {
                return projection;
            }
        }
        return null;
    }

    TableProjections mapProjections(UnaryOperator<StoredProjection> mapper) {
        return isEmpty()
                ? this
                : new TableProjections(projections.stream().map(mapper).toList(), anchor, stagedDelta, deletedRange);
    }
}
