package io.wharf.sql.plan;

import io.wharf.common.AllocationBudget;
import io.wharf.common.WharfException;
import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.Values;
import io.wharf.sql.function.CastFunctions;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Raises the data errors of constant expressions, which PostgreSQL's planner evaluates even if no row does. Like that
 * planner, it skips unused outputs of subqueries and what a constant condition excludes. Unlike it, it leaves the errors in
 * the branches of stored definitions to the rows that evaluate them, because definitions of the first release rely on that.
 */
public final class ConstantChecker {
    private static final String DATA_EXCEPTION_CLASS = "22";
    /** Functions that depend on the locale, which PostgreSQL therefore does not evaluate while planning. */
    private static final Set<String> DEFERRED_FUNCTIONS =
            Set.of("to_date", "to_number", "to_char", "to_timestamp", "format");
    /** The kinds whose conversion from text depends on settings in PostgreSQL. */
    private static final Set<TypeKind> DEFERRED_KINDS = Set.of(
            TypeKind.DATE, TypeKind.TIME, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ, TypeKind.INTERVAL, TypeKind.ARRAY);

    private sealed interface Result {}

    private record Known(@Nullable Object value) implements Result {}

    private enum Unknown implements Result {
        VARIABLE,
        /** PostgreSQL may know the value, as it does a parameter's. What such a value guards is not checked. */
        POSSIBLY_CONSTANT
    }

    private static final Result NULL = new Known(null);
    private static final Result TRUE = new Known(true);
    private static final Result FALSE = new Known(false);

    private final List<Plan> definitionPlans;
    private final SessionContext session;
    /** For each symbol, the expressions to check if the symbol is used. */
    private final Map<Symbol, List<Expression>> definitions = new HashMap<>();

    private final Set<Symbol> constantSymbols = new HashSet<>();
    private final Deque<Symbol> usedSymbols = new ArrayDeque<>();

    private ConstantChecker(List<Plan> definitionPlans, SessionContext session) {
        this.definitionPlans = definitionPlans;
        this.session = session;
    }

    public static void checkPlan(Plan plan, List<Plan> definitionPlans, SessionContext session) {
        AllocationBudget.NODE.runWithinBudget(() -> {
            checkUsedExpressions(plan, definitionPlans, session);
            return plan;
        });
    }

    /** Returns the constant to which PostgreSQL's planner folds {@code expression}, or null if there is none or it fails. */
    public static Expression.@Nullable Constant findConstant(Expression expression) {
        ConstantChecker checker = new ConstantChecker(List.of(), ImmutableCallSession.INSTANCE);
        try {
            Result result = AllocationBudget.NODE.runWithinBudget(() -> checker.evaluateExpression(expression));
            return result instanceof Known known ? new Expression.Constant(expression.type(), known.value()) : null;
        } catch (WharfException failure) {
            if (!failure.getSqlState().isDataException()) {
                throw failure;
            }
            return null;
        }
    }

    /** Returns whether a constant part of {@code expression} raises a data error. */
    public static boolean raisesError(Expression expression) {
        ConstantChecker checker = new ConstantChecker(List.of(), ImmutableCallSession.INSTANCE);
        try {
            var _ = AllocationBudget.NODE.runWithinBudget(() -> checker.evaluateExpression(expression));
            return false;
        } catch (WharfException failure) {
            if (!failure.getSqlState().isDataException()) {
                throw failure;
            }
            return true;
        }
    }

    private static void checkUsedExpressions(Plan plan, List<Plan> definitionPlans, SessionContext session) {
        ConstantChecker checker = new ConstantChecker(definitionPlans, session);
        checker.visitPlan(plan);
        checker.usedSymbols.addAll(plan.outputs());
        while (!checker.usedSymbols.isEmpty()) {
            List<Expression> expressions = checker.definitions.remove(checker.usedSymbols.removeFirst());
            if (expressions != null) {
                expressions.forEach(checker::evaluateExpression);
            }
        }
    }

    private void visitPlan(Plan plan) {
        Plans.getInputs(plan).forEach(this::visitPlan);
        switch (plan) {
            case Plan.Project project ->
                project.assignments().forEach(assignment -> defineSymbol(assignment.symbol(), assignment.expression()));
            case Plan.Values values
            when values.rows().size() == 1 && !(values.rows() instanceof ConstantRows) -> {
                for (int index = 0; index < values.outputs().size(); index++) {
                    defineSymbol(
                            values.outputs().get(index),
                            values.rows().getFirst().get(index));
                }
            }
            case Plan.Aggregate aggregate -> {
                usedSymbols.addAll(aggregate.keys());
                aggregate
                        .calls()
                        .forEach(call -> definitions.put(
                                call.symbol(),
                                Stream.concat(call.arguments().stream(), Stream.ofNullable(call.filter()))
                                        .<Expression>map(Expression.Column::new)
                                        .toList()));
            }
            case Plan.With with ->
                with.tables().forEach(table -> usedSymbols.addAll(table.query().outputs()));
            case Plan.Window _, Plan.Sort _, Plan.DistinctOn _, Plan.SetOperation _ ->
                usedSymbols.addAll(Plans.getReferencedSymbols(plan));
            default -> Plans.getExpressions(plan).forEach(this::evaluateExpression);
        }
    }

    private void defineSymbol(Symbol symbol, Expression expression) {
        if (!(expression instanceof Expression.Column column && column.symbol().equals(symbol))) {
            definitions.put(symbol, List.of(expression));
            if (!Expressions.anyMatch(
                    expression,
                    node -> node instanceof Expression.Column(Symbol source) && !constantSymbols.contains(source))) {
                constantSymbols.add(symbol);
            }
        }
    }

    private Result evaluateExpression(Expression expression) {
        return switch (expression) {
            case Expression.Constant constant -> new Known(constant.value());
            case Expression.Parameter _ -> Unknown.POSSIBLY_CONSTANT;
            case Expression.Column(Symbol symbol) -> {
                usedSymbols.add(symbol);
                yield constantSymbols.contains(symbol) ? Unknown.POSSIBLY_CONSTANT : Unknown.VARIABLE;
            }
            case Expression.LetValue _ -> Unknown.VARIABLE;
            case Expression.Case choice -> evaluateCase(choice);
            case Expression.Coalesce coalesce -> evaluateUntilDecided(coalesce.operands(), NULL, null);
            case Expression.And and -> evaluateUntilDecided(and.operands(), TRUE, NULL);
            case Expression.Or or -> evaluateUntilDecided(or.operands(), FALSE, NULL);
            default -> evaluateOperation(expression);
        };
    }

    private Result evaluateCase(Expression.Case choice) {
        boolean isVariable = false;
        Expression lastResult = choice.otherwise();
        for (Expression.When when : choice.whens()) {
            Result condition = evaluateExpression(when.condition());
            if (condition == Unknown.POSSIBLY_CONSTANT) {
                return condition;
            } else if (condition == Unknown.VARIABLE) {
                isVariable = true;
                evaluateExpression(when.result());
            } else if (condition.equals(TRUE)) {
                lastResult = when.result();
                break;
            }
        }
        Result result = evaluateExpression(lastResult);
        return isVariable ? Unknown.VARIABLE : result;
    }

    /** Stops at the first constant operand other than {@code neutral} and {@code undecided}. */
    private Result evaluateUntilDecided(List<Expression> operands, Result neutral, @Nullable Result undecided) {
        Result combined = neutral;
        for (Expression operand : operands) {
            Result result = evaluateExpression(operand);
            if (result == Unknown.VARIABLE || result.equals(undecided)) {
                combined = combined == Unknown.VARIABLE ? combined : result;
            } else if (!result.equals(neutral)) {
                // A constant decides AND and OR, but not a COALESCE with an earlier variable.
                return undecided == null && combined == Unknown.VARIABLE ? combined : result;
            }
        }
        return combined;
    }

    /** Evaluates a node that needs all of its operands. */
    private Result evaluateOperation(Expression expression) {
        List<Result> operands = Expressions.getOperands(expression).stream()
                .map(this::evaluateExpression)
                .toList();
        Plan subquery = Expressions.getSubquery(expression);
        if (subquery != null) {
            visitPlan(subquery);
            usedSymbols.addAll(expression instanceof Expression.Exists ? List.of() : subquery.outputs());
            return Unknown.VARIABLE;
        }
        if (operands.contains(NULL) && isStrict(expression)) {
            return NULL;
        } else if (operands.contains(Unknown.VARIABLE)) {
            return Unknown.VARIABLE;
        } else if (operands.contains(Unknown.POSSIBLY_CONSTANT)) {
            return Unknown.POSSIBLY_CONSTANT;
        }
        @Nullable
        Object[] values =
                operands.stream().map(operand -> ((Known) operand).value()).toArray();
        return switch (expression) {
            case Expression.Call call -> applyFunction(call, call.function(), values);
            case Expression.Cast cast
            when !(values[0] instanceof String
                    && DEFERRED_KINDS.contains(cast.type().kind())) ->
                applyFunction(
                        cast, CastFunctions.createFunction(cast.operand().type(), cast.type(), cast.context()), values);
            case Expression.Not _ -> new Known(Boolean.FALSE.equals(values[0]));
            case Expression.InList list
            when !Arrays.asList(values).contains(null) && !list.operand().type().equals(SqlType.JSONB) ->
                new Known(Arrays.stream(values)
                        .skip(1)
                        .anyMatch(item ->
                                Values.compareValues(Objects.requireNonNull(values[0]), Objects.requireNonNull(item))
                                        == 0));
            case Expression.IsNull _ -> new Known(values[0] == null);
            case Expression.ArrayConstructor _ -> new Known(Arrays.asList(values));
            case Expression.Comparison comparison
            when values[0] != null
                    && values[1] != null
                    && !comparison.left().type().equals(SqlType.JSONB) ->
                new Known(comparison.operator().acceptsOrder(Values.compareValues(values[0], values[1])));
            default -> Unknown.POSSIBLY_CONSTANT;
        };
    }

    private static boolean isStrict(Expression expression) {
        return switch (expression) {
            case Expression.Call call -> call.function().strict();
            case Expression.Cast _, Expression.Not _ -> true;
            case Expression.Comparison(ComparisonOperator operator, var _, var _) ->
                operator != ComparisonOperator.DISTINCT && operator != ComparisonOperator.NOT_DISTINCT;
            default -> false;
        };
    }

    private Result applyFunction(Expression expression, ScalarFunction function, @Nullable Object[] values) {
        if (function.volatility() != Volatility.IMMUTABLE || DEFERRED_FUNCTIONS.contains(function.name())) {
            return Unknown.VARIABLE;
        }
        try {
            return function.implementation() == null
                    ? Unknown.POSSIBLY_CONSTANT
                    : new Known(function.computeConstant(values, session));
        } catch (WharfException failure) {
            // The binder adds calls that raise other errors on purpose, such as that of a CHECK constraint.
            if (failure.getSqlState().getCode().startsWith(DATA_EXCEPTION_CLASS)
                    && !isGuardedInDefinition(expression)) {
                throw failure;
            }
            return Unknown.POSSIBLY_CONSTANT;
        }
    }

    /** Returns whether a definition has {@code expression} in a branch, or has it and a filter. */
    private boolean isGuardedInDefinition(Expression expression) {
        return definitionPlans.stream()
                .anyMatch(plan ->
                        containsGuarded(plan, expression, Plans.containsNode(plan, Plan.Filter.class::isInstance)));
    }

    private static boolean containsGuarded(Plan plan, Expression expression, boolean isGuarded) {
        return Plans.getInputs(plan).stream().anyMatch(input -> containsGuarded(input, expression, isGuarded))
                || Plans.getExpressions(plan).stream().anyMatch(root -> containsGuarded(root, expression, isGuarded));
    }

    private static boolean containsGuarded(Expression root, Expression expression, boolean isGuarded) {
        boolean guardsOperands = switch (root) {
            case Expression.Case _, Expression.Coalesce _, Expression.And _, Expression.Or _ -> true;
            default -> isGuarded;
        };
        Plan subquery = Expressions.getSubquery(root);
        return (isGuarded && root.equals(expression))
                || (subquery != null && containsGuarded(subquery, expression, isGuarded))
                || Expressions.getOperands(root).stream()
                        .anyMatch(operand -> containsGuarded(operand, expression, guardsOperands));
    }
}
