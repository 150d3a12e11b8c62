package io.wharf.sql.plan;

import io.wharf.common.CancellationPoints;
import io.wharf.data.SqlType;
import io.wharf.sql.function.Volatility;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Generic traversal and rewriting of {@link Expression} trees. */
public final class Expressions {
    public static final Expression TRUE = new Expression.Constant(SqlType.BOOLEAN, true);
    public static final Expression FALSE = new Expression.Constant(SqlType.BOOLEAN, false);

    /** Bounds the nodes that {@link #tryInlineColumns} adds by repeating definitions. */
    private static final long MAX_REPEATED_NODE_COUNT = 10_000;

    private Expressions() {}

    /** Returns the direct child expressions, in evaluation order. Those inside a subquery are not children. */
    public static List<Expression> getOperands(Expression expression) {
        CancellationPoints.reportStep();
        if (expression instanceof Expression.Constant || expression instanceof Expression.Parameter) {
            return List.of();
        }
        List<Expression> operands = new ArrayList<>();
        mapOperands(expression, operand -> {
            operands.add(operand);
            return operand;
        });
        return operands;
    }

    /** Returns the plan that {@code expression} itself holds, or null if it is not a subquery node. */
    public static @Nullable Plan getSubquery(Expression expression) {
        return switch (expression) {
            case Expression.ScalarSubquery subquery -> subquery.query();
            case Expression.ArraySubquery subquery -> subquery.query();
            case Expression.Exists exists -> exists.query();
            case Expression.SubqueryComparison comparison -> comparison.query();
            default -> null;
        };
    }

    /** Returns {@code expression} with {@code mapper} applied to each direct child expression. */
    public static Expression mapOperands(Expression expression, UnaryOperator<Expression> mapper) {
        CancellationPoints.reportStep();
        return switch (expression) {
            case Expression.Constant _,
                    Expression.Parameter _,
                    Expression.Column _,
                    Expression.LetValue _,
                    Expression.ScalarSubquery _,
                    Expression.ArraySubquery _,
                    Expression.Exists _ -> expression;
            case Expression.Call call -> new Expression.Call(call.function(), mapAll(call.arguments(), mapper));
            case Expression.Cast cast -> new Expression.Cast(cast.type(), mapper.apply(cast.operand()), cast.context());
            case Expression.Case choice ->
                new Expression.Case(
                        choice.type(),
                        mapAll(
                                choice.whens(),
                                when -> new Expression.When(
                                        mapper.apply(when.condition()), mapper.apply(when.result()))),
                        mapper.apply(choice.otherwise()));
            case Expression.Let let -> new Expression.Let(mapper.apply(let.value()), mapper.apply(let.body()));
            case Expression.Coalesce coalesce ->
                new Expression.Coalesce(coalesce.type(), mapAll(coalesce.operands(), mapper));
            case Expression.ArrayConstructor array ->
                new Expression.ArrayConstructor(array.type(), mapAll(array.elements(), mapper));
            case Expression.And and -> new Expression.And(mapAll(and.operands(), mapper));
            case Expression.Or or -> new Expression.Or(mapAll(or.operands(), mapper));
            case Expression.Not not -> new Expression.Not(mapper.apply(not.operand()));
            case Expression.IsNull isNull -> new Expression.IsNull(mapper.apply(isNull.operand()));
            case Expression.Comparison comparison ->
                new Expression.Comparison(
                        comparison.operator(), mapper.apply(comparison.left()), mapper.apply(comparison.right()));
            case Expression.InList in -> new Expression.InList(mapper.apply(in.operand()), mapAll(in.items(), mapper));
            case Expression.ArrayComparison comparison ->
                new Expression.ArrayComparison(
                        comparison.operator(),
                        comparison.all(),
                        mapper.apply(comparison.operand()),
                        mapper.apply(comparison.array()));
            case Expression.SubqueryComparison comparison ->
                new Expression.SubqueryComparison(
                        comparison.operator(),
                        comparison.all(),
                        mapAll(comparison.operands(), mapper),
                        comparison.query());
        };
    }

    /** Returns {@code expression} with {@code mapper} applied to the plan that it holds, if it holds one. */
    public static Expression mapSubquery(Expression expression, UnaryOperator<Plan> mapper) {
        return switch (expression) {
            case Expression.ScalarSubquery subquery ->
                new Expression.ScalarSubquery(subquery.type(), mapper.apply(subquery.query()));
            case Expression.ArraySubquery subquery ->
                new Expression.ArraySubquery(subquery.type(), mapper.apply(subquery.query()));
            case Expression.Exists exists -> new Expression.Exists(mapper.apply(exists.query()));
            case Expression.SubqueryComparison comparison ->
                new Expression.SubqueryComparison(
                        comparison.operator(),
                        comparison.all(),
                        comparison.operands(),
                        mapper.apply(comparison.query()));
            default -> expression;
        };
    }

    /** Applies {@code rule} bottom-up to every node, including the expressions inside subqueries. */
    public static Expression rewrite(Expression expression, UnaryOperator<Expression> rule) {
        Expression rewritten = mapOperands(expression, operand -> rewrite(operand, rule));
        return rule.apply(mapSubquery(rewritten, query -> Plans.rewriteExpressions(query, rule)));
    }

    /** Replaces each reference to a key of {@code replacements}, inside subqueries too, by its value. */
    public static Expression replaceColumns(Expression expression, Map<Symbol, Expression> replacements) {
        return rewrite(
                expression,
                node -> node instanceof Expression.Column column
                        ? replacements.getOrDefault(column.symbol(), node)
                        : node);
    }

    /**
     * As {@link #replaceColumns}, but returns null if the copies of {@code definitions} after the first of each would be too large.
     * Without that bound, an expression grows exponentially in nested projections that each read a column twice.
     */
    public static @Nullable Expression tryInlineColumns(Expression expression, Map<Symbol, Expression> definitions) {
        Map<Symbol, Long> referenceCounts = new HashMap<>();
        Expression inlined = rewrite(expression, node -> {
            if (node instanceof Expression.Column(Symbol symbol) && definitions.containsKey(symbol)) {
                referenceCounts.merge(symbol, 1L, Long::sum);
                return definitions.get(symbol);
            }
            return node;
        });
        long repeatedNodeCount = referenceCounts.entrySet().stream()
                .filter(entry -> entry.getValue() > 1)
                .mapToLong(entry -> (entry.getValue() - 1)
                        * (countNodes(Objects.requireNonNull(definitions.get(entry.getKey()))) - 1))
                .sum();
        return repeatedNodeCount <= MAX_REPEATED_NODE_COUNT ? inlined : null;
    }

    /** Returns whether {@code predicate} holds for any node. It sees subquery nodes, but not their plans. */
    public static boolean anyMatch(Expression expression, Predicate<Expression> predicate) {
        if (predicate.test(expression)) {
            return true;
        }
        for (Expression operand : getOperands(expression)) {
            if (anyMatch(operand, predicate)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the {@code body} of a {@link Expression.Let} with {@code value} in place of its references. */
    public static Expression replaceLetValue(Expression body, Expression value) {
        return switch (body) {
            case Expression.LetValue _ -> value;
            case Expression.Let inner -> new Expression.Let(replaceLetValue(inner.value(), value), inner.body());
            default -> mapOperands(body, operand -> replaceLetValue(operand, value));
        };
    }

    /** Counts the nodes of {@code expression} outside its subqueries. */
    public static long countNodes(Expression expression) {
        return 1
                + getOperands(expression).stream()
                        .mapToLong(Expressions::countNodes)
                        .sum();
    }

    /** Returns whether {@code expression} {@linkplain #isRepeatable is repeatable} and reads only outputs of {@code plan}. */
    public static boolean isLocalTo(Expression expression, Plan plan) {
        return isRepeatable(expression) && plan.outputs().containsAll(getReferencedSymbols(expression));
    }

    /** Returns {@code result} where {@code condition} is TRUE, and {@code otherwise} elsewhere. */
    public static Expression createCase(Expression condition, Expression result, Expression otherwise) {
        return new Expression.Case(result.type(), List.of(new Expression.When(condition, result)), otherwise);
    }

    /** Returns {@code value} where {@code guard} is TRUE, and NULL elsewhere. */
    public static Expression guardValue(Expression value, Expression guard) {
        return guard.equals(TRUE) ? value : createCase(guard, value, new Expression.Constant(value.type(), null));
    }

    /** Returns whether evaluating {@code expression} twice is cheap and yields the same value. */
    public static boolean isRepeatable(Expression expression) {
        return getVolatility(expression) != Volatility.VOLATILE
                && !anyMatch(expression, node -> getSubquery(node) != null);
    }

    /** Visits every node top-down. It sees subquery nodes, but not their plans. */
    public static void forEachNode(Expression expression, Consumer<Expression> visitor) {
        visitor.accept(expression);
        for (Expression operand : getOperands(expression)) {
            forEachNode(operand, visitor);
        }
    }

    /** Returns the symbols that {@code expression} reads, including the outer references of its subqueries. */
    public static Set<Symbol> getReferencedSymbols(Expression expression) {
        Set<Symbol> symbols = new LinkedHashSet<>();
        forEachNode(expression, node -> {
            if (node instanceof Expression.Column column) {
                symbols.add(column.symbol());
            }
            Plan query = getSubquery(node);
            if (query != null) {
                symbols.addAll(Plans.getFreeSymbols(query));
            }
        });
        return symbols;
    }

    /** Returns the highest volatility of the functions that {@code expression} calls outside subqueries. */
    public static Volatility getVolatility(Expression expression) {
        Volatility highest = switch (expression) {
            case Expression.Call call -> call.function().volatility();
            case Expression.LetValue _ -> Volatility.VOLATILE;
            default -> Volatility.IMMUTABLE;
        };
        for (Expression operand : getOperands(expression)) {
            Volatility volatility = getVolatility(operand);
            highest = volatility.compareTo(highest) > 0 ? volatility : highest;
        }
        return highest;
    }

    /** Returns the operands of nested ANDs; none for TRUE. */
    public static List<Expression> splitConjuncts(Expression condition) {
        if (condition instanceof Expression.And and) {
            List<Expression> conjuncts = new ArrayList<>();
            and.operands().forEach(operand -> conjuncts.addAll(splitConjuncts(operand)));
            return conjuncts;
        }
        return condition.equals(TRUE) ? List.of() : List.of(condition);
    }

    /** Returns the flat AND of {@code conditions}; TRUE if there is none. */
    public static Expression combineConjuncts(List<Expression> conditions) {
        List<Expression> conjuncts = splitConjuncts(new Expression.And(conditions));
        return switch (conjuncts.size()) {
            case 0 -> TRUE;
            case 1 -> conjuncts.getFirst();
            default -> new Expression.And(conjuncts);
        };
    }

    static <T> List<T> mapAll(List<T> items, UnaryOperator<T> mapper) {
        List<T> mapped = new ArrayList<>(items.size());
        for (T item : items) {
            mapped.add(mapper.apply(item));
        }
        return mapped;
    }
}
