package io.wharf.executor.planner;

import io.wharf.data.CastContext;
import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.vector.Vectors;
import io.wharf.optimizer.rewrite.SideEffectColumns;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@code current_setting} see a {@code set_config} of the same statement. The executors would evaluate it once, since it is
 * stable, and they evaluate each call for a batch of rows before the next call.
 */
public final class SettingCalls {
    private static final String SET_FUNCTION = "set_config";
    private static final String GET_FUNCTION = "current_setting";

    /** Differs from {@link #GET_FUNCTION}, because the printer resolves a catalog function again by its name. */
    private static final String VOLATILE_GET_FUNCTION = "volatile current_setting";

    private static final int FIRST_SYMBOL_ID = 5 << 22;
    private static final SqlType RESULTS_TYPE = SqlType.createArray(SqlType.TEXT);

    private final List<Expression> changedNames = new ArrayList<>();
    private final AtomicInteger nextSymbolId;

    private SettingCalls(AtomicInteger nextSymbolId) {
        this.nextSymbolId = nextSymbolId;
    }

    /** Returns a plan that equals {@code plan} unless it may read a setting that it changes. */
    public static Plan rewritePlan(Plan plan) {
        return rewriteQuery(plan, new AtomicInteger(FIRST_SYMBOL_ID));
    }

    private static Plan rewriteQuery(Plan plan, AtomicInteger nextSymbolId) {
        SettingCalls calls = new SettingCalls(nextSymbolId);
        Plans.forEachNode(plan, node -> Plans.getExpressions(node).forEach(calls::collectChangedNames));
        return calls.changedNames.isEmpty() ? plan : calls.rewriteNode(plan);
    }

    private Plan rewriteNode(Plan original) {
        Plan plan = Plans.mapExpressions(Plans.mapInputs(original, this::rewriteNode), this::rewriteExpression);
        return plan instanceof Plan.Project project ? combineCalls(project) : plan;
    }

    /** A subquery is rewritten only for its own changes. Once volatile, it would need DuckDB, which runs it before the outer calls. */
    private Expression rewriteExpression(Expression expression) {
        return markVolatile(Expressions.mapSubquery(
                Expressions.mapOperands(expression, this::rewriteExpression),
                query -> rewriteQuery(query, nextSymbolId)));
    }

    private void collectChangedNames(Expression expression) {
        Expressions.forEachNode(expression, node -> {
            if (node instanceof Expression.Call call && call.function().name().equals(SET_FUNCTION)) {
                changedNames.add(call.arguments().getFirst());
            }
        });
    }

    private Expression markVolatile(Expression node) {
        if (node instanceof Expression.Call(ScalarFunction function, List<Expression> arguments)
                && function.name().equals(GET_FUNCTION)
                && changedNames.stream().anyMatch(name -> mayBeEqual(name, arguments.getFirst()))) {
            return new Expression.Call(
                    new ScalarFunction(
                            VOLATILE_GET_FUNCTION,
                            function.argumentTypes(),
                            function.resultType(),
                            Volatility.VOLATILE,
                            function.strict(),
                            null,
                            function.implementation()),
                    arguments);
        }
        return node;
    }

    private static boolean mayBeEqual(Expression leftName, Expression rightName) {
        return !(leftName instanceof Expression.Constant(var _, String left)
                        && rightName instanceof Expression.Constant(var _, String right))
                || left.equalsIgnoreCase(right);
    }

    /** Computes the columns of {@code project} that use settings in one call for each row, which returns their texts. */
    private Plan combineCalls(Plan.Project project) {
        List<Plan.Assignment> combined = project.assignments().stream()
                .filter(assignment -> callsFunction(assignment.expression(), SET_FUNCTION)
                        || callsFunction(assignment.expression(), VOLATILE_GET_FUNCTION))
                .toList();
        List<Expression> values =
                combined.stream().map(Plan.Assignment::expression).toList();
        if (!Stream.of(SET_FUNCTION, VOLATILE_GET_FUNCTION)
                        .allMatch(name -> values.stream().anyMatch(value -> callsFunction(value, name)))
                || values.stream().anyMatch(value -> Expressions.anyMatch(value, SettingCalls::needsExecutor))) {
            return project;
        }
        Symbol results = new Symbol(nextSymbolId.getAndIncrement(), RESULTS_TYPE);
        List<Plan.Assignment> assignments = new ArrayList<>(project.assignments());
        assignments.replaceAll(assignment -> combined.contains(assignment)
                ? new Plan.Assignment(
                        assignment.symbol(),
                        selectResult(
                                results,
                                combined.indexOf(assignment),
                                assignment.expression().type()))
                : assignment);
        return new Plan.Project(
                Plans.appendOutputs(project.input(), List.of(new Plan.Assignment(results, createRowCall(values)))),
                assignments);
    }

    private static boolean callsFunction(Expression expression, String name) {
        return Expressions.anyMatch(
                expression,
                node -> node instanceof Expression.Call call
                        && call.function().name().equals(name));
    }

    /** Returns whether {@link Evaluator} alone may be unable to evaluate {@code node}. */
    private static boolean needsExecutor(Expression node) {
        return switch (node) {
            case Expression.Call call -> call.function().implementation() == null;
            case Expression.Comparison comparison ->
                !Vectors.isComparable(comparison.left().type());
            case Expression.InList in ->
                !Vectors.isComparable(in.operand().type())
                        || !in.items().stream().allMatch(Expression.Constant.class::isInstance);
            case Expression.ArrayComparison _ -> true;
            default -> Expressions.getSubquery(node) != null;
        };
    }

    private static Expression selectResult(Symbol results, int index, SqlType type) {
        Expression text = new Expression.Call(
                FunctionCatalog.resolveScalar("array_subscript", List.of(RESULTS_TYPE, SqlType.INTEGER)),
                List.of(new Expression.Column(results), new Expression.Constant(SqlType.INTEGER, index + 1L)));
        return convertValue(text, type);
    }

    private static Expression convertValue(Expression value, SqlType type) {
        return value.type().equals(type) ? value : new Expression.Cast(type, value, CastContext.EXPLICIT);
    }

    /** The arguments of the result are the columns and parameters that {@code values} read. */
    private Expression createRowCall(List<Expression> values) {
        List<Expression> arguments = new ArrayList<>();
        List<Symbol> symbols = new ArrayList<>();
        List<Expression> texts = new ArrayList<>();
        for (Expression value : values) {
            texts.add(Expressions.rewrite(convertValue(value, SqlType.TEXT), node -> {
                if (!(node instanceof Expression.Column || node instanceof Expression.Parameter)) {
                    return node;
                }
                arguments.add(node);
                symbols.add(new Symbol(nextSymbolId.getAndIncrement(), node.type()));
                return new Expression.Column(symbols.getLast());
            }));
        }
        ScalarFunction function = new ScalarFunction(
                SideEffectColumns.ROW_FUNCTION_PREFIX + (nextSymbolId.get() - FIRST_SYMBOL_ID),
                arguments.stream().map(Expression::type).toList(),
                RESULTS_TYPE,
                Volatility.VOLATILE,
                false,
                null,
                (row, session) -> evaluateRow(texts, symbols, row, session));
        return new Expression.Call(function, arguments);
    }

    private static List<@Nullable Object> evaluateRow(
            List<Expression> texts, List<Symbol> symbols, @Nullable Object[] row, SessionContext session) {
        RowBatch batch = RowBatch.of(symbols.stream().map(Symbol::type).toList(), List.of(Arrays.asList(row)));
        return Evaluator.evaluateVectors(texts, Rows.of(symbols, batch), Execution.createDetached(session))
                .getRow(0);
    }
}
