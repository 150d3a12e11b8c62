package io.wharf.executor.local.operator;

import io.wharf.data.SqlType;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.scan.BoundScan;
import io.wharf.executor.local.scan.ZoneScan;
import io.wharf.executor.vector.JsonbMembers;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides before a filtered scan whether to read all of its candidates, so that it is not abandoned halfway. Such a scan
 * takes less CPU time here than on the general executor, but has only one thread.
 *
 * @param nanosPerRow an estimate for one candidate
 * @param chargePerRow how many rows of the budget one candidate may use
 */
record ScanBudget(long nanosPerRow, long chargePerRow) {
    private static final long MAX_SCAN_NANOS = 100_000_000;
    private static final long SCAN_NANOS = 8;
    private static final long CALL_NANOS = 10;
    private static final long JSON_CALL_NANOS = 400;
    private static final long JOIN_NANOS = 50;
    private static final long SUBQUERY_NANOS = 1000;

    /** A key lookup, the row that it finds, and the pair. */
    private static final long JOIN_CHARGE = 4;

    static ScanBudget estimateCost(Pipeline pipeline) {
        LongAdder nanos = new LongAdder();
        long joinCount = 0;
        for (Step step : pipeline.steps()) {
            joinCount += step instanceof Step.Filter || step instanceof Step.Project ? 0 : 1;
            for (Object part : step.getDefinition()) {
                if (part instanceof Expression expression) {
                    Expressions.forEachNode(
                            expression,
                            node -> nanos.add(
                                    Expressions.getSubquery(node) != null
                                            ? SUBQUERY_NANOS
                                            : node instanceof Expression.Call call
                                                    ? estimateCallNanos(call.function())
                                                    : 0));
                }
            }
        }
        boolean isFiltered =
                pipeline.access().hasEqualityCondition() || pipeline.access().hasRangeCondition();
        return new ScanBudget(
                SCAN_NANOS + JOIN_NANOS * joinCount + nanos.sum(), isFiltered ? 1 + JOIN_CHARGE * joinCount : 0);
    }

    private static long estimateCallNanos(ScalarFunction function) {
        boolean readsJson = function.argumentTypes().contains(SqlType.JSONB)
                || function.argumentTypes().contains(SqlType.JSON);
        return readsJson && !JsonbMembers.isAccessor(function) ? JSON_CALL_NANOS : CALL_NANOS;
    }

    /** Returns the zones of {@code scan}, and extends the budget of {@code execution} for them. */
    List<ZoneScan> admitZones(BoundScan scan, Execution execution) {
        List<ZoneScan> zones = scan.listZones();
        execution.extendBudget(computeExtension(scan, ZoneScan.countCandidates(zones)));
        return zones;
    }

    /** Returns the rows by which {@code candidateCount} candidates of {@code scan} extend the budget. */
    long computeExtension(BoundScan scan, long candidateCount) {
        return Math.max(
                scan.getGeneralCost(),
                candidateCount <= MAX_SCAN_NANOS / nanosPerRow ? candidateCount * chargePerRow : 0);
    }
}
