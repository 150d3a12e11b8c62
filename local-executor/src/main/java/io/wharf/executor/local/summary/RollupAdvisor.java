package io.wharf.executor.local.summary;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.math.LongMath;
import io.wharf.common.WharfException;
import io.wharf.data.vector.ColumnVector;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanSizes;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Learns which keys and measures the large aggregates of one table need, and decides which rollups they get. Thread-safe. */
final class RollupAdvisor {

    static final int MAX_ROLLUP_COUNT = 192;
    static final int MAX_MEASURE_COUNT = 12;

    /** Fewer statements are served as well by a summary each. */
    private static final int MIN_STATEMENT_COUNT = 24;

    private static final int MAX_ENTRY_COUNT = 1024;

    /** The large scans of the queries that need one set of keys. Costs are in rows. */
    static final class Demand {
        private static final int BACKOFF_FACTOR = 8;

        private long missCount;
        private long requiredMissCount = 1;
        private long credit;
        private long requiredCredit;

        synchronized void recordMiss(long cost) {
            missCount++;
            credit = Math.min(SummaryEntry.UNLIMITED_COST, credit + cost);
        }

        synchronized boolean mayBuild() {
            return missCount >= requiredMissCount && credit >= requiredCredit;
        }

        /** Returns whether the misses since the last build have cost half of {@code cost}, and if so starts counting again. */
        synchronized boolean trySpendCredit(long cost) {
            boolean suffices = credit >= cost / 2;
            requiredCredit = suffices ? 0 : cost / 2;
            credit = suffices ? Math.min(credit - cost / 2, 2 * cost) : credit;
            return suffices;
        }

        /** After a failed build, requires exponentially more misses, and a rollup without further keys. */
        synchronized void delayNextAttempt() {
            requiredMissCount = LongMath.saturatedMultiply(requiredMissCount, BACKOFF_FACTOR);
            missCount = 0;
        }

        synchronized boolean hasFailed() {
            return requiredMissCount > 1;
        }
    }

    private final RollupSource source;
    private final Set<Integer> statementHashes = ConcurrentHashMap.newKeySet();
    private final Map<RollupColumn.Definition, RollupKey> keys = new ConcurrentHashMap<>();
    private final Map<RollupColumn.Definition, RollupMeasure> measures = new ConcurrentHashMap<>();
    private final Map<Set<RollupKey>, Demand> demands = new ConcurrentHashMap<>();
    private final Multiset<RollupColumn> columnMisses = ConcurrentHashMultiset.create();

    RollupAdvisor(RollupSource source) {
        this.source = source;
    }

    /** Records a large aggregate with {@code shape}, and returns whether enough different ones have occurred. */
    boolean admitStatement(SummaryShape shape) {
        if (statementHashes.size() < MIN_STATEMENT_COUNT) {
            statementHashes.add(shape.token().hashCode());
        }
        return statementHashes.size() >= MIN_STATEMENT_COUNT
                && keys.size() + measures.size() + demands.size() < MAX_ENTRY_COUNT;
    }

    @Nullable
    RollupKey findKey(RollupColumn.Definition definition) {
        return keys.get(definition);
    }

    @Nullable
    RollupMeasure findMeasure(RollupColumn.Definition definition) {
        return measures.get(definition);
    }

    /** A new key takes its first values from a sample of {@code window}. */
    RollupKey getKey(RollupColumn.Definition definition, ValueRange window, Execution execution) {
        RollupKey known = keys.get(definition);
        return known == null || known.isReplaceable()
                ? addColumn(keys, definition, createKey(definition, window, execution))
                : known;
    }

    RollupMeasure getMeasure(RollupColumn.Definition definition) {
        return addColumn(measures, definition, new RollupMeasure(definition));
    }

    private static <C extends RollupColumn> C addColumn(
            Map<RollupColumn.Definition, C> columns, RollupColumn.Definition definition, C column) {
        return columns.merge(definition, column, (known, _) -> known.isReplaceable() ? column : known);
    }

    private RollupKey createKey(RollupColumn.Definition definition, ValueRange window, Execution execution) {
        try {
            return new RollupKey(
                    definition,
                    source.sampleValues(definition, window, execution),
                    source.windowSymbol() != null
                            && Expressions.getReferencedSymbols(definition.expression())
                                    .contains(source.windowSymbol()));
        } catch (WharfException e) {
            if (!e.getSqlState().isDataException()) {
                throw e;
            }
            RollupKey failed = new RollupKey(
                    definition, ColumnVector.of(definition.expression().type(), List.of()), false);
            failed.recordFailure();
            return failed;
        }
    }

    /** Records that no rollup has answered {@code query}, whose scan costs {@code cost}. Returns null if no earlier query has needed one of its columns. */
    @Nullable
    Demand recordMiss(RollupQuery query, long cost) {
        boolean recurs = true;
        for (RollupColumn column : ImmutableSet.copyOf(Iterables.concat(query.keys(), query.measures()))) {
            recurs &= columnMisses.add(column, 1) > 0;
        }
        Demand demand = demands.computeIfAbsent(Set.copyOf(query.keys()), _ -> new Demand());
        demand.recordMiss(cost);
        return recurs ? demand : null;
    }

    /**
     * Returns a rollup for {@code query}, those that the {@code missedQueries} lack, and up to twice as many others as the table
     * has, so that few scans cover all statements.
     */
    List<Rollup> designRollups(
            RollupQuery query, Demand demand, List<RollupQuery> missedQueries, Set<Rollup> existing) {
        RollupDesigner designer = new RollupDesigner(
                demand.hasFailed() ? List.of() : listRecurring(RollupKey.class),
                listRecurring(RollupMeasure.class),
                existing);
        List<Rollup> rollups = Lists.newArrayList(designer.designRollup(query));
        for (RollupQuery missed : missedQueries) {
            if (existing.size() + rollups.size() < MAX_ROLLUP_COUNT
                    && !Iterables.any(Iterables.concat(existing, rollups), missed::canUse)) {
                rollups.add(designer.designRollup(missed));
            }
        }
        rollups.addAll(designer.coverCombinations(
                Math.min(2 * existing.size(), MAX_ROLLUP_COUNT / 3 - existing.size() - rollups.size())));
        return rollups;
    }

    private <C extends RollupColumn> List<C> listRecurring(Class<C> type) {
        return Multisets.copyHighestCountFirst(columnMisses).entrySet().stream()
                .filter(entry -> entry.getCount() > 1)
                .map(Multiset.Entry::getElement)
                .filter(type::isInstance)
                .map(type::cast)
                .filter(column -> !column.hasFailed())
                .toList();
    }

    /** Forgets the columns that none of {@code rollups} has, and their demands. A failed column can then be tried again. */
    void retainColumns(Collection<Rollup> rollups) {
        Set<RollupColumn> used = new HashSet<>();
        for (Rollup rollup : rollups) {
            used.addAll(rollup.getKeys());
            used.addAll(rollup.getMeasures());
        }
        keys.values().retainAll(used);
        measures.values().retainAll(used);
        columnMisses.elementSet().retainAll(used);
        demands.keySet().removeIf(demandKeys -> !used.containsAll(demandKeys));
    }

    long getSizeBytes() {
        return keys.values().stream().mapToLong(RollupKey::getSizeBytes).sum()
                + Stream.concat(keys.keySet().stream(), measures.keySet().stream())
                        .mapToLong(definition -> PlanSizes.estimateSizeBytes(definition.expression()))
                        .sum();
    }
}
