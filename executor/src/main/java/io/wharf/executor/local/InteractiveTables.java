package io.wharf.executor.local;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.time.Duration;
import java.util.List;

/** Knows the tables on which this node has recently answered a query quickly, and so would notice a cold file. */
final class InteractiveTables {
    private static final long MAX_QUERY_NANOS = Duration.ofMillis(50).toNanos();
    private static final long RECORD_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final Cache<Long, Boolean> tableIds =
            Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

    boolean containsTable(long tableId) {
        return tableIds.getIfPresent(tableId) != null;
    }

    /** Returns {@code query}, whose quick executions now record the tables that {@code plan} scans. */
    PreparedQuery observeQuery(Plan plan, PreparedQuery query) {
        return new PreparedQuery() {
            private volatile long nextRecordNanos = System.nanoTime();

            @Override
            public RowStream execute(ExecutionContext context) {
                long startNanos = System.nanoTime();
                RowStream rows = query.execute(context);
                if (startNanos - nextRecordNanos >= 0 && System.nanoTime() - startNanos < MAX_QUERY_NANOS) {
                    nextRecordNanos = startNanos + RECORD_INTERVAL_NANOS;
                    recordTables(plan);
                }
                return rows;
            }

            @Override
            public List<String> explainPlan(ExecutionContext context) {
                return query.explainPlan(context);
            }
        };
    }

    private void recordTables(Plan plan) {
        Plans.forEachNode(plan, node -> {
            if (node instanceof Plan.TableScan scan) {
                tableIds.put(scan.table().id(), true);
            }
        });
    }
}
