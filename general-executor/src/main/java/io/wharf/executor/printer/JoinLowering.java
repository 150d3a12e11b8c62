package io.wharf.executor.printer;

import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Rewrites the join conditions that DuckDB plans or evaluates wrongly. */
final class JoinLowering {
    static final Set<ComparisonOperator> EQUALITIES = Set.of(ComparisonOperator.EQUAL, ComparisonOperator.NOT_DISTINCT);
    static final Set<ComparisonOperator> INEQUALITIES = Set.of(
            ComparisonOperator.LESS,
            ComparisonOperator.LESS_OR_EQUAL,
            ComparisonOperator.GREATER,
            ComparisonOperator.GREATER_OR_EQUAL);

    private final Plan.Join join;
    private final Function<SqlType, Symbol> createSymbol;
    private final List<Plan.Assignment> leftValues = new ArrayList<>();
    private final List<Plan.Assignment> rightValues = new ArrayList<>();

    private JoinLowering(Plan.Join join, Function<SqlType, Symbol> createSymbol) {
        this.join = join;
        this.createSymbol = createSymbol;
    }

    /** Moves the subqueries out of the condition of {@code join}. {@code liveSymbols} supplies the symbols whose values the query reads. */
    static Plan lowerJoin(Plan.Join join, Supplier<Set<Symbol>> liveSymbols, Function<SqlType, Symbol> createSymbol) {
        if (!hasSubquery(join.condition())) {
            return join;
        } else if (join.kind() == Plan.JoinKind.INNER) {
            return lowerInnerJoin(join);
        }
        JoinLowering lowering = new JoinLowering(join, createSymbol);
        return needsMatchedPairs(join)
                ? new MatchedPairs(liveSymbols.get(), createSymbol)
                        .lowerJoin(
                                join,
                                pairs -> lowering.filterPairs(pairs, Expressions.splitConjuncts(join.condition())))
                : Plans.selectOutputs(lowering.lowerOuterJoin(), join.outputs());
    }

    /**
     * Returns whether the outer {@code join} compares a volatile operand with a subquery, and no lateral join can do that. A FULL JOIN
     * cannot be lateral, and {@link #filterPairs} accepts a volatile row only in a conjunct.
     */
    private static boolean needsMatchedPairs(Plan.Join join) {
        boolean isFull = join.kind() == Plan.JoinKind.FULL;
        return !join.lateral()
                && Expressions.splitConjuncts(join.condition()).stream()
                        .filter(conjunct -> isFull || !isSubqueryComparison(conjunct))
                        .anyMatch(conjunct -> Expressions.anyMatch(
                                conjunct,
                                part -> part instanceof Expression.SubqueryComparison comparison
                                        && (isFull || comparison.operands().size() > 1)
                                        && VolatileConditions.hasVolatileCall(comparison)));
    }

    private static boolean isSubqueryComparison(Expression conjunct) {
        return conjunct instanceof Expression.Not(Expression operand)
                ? isSubqueryComparison(operand)
                : conjunct instanceof Expression.SubqueryComparison;
    }

    private static Plan lowerInnerJoin(Plan.Join join) {
        List<Expression> conjuncts = Expressions.splitConjuncts(join.condition());
        Expression plainCondition = Expressions.combineConjuncts(
                conjuncts.stream().filter(conjunct -> !hasSubquery(conjunct)).toList());
        return new Plan.Filter(
                new Plan.Join(join.kind(), join.left(), join.right(), plainCondition, join.lateral()),
                Expressions.combineConjuncts(
                        conjuncts.stream().filter(JoinLowering::hasSubquery).toList()));
    }

    /**
     * Returns the condition of {@code join}, with at most two keys if it is an outer join without an equality. With a third
     * key and a residual condition, DuckDB's inequality join marks the wrong rows as matched.
     */
    static Expression limitInequalities(Plan.Join join) {
        List<Expression> conjuncts = Expressions.splitConjuncts(join.condition());
        if (join.kind() == Plan.JoinKind.INNER
                || conjuncts.stream().anyMatch(conjunct -> isJoinKey(conjunct, join, EQUALITIES))) {
            return join.condition();
        }
        List<Expression> keys = conjuncts.stream()
                .filter(conjunct -> isJoinKey(conjunct, join, INEQUALITIES))
                .limit(2)
                .toList();
        return Expressions.combineConjuncts(conjuncts.stream()
                .map(conjunct -> keys.contains(conjunct)
                                || keys.size() < 2
                                || !readsInput(conjunct, join.left())
                                || !readsInput(conjunct, join.right())
                        ? conjunct
                        : new Expression.Coalesce(SqlType.BOOLEAN, List.of(conjunct, Expressions.FALSE)))
                .toList());
    }

    static boolean isJoinKey(Expression conjunct, Plan.Join join, Set<ComparisonOperator> operators) {
        return conjunct instanceof Expression.Comparison(var operator, var left, var right)
                && operators.contains(operator)
                && readsInput(left, join.left()) != readsInput(left, join.right())
                && readsInput(left, join.left()) == readsInput(right, join.right())
                && readsInput(left, join.right()) == readsInput(right, join.left());
    }

    private static boolean readsInput(Expression expression, Plan input) {
        return !Collections.disjoint(Expressions.getReferencedSymbols(expression), input.outputs());
    }

    static boolean hasSubquery(Expression expression) {
        return Expressions.anyMatch(expression, node -> Expressions.getSubquery(node) != null);
    }

    /** A subquery that reads both inputs makes the join a lateral one, with the condition as a filter. */
    private Plan lowerOuterJoin() {
        Expression condition = extractSubqueries(join.condition(), List.of());
        if (hasSubquery(condition) && VolatileConditions.hasVolatileCall(condition)) {
            // The lateral join must be correlated even if the condition reads no column of the preserved input.
            Symbol marker = createSymbol.apply(SqlType.BOOLEAN);
            (join.kind() == Plan.JoinKind.LEFT ? leftValues : rightValues)
                    .add(new Plan.Assignment(marker, Expressions.TRUE));
            condition = VolatileConditions.guardCalls(condition, new Expression.Column(marker));
        }
        Plan left = Plans.appendOutputs(join.left(), leftValues);
        Plan right = Plans.appendOutputs(join.right(), rightValues);
        if (!hasSubquery(condition)) {
            return new Plan.Join(join.kind(), left, right, condition, join.lateral());
        }
        if (join.kind() == Plan.JoinKind.FULL) {
            throw WharfException.createUnsupported("a subquery that reads both inputs in the condition of a FULL JOIN");
        }
        boolean keepsLeft = join.kind() == Plan.JoinKind.LEFT;
        return new Plan.Join(
                Plan.JoinKind.LEFT,
                keepsLeft ? left : right,
                filterPairs(keepsLeft ? right : left, Expressions.splitConjuncts(condition)),
                Expressions.TRUE,
                true);
    }

    /** Filters the pairs of rows that {@code input} stands for. {@link QuantifierLowering} repeats the row before NOT IN, so its volatile fields become columns. */
    private Plan filterPairs(Plan input, List<Expression> conjuncts) {
        for (int index = 0; index < conjuncts.size(); index++) {
            List<Plan.Assignment> fields = new ArrayList<>();
            Expression conjunct = extractVolatileFields(conjuncts.get(index), fields);
            if (!fields.isEmpty()) {
                List<Expression> earlier = new ArrayList<>(conjuncts.subList(0, index));
                List<Expression> later = new ArrayList<>(List.of(conjunct));
                for (Expression other : conjuncts.subList(index + 1, conjuncts.size())) {
                    (isJoinKey(other, join, EQUALITIES) ? earlier : later).add(other);
                }
                return filterPairs(Plans.appendOutputs(filterPairs(input, earlier), fields), later);
            }
        }
        return conjuncts.isEmpty() ? input : new Plan.Filter(input, Expressions.combineConjuncts(conjuncts));
    }

    /** If {@code conjunct} compares a row with a subquery, replaces the row's volatile fields by columns, which it adds to {@code fields}. */
    private Expression extractVolatileFields(Expression conjunct, List<Plan.Assignment> fields) {
        if (conjunct instanceof Expression.Not) {
            return Expressions.mapOperands(conjunct, operand -> extractVolatileFields(operand, fields));
        }
        if (!(conjunct instanceof Expression.SubqueryComparison comparison)
                || comparison.operands().size() == 1) {
            return conjunct;
        }
        return Expressions.mapOperands(conjunct, operand -> {
            if (!VolatileConditions.hasVolatileCall(operand)) {
                return operand;
            }
            Symbol field = createSymbol.apply(operand.type());
            fields.add(new Plan.Assignment(field, operand));
            return new Expression.Column(field);
        });
    }

    /** Replaces each subquery that reads at most one input, with the expressions that guard it, by a column of that input. Its value is needed only where all {@code guards} are TRUE. */
    private Expression extractSubqueries(Expression expression, List<Expression> guards) {
        boolean isConditional = expression instanceof Expression.Case
                || expression instanceof Expression.Coalesce
                || expression instanceof Expression.And
                || expression instanceof Expression.Or;
        // A volatile operand of IN runs for each pair of rows, which needs a lateral join.
        boolean needsPair = VolatileConditions.hasVolatileCall(expression);
        if ((Expressions.getSubquery(expression) != null && !needsPair)
                || (isConditional
                        && hasSubquery(expression)
                        && Expressions.getVolatility(expression) != Volatility.VOLATILE)) {
            boolean readsLeft = readsInput(expression, join.left());
            if (!readsLeft || !readsInput(expression, join.right())) {
                Symbol value = createSymbol.apply(expression.type());
                (readsLeft ? leftValues : rightValues)
                        .add(new Plan.Assignment(
                                value, guardValue(expression, guards, readsLeft ? join.right() : join.left())));
                return new Expression.Column(value);
            }
        }
        return switch (expression) {
            case Expression.Case choice -> {
                List<Expression> reached = guards;
                List<Expression.When> whens = new ArrayList<>();
                for (Expression.When when : choice.whens()) {
                    whens.add(new Expression.When(
                            extractSubqueries(when.condition(), reached),
                            extractSubqueries(when.result(), appendGuard(reached, when.condition()))));
                    reached = appendGuard(reached, testDistinct(when.condition(), Expressions.TRUE));
                }
                yield new Expression.Case(choice.type(), whens, extractSubqueries(choice.otherwise(), reached));
            }
            case Expression.And(var operands) ->
                new Expression.And(
                        extractInOrder(operands, guards, operand -> testDistinct(operand, Expressions.FALSE)));
            case Expression.Or(var operands) ->
                new Expression.Or(extractInOrder(operands, guards, operand -> testDistinct(operand, Expressions.TRUE)));
            case Expression.Coalesce(SqlType type, var operands) ->
                new Expression.Coalesce(type, extractInOrder(operands, guards, Expression.IsNull::new));
            default -> Expressions.mapOperands(expression, operand -> extractSubqueries(operand, guards));
        };
    }

    /** {@code createGuard} returns the condition under which the evaluation continues after an operand. */
    private List<Expression> extractInOrder(
            List<Expression> operands, List<Expression> guards, UnaryOperator<Expression> createGuard) {
        List<Expression> reached = guards;
        List<Expression> extracted = new ArrayList<>();
        for (Expression operand : operands) {
            extracted.add(extractSubqueries(operand, reached));
            reached = appendGuard(reached, createGuard.apply(operand));
        }
        return extracted;
    }

    /** A guard that can fail may itself depend on one that reads the other input. */
    private static List<Expression> appendGuard(List<Expression> guards, Expression guard) {
        return Expressions.isRepeatable(guard) && !Fallibility.mayRejectInput(guard)
                ? Stream.concat(guards.stream(), Stream.of(guard)).toList()
                : guards;
    }

    private static Expression testDistinct(Expression condition, Expression value) {
        return new Expression.Comparison(ComparisonOperator.DISTINCT, condition, value);
    }

    /** Returns {@code value} under those of {@code guards} that do not read {@code otherInput}, if it can fail. */
    private static Expression guardValue(Expression value, List<Expression> guards, Plan otherInput) {
        List<Expression> applicable =
                guards.stream().filter(guard -> !readsInput(guard, otherInput)).toList();
        return applicable.isEmpty()
                        || Expressions.getReferencedSymbols(value).isEmpty()
                        || !Fallibility.canQueryFail(new Plan.Values(List.of(), List.of(List.of(value))))
                ? value
                : Expressions.guardValue(value, Expressions.combineConjuncts(applicable));
    }
}
