package io.wharf.executor.printer;

import io.wharf.data.SqlType;
import io.wharf.optimizer.placement.ErrorCapture;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Gives hash keys to a join on an OR of equalities, for which DuckDB compares all pairs of rows. Each row of both inputs is
 * repeated once for each alternative, and a pair is kept only for the first alternative that it satisfies.
 */
record DisjunctiveJoins(Function<SqlType, Symbol> createSymbol) {
    /** Each alternative adds a copy of both inputs. */
    static final int MAX_ALTERNATIVE_COUNT = 8;

    private record Alternative(Expression leftKey, Expression rightKey) {}

    /** Lowers the joins of {@code query} and of its subqueries. */
    Plan lowerQuery(Plan query) {
        return Plans.selectOutputs(lowerTree(query), query.outputs());
    }

    /** The result may have additional outputs, and another order of them. */
    private Plan lowerTree(Plan plan) {
        boolean readsByPosition = plan instanceof Plan.SetOperation || plan instanceof Plan.With;
        // The conditions of a filter and of its inner join are considered together. A lowered outer join could not use
        // a key of the filter.
        UnaryOperator<Plan> lowerInput = plan instanceof Plan.Filter(Plan.Join join, Expression condition)
                        && (join.kind() == Plan.JoinKind.INNER
                                || listAlternatives(condition, join).size() == 1)
                ? input -> Plans.mapInputs(input, this::lowerTree)
                : this::lowerTree;
        return lowerNode(Plans.mapExpressions(
                Plans.mapInputs(plan, readsByPosition ? this::lowerQuery : lowerInput), this::lowerSubqueries));
    }

    private Expression lowerSubqueries(Expression expression) {
        return Expressions.mapSubquery(Expressions.mapOperands(expression, this::lowerSubqueries), this::lowerQuery);
    }

    private Plan lowerNode(Plan node) {
        return switch (node) {
            case Plan.Join join when join.kind() == Plan.JoinKind.INNER -> addKeys(join, join.condition());
            case Plan.Join join
            when join.kind() != Plan.JoinKind.FULL
                    && !findAlternatives(join, join.condition()).isEmpty()
                    && Plans.getFreeSymbols(join).isEmpty() -> lowerOuterJoin(join);
            case Plan.Filter(Plan.Join join, Expression condition)
            when join.kind() == Plan.JoinKind.INNER ->
                new Plan.Filter(addKeys(join, new Expression.And(List.of(join.condition(), condition))), condition);
            default -> node;
        };
    }

    /** Returns the rows of the inner {@code join}, without some that do not satisfy {@code condition}. */
    private Plan addKeys(Plan.Join join, Expression condition) {
        List<Alternative> alternatives = findAlternatives(join, condition);
        if (alternatives.isEmpty()) {
            return join;
        }
        Expression.Column leftIndex = new Expression.Column(createSymbol.apply(SqlType.INTEGER));
        Expression.Column rightIndex = new Expression.Column(createSymbol.apply(SqlType.INTEGER));
        List<Expression> conjuncts = new ArrayList<>(List.of(testEqual(leftIndex, rightIndex)));
        List<Expression.When> keyTests = new ArrayList<>();
        List<Expression.When> firstMatches = new ArrayList<>();
        for (Alternative alternative : alternatives) {
            Expression index = new Expression.Constant(SqlType.INTEGER, (long) keyTests.size());
            conjuncts.add(new Expression.Comparison(
                    ComparisonOperator.NOT_DISTINCT,
                    selectKey(alternative.leftKey(), testEqual(leftIndex, index)),
                    selectKey(alternative.rightKey(), testEqual(rightIndex, index))));
            keyTests.add(new Expression.When(
                    testEqual(leftIndex, index),
                    new Expression.Not(new Expression.IsNull(ComparisonPrinter.narrowNumeric(alternative.leftKey())))));
            firstMatches.add(new Expression.When(testEqual(alternative.leftKey(), alternative.rightKey()), index));
        }
        conjuncts.add(new Expression.Case(SqlType.BOOLEAN, keyTests, Expressions.FALSE));
        conjuncts.add(testEqual(
                new Expression.Case(SqlType.INTEGER, firstMatches, new Expression.Constant(SqlType.INTEGER, null)),
                leftIndex));
        conjuncts.add(join.condition());
        return new Plan.Join(
                Plan.JoinKind.INNER,
                repeatRows(join.left(), leftIndex.symbol(), alternatives.size()),
                repeatRows(join.right(), rightIndex.symbol(), alternatives.size()),
                Expressions.combineConjuncts(conjuncts),
                false);
    }

    /** Joins each preserved row laterally with the inner join of a copy of its values and the other input. */
    private Plan lowerOuterJoin(Plan.Join join) {
        Plan preserved = join.kind() == Plan.JoinKind.LEFT ? join.left() : join.right();
        Map<Symbol, Expression> replacements = new HashMap<>();
        List<Plan.Assignment> copies = new ArrayList<>();
        for (Symbol symbol : Expressions.getReferencedSymbols(join.condition())) {
            if (preserved.outputs().contains(symbol)) {
                copies.add(new Plan.Assignment(createSymbol.apply(symbol.type()), new Expression.Column(symbol)));
                replacements.put(symbol, new Expression.Column(copies.getLast().symbol()));
            }
        }
        Plan matches = lowerNode(new Plan.Join(
                Plan.JoinKind.INNER,
                new Plan.Project(new Plan.Values(List.of(), List.of(List.of())), copies),
                join.kind() == Plan.JoinKind.LEFT ? join.right() : join.left(),
                Expressions.replaceColumns(join.condition(), replacements),
                false));
        return new Plan.Join(Plan.JoinKind.LEFT, preserved, matches, Expressions.TRUE, true);
    }

    /** Returns the alternatives of one conjunct of {@code condition}, or none if {@code join} has a key already or can get none. */
    private static List<Alternative> findAlternatives(Plan.Join join, Expression condition) {
        List<Alternative> alternatives = listAlternatives(condition, join);
        // DuckDB cannot reorder the joins inside a repeated input with those outside, so a cross product there would
        // remain.
        return alternatives.size() < 2
                        || alternatives.size() > MAX_ALTERNATIVE_COUNT
                        || alternatives.stream()
                                .flatMap(keys -> Stream.of(keys.leftKey(), keys.rightKey()))
                                .anyMatch(key -> Fallibility.canFail(key) && !ErrorCapture.isPrintable(key))
                        || hasRangeKeys(join, condition)
                        || join.lateral()
                        || join.ordered()
                        || !Expressions.isRepeatable(join.condition())
                        || Plans.getInputs(join).stream().anyMatch(DisjunctiveJoins::hasCrossProduct)
                ? List.of()
                : captureErrors(alternatives);
    }

    /** Returns keys that cannot fail. A row whose key fails is paired with all rows, so that the condition decides whether that is an error. */
    private static List<Alternative> captureErrors(List<Alternative> alternatives) {
        List<Alternative> captured = new ArrayList<>();
        List<Expression> leftFailures = new ArrayList<>();
        List<Expression> rightFailures = new ArrayList<>();
        alternatives.forEach(keys -> captured.add(new Alternative(
                captureError(keys.leftKey(), leftFailures), captureError(keys.rightKey(), rightFailures))));
        if (!leftFailures.isEmpty()) {
            captured.add(new Alternative(new Expression.Or(leftFailures), Expressions.TRUE));
        }
        if (!rightFailures.isEmpty()) {
            captured.add(new Alternative(Expressions.TRUE, new Expression.Or(rightFailures)));
        }
        return captured;
    }

    private static Expression captureError(Expression key, List<Expression> failureTests) {
        if (!Fallibility.canFail(key)) {
            return key;
        } else if (key instanceof Expression.Cast && !Fallibility.isFallibleNode(key)) {
            return Expressions.mapOperands(key, operand -> captureError(operand, failureTests));
        }
        failureTests.add(ErrorCapture.testFailure(key));
        return ErrorCapture.replaceErrorWithNull(key);
    }

    /** Returns key pairs of which one is equal wherever {@code condition} is TRUE, or none. */
    private static List<Alternative> listAlternatives(Expression condition, Plan.Join join) {
        return switch (condition) {
            case Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)
            when operator == ComparisonOperator.EQUAL ->
                Stream.of(new Alternative(left, right), new Alternative(right, left))
                        .filter(keys -> isKey(keys.leftKey(), join.left()) && isKey(keys.rightKey(), join.right()))
                        .toList();
            case Expression.InList(Expression operand, List<Expression> items)
            when items.size() <= MAX_ALTERNATIVE_COUNT ->
                listAlternatives(
                        new Expression.Or(items.stream()
                                .map(item -> testEqual(operand, item))
                                .toList()),
                        join);
            case Expression.And(List<Expression> operands) ->
                operands.stream()
                        .map(operand -> listAlternatives(operand, join))
                        .filter(alternatives -> !alternatives.isEmpty())
                        .min(Comparator.comparingInt(List::size))
                        .orElse(List.of());
            case Expression.Or(List<Expression> operands) -> {
                List<List<Alternative>> parts = operands.stream()
                        .map(operand -> listAlternatives(operand, join))
                        .toList();
                yield parts.stream().anyMatch(List::isEmpty)
                        ? List.of()
                        : parts.stream().flatMap(List::stream).distinct().toList();
            }
            default -> List.of();
        };
    }

    /** Returns whether two inequalities bound the matches, which may be more selective than the equalities. */
    private static boolean hasRangeKeys(Plan.Join join, Expression condition) {
        return Expressions.splitConjuncts(condition).stream()
                        .filter(conjunct -> JoinLowering.isJoinKey(conjunct, join, JoinLowering.INEQUALITIES))
                        .count()
                >= 2;
    }

    private static boolean isKey(Expression key, Plan input) {
        Set<Symbol> symbols = Expressions.getReferencedSymbols(key);
        return !symbols.isEmpty() && input.outputs().containsAll(symbols) && Expressions.isRepeatable(key);
    }

    private static boolean hasCrossProduct(Plan plan) {
        return plan instanceof Plan.Join join
                && ((join.condition().equals(Expressions.TRUE) && !join.lateral())
                        || hasCrossProduct(join.left())
                        || hasCrossProduct(join.right()));
    }

    /** Keeps a cast to an unconstrained numeric outermost, where a comparison omits it. */
    private static Expression selectKey(Expression key, Expression isSelected) {
        return key instanceof Expression.Cast
                ? Expressions.mapOperands(key, operand -> Expressions.guardValue(operand, isSelected))
                : Expressions.guardValue(key, isSelected);
    }

    private static Plan repeatRows(Plan input, Symbol index, int count) {
        Expression indexes = new Expression.Constant(
                SqlType.createArray(SqlType.INTEGER),
                LongStream.range(0, count).boxed().toList());
        return new Plan.Join(
                Plan.JoinKind.INNER,
                input,
                new Plan.TableFunction("unnest", List.of(indexes), false, List.of(index)),
                Expressions.TRUE,
                true);
    }

    private static Expression testEqual(Expression left, Expression right) {
        return new Expression.Comparison(ComparisonOperator.EQUAL, left, right);
    }
}
