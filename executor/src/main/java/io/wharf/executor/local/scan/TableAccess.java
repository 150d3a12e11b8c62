package io.wharf.executor.local.scan;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.cache.ColumnUse;
import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.pruning.FilePruner;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.TableSnapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A table scan with the conditions on it. */
public final class TableAccess {
    /** Rows are processed in chunks of about this size, whose vectors stay in the CPU cache. */
    private static final int CHUNK_ROW_COUNT = 4096;

    private final Plan.TableScan scan;
    private final ColumnCache cache;
    private final List<ColumnUse> valueUses;
    private final FilePruner pruner;
    private final ScanFilter filter;

    private TableAccess(
            Plan.TableScan scan, ColumnCache cache, List<ColumnUse> valueUses, FilePruner pruner, ScanFilter filter) {
        this.scan = scan;
        this.cache = cache;
        this.valueUses = valueUses;
        this.pruner = pruner;
        this.filter = filter;
    }

    /** {@code liveSymbols} are those whose values the query needs. */
    public static TableAccess createAccess(
            Plan.TableScan scan, List<Expression> conditions, Set<Symbol> liveSymbols, ColumnCache cache) {
        List<ColumnUse> valueUses = IntStream.range(0, scan.columns().size())
                .filter(index -> liveSymbols.contains(scan.columns().get(index)))
                .mapToObj(index -> new ColumnUse(scan.table().columns().get(index), ColumnUse.Kind.VALUES))
                .toList();
        return new TableAccess(
                scan,
                cache,
                valueUses,
                new FilePruner(scan, Expressions.combineConjuncts(conditions)),
                ScanFilter.analyzeConditions(scan, conditions));
    }

    /** Returns an access that may skip the rows whose {@code column} is not among {@code keys}, unless those are null. */
    public TableAccess addKeyHint(ColumnDefinition column, Function<Execution, @Nullable RowBatch> keys) {
        return new TableAccess(scan, cache, valueUses, pruner, filter.addProbe(execution -> {
            RowBatch values = keys.apply(execution);
            return values == null ? null : new IndexProbe.Keys(KeyFilter.createFilter(List.of(column), values));
        }));
    }

    public Plan.TableScan getScan() {
        return scan;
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
        return !filter.ranges().isEmpty();
    }

    /** Returns the column of this table that {@code expression} is, apart from lossless casts, or null. */
    public @Nullable ColumnDefinition findColumn(Expression expression) {
        return ScanColumns.findColumn(scan, expression);
    }

    public TableSnapshot getTable(Execution execution) {
        return execution.getContext().snapshot().getTable(scan.table().id());
    }

    /** Evaluates the conditions' values and finds the segments that may hold matching rows. */
    public BoundScan bindScan(Execution execution, @Nullable KeyFilter joinFilter) {
        List<ColumnRange> ranges = filter.bindRanges(execution);
        for (ColumnRange range : ranges) {
            if (range.isEmpty()) {
                return new BoundScan(List.of(), 0);
            }
        }
        List<IndexProbe> probes = filter.bindProbes(ranges, execution);
        if (joinFilter != null) {
            probes.add(new IndexProbe.Keys(joinFilter));
        }
        return new SegmentSelector(
                        getTable(execution), cache.getTable(scan.table().id()), valueUses, pruner, ranges, execution)
                .selectSegments(probes);
    }

    /** Passes the matching rows of {@code zones} to {@code consumer}, a chunk at a time. */
    public void readChunks(List<ZoneScan> zones, Execution execution, Consumer<TableRows> consumer) {
        long cost = 0;
        for (ZoneScan zone : zones) {
            cost += zone.estimateCost();
        }
        execution.requireBudget(cost);
        TableRows.Builder chunk = createBuilder();
        for (ZoneScan zone : zones) {
            int start = zone.zone().getStart();
            int end = zone.getEnd();
            int stepCount = Math.ceilDiv(zone.getCandidateCount(), CHUNK_ROW_COUNT);
            int step = Math.ceilDiv(end - start, stepCount);
            for (; start < end; start += step) {
                IntArrayList positions = zone.findMatches(start, Math.min(end, start + step));
                execution.chargeRows(Math.max(positions.size(), zone.estimateCost() / stepCount));
                chunk.addRows(zone.getReader(), positions);
                if (chunk.getRowCount() >= CHUNK_ROW_COUNT / 2) {
                    consumer.accept(chunk.build());
                    chunk = createBuilder();
                }
            }
        }
        if (chunk.getRowCount() > 0) {
            consumer.accept(chunk.build());
        }
    }

    public TableRows.Builder createBuilder() {
        return new TableRows.Builder(this);
    }

    public TableRows getRows(SegmentReader reader, IntArrayList positions) {
        return createBuilder().addRows(reader, positions).build();
    }
}
