package io.wharf.executor.local.projection;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.NullVectors;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.operator.AggregateOperator;
import io.wharf.executor.local.operator.Aggregation;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** An aggregate with any grouping sets, over rows that arrive in chunks. Only memory limits its groups. */
final class GroupingSets {
    static final String FUNCTION_NAME = "grouping";

    private final Plan.Aggregate plan;
    private final boolean isPlain;
    private final List<AggregateOperator> operators;

    /** {@code plan} is supported. */
    GroupingSets(Plan.Aggregate plan) {
        this.plan = plan;
        this.isPlain = AggregateOperator.isSupported(plan);
        this.operators = splitSets(plan).stream()
                .map(set -> new AggregateOperator(set, _ -> {
                    throw new IllegalStateException("the rows of a projection arrive in chunks");
                }))
                .toList();
    }

    static boolean isSupported(Plan.Aggregate plan) {
        return splitSets(plan).stream().allMatch(AggregateOperator::isSupported);
    }

    private static List<Plan.Aggregate> splitSets(Plan.Aggregate plan) {
        List<Plan.AggregateCall> calls = plan.calls().stream()
                .filter(call -> !call.function().name().equals(FUNCTION_NAME))
                .toList();
        return plan.groupingSets().stream()
                .map(set -> new Plan.Aggregate(plan.input(), set, List.of(set), calls))
                .toList();
    }

    /** {@code producer} passes each chunk to its argument. */
    Rows aggregateChunks(Execution execution, Consumer<Consumer<Rows>> producer) {
        List<Aggregation> aggregations = new ArrayList<>(operators.size());
        operators.forEach(operator -> aggregations.add(operator.startUnlimitedAggregation()));
        producer.accept(rows -> aggregations.forEach(aggregation -> aggregation.addRows(rows)));
        Rows groups;
        if (isPlain) {
            groups = aggregations.getFirst().buildRows(execution.getContext().session());
        } else {
            List<RowBatch> batches = new ArrayList<>();
            for (List<Symbol> set : plan.groupingSets()) {
                Rows setGroups = aggregations
                        .get(batches.size())
                        .buildRows(execution.getContext().session());
                batches.add(new RowBatch(
                        plan.outputs().stream()
                                .map(output -> computeColumn(output, set, setGroups))
                                .toList(),
                        setGroups.getRowCount()));
            }
            groups = Rows.of(plan.outputs(), RowBatch.concatenate(plan.getOutputTypes(), batches));
        }
        execution.extendBudgetForResult(groups.getRowCount());
        return groups;
    }

    private ColumnVector computeColumn(Symbol output, List<Symbol> set, Rows groups) {
        ColumnVector column = groups.findColumn(output);
        int rowCount = groups.getRowCount();
        if (column != null) {
            return Vectors.convertExactly(column, output.type());
        } else if (plan.keys().contains(output)) {
            return NullVectors.createVector(output.type(), rowCount);
        }
        long omittedKeyBits = 0;
        for (Symbol key : plan.calls()
                .get(plan.outputs().indexOf(output) - plan.keys().size())
                .arguments()) {
            omittedKeyBits = omittedKeyBits << 1 | (set.contains(key) ? 0 : 1);
        }
        return Vectors.createSingleton(output.type(), omittedKeyBits).gather(new int[rowCount], rowCount);
    }
}
