package io.wharf.executor.local.operator;

import com.google.common.base.Suppliers;
import io.wharf.common.AllocationBudget;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs one plan node that has no local form on the general executor, over inputs that were computed locally. */
public final class DelegatedOperator implements Operator {
    /** The fixed cost of a query on the general executor, in rows. */
    private static final int QUERY_COST = 30_000;

    /** The rows of {@code operator}, of which the node needs {@code symbols}. */
    public record Input(Operator operator, List<Symbol> symbols) {}

    private final List<Input> inputs;
    private final List<Symbol> outputs;
    private final List<SqlType> outputTypes;
    private final Supplier<PreparedQuery> query;

    /** {@code inputs} replace those of {@code node}, in order. */
    public DelegatedOperator(Plan node, List<Input> inputs, QueryExecutor general) {
        Iterator<Integer> inputIndexes = IntStream.range(0, inputs.size()).iterator();
        Plan plan = Plans.mapInputs(node, _ -> {
            int inputIndex = inputIndexes.next();
            return new Plan.InputRelation(
                    Integer.toString(inputIndex), inputs.get(inputIndex).symbols());
        });
        if (!Plans.getFreeSymbols(plan).isEmpty()
                || !Plans.getExpressions(plan).stream().allMatch(Expressions::isRepeatable)
                || inputs.stream().anyMatch(input -> input.symbols().isEmpty())) {
            throw new FallbackException(node.getClass().getSimpleName() + " cannot run apart from its query");
        }
        this.inputs = inputs;
        this.outputs = plan.outputs();
        this.outputTypes = plan.getOutputTypes();
        this.query = Suppliers.memoize(() -> general.prepareQuery(plan));
    }

    @Override
    public Rows execute(Execution execution) {
        execution.chargeRows(QUERY_COST);
        List<Rows> inputRows = inputs.stream()
                .map(input -> input.operator().execute(execution))
                .toList();
        try {
            List<RowBatch> batches = IntStream.range(0, inputs.size())
                    .mapToObj(index ->
                            inputRows.get(index).getColumns(inputs.get(index).symbols()))
                    .toList();
            ExecutionContext nodeContext =
                    execution.getContext().withInputs(name -> List.of(batches.get(Integer.parseInt(name))));
            return Rows.of(outputs, readRows(query.get().execute(nodeContext), execution));
        } catch (WharfException failure) {
            // The whole query may not fail: it could skip the value, or keep it in another representation.
            throw new FallbackException("a delegated node failed: " + failure.getMessage());
        }
    }

    private RowBatch readRows(RowStream stream, Execution execution) {
        List<RowBatch> batches = new ArrayList<>();
        try (stream) {
            for (RowBatch batch = stream.readBatch(); batch != null; batch = stream.readBatch()) {
                execution.chargeRows(batch.rowCount());
                AllocationBudget.chargeBytes(batch.getSizeBytes(), batch.rowCount());
                batches.add(batch);
            }
        }
        return RowBatch.concatenate(outputTypes, batches);
    }
}
