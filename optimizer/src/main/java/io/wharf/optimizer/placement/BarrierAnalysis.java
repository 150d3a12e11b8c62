package io.wharf.optimizer.placement;

import io.wharf.data.IndexDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.optimizer.rewrite.LiveSymbols;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FailureRule;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the errors that one barrier may raise on a hidden row, apart from those of nested barriers. An operation on a column counts as
 * failing unless it is known not to.
 */
final class BarrierAnalysis {
    private static final Set<String> INFALLIBLE_AGGREGATE_NAMES = Set.of(
            "count",
            "grouping",
            "min",
            "max",
            "any_value",
            "bool_and",
            "bool_or",
            "every",
            "array_agg",
            "string_agg",
            "row_number",
            "rank",
            "dense_rank",
            "first_value",
            "last_value",
            "lag",
            "lead");

    /** This raises the error of {@code pg_has_role} and the like for an unknown name. It is declared volatile, but has no other effect. */
    private static final String NAME_ERROR_FUNCTION_NAME = "wharf_reject_name";

    private static final Set<TypeKind> INTEGER_KINDS = Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);

    private final Set<Symbol> conditionSymbols;

    /** The symbols that a grouping, a window or a sort reads before a row is removed. */
    private final Set<Symbol> earlySymbols = new HashSet<>();

    private final Set<Expression> fallibleConstants = new LinkedHashSet<>();
    private boolean failsOnValues;

    BarrierAnalysis(Plan.SecurityBarrier barrier) {
        conditionSymbols = LiveSymbols.findConditionSymbols(barrier.input());
        visitNode(barrier.input(), false);
    }

    /** Returns whether the barrier can fail on some rows although none of {@link #getFallibleConstants} fails. */
    boolean failsOnValues() {
        return failsOnValues;
    }

    /** Returns expressions that read no row of the barrier. If one fails, so can the barrier, on the rows that reach it. */
    Set<Expression> getFallibleConstants() {
        return fallibleConstants;
    }

    private void visitNode(Plan node, boolean mayBeRemoved) {
        if (node instanceof Plan.SecurityBarrier) {
            return;
        } else if (node instanceof Plan.Project project) {
            for (Plan.Assignment assignment : project.assignments()) {
                if (conditionSymbols.contains(assignment.symbol()) || earlySymbols.contains(assignment.symbol())) {
                    earlySymbols.addAll(Expressions.getReferencedSymbols(assignment.expression()));
                    visitExpression(assignment.expression(), List.of());
                }
            }
        } else if (mayBeRemoved || BarrierFences.removesRows(node)) {
            listExpressions(node).forEach(expression -> visitExpression(expression, List.of()));
            earlySymbols.addAll(Plans.getReferencedSymbols(node));
            failsOnValues |= canOperatorFail(node);
        }
        Plans.getInputs(node).forEach(input -> visitNode(input, mayBeRemoved || BarrierFences.removesRows(node)));
    }

    /** Includes the calls that compute the rows of a table function. A series of integers without a step cannot fail. */
    private static List<Expression> listExpressions(Plan node) {
        return node instanceof Plan.TableFunction function
                        && !(function.name().equals("generate_series")
                                && function.arguments().size() == 2
                                && INTEGER_KINDS.contains(
                                        function.arguments().getFirst().type().kind()))
                ? function.listColumnArrays()
                : Plans.getExpressions(node);
    }

    /** Returns whether {@code node} can fail apart from its expressions. */
    private static boolean canOperatorFail(Plan node) {
        return switch (node) {
            case Plan.Aggregate aggregate ->
                aggregate.calls().stream().anyMatch(call -> canAggregateFail(call.function()));
            case Plan.Window window -> window.calls().stream().anyMatch(call -> canAggregateFail(call.function()));
            case Plan.Limit limit ->
                !(LosslessCasts.stripCasts(limit.count()) instanceof Expression.Constant
                        && LosslessCasts.stripCasts(limit.offset()) instanceof Expression.Constant);
            default -> false;
        };
    }

    private static boolean canAggregateFail(AggregateFunction function) {
        if (function.name().equals("sum") || function.name().equals("avg")) {
            SqlType type = function.argumentTypes().getFirst();
            return !INTEGER_KINDS.contains(type.kind())
                    && !(type.kind() == TypeKind.NUMERIC && type.precision() != SqlType.UNSPECIFIED);
        }
        return !INFALLIBLE_AGGREGATE_NAMES.contains(function.name());
    }

    /** {@code expression} is not evaluated if one of the constants {@code skipConditions} is true. Those are in evaluation order. */
    private void visitExpression(Expression expression, List<Expression> skipConditions) {
        if (isRowIndependent(expression)) {
            if (canFailInAnyPart(expression)) {
                addFallibleConstant(expression, skipConditions);
            }
            return;
        }
        if (expression instanceof Expression.Call call
                && call.function().failureRule() == FailureRule.LIKE_PATTERN
                && Fallibility.isFallibleNode(call)
                && isRowIndependent(call.arguments().getLast())) {
            addFallibleConstant(createEscapeCheck(call.arguments().getLast()), skipConditions);
        } else {
            failsOnValues |= canNodeFail(expression);
        }
        visitOperands(expression, skipConditions);
        Plan subquery = Expressions.getSubquery(expression);
        if (subquery != null
                && expression instanceof Expression.SubqueryComparison
                && subquery.outputs().size() == 1
                && subquery.getOutputTypes().getFirst().elementType() == null
                && isRowIndependent(new Expression.Exists(subquery))) {
            // An executor may compute a subquery in a branch that is not taken.
            visitExpression(
                    new Expression.ArraySubquery(
                            SqlType.createArray(subquery.getOutputTypes().getFirst()), subquery),
                    List.of());
        } else if (subquery != null) {
            if (!(expression instanceof Expression.Exists)) {
                earlySymbols.addAll(subquery.outputs());
            }
            visitNode(subquery, true);
        }
    }

    private void visitOperands(Expression expression, List<Expression> outerSkipConditions) {
        List<Expression> skipConditions = new ArrayList<>(outerSkipConditions);
        if (expression instanceof Expression.Case choice) {
            for (Expression.When when : choice.whens()) {
                visitExpression(when.condition(), skipConditions);
                List<Expression> resultSkipConditions = new ArrayList<>(skipConditions);
                if (isRowIndependent(when.condition())) {
                    resultSkipConditions.add(
                            Expressions.createCase(when.condition(), Expressions.FALSE, Expressions.TRUE));
                    skipConditions.add(when.condition());
                }
                visitExpression(when.result(), resultSkipConditions);
            }
            visitExpression(choice.otherwise(), skipConditions);
            return;
        }
        for (Expression operand : Expressions.getOperands(expression)) {
            visitExpression(operand, skipConditions);
            if (isRowIndependent(operand)) {
                switch (expression) {
                    case Expression.Or _ -> skipConditions.add(operand);
                    case Expression.And _ -> skipConditions.add(new Expression.Not(operand));
                    case Expression.Coalesce _ ->
                        skipConditions.add(new Expression.Not(new Expression.IsNull(operand)));
                    default -> {}
                }
            }
        }
    }

    private void addFallibleConstant(Expression constant, List<Expression> skipConditions) {
        Expression skipped = new Expression.Constant(constant.type(), null);
        fallibleConstants.add(
                skipConditions.isEmpty()
                        ? constant
                        : new Expression.Case(
                                constant.type(),
                                skipConditions.stream()
                                        .map(condition -> new Expression.When(condition, skipped))
                                        .toList(),
                                constant));
    }

    /** Returns an expression that fails if the LIKE pattern {@code pattern} ends in the escape character. */
    private static Expression createEscapeCheck(Expression pattern) {
        Expression lastCharacter = FunctionCatalog.createCall(
                FunctionCatalog.resolveScalar("right", List.of(SqlType.TEXT, SqlType.INTEGER)),
                List.of(pattern, new Expression.Constant(SqlType.INTEGER, 1L)));
        return FunctionCatalog.createCall(
                FunctionCatalog.resolveOperator("~~", List.of(SqlType.TEXT, SqlType.TEXT)),
                List.of(lastCharacter, lastCharacter));
    }

    /** As {@link BarrierFences#isConstant}, but {@code expression} may have subqueries. */
    private static boolean isRowIndependent(Expression expression) {
        return Expressions.getReferencedSymbols(expression).isEmpty()
                && !callsVolatileFunction(expression)
                && !BarrierFences.hasFreeLetValue(expression)
                && !Expressions.anyMatch(
                        expression, part -> subqueryMatches(part, BarrierAnalysis::hasFreeCommonTable));
    }

    /** Unlike {@link Expressions#getVolatility}, this searches subqueries, and does not count the value of a {@link Expression.Let}. */
    private static boolean callsVolatileFunction(Expression expression) {
        return anyPartMatches(
                expression,
                part -> part instanceof Expression.Call call
                        && call.function().volatility() == Volatility.VOLATILE
                        && !call.function().name().equals(NAME_ERROR_FUNCTION_NAME));
    }

    /** As {@link Expressions#anyMatch}, including the expressions of subqueries. */
    private static boolean anyPartMatches(Expression expression, Predicate<Expression> predicate) {
        return Expressions.anyMatch(
                expression,
                part -> predicate.test(part)
                        || subqueryMatches(
                                part,
                                query -> Plans.containsNode(
                                        query,
                                        node -> listExpressions(node).stream()
                                                .anyMatch(inner -> Expressions.anyMatch(inner, predicate)))));
    }

    private static boolean subqueryMatches(Expression node, Predicate<Plan> predicate) {
        Plan query = Expressions.getSubquery(node);
        return query != null && predicate.test(query);
    }

    private static boolean hasFreeCommonTable(Plan query) {
        Set<Integer> definedIds = new HashSet<>();
        Set<Integer> scannedIds = new HashSet<>();
        Plans.forEachNode(query, node -> {
            if (node instanceof Plan.With with) {
                with.tables().forEach(table -> definedIds.add(table.id()));
            } else if (node instanceof Plan.CommonTableScan scan) {
                scannedIds.add(scan.id());
            }
        });
        return !definedIds.containsAll(scannedIds);
    }

    private static boolean canFailInAnyPart(Expression expression) {
        return anyPartMatches(
                expression,
                part -> canNodeFail(part)
                        || subqueryMatches(part, query -> Plans.containsNode(query, BarrierAnalysis::canOperatorFail)));
    }

    private static boolean canNodeFail(Expression node) {
        return Fallibility.isFallibleNode(node)
                && !(node instanceof Expression.ScalarSubquery subquery && selectsOneKey(subquery.query()));
    }

    /** Returns whether {@code query} reads one table, and its filters give a value to each column of a unique key. */
    private static boolean selectsOneKey(Plan query) {
        List<Expression> conjuncts = new ArrayList<>();
        Set<Symbol> innerSymbols = new HashSet<>();
        Plan node = query;
        while (node instanceof Plan.Filter || node instanceof Plan.Project || node instanceof Plan.SecurityBarrier) {
            if (node instanceof Plan.Filter filter) {
                conjuncts.addAll(Expressions.splitConjuncts(filter.condition()));
            }
            node = Plans.getInputs(node).getFirst();
            innerSymbols.addAll(node.outputs());
        }
        if (!(node instanceof Plan.TableScan scan)) {
            return false;
        }
        Set<Expression> boundColumns = new HashSet<>();
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Expression.Comparison(var operator, Expression left, Expression right)
                    && operator == ComparisonOperator.EQUAL
                    && Expressions.getVolatility(conjunct) != Volatility.VOLATILE) {
                if (Collections.disjoint(Expressions.getReferencedSymbols(right), innerSymbols)) {
                    boundColumns.add(LosslessCasts.stripCasts(left));
                } else if (Collections.disjoint(Expressions.getReferencedSymbols(left), innerSymbols)) {
                    boundColumns.add(LosslessCasts.stripCasts(right));
                }
            }
        }
        List<Integer> boundIndexes = IntStream.range(0, scan.columns().size())
                .filter(index -> boundColumns.contains(
                        new Expression.Column(scan.columns().get(index))))
                .boxed()
                .toList();
        List<Integer> boundIds = boundIndexes.stream()
                .map(index -> scan.table().columns().get(index).id())
                .toList();
        return (!scan.table().primaryKey().isEmpty()
                        && boundIndexes.containsAll(scan.table().primaryKey()))
                || scan.table().indexes().stream()
                        .filter(index -> index.isUnique() && !index.hasExpressions())
                        .map(IndexDefinition::keys)
                        .anyMatch(keys -> keys.stream().allMatch(key -> boundIds.contains(key.columnId())));
    }
}
