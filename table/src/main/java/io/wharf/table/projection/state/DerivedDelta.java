package io.wharf.table.projection.state;

import io.wharf.data.ColumnDefinition;
import io.wharf.table.ColumnLists;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.proto.ProjectionDelta;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableState;
import io.wharf.table.write.UploadScope;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rows of {@code view} minus those of {@code base}, in the form of a commit. Any such delta can be corrected into that of another
 * pair of trees, while the files of its own are pinned.
 *
 * @param stored has the uploaded and the shared runs, with their row counts
 * @param inline the other rows, with {@code columns}
 * @param floors the uploads of their layouts may lack removed rows that are below them
 */
record DerivedDelta(
        List<ProjectionLayout> layouts,
        List<ColumnDefinition> columns,
        SegmentTree base,
        SegmentTree view,
        ProjectionDelta stored,
        InlineRows inline,
        List<DerivedFloor> floors) {
    /** Returns the delta between two equal versions of {@code table}. */
    static DerivedDelta createEmpty(TableState table) {
        List<ProjectionLayout> layouts = table.getProjections().listLayouts();
        return new DerivedDelta(
                layouts,
                ProjectionWrites.listInputColumns(table.getDefinition(), layouts),
                SegmentTree.EMPTY,
                SegmentTree.EMPTY,
                ProjectionDelta.getDefaultInstance(),
                InlineRows.EMPTY,
                List.of());
    }

    DerivedDelta withTrees(SegmentTree newBase, SegmentTree newView) {
        return new DerivedDelta(layouts, columns, newBase, newView, stored, inline, floors);
    }

    DerivedDelta withContent(ProjectionDelta newStored, InlineRows newInline) {
        return new DerivedDelta(layouts, columns, base, view, newStored, newInline, floors);
    }

    DerivedDelta withFloors(List<DerivedFloor> newFloors) {
        return new DerivedDelta(layouts, columns, base, view, stored, inline, newFloors);
    }

    /** Returns this delta, which has no content, for some of its layouts. */
    DerivedDelta selectLayouts(List<ProjectionLayout> selected) {
        return new DerivedDelta(selected, columns, base, view, stored, inline, floors);
    }

    /** Returns the content, with {@code extraRows}, and without the floors. */
    ProjectionDelta.Builder encodeContent(InlineRows extraRows) {
        ProjectionDelta.Builder encoded = stored.toBuilder().addAllColumnIds(ColumnLists.listColumnIds(columns));
        inline.addRows(extraRows).encodeInto(columns, encoded);
        return encoded;
    }

    RunUploader createUploader(UploadScope scope) {
        return new RunUploader(scope, layouts, columns);
    }

    /** Returns whether both deltas are for the same projections, and read the same values from any segment. */
    boolean hasSameLayouts(DerivedDelta other) {
        return layouts.size() == other.layouts.size()
                && columns.size() == other.columns.size()
                && IntStream.range(0, layouts.size())
                        .allMatch(index -> layouts.get(index).getId()
                                == other.layouts.get(index).getId())
                && IntStream.range(0, columns.size())
                        .allMatch(index -> columns.get(index).hasSameValues(other.columns.get(index)));
    }
}
