package io.wharf.executor.fragment;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.wharf.optimizer.rewrite.InnerJoins;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Fragments one outer or lateral join, or one tree of inner joins. The executor of each task still orders the joins within its stage. */
final class JoinFragmenter {
    private static final Comparator<Fragment> SIZE_ORDER = Comparator.comparingLong(Fragment::rowCount);

    private final PlanFragmenter fragmenter;
    private final ExchangePlanner exchanges;
    private final Set<Symbol> requiredOutputs;
    private final List<Expression> pendingConjuncts = new ArrayList<>();

    JoinFragmenter(PlanFragmenter fragmenter, ExchangePlanner exchanges, Set<Symbol> requiredOutputs) {
        this.fragmenter = fragmenter;
        this.exchanges = exchanges;
        this.requiredOutputs = requiredOutputs;
    }

    Fragment fragmentJoin(Plan.Join join) {
        if (InnerJoins.isJoinTree(join)) {
            return fragmentInnerJoins(join);
        }
        pendingConjuncts.addAll(Expressions.splitConjuncts(join.condition()));
        boolean hasSubquery = Expressions.anyMatch(join.condition(), node -> Expressions.getSubquery(node) != null);
        if (join.lateral() || hasSubquery) {
            return fragmentDependentJoin(join);
        }
        Plan left = join.kind() == Plan.JoinKind.RIGHT ? filterRelation(join.left()) : join.left();
        Plan right = join.kind() == Plan.JoinKind.LEFT ? filterRelation(join.right()) : join.right();
        Set<Symbol> required = findRequiredSymbols();
        return joinFragments(
                join.kind(), fragmenter.fragmentNode(left, required), fragmenter.fragmentNode(right, required));
    }

    /** Joins each small relation to a large one, whose rows it may remove, and then the large ones from the smallest up. */
    Fragment fragmentInnerJoins(Plan tree) {
        InnerJoins joins = InnerJoins.flattenTree(tree);
        pendingConjuncts.addAll(joins.conjuncts());
        List<Plan> relations =
                joins.relations().stream().map(this::filterRelation).toList();
        List<Fragment> large = new ArrayList<>();
        List<Fragment> small = new ArrayList<>();
        for (Plan relation : relations) {
            Fragment fragment = fragmenter.fragmentNode(relation, findRequiredSymbols());
            (exchanges.isSmall(fragment) ? small : large).add(fragment);
        }
        large.sort(SIZE_ORDER.reversed());
        attachSmallRelations(large, small);
        while (large.size() > 1) {
            large.sort(SIZE_ORDER);
            Fragment smallest = large.removeFirst();
            int index = Math.max(0, Iterables.indexOf(large, other -> hasKey(other, smallest)));
            large.set(index, joinFragments(Plan.JoinKind.INNER, large.get(index), smallest));
        }
        Fragment result = Stream.concat(large.stream(), small.stream())
                .reduce((left, right) -> joinFragments(Plan.JoinKind.INNER, left, right))
                .orElseThrow();
        if (pendingConjuncts.isEmpty()) {
            return result;
        }
        Fragment filtered = fragmenter.applyNode(
                new Plan.Filter(result.plan(), Expressions.combineConjuncts(pendingConjuncts)),
                result,
                findRequiredSymbols());
        // The general executor finds the keys of a join only in the filter directly above it.
        Plan.Filter filter = (Plan.Filter) filtered.plan();
        return filtered.withPlan(Plans.addFilter(filter.input(), List.of(filter.condition())));
    }

    /** Searches breadth-first, because the shortest path from a large table most likely follows foreign keys, and so multiplies no rows. */
    private void attachSmallRelations(List<Fragment> large, List<Fragment> small) {
        int previousCount;
        do {
            previousCount = small.size();
            List<Fragment> previous = List.copyOf(large);
            for (Iterator<Fragment> candidates = small.iterator(); candidates.hasNext(); ) {
                Fragment candidate = candidates.next();
                int index = Iterables.indexOf(previous, other -> hasKey(other, candidate));
                if (index >= 0) {
                    large.set(index, joinFragments(Plan.JoinKind.INNER, large.get(index), candidate));
                    candidates.remove();
                }
            }
        } while (small.size() < previousCount);
    }

    private boolean hasKey(Fragment left, Fragment right) {
        return !JoinKey.findKeys(pendingConjuncts, left.plan(), right.plan()).isEmpty();
    }

    private Plan filterRelation(Plan relation) {
        return Plans.addFilter(
                relation,
                takeConjuncts(conjunct -> Expressions.isLocalTo(conjunct, relation)
                        || (conjunct instanceof Expression.SubqueryComparison comparison
                                && Plans.getFreeSymbols(comparison.query()).isEmpty()
                                && comparison.operands().stream()
                                        .allMatch(operand -> Expressions.isLocalTo(operand, relation)
                                                && Fallibility.isLeakproof(operand)))));
    }

    private List<Expression> takeConjuncts(Predicate<Expression> isApplicable) {
        List<Expression> conjuncts =
                pendingConjuncts.stream().filter(isApplicable).toList();
        pendingConjuncts.removeAll(conjuncts);
        return conjuncts;
    }

    private Set<Symbol> findRequiredSymbols() {
        Set<Symbol> symbols = new HashSet<>(requiredOutputs);
        pendingConjuncts.forEach(conjunct -> symbols.addAll(Expressions.getReferencedSymbols(conjunct)));
        return symbols;
    }

    private Fragment joinFragments(Plan.JoinKind kind, Fragment left, Fragment right) {
        if (!left.isDivided() && !right.isDivided()) {
            return createJoin(kind, left, right);
        }
        boolean probesLeft = left.isDivided() && (!right.isDivided() || right.rowCount() <= left.rowCount());
        Fragment probe = probesLeft ? left : right;
        Fragment build = probesLeft ? right : left;
        ExchangePlanner.AlignedInputs inputs = exchanges.alignInputs(
                probe,
                build,
                JoinKey.findKeys(pendingConjuncts, probe.plan(), build.plan()),
                kind == Plan.JoinKind.INNER || kind == (probesLeft ? Plan.JoinKind.LEFT : Plan.JoinKind.RIGHT),
                findRequiredSymbols());
        return probesLeft
                ? createJoin(kind, inputs.probe(), inputs.build())
                : createJoin(kind, inputs.build(), inputs.probe());
    }

    private Fragment createJoin(Plan.JoinKind kind, Fragment left, Fragment right) {
        Plan join = kind == Plan.JoinKind.INNER
                ? createInnerJoin(left.plan(), right.plan())
                : new Plan.Join(kind, left.plan(), right.plan(), Expressions.combineConjuncts(pendingConjuncts), false);
        return left.combineWith(right, join)
                .withPartitionKeys(
                        switch (kind) {
                            case LEFT -> left.partitionKeys();
                            case RIGHT -> right.partitionKeys();
                            case FULL -> List.of();
                            case INNER ->
                                left.isDivided() && right.isDivided()
                                        ? Streams.zip(
                                                        left.partitionKeys().stream(),
                                                        right.partitionKeys().stream(),
                                                        (first, second) -> Set.copyOf(Sets.union(first, second)))
                                                .toList()
                                        : (left.isDivided() ? left : right).partitionKeys();
                        });
    }

    /**
     * Returns one filter over the product of all relations, since the general executor may not reorder joins across a filter. A condition
     * that can fail waits for all joins, unless it is a key.
     */
    private Plan createInnerJoin(Plan left, Plan right) {
        Plan product = createProduct(left, right);
        InnerJoins joins = InnerJoins.flattenTree(Plans.addFilter(
                product,
                takeConjuncts(conjunct -> Expressions.isLocalTo(conjunct, product)
                        && (!Fallibility.canFail(conjunct)
                                || !JoinKey.findKeys(List.of(conjunct), left, right)
                                        .isEmpty()))));
        return Plans.addFilter(
                joins.relations().stream().reduce(JoinFragmenter::createProduct).orElseThrow(), joins.conjuncts());
    }

    private static Plan createProduct(Plan left, Plan right) {
        return new Plan.Join(Plan.JoinKind.INNER, left, right, Expressions.TRUE, false);
    }

    /** Treats the right input like a subquery of each left row. */
    private Fragment fragmentDependentJoin(Plan.Join join) {
        Set<Symbol> required = findRequiredSymbols();
        required.addAll(Plans.getFreeSymbols(join.right()));
        Fragment left = fragmenter.fragmentNode(join.left(), required);
        boolean keepsRight = join.kind() == Plan.JoinKind.RIGHT || join.kind() == Plan.JoinKind.FULL;
        SubqueryFragmenter subqueries = new SubqueryFragmenter(
                fragmenter, exchanges, keepsRight ? exchanges.gatherRows(left, required) : left, required);
        Plan right = subqueries.rewriteQuery(join.right(), required);
        Expression condition = subqueries.rewriteExpression(join.condition());
        return subqueries.createFragment(outer -> new Plan.Join(join.kind(), outer, right, condition, join.lateral()));
    }
}
