package io.wharf.executor.local.scan;

import com.google.common.base.Suppliers;
import io.wharf.common.AllocationBudget;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.cache.ColumnUse;
import io.wharf.executor.local.cache.TableCache;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.optimizer.pruning.FilePruner;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DataFile;
import io.wharf.table.StatisticsSource;
import io.wharf.table.TableSnapshot;
import io.wharf.table.index.IndexReader;
import io.wharf.table.state.TableDifference;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table scan with the conditions on it. */
public final class TableAccess {
    /** Rows are processed in chunks of about this size, whose vectors stay in the CPU cache. */
    private static final int CHUNK_ROW_COUNT = 4096;

    private final Plan.TableScan scan;
    private final ColumnCache cache;
    private final List<ColumnUse> valueUses;
    private final List<Expression> conditions;
    private final List<IndexProbe.Source> keyHints;
    private final FilePruner pruner;
    private final ScanFilter filter;
    private final Supplier<List<IndexAccess>> storedIndexes;
    private final Supplier<ProjectionScans> projections;

    private TableAccess(
            Plan.TableScan scan,
            ColumnCache cache,
            List<ColumnUse> valueUses,
            List<Expression> conditions,
            List<IndexProbe.Source> keyHints) {
        this.scan = scan;
        this.cache = cache;
        this.valueUses = valueUses;
        this.conditions = conditions;
        this.keyHints = keyHints;
        this.pruner = new FilePruner(scan, Expressions.combineConjuncts(conditions));
        ScanFilter analyzed = ScanFilter.analyzeConditions(scan, conditions);
        for (IndexProbe.Source hint : keyHints) {
            analyzed = analyzed.addProbe(hint);
        }
        this.filter = analyzed;
        this.storedIndexes = Suppliers.memoize(() -> IndexAccess.listAccesses(scan, conditions));
        this.projections = Suppliers.memoize(() -> new ProjectionScans(
                scan,
                conditions,
                filter,
                valueUses.stream().map(ColumnUse::column).toList(),
                storedIndexes));
    }

    /** {@code liveSymbols} are those whose values the query needs. */
    public static TableAccess createAccess(
            Plan.TableScan scan, List<Expression> conditions, Set<Symbol> liveSymbols, ColumnCache cache) {
        List<ColumnUse> valueUses = IntStream.range(0, scan.columns().size())
                .filter(index -> liveSymbols.contains(scan.columns().get(index)))
                .mapToObj(index -> new ColumnUse(scan.table().columns().get(index), ColumnUse.Kind.VALUES))
                .toList();
        return new TableAccess(scan, cache, valueUses, List.copyOf(conditions), List.of());
    }

    /** Returns an access that may skip the rows whose {@code columns} are not among {@code keys}, unless those are null. */
    public TableAccess addKeyHint(List<ColumnDefinition> columns, Function<Execution, @Nullable RowBatch> keys) {
        IndexProbe.Source hint = execution -> {
            RowBatch values = keys.apply(execution);
            return values == null ? null : new IndexProbe.Keys(KeyFilter.createFilter(columns, values));
        };
        return new TableAccess(
                scan,
                cache,
                valueUses,
                conditions,
                Stream.concat(keyHints.stream(), Stream.of(hint)).toList());
    }

    public TableAccess withoutHints() {
        return keyHints.isEmpty() ? this : new TableAccess(scan, cache, valueUses, conditions, List.of());
    }

    /** Returns an access that also loads the values of the column {@code symbol}. */
    public TableAccess withColumn(Symbol symbol) {
        ColumnUse use =
                new ColumnUse(Objects.requireNonNull(ScanColumns.findColumn(scan, symbol)), ColumnUse.Kind.VALUES);
        return valueUses.contains(use)
                ? this
                : new TableAccess(
                        scan,
                        cache,
                        Stream.concat(valueUses.stream(), Stream.of(use)).toList(),
                        conditions,
                        keyHints);
    }

    public TableAccess withConditions(List<Expression> newConditions) {
        return new TableAccess(scan, cache, valueUses, newConditions, keyHints);
    }

    public List<Expression> getConditions() {
        return conditions;
    }

    /** Returns the column of which {@code condition} selects exactly one range, or null. */
    public @Nullable ColumnDefinition findRangeColumn(Expression condition) {
        RangeFinder.Source range = new RangeFinder(scan).findExactRange(condition);
        return range == null ? null : range.column();
    }

    /** Returns at most one range for each column. */
    public List<ColumnRange> bindRanges(Execution execution) {
        return filter.bindRanges(execution);
    }

    public Plan.TableScan getScan() {
        return scan;
    }

    public ProjectionScans getProjections() {
        return projections.get();
    }

    /** Returns the conditions that the caller must still apply to the scan's rows. */
    public List<Expression> getResidualConditions() {
        return filter.residualConditions();
    }

    /** Returns whether an index narrows the scan. */
    public boolean hasEqualityCondition() {
        return filter.hasEquality();
    }

    public boolean hasRangeCondition() {
        return !filter.ranges().isEmpty()
                || (!filter.hasEquality()
                        && (!filter.probes().isEmpty()
                                || (scan.table().indexes().stream().anyMatch(IndexDefinition::hasExpressions)
                                        && storedIndexes.get().stream().anyMatch(IndexAccess::narrowsByExpression))));
    }

    /** Returns the column of this table that {@code expression} is, apart from lossless casts, or null. */
    public @Nullable ColumnDefinition findColumn(Expression expression) {
        return ScanColumns.findColumn(scan, expression);
    }

    public TableSnapshot getTable(Execution execution) {
        return execution.getContext().snapshot().getTable(scan.table().id());
    }

    /** Evaluates the conditions' values and finds the segments that may hold matching rows. */
    public BoundScan bindScan(Execution execution, @Nullable IndexProbe extraProbe) {
        return bindScan(execution, extraProbe, null);
    }

    /** The same for a query with a limit. The result lacks the segments whose first rows a stored index has passed to {@code firstRows}. */
    public BoundScan bindScan(
            Execution execution, @Nullable IndexProbe extraProbe, @Nullable FirstRowConsumer firstRows) {
        List<ColumnRange> ranges = filter.bindRanges(execution);
        for (ColumnRange range : ranges) {
            if (range.isEmpty()) {
                return BoundScan.of(List.of());
            }
        }
        List<IndexProbe> probes = filter.bindProbes(ranges, extraProbe, execution);
        return createSelector(ranges, execution)
                .selectSegments(
                        probes,
                        scan.rowAddress() == null,
                        IndexReader.hasRuns(getTable(execution)) ? storedIndexes.get() : List.of(),
                        firstRows);
    }

    private SegmentSelector createSelector(List<ColumnRange> ranges, Execution execution) {
        return new SegmentSelector(
                getTable(execution), cache.getTable(scan.table().id()), valueUses, pruner, ranges, execution);
    }

    /** Passes the matching rows of {@code zones} to {@code consumer}, a chunk at a time. */
    public void readChunks(List<ZoneScan> zones, Execution execution, Consumer<TableRows> consumer) {
        execution.requireBudget(ZoneScan.sumCosts(zones));
        TableRows.Builder chunk = createBuilder();
        for (ZoneScan zone : zones) {
            int end = zone.getCandidateCount();
            int stepCount = Math.ceilDiv(end, CHUNK_ROW_COUNT);
            int step = Math.ceilDiv(end, stepCount);
            for (int start = 0; start < end; start += step) {
                IntArrayList positions = zone.findMatchesInSlice(start, Math.min(end, start + step));
                execution.chargeRows(Math.max(positions.size(), zone.estimateCost() / stepCount));
                chunk.addRows(zone.getReader(), positions);
                if (chunk.getRowCount() >= CHUNK_ROW_COUNT / 2) {
                    consumeChunk(chunk, consumer);
                    chunk = createBuilder();
                }
            }
        }
        if (chunk.getRowCount() > 0) {
            consumeChunk(chunk, consumer);
        }
    }

    private static void consumeChunk(TableRows.Builder chunk, Consumer<TableRows> consumer) {
        AllocationBudget.runStreamingStep(() -> consumer.accept(chunk.build()));
    }

    List<ColumnUse> getValueUses() {
        return valueUses;
    }

    public TableRows.Builder createBuilder() {
        return new TableRows.Builder(this);
    }

    /** Opens those of {@code segments}, which may belong to any snapshot, that may hold matching rows. */
    public List<TableCache.SegmentRows> admitPositions(
            List<TableDifference.SegmentPositions> segments, Execution execution) {
        if (segments.isEmpty()) {
            return List.of();
        }
        TableCache table = cache.getTable(scan.table().id());
        Predicate<StatisticsSource> mayMatch = pruner.bindTest(
                value -> Evaluator.evaluateScalar(value, execution),
                execution.getContext().session().getTimeZone());
        List<TableCache.SegmentRows> opened = new ArrayList<>();
        for (TableDifference.SegmentPositions rows : segments) {
            if (!(rows.segment().data() instanceof DataFile file) || mayMatch.test(file)) {
                opened.add(new TableCache.SegmentRows(table.openSegment(rows.segment()), rows.positions()));
            }
        }
        return table.admitLookup(
                getTable(execution), opened, valueUses, execution.getContext().cancellation());
    }

    /** Like {@link #readChunks} for the result of {@link #admitPositions}, which it modifies. */
    public void readPositions(
            List<TableCache.SegmentRows> segments, Execution execution, Consumer<TableRows> consumer) {
        List<ColumnRange> ranges = bindRanges(execution);
        TableRows.Builder chunk = createBuilder();
        for (TableCache.SegmentRows rows : segments) {
            for (ColumnRange range : ranges) {
                if (range.isEmpty()) {
                    return;
                }
                range.retainMatches(rows.reader(), rows.positions());
            }
            execution.extendBudget(rows.positions().size());
            execution.chargeRows(rows.positions().size());
            chunk.addRows(rows.reader(), rows.positions());
            if (chunk.getRowCount() >= CHUNK_ROW_COUNT / 2) {
                consumeChunk(chunk, consumer);
                chunk = createBuilder();
            }
        }
        if (chunk.getRowCount() > 0) {
            consumeChunk(chunk, consumer);
        }
    }
}
