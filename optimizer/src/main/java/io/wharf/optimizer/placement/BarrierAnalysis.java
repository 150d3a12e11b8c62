package io.wharf.optimizer.placement;

import com.google.common.collect.Streams;
import io.wharf.data.IndexDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.optimizer.rewrite.LiveSymbols;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FailureMode;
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
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the errors that one barrier may raise on a hidden row, apart from those in the conditions of nested barriers. An operation on a column counts as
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

    /** A sum has 38 digits, so it overflows only after 10^14 values of this precision. */
    private static final int MAX_SUMMAND_PRECISION = 24;

    private final Set<Symbol> conditionSymbols;

    /** The symbols that a grouping, a window or a sort reads before a row is removed. */
    private final Set<Symbol> earlySymbols = new HashSet<>();

    private final Set<Expression> fallibleConstants = new LinkedHashSet<>();
    private final DateRangeChecks dateRanges;
    private final DeferredColumnSizes columnSizes;
    private boolean failsOnValues;

    BarrierAnalysis(Plan.SecurityBarrier barrier) {
        conditionSymbols = LiveSymbols.findConditionSymbols(barrier.input());
        dateRanges = new DateRangeChecks(barrier.input());
        columnSizes = new DeferredColumnSizes(barrier.input());
        visitNode(barrier.input(), false, false);
    }

    /** Returns whether the barrier can fail on some rows although none of {@link #getFallibleConstants} fails. */
    boolean failsOnValues() {
        return failsOnValues;
    }

    /** Returns expressions that read no row of the barrier. If one fails, so can the barrier, on the rows that reach it. */
    Set<Expression> getFallibleConstants() {
        return fallibleConstants;
    }

    /** Returns the queries that {@link DateRangeChecks#getOutlierSearches} describes. */
    Set<Plan> getOutlierSearches() {
        return dateRanges.getOutlierSearches();
    }

    /**
     * @param mayBeRemoved whether a node above {@code node}, and below the barrier, may remove its rows
     * @param isNested whether {@code node} is below a nested barrier, whose own analysis covers the nodes that remove rows
     */
    private void visitNode(Plan node, boolean mayBeRemoved, boolean isNested) {
        boolean removesRows = BarrierFences.removesRows(node);
        if (node instanceof Plan.SecurityBarrier(Plan input)) {
            if (mayBeRemoved) {
                visitNode(input, true, true);
            }
            return;
        } else if (node instanceof Plan.With with) {
            // Any scan of a common table may be below a removal.
            visitNode(with.input(), mayBeRemoved, isNested);
            for (Plan.CommonTable table : with.tables().reversed()) {
                addEarlyOutputs(table, with);
                visitNode(table.query(), true, isNested);
            }
            return;
        } else if (node instanceof Plan.Project project) {
            project.assignments().forEach(assignment -> visitAssignment(assignment, mayBeRemoved));
        } else if (removesRows ? !isNested : mayBeRemoved) {
            listExpressions(node).forEach(expression -> visitExpression(expression, List.of()));
            earlySymbols.addAll(Plans.getReferencedSymbols(node));
            failsOnValues |= canOperatorFail(node);
            if (node instanceof Plan.Window || node instanceof Plan.SetOperation) {
                addEarlyInputs(node);
            }
        }
        // The right input of a lateral join adds the symbols that it reads from the left input to earlySymbols.
        List<Plan> inputs = node instanceof Plan.Join join && join.lateral()
                ? List.of(join.right(), join.left())
                : Plans.getInputs(node);
        inputs.forEach(input -> visitNode(input, mayBeRemoved || removesRows, isNested));
    }

    /** {@link ColumnDeferral} moves no column above a window, or above a set operation other than UNION ALL. */
    private void addEarlyInputs(Plan node) {
        for (Plan input : Plans.getInputs(node)) {
            for (int index = 0; index < input.outputs().size(); index++) {
                if (!(node instanceof Plan.SetOperation union && UnionDeferral.isUnionAll(union))
                        || earlySymbols.contains(node.outputs().get(index))) {
                    earlySymbols.add(input.outputs().get(index));
                }
            }
        }
    }

    /** Adds the outputs of {@code table} that one of its scans in {@code with} reads early. A recursive table defers none. */
    private void addEarlyOutputs(Plan.CommonTable table, Plan.With with) {
        Plans.forEachNode(with, node -> {
            if (node instanceof Plan.CommonTableScan scan && scan.id() == table.id()) {
                Streams.forEachPair(scan.outputs().stream(), table.query().outputs().stream(), (output, source) -> {
                    if (table.recursive() || earlySymbols.contains(output)) {
                        earlySymbols.add(source);
                    }
                });
            }
        });
    }

    private void visitAssignment(Plan.Assignment assignment, boolean mayBeRemoved) {
        Expression value = assignment.expression();
        if (conditionSymbols.contains(assignment.symbol())
                || earlySymbols.contains(assignment.symbol())
                || (mayBeRemoved && !isDeferrable(assignment))) {
            earlySymbols.addAll(Expressions.getReferencedSymbols(value));
            visitExpression(value, List.of());
        } else if (mayBeRemoved && !Fallibility.canFail(value)) {
            // The column is not deferred, although it may fail at the range limits.
            visitExpression(value, List.of());
        } else if (mayBeRemoved && FoldedColumns.mayFoldToFailure(value)) {
            // If folding removes all column references, the column is not deferred, and fails as it does on NULL
            // operands.
            fallibleConstants.add(FoldedColumns.replaceColumnsWithNull(value));
        }
    }

    /** Returns whether {@link ColumnDeferral} computes {@code assignment} only for the remaining rows, if it can fail. */
    private boolean isDeferrable(Plan.Assignment assignment) {
        Expression value = assignment.expression();
        return Expressions.isRepeatable(value)
                && !Expressions.getReferencedSymbols(value).isEmpty()
                && !columnSizes.mayExceedLimit(assignment);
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
            case Plan.Window window ->
                window.calls().stream()
                        .anyMatch(call -> canAggregateFail(call.function()) || canFrameFail(call.frame()));
            case Plan.Limit limit -> !(isValidCount(limit.count()) && isValidCount(limit.offset()));
            case Plan.TableScan _,
                    Plan.InputRelation _,
                    Plan.Values _,
                    Plan.TableFunction _,
                    Plan.Filter _,
                    Plan.SecurityBarrier _,
                    Plan.Project _,
                    Plan.Join _,
                    Plan.Sort _,
                    Plan.DistinctOn _,
                    Plan.SetOperation _,
                    Plan.With _,
                    Plan.CommonTableScan _ -> false;
        };
    }

    private static boolean isValidCount(Expression count) {
        return LosslessCasts.stripCasts(count) instanceof Expression.Constant(var _, Object value)
                && (value == null || (value instanceof Long number && number >= 0));
    }

    /** An offset of RANGE is added to the sort key. */
    private static boolean canFrameFail(WindowCall.Frame frame) {
        return Stream.of(frame.start(), frame.end())
                .flatMap(bound -> Stream.ofNullable(bound.offset()))
                .anyMatch(offset -> frame.unit() == WindowCall.FrameUnit.RANGE
                        || !(LosslessCasts.stripCasts(offset) instanceof Expression.Constant(var _, Long rowCount)
                                && rowCount >= 0));
    }

    private static boolean canAggregateFail(AggregateFunction function) {
        if (function.name().equals("sum") || function.name().equals("avg")) {
            SqlType type = function.argumentTypes().getFirst();
            return !INTEGER_KINDS.contains(type.kind())
                    && !(type.kind() == TypeKind.NUMERIC
                            && type.precision() != SqlType.UNSPECIFIED
                            && type.precision() <= MAX_SUMMAND_PRECISION);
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
        } else if (Fallibility.getNodeMode(expression) == FailureMode.AT_RANGE_LIMITS) {
            failsOnValues |=
                    !dateRanges.addChecks(expression, constant -> addFallibleConstant(constant, skipConditions));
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
            visitNode(subquery, true, false);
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
        return Fallibility.getNodeMode(node) != FailureMode.NEVER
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
