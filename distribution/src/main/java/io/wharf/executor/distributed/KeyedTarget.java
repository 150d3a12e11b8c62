package io.wharf.executor.distributed;

import io.wharf.executor.bulk.KeyJoinExecutor;
import io.wharf.executor.merge.KeyedWrite;
import io.wharf.sql.plan.Plan;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.index.PrimaryKeyRuns;

/** The target of a write that runs as a key join. Where that is cheaper, parts look up the keys of the source instead of reading ranges of the target. */
record KeyedTarget(KeyedWrite write, TableStorage storage) {
    /** From about this density on, a key join reads pages instead of row slots, and its work follows the target's rows. */
    private static final int MIN_CLUSTERED_ROWS_PER_KEY = 100;

    /** Sorting this many rows of the target transfers as many bytes as one row slot. */
    private static final int MIN_UNCLUSTERED_ROWS_PER_KEY = 16;

    /** Sorting the target, and joining it in the general executor, costs more than this many passes of a key join over it. */
    private static final int MAX_PASS_COUNT = 8;

    /** Returns into how many parts to divide the source, or 0 if the target should be divided too. {@code input} is the target with its join key. */
    int countParts(JoinInput input, long sourceRowCount, PartPlanner planner) {
        long targetRowCount = planner.countRows(input.plan());
        int sparseCount = planner.countSparseParts(sourceRowCount);
        if (input.isClustered(Math.max(sparseCount, planner.countParts(targetRowCount, 0)), 0, planner)) {
            return sourceRowCount <= targetRowCount / MIN_CLUSTERED_ROWS_PER_KEY ? sparseCount : 0;
        }
        if (sourceRowCount <= targetRowCount / MIN_UNCLUSTERED_ROWS_PER_KEY) {
            TableSnapshot table = planner.snapshot().getTable(getScan().table().id());
            return PrimaryKeyRuns.allowsSparseSearch(storage, table) ? sparseCount : 0;
        }
        // Each window of a dense source reads the whole target, as it would on one node.
        long windowCount = Math.ceilDiv(
                Math.ceilDiv(sourceRowCount, planner.nodeCount()),
                KeyJoinExecutor.estimateWindowRowCount(write, targetRowCount));
        return windowCount * planner.nodeCount() <= MAX_PASS_COUNT ? planner.nodeCount() : 0;
    }

    Plan.TableScan getScan() {
        return write.lookup().target();
    }
}
