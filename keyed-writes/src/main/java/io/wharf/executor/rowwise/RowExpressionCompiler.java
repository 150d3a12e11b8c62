package io.wharf.executor.rowwise;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.PreparedQuery;
import io.wharf.sql.function.CastFunctions;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compiles expressions that evaluate their operands from left to right, for one row. */
final class RowExpressionCompiler {
    @FunctionalInterface
    interface RowExpression {
        @Nullable
        Object evaluate(RowState state);

        default boolean isTrue(RowState state) {
            return Objects.equals(evaluate(state), true);
        }
    }

    private final RowSourceCompiler sources;
    private final SymbolAllocator symbols;
    private final Function<Plan, PreparedQuery> prepareQuery;

    RowExpressionCompiler(
            RowSourceCompiler sources, SymbolAllocator symbols, Function<Plan, PreparedQuery> prepareQuery) {
        this.sources = sources;
        this.symbols = symbols;
        this.prepareQuery = prepareQuery;
    }

    RowExpression compileExpression(Expression expression) {
        return switch (expression) {
            case Expression.Constant constant -> _ -> constant.value();
            case Expression.Parameter parameter ->
                state -> state.context().parameters().get(parameter.index());
            case Expression.Column column -> state -> state.values().get(column.symbol());
            case Expression.Call call
            when call.function().implementation() != null -> compileCall(call.function(), call.arguments());
            case Expression.Cast cast ->
                compileCall(
                        CastFunctions.createFunction(cast.operand().type(), cast.type(), cast.context()),
                        List.of(cast.operand()));
            case Expression.Case choice -> compileCase(choice);
            case Expression.Coalesce coalesce -> {
                List<RowExpression> operands = compileAll(coalesce.operands());
                yield state -> operands.stream()
                        .map(operand -> operand.evaluate(state))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
            }
            case Expression.And and -> compileConnective(and.operands(), false);
            case Expression.Or or -> compileConnective(or.operands(), true);
            case Expression.Let let -> {
                List<Consumer<RowState>> steps = new ArrayList<>();
                yield prependSteps(
                        steps,
                        compileExpression(Expressions.replaceLetValue(let.body(), storeValue(let.value(), steps))));
            }
            case Expression.ScalarSubquery _, Expression.ArraySubquery _, Expression.Exists _ ->
                compileSubquery(expression);
            default -> compileAsQuery(expression);
        };
    }

    Consumer<RowState> compileAssignment(Symbol symbol, Expression expression) {
        RowExpression value = compileExpression(expression);
        return state -> state.values().put(symbol, value.evaluate(state));
    }

    /** Returns an expression that has the value of {@code expression} once {@code steps}, to which this adds, have run. */
    Expression storeValue(Expression expression, List<Consumer<RowState>> steps) {
        if (expression instanceof Expression.Constant) {
            return expression;
        }
        Symbol symbol = symbols.createSymbol(expression.type());
        steps.add(compileAssignment(symbol, expression));
        return new Expression.Column(symbol);
    }

    private List<RowExpression> compileAll(List<Expression> expressions) {
        return expressions.stream().map(this::compileExpression).toList();
    }

    private RowExpression compileCall(ScalarFunction function, List<Expression> arguments) {
        List<RowExpression> operands = compileAll(arguments);
        return state -> function.applyFunction(
                operands.stream().map(operand -> operand.evaluate(state)).toArray(),
                state.context().session());
    }

    private RowExpression compileCase(Expression.Case choice) {
        List<RowExpression> operands = compileAll(Expressions.getOperands(choice));
        return state -> {
            for (int index = 0; index + 1 < operands.size(); index += 2) {
                if (operands.get(index).isTrue(state)) {
                    return operands.get(index + 1).evaluate(state);
                }
            }
            return operands.getLast().evaluate(state);
        };
    }

    /** Compiles OR if {@code decisiveValue} is true, otherwise AND. */
    private RowExpression compileConnective(List<Expression> conditions, boolean decisiveValue) {
        List<RowExpression> operands = compileAll(conditions);
        return state -> {
            Boolean result = !decisiveValue;
            for (RowExpression operand : operands) {
                Object value = operand.evaluate(state);
                if (value == null) {
                    result = null;
                } else if (value.equals(decisiveValue)) {
                    return value;
                }
            }
            return result;
        };
    }

    private RowExpression compileSubquery(Expression subquery) {
        Plan query = Objects.requireNonNull(Expressions.getSubquery(subquery));
        if (subquery instanceof Expression.Exists) {
            RowSource rows = sources.compileQuery(query instanceof Plan.Project project ? project.input() : query);
            return memoizeIfUncorrelated(query, state -> !rows.forEachRow(state, () -> false));
        }
        RowSource rows = sources.compileQuery(query);
        Symbol output = query.outputs().getFirst();
        boolean isArray = subquery instanceof Expression.ArraySubquery;
        return memoizeIfUncorrelated(query, state -> {
            List<@Nullable Object> values = new ArrayList<>();
            if (isArray) {
                for (RowBatch batch : rows.collectRows(List.of(output), state)) {
                    IntStream.range(0, batch.rowCount())
                            .forEach(index -> values.add(batch.getColumn(0).getValue(index)));
                }
                return values;
            }
            if (!rows.forEachRow(
                    state, () -> values.isEmpty() && values.add(state.values().get(output)))) {
                throw new WharfException(
                        SqlState.CARDINALITY_VIOLATION,
                        "more than one row returned by a subquery used as an expression");
            }
            return values.isEmpty() ? null : values.getFirst();
        });
    }

    /** Computes the operands and the subquery of {@code operation} here, and the operation itself as an ordinary query. */
    private RowExpression compileAsQuery(Expression operation) {
        List<Consumer<RowState>> steps = new ArrayList<>();
        Expression stored = Expressions.mapSubquery(
                Expressions.mapOperands(operation, operand -> storeValue(operand, steps)), query -> {
                    List<Consumer<RowState>> querySteps = new ArrayList<>();
                    Plan relation = sources.storeRows(query, querySteps);
                    steps.add(memoizeIfUncorrelated(query, prependSteps(querySteps, _ -> null))::evaluate);
                    return relation;
                });
        Symbol result = symbols.createSymbol(operation.type());
        RowSource row = new BatchQuerySource(new Plan.Values(List.of(result), List.of(List.of(stored))), prepareQuery);
        steps.add(state -> row.forEachRow(state, () -> true));
        return prependSteps(steps, state -> state.values().get(result));
    }

    /** PostgreSQL runs an uncorrelated subquery once, when the first row needs it. */
    private RowExpression memoizeIfUncorrelated(Plan query, RowExpression value) {
        if (sources.isCorrelated(query)) {
            return value;
        }
        Symbol key = symbols.createSymbol(SqlType.UNKNOWN);
        return state -> {
            if (!state.values().containsKey(key)) {
                state.values().put(key, value.evaluate(state));
            }
            return state.values().get(key);
        };
    }

    private static RowExpression prependSteps(List<Consumer<RowState>> steps, RowExpression value) {
        return state -> {
            steps.forEach(step -> step.accept(state));
            return value.evaluate(state);
        };
    }
}
