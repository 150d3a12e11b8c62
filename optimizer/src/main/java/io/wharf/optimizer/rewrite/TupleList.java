package io.wharf.optimizer.rewrite;

import com.google.common.collect.Lists;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.ConstantRows;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The condition {@code (operands) IN (tuples)}, which is bound as an OR of ANDs of equalities, and which users also write
 * in that form. The tuples read no column, and all parts are repeatable.
 */
public record TupleList(List<Expression> operands, List<List<Expression>> tuples) {
    /** DuckDB evaluates a shorter OR faster than it plans a join. */
    private static final int MIN_JOINED_TUPLE_COUNT = 16;

    /** Returns null if {@code or} has another form. */
    public static @Nullable TupleList findTuples(Expression.Or or) {
        List<Expression> operands = new ArrayList<>();
        List<List<Expression>> tuples = new ArrayList<>();
        for (Expression alternative : or.operands()) {
            List<Expression> tuple = new ArrayList<>(operands.size());
            for (Expression conjunct :
                    alternative instanceof Expression.And and ? and.operands() : List.of(alternative)) {
                if (!(conjunct instanceof Expression.Comparison(var operator, var left, var right))
                        || operator != ComparisonOperator.EQUAL
                        || !isValue(right)) {
                    return null;
                }
                if (tuples.isEmpty()) {
                    operands.add(left);
                } else if (tuple.size() == operands.size() || !left.equals(operands.get(tuple.size()))) {
                    return null;
                }
                tuple.add(right);
            }
            if (tuple.isEmpty() || tuple.size() < operands.size()) {
                return null;
            }
            tuples.add(tuple);
        }
        // An earlier equality may guard an operand that can fail.
        boolean isEquivalent = !tuples.isEmpty()
                && operands.stream()
                        .allMatch(operand -> Expressions.isRepeatable(operand) && Vectors.isComparable(operand.type()))
                && operands.stream().skip(1).noneMatch(Fallibility::canFail);
        return isEquivalent ? new TupleList(operands, tuples) : null;
    }

    /** Replaces the long lists of constants in the filters of {@code plan} by forms that DuckDB hashes. */
    public static Plan convertToJoins(Plan plan) {
        SymbolAllocator allocator = SymbolAllocator.startAfter(plan);
        return Plans.rewrite(
                plan,
                node -> node instanceof Plan.Filter(Plan input, Expression condition)
                        ? new Plan.Filter(
                                input,
                                Expressions.combineConjuncts(Expressions.splitConjuncts(condition).stream()
                                        .map(conjunct -> convertConjunct(conjunct, allocator))
                                        .toList()))
                        : node);
    }

    private static Expression convertConjunct(Expression conjunct, SymbolAllocator allocator) {
        TupleList list = conjunct instanceof Expression.Or or && or.operands().size() >= MIN_JOINED_TUPLE_COUNT
                ? findTuples(or)
                : null;
        if (list == null) {
            return conjunct;
        }
        // The list of each column also prunes files and row groups.
        List<Expression> conditions = new ArrayList<>();
        List<Symbol> symbols = new ArrayList<>();
        for (Expression operand : list.operands) {
            List<Expression> items = list.listItems(symbols.size());
            conditions.add(
                    new Expression.InList(operand, items.stream().distinct().toList()));
            SqlType type = findCommonType(items);
            if (type == null) {
                return conjunct;
            }
            symbols.add(allocator.createSymbol(type));
        }
        if (symbols.size() > 1) {
            RowBatch rows = RowBatch.of(
                    symbols.stream().map(Symbol::type).toList(),
                    list.tuples.stream()
                            .map(tuple -> tuple.stream()
                                    .<@Nullable Object>map(item -> ((Expression.Constant) item).value())
                                    .toList())
                            .toList());
            conditions.add(new Expression.SubqueryComparison(
                    ComparisonOperator.EQUAL, false, list.operands, new Plan.Values(symbols, new ConstantRows(rows))));
        }
        return Expressions.combineConjuncts(conditions);
    }

    /** Returns the value of each tuple for one operand. */
    public List<Expression> listItems(int operandIndex) {
        return Lists.transform(tuples, tuple -> tuple.get(operandIndex));
    }

    /** Returns a type that holds the values of all {@code items}, or null unless they are constants that have one. */
    private static @Nullable SqlType findCommonType(List<Expression> items) {
        SqlType type = items.getFirst().type();
        if (!items.stream().allMatch(Expression.Constant.class::isInstance)) {
            return null;
        }
        if (items.stream().allMatch(item -> item.type().equals(type))) {
            return type;
        }
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT -> SqlType.BIGINT;
            case NUMERIC -> SqlType.NUMERIC;
            case TEXT, VARCHAR -> SqlType.TEXT;
            default -> null;
        };
    }

    private static boolean isValue(Expression expression) {
        return expression instanceof Expression.Constant
                || expression instanceof Expression.Parameter
                || (expression instanceof Expression.Cast cast && isValue(cast.operand()));
    }
}
