package io.wharf.executor.distributed;

import io.wharf.sql.plan.Plan;
import io.wharf.table.TableStorage;
import io.wharf.table.index.PrimaryKeyRuns;

/** The target of a write that runs as a key join. If the source is small, its parts look up keys instead of reading ranges of the target. */
record SparseTarget(Plan.TableScan scan, TableStorage storage) {
    /** From about this density on, a key join reads pages instead of row slots, and its work follows the target's rows. */
    private static final int MIN_CLUSTERED_ROWS_PER_KEY = 100;

    /** Sorting this many rows of the target transfers as many bytes as one row slot. */
    private static final int MIN_UNCLUSTERED_ROWS_PER_KEY = 16;

    /** {@code input} is this target with its join key. */
    boolean isWorthSearching(JoinInput input, long sourceRowCount, PartPlanner planner) {
        long targetRowCount = planner.countRows(input.plan());
        if (sourceRowCount > targetRowCount / MIN_UNCLUSTERED_ROWS_PER_KEY) {
            return false;
        }
        return input.isClustered(planner.countSparseParts(sourceRowCount), planner)
                ? sourceRowCount <= targetRowCount / MIN_CLUSTERED_ROWS_PER_KEY
                : PrimaryKeyRuns.allowsSparseSearch(
                        storage, planner.snapshot().getTable(scan.table().id()));
    }
}
