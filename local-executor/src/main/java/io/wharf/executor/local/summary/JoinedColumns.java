package io.wharf.executor.local.summary;

import io.wharf.data.TableDefinition;
import io.wharf.executor.local.operator.JoinStep;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DatabaseSnapshot;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Supplies some columns of a {@link RollupJoin} for table rows, and finds the rows for which those have changed. Thread-safe. */
final class JoinedColumns {
    private final RollupJoin join;
    private final List<Dimension> dimensions;
    private final CachedJoins plan;
    private final JoinCache cache;

    /** {@code symbols} include the required columns of {@code join}. */
    JoinedColumns(RollupSource source, RollupJoin join, Set<Symbol> symbols) {
        TableDefinition table = join.getDefinition();
        List<Symbol> columns = IntStream.range(0, table.columns().size())
                .mapToObj(index -> RollupJoin.createSymbol(
                        join.factSymbol(), index, table.columns().get(index).type()))
                .toList();
        Symbol primaryKey = columns.get(table.primaryKey().getFirst());
        List<Symbol> readColumns = Stream.concat(
                        Stream.of(primaryKey), columns.stream().filter(symbols::contains))
                .distinct()
                .toList();
        Plan.TableScan scan = new Plan.TableScan(table, columns, null);
        TableAccess access = TableAccess.createAccess(scan, List.of(), Set.copyOf(readColumns), source.columns());
        List<Step> steps = List.of(
                new JoinStep(
                        new Pipeline(access, List.of()),
                        scan,
                        true,
                        List.of(new Expression.Column(join.factSymbol())),
                        List.of(new Expression.Column(primaryKey)),
                        Expressions.TRUE,
                        Optional::empty,
                        null),
                new Step.Project(
                        List.of(new Plan.Assignment(
                                RollupJoin.createMatchSymbol(join.factSymbol()),
                                new Expression.Not(new Expression.IsNull(new Expression.Column(primaryKey))))),
                        false));
        this.join = join;
        this.dimensions = List.of(new Dimension(
                access,
                readColumns,
                new Dimension.JoinKey(
                        source.scan().table().columns().get(join.factSymbol().id()), 0)));
        this.plan = new CachedJoins(
                List.of(),
                steps,
                List.of(join.factSymbol()),
                symbols.stream()
                        .filter(symbol -> RollupJoin.isJoinedBy(symbol, join.factSymbol()))
                        .toList(),
                new AggregateSummary.Layout(List.of(), List.of(), List.of(), 0));
        this.cache = new JoinCache(plan, source.cache().getMaxSummaryBytes() / 2);
    }

    RollupJoin getJoin() {
        return join;
    }

    /** Returns whether this instance has those of {@code symbols} that belong to its join. */
    boolean canSupply(Set<Symbol> symbols) {
        return !cache.isFull()
                && symbols.stream()
                        .allMatch(symbol -> !RollupJoin.isJoinedBy(symbol, join.factSymbol())
                                || plan.outputs().contains(symbol));
    }

    long getSizeBytes() {
        return cache.getSizeBytes();
    }

    /** Returns whether {@link #joinRows} can run on {@code snapshot}. */
    boolean isAvailable(DatabaseSnapshot snapshot) {
        return !cache.isFull() && join.findTable(snapshot) != null;
    }

    /** Returns {@code rows} with the joined columns, as of the snapshot of {@code execution}. */
    Rows joinRows(Rows rows, Execution execution) {
        return cache.decodeGroups(cache.applySteps(plan, dimensions, rows, execution));
    }

    /** Requires that both {@code origin} and the snapshot of {@code execution} are {@linkplain #isAvailable available}. */
    Dimension.AffectedRows findAffectedRows(DatabaseSnapshot origin, Execution execution) {
        return dimensions.getFirst().findAffectedRows(Objects.requireNonNull(join.findTable(origin)), execution);
    }
}
