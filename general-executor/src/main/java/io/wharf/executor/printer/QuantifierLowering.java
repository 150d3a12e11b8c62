package io.wharf.executor.printer;

import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Lowers correlated IN, ANY and ALL subqueries. DuckDB distinguishes FALSE from NULL correctly only for one operand and
 * a query without nested subqueries, volatile calls and outer arrays. Inside a correlated subquery, it can also give the
 * correlation keys to an uncorrelated one.
 */
record QuantifierLowering(Predicate<Plan> isCorrelated, Function<SqlType, Symbol> createSymbol) {
    Plan lowerQuery(Plan query) {
        return lowerNode(query, false);
    }

    /** @param isNested whether {@code node} is part of a correlated subquery or of the right input of a lateral join */
    private Plan lowerNode(Plan node, boolean isNested) {
        boolean isLateral = node instanceof Plan.Join join && join.lateral();
        Plan lowered = Plans.mapInputs(
                node, input -> lowerNode(input, isNested || (isLateral && input.equals(((Plan.Join) node).right()))));
        Plan result = Plans.mapExpressions(
                lowered, expression -> lowerExpression(expression, node instanceof Plan.Filter, isNested || isLateral));
        return isNested && result instanceof Plan.Filter filter ? applyEqualitiesFirst(filter) : result;
    }

    /** In one WHERE, DuckDB may run an inner correlated subquery on the cross product with the outer values, before any equality. */
    private Plan applyEqualitiesFirst(Plan.Filter filter) {
        List<Expression> equalities = new ArrayList<>();
        List<Expression> others = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter.condition())) {
            boolean isEquality = conjunct instanceof Expression.Comparison comparison
                    && comparison.operator() == ComparisonOperator.EQUAL
                    && Expressions.isRepeatable(conjunct)
                    && !Fallibility.canFail(conjunct);
            (isEquality ? equalities : others).add(conjunct);
        }
        boolean hasCorrelatedSubquery = Expressions.anyMatch(
                filter.condition(),
                part -> Stream.ofNullable(Expressions.getSubquery(part)).anyMatch(isCorrelated));
        return equalities.isEmpty() || !hasCorrelatedSubquery
                ? filter
                : new Plan.Filter(
                        new Plan.Filter(filter.input(), Expressions.combineConjuncts(equalities)),
                        Expressions.combineConjuncts(others));
    }

    /** @param isCondition whether NULL has the same effect as FALSE */
    private Expression lowerExpression(Expression expression, boolean isCondition, boolean isNested) {
        boolean hasConditions =
                isCondition && (expression instanceof Expression.And || expression instanceof Expression.Or);
        if (expression instanceof Expression.Case choice) {
            return new Expression.Case(
                    choice.type(),
                    choice.whens().stream()
                            .map(when -> new Expression.When(
                                    lowerExpression(convertRowMemberships(when.condition()), false, isNested),
                                    lowerExpression(when.result(), false, isNested)))
                            .toList(),
                    lowerExpression(choice.otherwise(), false, isNested));
        }
        Expression lowered = Expressions.mapSubquery(
                Expressions.mapOperands(
                        expression,
                        operand -> lowerExpression(
                                hasConditions && expression instanceof Expression.Or
                                        ? convertRowMemberships(operand)
                                        : operand,
                                hasConditions,
                                isNested)),
                query -> lowerNode(query, isNested || isCorrelated.test(query)));
        if (!(lowered instanceof Expression.SubqueryComparison comparison)) {
            return lowered;
        }
        boolean isSemiJoin = isCondition && !comparison.all();
        boolean isIndependent = !isCorrelated.test(comparison.query());
        if (!isSemiJoin && isRowMembership(comparison)) {
            return lowerMembership(comparison);
        }
        if (isIndependent && (!isNested || isSemiJoin || comparison.operands().size() == 1)) {
            return comparison;
        }
        if (comparison.operands().size() == 1
                ? (isSemiJoin || isPlainQuery(comparison.query()))
                : !ComparisonPrinter.isMembership(comparison)) {
            return comparison;
        }
        if (Expressions.getVolatility(comparison) == Volatility.VOLATILE) {
            throw WharfException.createUnsupported("comparing a volatile value with this correlated subquery");
        }
        if (isIndependent && Determinism.isRepeatable(comparison)) {
            return lowerMembership(comparison);
        }
        return isSemiJoin
                ? new Expression.Exists(new Plan.Filter(comparison.query(), compareRow(comparison)))
                : aggregateComparisons(comparison);
    }

    /** Returns whether {@code comparison} is an uncorrelated IN or NOT IN of rows, in which one NULL makes DuckDB compare all pairs. */
    private boolean isRowMembership(Expression.SubqueryComparison comparison) {
        return comparison.operands().size() > 1
                && ComparisonPrinter.isMembership(comparison)
                && comparison.operands().stream().allMatch(Expressions::isRepeatable)
                && !isCorrelated.test(comparison.query())
                && Determinism.isRepeatable(comparison.query());
    }

    /** Returns a condition that is TRUE for the same rows as {@code condition}, with EXISTS for each IN of rows. */
    private Expression convertRowMemberships(Expression condition) {
        return switch (condition) {
            case Expression.And _, Expression.Or _, Expression.Case _ ->
                Expressions.mapOperands(condition, this::convertRowMemberships);
            case Expression.SubqueryComparison comparison
            when !comparison.all() && isRowMembership(comparison) ->
                new Expression.Exists(new Plan.Filter(comparison.query(), compareRow(comparison)));
            default -> condition;
        };
    }

    /** Finds equal rows with a hash join, so that only rows with a NULL are compared with all rows of the other side. */
    private static Expression lowerMembership(Expression.SubqueryComparison comparison) {
        Plan query = comparison.query();
        Expression isEqual = Lowering.compareColumns(ComparisonOperator.EQUAL, comparison.operands(), query);
        List<Expression> columns =
                query.outputs().stream().<Expression>map(Expression.Column::new).toList();
        Expression isUnknown = new Expression.Or(Stream.of(comparison.operands(), columns)
                .map(side -> new Expression.Or(
                        side.stream().<Expression>map(Expression.IsNull::new).toList()))
                .<Expression>map(hasNull -> new Expression.Exists(
                        new Plan.Filter(query, new Expression.And(List.of(hasNull, new Expression.IsNull(isEqual))))))
                .toList());
        Expression isMember = new Expression.Case(
                SqlType.BOOLEAN,
                List.of(
                        new Expression.When(new Expression.Exists(new Plan.Filter(query, isEqual)), Expressions.TRUE),
                        new Expression.When(isUnknown, new Expression.Constant(SqlType.BOOLEAN, null))),
                Expressions.FALSE);
        return comparison.all() ? new Expression.Not(isMember) : isMember;
    }

    private static boolean isPlainQuery(Plan query) {
        return !Plans.containsNode(query, node -> !isPlainNode(node))
                && !Plans.isVolatile(query)
                && Plans.getFreeSymbols(query).stream()
                        .allMatch(symbol -> symbol.type().elementType() == null);
    }

    private static boolean isPlainNode(Plan node) {
        boolean isAllowed = switch (node) {
            case Plan.TableScan _, Plan.InputRelation _, Plan.Filter _, Plan.Project _, Plan.Aggregate _, Plan.Sort _ ->
                true;
            case Plan.Limit limit -> Plans.getReferencedSymbols(limit).isEmpty();
            case Plan.Join join -> !join.lateral();
            default -> false;
        };
        return isAllowed && Plans.getExpressions(node).stream().noneMatch(JoinLowering::hasSubquery);
    }

    /** Returns the comparison of the operands with one row of the query. */
    private static Expression compareRow(Expression.SubqueryComparison comparison) {
        return comparison.all() && ComparisonPrinter.isMembership(comparison)
                ? new Expression.Not(
                        Lowering.compareColumns(ComparisonOperator.EQUAL, comparison.operands(), comparison.query()))
                : Lowering.compareColumns(comparison.operator(), comparison.operands(), comparison.query());
    }

    /** Ranks each row's comparison as 1 (neutral), 2 (NULL) or 3 (deciding), and selects the result by the highest rank. */
    private Expression aggregateComparisons(Expression.SubqueryComparison comparison) {
        Symbol decides = createSymbol.apply(SqlType.BOOLEAN);
        Symbol rank = createSymbol.apply(SqlType.INTEGER);
        Symbol maxRank = createSymbol.apply(SqlType.INTEGER);
        Expression rowResult = compareRow(comparison);
        Plan compared = new Plan.Project(
                comparison.query(),
                List.of(new Plan.Assignment(decides, comparison.all() ? new Expression.Not(rowResult) : rowResult)));
        Expression column = new Expression.Column(decides);
        List<Expression.When> whens = List.of(
                new Expression.When(column, createInteger(3)),
                new Expression.When(new Expression.IsNull(column), createInteger(2)));
        Plan ranked = new Plan.Project(
                compared,
                List.of(new Plan.Assignment(rank, new Expression.Case(SqlType.INTEGER, whens, createInteger(1)))));
        Plan.AggregateCall call = new Plan.AggregateCall(
                maxRank,
                FunctionCatalog.resolveAggregate("max", List.of(SqlType.INTEGER)),
                List.of(rank),
                false,
                null,
                List.of());
        Expression subquery = new Expression.ScalarSubquery(
                SqlType.INTEGER, new Plan.Aggregate(ranked, List.of(), List.of(List.of()), List.of(call)));
        Expression results = new Expression.Constant(
                SqlType.createArray(SqlType.BOOLEAN), Arrays.asList(comparison.all(), null, !comparison.all()));
        return new Expression.Call(
                FunctionCatalog.resolveScalar("array_subscript", List.of(results.type(), SqlType.INTEGER)),
                List.of(results, new Expression.Coalesce(SqlType.INTEGER, List.of(subquery, createInteger(1)))));
    }

    private static Expression createInteger(long value) {
        return new Expression.Constant(SqlType.INTEGER, value);
    }
}
