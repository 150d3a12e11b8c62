package io.wharf.executor.local;

import io.wharf.executor.explain.PlanText;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.runtime.MeasuredOperator;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.summary.SummaryCache;
import io.wharf.sql.plan.Plan;
import java.util.IdentityHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Measures the rows and the time of local operators, for EXPLAIN ANALYZE. */
final class OperatorProfiler {
    private record Counters(LongAdder rowCount, LongAdder nanos, LongAdder summaryAnswerCount) {}

    private final IdentityHashMap<Plan, Counters> countersByNode = new IdentityHashMap<>();

    /** A {@link Pipeline} stays unchanged unless {@code isRoot}, because its consumer may run it zone by zone, or not at all. */
    Operator measureOperator(Plan node, Operator operator, boolean isRoot) {
        if (operator instanceof Pipeline && !isRoot) {
            return operator;
        }
        Counters counters = countersByNode.computeIfAbsent(
                node, _ -> new Counters(new LongAdder(), new LongAdder(), new LongAdder()));
        return new MeasuredOperator(operator, execution -> {
            long startNanos = System.nanoTime();
            Rows rows = operator.execute(execution);
            counters.nanos.add(System.nanoTime() - startNanos);
            counters.rowCount.add(rows.getRowCount());
            counters.summaryAnswerCount.add(SummaryCache.takeAnswerFlag(execution) ? 1 : 0);
            return rows;
        });
    }

    String describeNode(Plan node) {
        Counters counters = countersByNode.get(node);
        return counters == null
                ? " (pipelined)"
                : PlanText.formatMeasurement(counters.rowCount.sum(), counters.nanos.sum())
                        + (counters.summaryAnswerCount.sum() > 0 ? " (from a summary)" : "");
    }
}
