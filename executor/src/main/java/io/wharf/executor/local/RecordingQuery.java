package io.wharf.executor.local;

import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A query whose executions are recorded in the usage of the tables that it scans. */
final class RecordingQuery implements PreparedQuery {
    private static final long MAX_QUICK_NANOS = Duration.ofMillis(50).toNanos();
    private static final long RECORD_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final PreparedQuery query;
    private final ColumnCache cache;
    private final List<Long> tableIds = new ArrayList<>();
    private volatile long nextRecordNanos = System.nanoTime();

    RecordingQuery(Plan plan, PreparedQuery query, ColumnCache cache) {
        this.query = query;
        this.cache = cache;
        Plans.forEachNode(plan, node -> {
            if (node instanceof Plan.TableScan scan) {
                tableIds.add(scan.table().id());
            }
        });
    }

    @Override
    public RowStream execute(ExecutionContext context) {
        long startNanos = System.nanoTime();
        if (startNanos - nextRecordNanos < 0) {
            return query.execute(context);
        }
        recordQuery(false);
        RowStream rows = query.execute(context);
        if (System.nanoTime() - startNanos < MAX_QUICK_NANOS) {
            nextRecordNanos = startNanos + RECORD_INTERVAL_NANOS;
            recordQuery(true);
        }
        return rows;
    }

    private void recordQuery(boolean quick) {
        tableIds.forEach(tableId -> cache.getTable(tableId).getUsage().recordQuery(quick));
    }

    @Override
    public List<String> explainPlan(ExecutionContext context) {
        return query.explainPlan(context);
    }
}
