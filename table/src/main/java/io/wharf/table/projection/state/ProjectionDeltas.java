package io.wharf.table.projection.state;

import io.wharf.common.FormatFeature;
import io.wharf.table.ColumnLists;
import io.wharf.table.RowIdSpace;
import io.wharf.table.partial.PartialRow;
import io.wharf.table.partial.PartialRowList;
import io.wharf.table.partial.RowResolver;
import io.wharf.table.proto.ProjectionDelta;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
    private static final long MAX_COMPARED_ROW_COUNT = 1 << 24;

    private final Map<Long, DerivedDelta> deltasByTableId = new HashMap<>(0);

    /** Returns {@code write}, which encodes {@code staged}, with its delta. It may read files and upload runs. */
    public TableWrite addDelta(TableWrite write, StagedWrite staged) {
        if (staged.view().getProjections().isEmpty()) {
            return write;
        }
        staged.scope().storage().getClusterFormat().requireFeature(FormatFeature.PROJECTIONS);
        DerivedDelta delta = deriveDelta(
                staged,
                deltasByTableId.getOrDefault(
                        write.getTableId(), staged.view().getProjections().getStagedDelta()),
                write.getFilesList().stream().anyMatch(SegmentRecord::hasSourceVersion));
        if (delta == null) {
            return write.toBuilder()
                    .setProjectionDelta(ProjectionDelta.newBuilder().setDiscardsContent(true))
                    .build();
        }
        deltasByTableId.put(write.getTableId(), delta);
        InlineRows inline = delta.inline();
        if (write.hasPartialRows()) {
            inline = inline.addRows(new InlineRows(
                    List.of(RowResolver.readRows(listPartialRows(staged.view()), delta.columns())), List.of()));
        }
        ProjectionDelta.Builder encoded =
                delta.stored().toBuilder().addAllColumnIds(ColumnLists.listColumnIds(delta.columns()));
        inline.encodeInto(delta.columns(), encoded);
        return write.toBuilder().setProjectionDelta(encoded).build();
    }

    /** Returns null if the delta would have to be computed from shared files, whose commit must not depend on their size. */
    private @Nullable DerivedDelta deriveDelta(
            StagedWrite staged, @Nullable DerivedDelta previous, boolean sharesFiles) {
        DerivedDelta empty = DerivedDelta.createEmpty(staged.view());
        SegmentTree view = staged.removeInlineRows();
        List<ChangedRows> changes = TreeDifferences.listStagedRows(staged.committed(), view);
        DerivedDelta start = empty;
        // Only the source version of a shared file protects shared runs from garbage collection.
        if (previous != null
                && previous.hasSameLayouts(empty)
                && sharesFiles == (previous.stored().getSharedCount() > 0)) {
            long rowCount = ChangedRows.countRows(changes);
            Optional<List<ChangedRows>> corrections =
                    findCorrections(previous, staged, view).filter(rows -> ChangedRows.countRows(rows) < rowCount);
            start = corrections.isPresent() ? previous : empty;
            changes = corrections.orElse(changes);
        }
        return sharesFiles && start.stored().getSharedCount() == 0
                ? null
                : addChanges(staged, start, changes).withTrees(staged.committed(), view, staged.deletes());
    }

    /** Returns empty if they do not fit in memory. */
    @SuppressWarnings("ReferenceEquality")
    private static Optional<List<ChangedRows>> findCorrections(
            DerivedDelta previous, StagedWrite staged, SegmentTree view) {
        if (previous.deletes() == staged.deletes()
                && listStagedFiles(previous.view()).equals(listStagedFiles(view))) {
            return Optional.of(List.of());
        }
        TreeDifferences differences = new TreeDifferences(staged.view());
        return differences.estimateRowCount(previous.view(), view)
                                + differences.estimateRowCount(previous.base(), staged.committed())
                        > MAX_COMPARED_ROW_COUNT
                ? Optional.empty()
                : Optional.of(differences.listCorrections(previous.base(), previous.view(), staged.committed(), view));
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
        for (ChangedRows rows : changes) {
            sizeBytes += rows.estimateSizeBytes(delta.columns());
        }
        int inlineRowLimit = staged.scope().storage().getOptions().inlineRowLimit();
        if (sizeBytes <= MAX_INLINE_BYTES
                && delta.inline().countRows() + ChangedRows.countRows(changes)
                        <= (long) INLINE_ROW_FACTOR * inlineRowLimit) {
            return delta.withContent(
                    delta.stored(),
                    delta.inline().addRows(InlineRows.readRows(staged.scope().storage(), delta.columns(), changes)));
        }
        return delta.withContent(
                ProjectionDelta.newBuilder().setDiscardsContent(true).build(), InlineRows.EMPTY);
    }

    private static List<TableSegment> listStagedFiles(SegmentTree view) {
        return view.listSegments(RowIdSpace.STAGED.firstId, RowIdSpace.STAGED.endId);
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
