package io.wharf.executor.local.summary;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the keys of new rollups. A scan costs far more than one more rollup in it, and dashboards combine the same few keys in many
 * ways. So the rollups also cover combinations of recurring keys that no query has needed yet.
 */
final class RollupDesigner {
    /** Keys are added to a rollup up to this many groups, all of which a query may have to add. */
    private static final int MAX_COMBINED_GROUP_COUNT = 4096;

    /** The same with a partial key. A query reads only the groups of a few of its values. */
    private static final int MAX_PARTIAL_GROUP_COUNT = 12_288;

    /** Allows for the values that appear after the design. */
    private static final int MAX_GROWTH_FACTOR = 3;

    private static final int MAX_CANDIDATE_COUNT = 16;
    private static final int MAX_COMBINATION_SIZE = 3;

    private final List<RollupKey> candidates;

    /** The keys with one value, such as the flag of a join that always matches. */
    private final List<RollupKey> constantKeys;

    private final List<RollupMeasure> commonMeasures;

    /** The small sets of {@link #candidates} that no rollup has, the most likely first. */
    private final List<Set<RollupKey>> uncovered = new ArrayList<>();

    /** {@code recurringKeys} and {@code recurringMeasures} have the most frequent first. */
    RollupDesigner(List<RollupKey> recurringKeys, List<RollupMeasure> recurringMeasures, Collection<Rollup> existing) {
        this.candidates = recurringKeys.stream()
                .filter(key -> !key.isPartial() && !key.isSliding() && key.getCodeCount() > 1)
                .limit(MAX_CANDIDATE_COUNT)
                .toList();
        this.constantKeys = recurringKeys.stream()
                .filter(key -> !key.isPartial() && !key.isSliding() && key.getCodeCount() == 1)
                .toList();
        this.commonMeasures = recurringMeasures.stream()
                .limit(RollupAdvisor.MAX_MEASURE_COUNT)
                .toList();
        for (int size = 1; size <= Math.min(MAX_COMBINATION_SIZE, candidates.size()); size++) {
            Sets.combinations(new LinkedHashSet<>(candidates), size).stream()
                    .filter(RollupDesigner::canCombine)
                    .map(Set::copyOf)
                    .forEach(uncovered::add);
        }
        existing.stream()
                .filter(rollup -> rollup.getMeasures().containsAll(commonMeasures)
                        && rollup.getRequiredKeys().isEmpty()
                        && servesSubsets(rollup))
                .forEach(this::recordCoverage);
    }

    /** Returns whether {@code rollup} is small enough for the queries that need only some of its keys, including the required ones. Any replacement of one with a sliding key would grow too. */
    static boolean servesSubsets(Rollup rollup) {
        return Iterables.any(rollup.getRequiredKeys(), RollupKey::isSliding)
                || rollup.getGroupCount()
                        <= MAX_GROWTH_FACTOR
                                * (rollup.hasPartialKey() ? MAX_PARTIAL_GROUP_COUNT : MAX_COMBINED_GROUP_COUNT);
    }

    private static boolean canCombine(Set<RollupKey> keys) {
        return keys.size() <= Rollup.MAX_KEY_COUNT
                && Rollup.estimateGroupCount(keys)
                        <= (Iterables.any(keys, RollupKey::isPartial)
                                ? MAX_PARTIAL_GROUP_COUNT
                                : MAX_COMBINED_GROUP_COUNT);
    }

    /** Returns a rollup that has the columns of {@code query}. */
    Rollup designRollup(RollupQuery query) {
        return extendKeys(
                query.keys(),
                Stream.concat(query.measures().stream(), commonMeasures.stream())
                        .distinct()
                        .limit(RollupAdvisor.MAX_MEASURE_COUNT)
                        .toList());
    }

    /** Returns up to {@code maxCount} rollups for the combinations of keys that none has yet. */
    List<Rollup> coverCombinations(int maxCount) {
        List<Rollup> rollups = new ArrayList<>();
        while (rollups.size() < maxCount && !uncovered.isEmpty()) {
            rollups.add(extendKeys(uncovered.getFirst(), commonMeasures));
        }
        return rollups;
    }

    /** Repeatedly adds the key that covers the most combinations for its number of values. */
    private Rollup extendKeys(Collection<RollupKey> requiredKeys, List<RollupMeasure> measures) {
        Set<RollupKey> keys = new LinkedHashSet<>(requiredKeys);
        while (true) {
            RollupKey best = null;
            double bestScore = 0;
            for (RollupKey candidate : candidates) {
                Set<RollupKey> extended = Set.copyOf(Sets.union(keys, Set.of(candidate)));
                if (extended.size() > keys.size() && canCombine(extended)) {
                    // A rollup with a required key covers no combination of its own, so it takes the smallest keys.
                    long gain = Iterables.any(keys, key -> key.isPartial() || key.isSliding())
                            ? 1
                            : uncovered.stream()
                                    .filter(combination ->
                                            combination.contains(candidate) && extended.containsAll(combination))
                                    .count();
                    double score = gain / Math.log(candidate.getCodeCount() + 1.1);
                    if (score > bestScore) {
                        best = candidate;
                        bestScore = score;
                    }
                }
            }
            if (best == null) {
                Set<RollupJoin> joins = RollupColumn.collectJoins(Iterables.concat(keys, measures));
                constantKeys.stream()
                        .filter(key -> joins.containsAll(key.getJoins()))
                        .limit(Rollup.MAX_KEY_COUNT - keys.size())
                        .forEach(keys::add);
                Rollup rollup = new Rollup(List.copyOf(keys), measures);
                if (rollup.getRequiredKeys().isEmpty()) {
                    recordCoverage(rollup);
                }
                return rollup;
            }
            keys.add(best);
        }
    }

    private void recordCoverage(Rollup rollup) {
        uncovered.removeIf(rollup.getKeys()::containsAll);
    }
}
