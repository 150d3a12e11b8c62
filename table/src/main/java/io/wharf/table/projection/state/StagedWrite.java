package io.wharf.table.projection.state;

import io.wharf.table.RowIdSpace;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.write.UploadScope;

/**
 * What a transaction has changed in one table.
 *
 * @param scope has a version that stays pinned until the commit
 * @param committed the committed segments on which {@code view} is based. It is empty if the transaction replaces all rows
 * @param sharesFiles whether a file with live rows is shared with another table, or with a past version
 */
public record StagedWrite(UploadScope scope, SegmentTree committed, TableState view, boolean sharesFiles) {
    /** Returns the segments of the view, without the uncommitted chunk, whose rows travel in the commit itself. */
    SegmentTree removeInlineRows() {
        TableSegment chunk = view.findLastChunk(RowIdSpace.STAGED);
        return chunk == null ? view.getTree() : view.getTree().removeSegment(chunk);
    }
}
