package io.wharf.executor.fragment;

import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The operands of an equality between two inputs, whose equal values have equal hashes. */
record JoinKey(Expression probe, Expression build) {
    static List<JoinKey> findKeys(List<Expression> conjuncts, Plan probe, Plan build) {
        List<JoinKey> keys = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Expression.Comparison(var operator, var left, var right)
                    && (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_DISTINCT)
                    && Vectors.isComparable(left.type())
                    && Vectors.haveSameLayout(left.type(), right.type())) {
                if (readsOnly(left, probe) && readsOnly(right, build)) {
                    keys.add(new JoinKey(left, right));
                } else if (readsOnly(right, probe) && readsOnly(left, build)) {
                    keys.add(new JoinKey(right, left));
                }
            }
        }
        return keys;
    }

    /** Returns one of {@code keys} for each partition key of {@code probe}, or none if one is missing. */
    static List<JoinKey> matchPartitionKeys(List<JoinKey> keys, Fragment probe) {
        List<JoinKey> matched = probe.partitionKeys().stream()
                .flatMap(symbols ->
                        keys.stream().filter(key -> isAmong(key.probe, symbols)).limit(1))
                .toList();
        return matched.size() == probe.partitionKeys().size() ? matched : List.of();
    }

    /** Returns whether {@code keys}, in their order, are the partition keys of {@code build}. */
    static boolean partitionsBuild(List<JoinKey> keys, Fragment build) {
        return !keys.isEmpty()
                && keys.size() == build.partitionKeys().size()
                && IntStream.range(0, keys.size())
                        .allMatch(index -> isAmong(
                                keys.get(index).build, build.partitionKeys().get(index)));
    }

    private static boolean isAmong(Expression operand, Set<Symbol> symbols) {
        return operand instanceof Expression.Column column && symbols.contains(column.symbol());
    }

    private static boolean readsOnly(Expression operand, Plan plan) {
        return Expressions.isLocalTo(operand, plan)
                && !Expressions.getReferencedSymbols(operand).isEmpty();
    }
}
