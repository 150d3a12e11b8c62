package io.wharf.executor.rowwise;

import io.wharf.common.AllocationBudget;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rows of a subplan that runs as an ordinary query. Its references to the current rows become parameters. */
final class BatchQuerySource implements RowSource {
    /** For each parameter of {@link #query}, a parameter of the statement or a column. */
    private final List<Expression> arguments = new ArrayList<>();

    private final List<Symbol> outputs;
    private final PreparedQuery query;

    BatchQuerySource(Plan plan, Function<Plan, PreparedQuery> prepareQuery) {
        Set<Symbol> freeSymbols = Plans.getFreeSymbols(plan);
        Map<Expression, Expression> parameters = new HashMap<>();
        outputs = plan.outputs();
        query = prepareQuery.apply(Plans.rewriteExpressions(
                plan,
                node -> (node instanceof Expression.Parameter
                                || (node instanceof Expression.Column(Symbol symbol) && freeSymbols.contains(symbol)))
                        ? parameters.computeIfAbsent(node, this::addParameter)
                        : node));
    }

    private Expression addParameter(Expression argument) {
        arguments.add(argument);
        return new Expression.Parameter(argument.type(), arguments.size() - 1);
    }

    @Override
    public boolean forEachRow(RowState state, BooleanSupplier consumer) {
        try (RowStream rows = query.execute(createContext(state))) {
            AtomicBoolean needsRows = new AtomicBoolean(true);
            for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                    state.context().cancellation().throwIfCancelled();
                    for (int columnIndex = 0; columnIndex < outputs.size(); columnIndex++) {
                        state.values()
                                .put(
                                        outputs.get(columnIndex),
                                        batch.getColumn(columnIndex).getValue(rowIndex));
                    }
                    AllocationBudget.runStreamingStep(() -> needsRows.set(consumer.getAsBoolean()));
                    if (!needsRows.get()) {
                        return false;
                    }
                }
            }
            return true;
        }
    }

    private ExecutionContext createContext(RowState state) {
        ExecutionContext context = state.context();
        List<@Nullable Object> values = new ArrayList<>();
        for (Expression argument : arguments) {
            values.add(
                    argument instanceof Expression.Parameter parameter
                            ? context.parameters().get(parameter.index())
                            : state.values().get(((Expression.Column) argument).symbol()));
        }
        Map<String, List<RowBatch>> relations = Map.copyOf(state.relations());
        return new ExecutionContext(
                context.snapshot(),
                values,
                name -> Objects.requireNonNullElseGet(
                        relations.get(name), () -> context.inputs().apply(name)),
                context.session(),
                context.cancellation());
    }
}
