package io.wharf.optimizer.rewrite;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The conjuncts of a join with a write's target.
 *
 * @param keys for each column of the target's primary key, the expression over the source that it must equal
 * @param others the remaining conjuncts
 */
public record JoinCondition(List<Expression> keys, List<Expression> others) {
    public static boolean isKeyedTarget(Plan plan) {
        return KeyPath.isTargetScan(plan)
                && !((Plan.TableScan) plan).table().primaryKey().isEmpty();
    }

    /** Returns null unless {@code conjuncts} equate every key column of {@code target} with an expression over {@code source}. */
    public static @Nullable JoinCondition splitConjuncts(
            List<Expression> conjuncts, Plan source, Plan.TableScan target) {
        List<Expression> others = new ArrayList<>(conjuncts);
        // A constant stands for a key column only if no column of the source does.
        List<Expression> candidates = conjuncts.stream()
                .sorted(Comparator.comparing(conjunct -> refersOnlyTo(conjunct, target)))
                .toList();
        List<Expression> keys = new ArrayList<>();
        for (int columnIndex : target.table().primaryKey()) {
            Symbol column = target.columns().get(columnIndex);
            Optional<Expression> equality = candidates.stream()
                    .filter(conjunct -> findSourceKey(conjunct, column, source, target) != null)
                    .findFirst();
            if (equality.isEmpty()) {
                return null;
            }
            keys.add(Objects.requireNonNull(findSourceKey(equality.get(), column, source, target)));
            others.remove(equality.get());
        }
        return new JoinCondition(keys, others);
    }

    public static boolean refersOnlyTo(Expression expression, Plan plan) {
        return plan.outputs().containsAll(Expressions.getReferencedSymbols(expression));
    }

    private static @Nullable Expression findSourceKey(Expression conjunct, Symbol column, Plan source, Plan target) {
        KeyPath.Link equality = KeyPath.findEqualities(target, source.outputs(), List.of(conjunct));
        return equality != null && equality.inner().keys().getFirst().equals(new Expression.Column(column))
                ? equality.outerKeys().getFirst()
                : null;
    }
}
