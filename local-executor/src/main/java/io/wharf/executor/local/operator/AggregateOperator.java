package io.wharf.executor.local.operator;

import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.BoundScan;
import io.wharf.executor.local.scan.ZoneScan;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** GROUP BY, by a pass over all input rows. */
public final class AggregateOperator implements Operator {
    private final Plan.Aggregate plan;
    private final Operator input;
    private final @Nullable ScanBudget budget;
    private final List<SqlType> keyTypes;
    private final List<Supplier<Accumulator>> factories = new ArrayList<>();
    private final Map<Integer, CallState.Factory> stateFactories = new HashMap<>();

    /** {@code plan} is supported. */
    public AggregateOperator(Plan.Aggregate plan, Operator input) {
        this.plan = plan;
        this.input = input;
        this.budget = input instanceof Pipeline pipeline ? ScanBudget.estimateCost(pipeline) : null;
        this.keyTypes = plan.keys().stream().map(Symbol::type).toList();
        for (Plan.AggregateCall call : plan.calls()) {
            CollectedCall.Finisher finisher = Finishers.findFinisher(call.function());
            if (PercentileCall.isSupported(call)) {
                stateFactories.put(factories.size(), _ -> new PercentileCall(call));
            } else if (finisher != null) {
                stateFactories.put(factories.size(), isUnlimited -> new CollectedCall(call, finisher, isUnlimited));
            }
            factories.add(Objects.requireNonNullElse(Accumulator.findFactory(call.function()), Accumulator.Count::new));
        }
    }

    public static boolean isSupported(Plan.Aggregate plan) {
        return plan.groupingSets().size() == 1
                && plan.groupingSets().getFirst().containsAll(plan.keys())
                && plan.keys().stream().allMatch(key -> Vectors.isComparable(key.type()))
                && plan.calls().stream().allMatch(AggregateOperator::isSupported);
    }

    private static boolean isSupported(Plan.AggregateCall call) {
        boolean hasComparableArguments =
                call.arguments().stream().allMatch(argument -> Vectors.isComparable(argument.type()));
        // The rounding of a floating-point sum depends on its order.
        boolean dependsOnOrder =
                !call.orderBy().isEmpty() && call.symbol().type().getVectorKind() == VectorKind.DOUBLE;
        return Accumulator.findFactory(call.function()) != null
                ? hasComparableArguments && !dependsOnOrder
                : (PercentileCall.isSupported(call) || Finishers.findFinisher(call.function()) != null)
                        && (hasComparableArguments || !call.distinct())
                        && call.orderBy().stream()
                                .allMatch(
                                        key -> Vectors.isComparable(key.symbol().type()));
    }

    @Override
    public Rows execute(Execution execution) {
        return aggregateRows(execution, _ -> null);
    }

    /** Returns an empty aggregation for rows that the caller reads. Only the memory budget limits its groups. */
    public Aggregation startUnlimitedAggregation() {
        return new Aggregation(plan, keyTypes, factories, stateFactories, true);
    }

    /** {@code findResult} gets the cost of a table scan before it starts, and may return the result in its place. */
    public Rows aggregateRows(Execution execution, LongFunction<@Nullable Rows> findResult) {
        Aggregation total = new Aggregation(plan, keyTypes, factories, stateFactories, false);
        if (input instanceof Pipeline pipeline && budget != null) {
            BoundScan scan = pipeline.access().bindScan(execution, null);
            List<ZoneScan> zones = budget.admitZones(scan, execution);
            Rows result = findResult.apply(ZoneScan.sumCosts(zones));
            if (result != null) {
                return result;
            }
            pipeline.access()
                    .readChunks(zones, execution, chunk -> total.addRows(pipeline.applySteps(chunk, execution)));
        } else {
            total.addRows(input.execute(execution));
        }
        return total.buildRows(execution.getContext().session());
    }
}
