package io.wharf.executor.local;

import io.wharf.data.vector.RowStream;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Records the runs of a query in the usage of the tables that it scans. Thread-safe. */
public final class UsageRecorder {
    private static final long MAX_QUICK_NANOS = Duration.ofMillis(50).toNanos();
    private static final long RECORD_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final ColumnCache cache;
    private final List<Long> tableIds = new ArrayList<>();
    private volatile long nextRecordNanos = System.nanoTime();

    UsageRecorder(Plan plan, ColumnCache cache) {
        this.cache = cache;
        Plans.forEachNode(plan, node -> {
            if (node instanceof Plan.TableScan scan) {
                tableIds.add(scan.table().id());
            }
        });
    }

    public RowStream recordRun(Supplier<RowStream> run) {
        long startNanos = System.nanoTime();
        if (startNanos - nextRecordNanos < 0) {
            return run.get();
        }
        recordQuery(false);
        RowStream rows = run.get();
        if (System.nanoTime() - startNanos < MAX_QUICK_NANOS) {
            nextRecordNanos = startNanos + RECORD_INTERVAL_NANOS;
            recordQuery(true);
        }
        return rows;
    }

    private void recordQuery(boolean quick) {
        tableIds.forEach(tableId -> cache.getTable(tableId).getUsage().recordQuery(quick));
    }
}
