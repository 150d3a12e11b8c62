package io.wharf.executor.local.projection;

import io.wharf.executor.local.scan.ProjectionScans;
import io.wharf.executor.local.scan.ProjectionSelection;

/** Applies {@link ProjectionScans#MAX_UNKEYED_ROW_COUNT} to an ordered read, whose length is not known in advance. */
final class ReadLimit {
    private long remainingRowCount;

    ReadLimit(ProjectionSelection selection) {
        remainingRowCount =
                selection.getBoundColumnCount() > 0 ? Long.MAX_VALUE : ProjectionScans.MAX_UNKEYED_ROW_COUNT;
    }

    /** Returns whether the read may continue after {@code rowCount} more rows. */
    boolean tryAddRows(long rowCount) {
        remainingRowCount -= rowCount;
        return !isExceeded();
    }

    boolean isExceeded() {
        return remainingRowCount < 0;
    }
}
