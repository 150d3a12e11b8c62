package io.wharf.executor.merge;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.executor.local.runtime.Membership;
import io.wharf.optimizer.rewrite.TupleList;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Turns the conditions {@code key IN (...)} and {@code key = ANY (...)} on a write's target into source rows. */
final class KeyLists {
    static final Plan SINGLE_ROW = new Plan.Values(List.of(), List.of(List.of()));

    private KeyLists() {}

    /**
     * Replaces each {@code key IN (...)} among {@code conjuncts} with equalities, and joins its distinct members to {@code source}.
     * Without {@code allowsProduct}, it does so only while the source is {@link #SINGLE_ROW}.
     */
    static Plan joinKeyLists(
            Plan source,
            Plan.TableScan target,
            List<Expression> conjuncts,
            boolean allowsProduct,
            SymbolAllocator allocator) {
        List<Expression> keyColumns = KeyedWrite.listKeySymbols(target).stream()
                .<Expression>map(Expression.Column::new)
                .toList();
        Plan joined = source;

        for (int index = conjuncts.size() - 1; index >= 0 && (allowsProduct || joined.equals(SINGLE_ROW)); index--) {
            Membership membership = Membership.findMembership(conjuncts.get(index));
            if (membership == null
                    || membership.negated()
                    || !membership.hasConstantSet()
                    || !keyColumns.containsAll(membership.operands())) {
                continue;
            }

            Plan members = listMembers(conjuncts.remove(index), allocator);
            Plan distinct = new Plan.Aggregate(members, members.outputs(), List.of(members.outputs()), List.of());
            joined = joined.equals(SINGLE_ROW) ? distinct : createCrossJoin(joined, distinct);
            Streams.forEachPair(
                    membership.operands().stream(),
                    members.outputs().stream(),
                    (column, member) -> conjuncts.add(new Expression.Comparison(
                            ComparisonOperator.EQUAL, column, new Expression.Column(member))));
        }
        return joined;
    }

    private static Plan listMembers(Expression membership, SymbolAllocator allocator) {
        return switch (membership) {
            case Expression.ArrayComparison comparison -> {
                SqlType type = Objects.requireNonNull(comparison.array().type().elementType());
                yield new Plan.TableFunction(
                        "unnest", List.of(comparison.array()), false, List.of(allocator.createSymbol(type)));
            }
            case Expression.InList list ->
                listTuples(
                        new TupleList(
                                List.of(list.operand()),
                                list.items().stream().map(List::of).toList()),
                        allocator);
            case Expression.Or or -> listTuples(Objects.requireNonNull(TupleList.findTuples(or)), allocator);
            default -> ((Expression.SubqueryComparison) membership).query();
        };
    }

    private static Plan listTuples(TupleList list, SymbolAllocator allocator) {
        List<Symbol> symbols = new ArrayList<>();
        for (Expression operand : list.operands()) {
            int index = symbols.size();
            symbols.add(allocator.createSymbol(
                    operand.type().kind() == TypeKind.NUMERIC
                            ? selectNumericType(Lists.transform(list.tuples(), tuple -> tuple.get(index)))
                            : widenType(operand.type())));
        }
        return new Plan.Values(
                symbols,
                list.tuples().stream()
                        .map(tuple -> Streams.zip(
                                        tuple.stream(), symbols.stream().map(Symbol::type), KeyLists::castItem)
                                .toList())
                        .toList());
    }

    /** Returns unconstrained numeric, unless {@code items} need more integer digits and a constrained type holds them all. */
    private static SqlType selectNumericType(List<Expression> items) {
        int integerDigits = 0;
        int scale = 0;
        for (Expression item : items) {
            SqlType type = item.type();
            if (type.precision() != SqlType.UNSPECIFIED) {
                integerDigits = Math.max(integerDigits, type.precision() - type.scale());
                scale = Math.max(scale, type.scale());
            } else if (!(item instanceof Expression.Constant constant && constant.value() == null)) {
                return SqlType.NUMERIC;
            }
        }
        return integerDigits > SqlType.MAX_NUMERIC_PRECISION - NumericTypes.MAX_STATIC_SCALE
                        && integerDigits + scale <= SqlType.MAX_NUMERIC_PRECISION
                ? SqlType.createNumeric(integerDigits + scale, scale)
                : SqlType.NUMERIC;
    }

    /** Returns a type that holds every value that can be compared with {@code type} without a cast. */
    private static SqlType widenType(SqlType type) {
        return switch (type.kind()) {
            case SMALLINT, INTEGER -> SqlType.BIGINT;
            case VARCHAR, CHAR, NAME -> SqlType.TEXT;
            case ARRAY -> type;
            default -> SqlType.of(type.kind());
        };
    }

    private static Expression castItem(Expression item, SqlType type) {
        return item.type().equals(type) ? item : new Expression.Cast(type, item, CastContext.EXPLICIT);
    }

    static Plan.Join createCrossJoin(Plan left, Plan right) {
        return new Plan.Join(Plan.JoinKind.INNER, left, right, Expressions.TRUE, false);
    }
}
