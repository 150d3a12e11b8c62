package io.wharf.executor.fragment;

import com.google.common.collect.Sets;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * The part of a stage that computes one node of a query. The union of its results on the slices of {@code dividedLeaves} is that node's result.
 *
 * @param partitionKeys for each key by whose hash the rows are divided, the outputs that equal it; empty if there is no such key
 * @param rowCount the rows of the largest leaf, which estimate both the cost and the size of the result
 */
record Fragment(Plan plan, Set<Plan> dividedLeaves, List<Set<Symbol>> partitionKeys, long rowCount) {
    static Fragment createUndivided(Plan plan, long rowCount) {
        return new Fragment(plan, Set.of(), List.of(), rowCount);
    }

    boolean isDivided() {
        return !dividedLeaves.isEmpty();
    }

    /** Returns the fragment that computes all rows in one task. */
    Fragment withoutDivision() {
        return createUndivided(plan, rowCount);
    }

    Fragment withPlan(Plan otherPlan) {
        return new Fragment(otherPlan, dividedLeaves, partitionKeys, rowCount);
    }

    Fragment withPartitionKeys(List<Set<Symbol>> keys) {
        return new Fragment(plan, dividedLeaves, keys, rowCount);
    }

    /** Returns the fragment of {@code parent}, which reads this fragment and {@code other}, and keeps the partition keys of this one. */
    Fragment combineWith(Fragment other, Plan parent) {
        return new Fragment(
                parent,
                Set.copyOf(Sets.union(dividedLeaves, other.dividedLeaves)),
                partitionKeys,
                Math.max(rowCount, other.rowCount));
    }

    /** Returns whether rows that agree on {@code symbols} are in the same task. */
    boolean colocatesGroups(Collection<Symbol> symbols) {
        return !isDivided()
                || (!partitionKeys.isEmpty()
                        && partitionKeys.stream().noneMatch(key -> Collections.disjoint(key, symbols)));
    }
}
