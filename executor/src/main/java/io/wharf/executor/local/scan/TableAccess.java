package io.wharf.executor.local.scan;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.cache.ColumnUse;
import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.LosslessCasts;
import io.wharf.executor.local.runtime.Membership;
import io.wharf.executor.local.vector.Vectors;
import io.wharf.executor.pruning.ColumnComparison;
import io.wharf.executor.pruning.FilePruner;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.TableSnapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A table scan with the conditions on it, sorted into those that zone maps and indexes can answer and the rest. */
public final class TableAccess {
    /** {@code column operator value}, on a LONG column. The scan evaluates it completely. */
    private record RangeCondition(ColumnDefinition column, ComparisonOperator operator, Expression value) {}

    /** A condition that an index narrows. It is also a residual condition. */
    private record KeyCondition(List<ColumnDefinition> columns, Function<Execution, RowBatch> keys) {}

    /** Rows are processed in chunks of about this size, whose vectors stay in the CPU cache. */
    private static final int CHUNK_ROW_COUNT = 4096;

    private final Plan.TableScan scan;
    private final ColumnCache cache;
    private final FilePruner pruner;
    private final List<ColumnUse> valueUses = new ArrayList<>();
    private final List<RangeCondition> rangeConditions = new ArrayList<>();
    private final List<KeyCondition> keyConditions = new ArrayList<>();
    private final List<Expression> residualConditions = new ArrayList<>();

    /** {@code referencedSymbols} are those that the query refers to anywhere. */
    public TableAccess(
            Plan.TableScan scan, List<Expression> conditions, Set<Symbol> referencedSymbols, ColumnCache cache) {
        this.scan = scan;
        this.cache = cache;
        this.pruner = new FilePruner(scan, Expressions.combineConjuncts(conditions));
        for (int index = 0; index < scan.columns().size(); index++) {
            if (referencedSymbols.contains(scan.columns().get(index))) {
                valueUses.add(new ColumnUse(scan.table().columns().get(index), ColumnUse.Kind.VALUES));
            }
        }
        conditions.forEach(this::addCondition);
    }

    public Plan.TableScan getScan() {
        return scan;
    }

    /** Returns the conditions that the caller must still apply to the scan's rows. */
    public List<Expression> getResidualConditions() {
        return residualConditions;
    }

    /** Returns whether an index narrows the scan. */
    public boolean hasEqualityCondition() {
        return !keyConditions.isEmpty()
                || rangeConditions.stream().anyMatch(condition -> condition.operator() == ComparisonOperator.EQUAL);
    }

    public boolean hasRangeCondition() {
        return !rangeConditions.isEmpty();
    }

    /** Returns the column of this table that {@code expression} is, apart from lossless casts, or null. */
    public @Nullable ColumnDefinition findColumn(Expression expression) {
        return LosslessCasts.stripCasts(expression) instanceof Expression.Column column
                ? findColumn(column.symbol())
                : null;
    }

    @Nullable
    ColumnDefinition findColumn(Symbol symbol) {
        List<Symbol> symbols = scan.columns();
        for (int index = 0; index < symbols.size(); index++) {
            if (symbols.get(index).id() == symbol.id()) {
                return scan.table().columns().get(index);
            }
        }
        return null;
    }

    /** Evaluates the conditions' values and finds the segments that may hold matching rows. */
    public BoundScan bindScan(Execution execution, @Nullable KeyFilter joinFilter) {
        List<ColumnRange> ranges = bindRanges(execution);
        List<KeyFilter> filters = new ArrayList<>(2);
        for (ColumnRange range : ranges) {
            if (range.isEmpty()) {
                return new BoundScan(List.of(), 0);
            }
            if (range.isSingleValue()) {
                filters.add(new KeyFilter(
                        List.of(range.column()),
                        new RowBatch(
                                List.of(new LongVector(range.column().type(), 1, null, new long[] {range.minimum()})),
                                1)));
            }
        }
        for (KeyCondition condition : keyConditions) {
            filters.add(
                    KeyFilter.createFilter(condition.columns(), condition.keys().apply(execution)));
        }
        if (joinFilter != null) {
            filters.add(joinFilter);
        }
        TableSnapshot table =
                execution.getContext().snapshot().getTable(scan.table().id());
        return new SegmentSelector(table, cache.getTable(scan.table().id()), valueUses, pruner, ranges, execution)
                .selectSegments(filters);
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

    private List<ColumnRange> bindRanges(Execution execution) {
        List<ColumnRange> ranges = new ArrayList<>(rangeConditions.size());
        for (RangeCondition condition : rangeConditions) {
            ColumnRange range = ColumnRange.createRange(
                    condition.column(),
                    condition.operator(),
                    Evaluator.evaluateScalar(condition.value(), execution),
                    condition.value().type(),
                    execution.getContext().session().getTimeZone());
            int index = 0;
            while (index < ranges.size()
                    && ranges.get(index).column().id() != range.column().id()) {
                index++;
            }
            if (index < ranges.size()) {
                ranges.set(index, ranges.get(index).intersectRange(range));
            } else {
                ranges.add(range);
            }
        }
        return ranges;
    }

    private void addCondition(Expression condition) {
        ColumnComparison comparison = ColumnComparison.findComparison(scan, condition);
        if (comparison != null && addComparison(comparison)) {
            return;
        }
        Membership membership = Membership.findMembership(condition);
        if (membership != null && !membership.negated()) {
            List<ColumnDefinition> columns = membership.operands().stream()
                    .map(this::findColumn)
                    .filter(Objects::nonNull)
                    .toList();
            if (columns.size() == membership.operands().size()) {
                keyConditions.add(new KeyCondition(columns, membership::getMembers));
            }
        }
        residualConditions.add(condition);
    }

    /** Returns whether the comparison became a range condition. */
    private boolean addComparison(ColumnComparison comparison) {
        Expression value = comparison.value();
        ColumnDefinition rangeColumn = findColumn(stripDateCast(comparison.operand()));
        if (rangeColumn != null
                && comparison.selectsRange()
                && rangeColumn.type().getVectorKind() == VectorKind.LONG
                && rangeConditions.size() < Integer.SIZE - 1) {
            rangeConditions.add(new RangeCondition(rangeColumn, comparison.operator(), value));
            return true;
        }
        ColumnDefinition keyColumn = findColumn(comparison.operand());
        if (keyColumn != null && comparison.operator() == ComparisonOperator.EQUAL) {
            keyConditions.add(new KeyCondition(
                    List.of(keyColumn),
                    execution -> new RowBatch(
                            List.of(Vectors.createSingleton(value.type(), Evaluator.evaluateScalar(value, execution))),
                            1)));
        }
        return false;
    }

    /** A cast from date to a timestamp keeps the order, which is all that a range needs. */
    private static Expression stripDateCast(Expression expression) {
        return expression instanceof Expression.Cast cast
                        && cast.operand().type().kind() == TypeKind.DATE
                        && (cast.type().kind() == TypeKind.TIMESTAMP
                                || cast.type().kind() == TypeKind.TIMESTAMPTZ)
                ? cast.operand()
                : expression;
    }
}
