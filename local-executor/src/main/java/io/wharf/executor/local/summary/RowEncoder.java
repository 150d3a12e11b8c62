package io.wharf.executor.local.summary;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.wharf.common.CancellationPoints;
import io.wharf.common.WharfException;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.cache.TableCache;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.KeyFilter;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.local.scan.TableRows;
import io.wharf.executor.local.scan.ZoneScan;
import io.wharf.executor.local.vector.EncodedBatch;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.TableDifference;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads rows of a table as {@link EncodedRows} with certain columns. Immutable. */
final class RowEncoder {
    private static final Logger LOGGER = LoggerFactory.getLogger(RowEncoder.class);

    private final RollupSource source;
    private final List<RollupKey> keys;
    private final List<RollupMeasure> measures;
    private final Set<Symbol> symbols = new HashSet<>();
    private final Set<RollupJoin> joins;
    private final Set<RollupColumn> columnsWithJoins;
    private final List<JoinedColumns> joinedColumns;
    private final long minValue;
    private final TableAccess changeAccess;

    /** The latest joins of the encoders that derive from each other. */
    private final Map<RollupJoin, JoinedColumns> sharedJoins;

    /** Creates an encoder without columns or rows. */
    RowEncoder(RollupSource source) {
        this(source, List.of(), List.of(), Long.MAX_VALUE, new ConcurrentHashMap<>());
    }

    /** Changed rows whose value of the window column is below {@code minValue} are not read. */
    private RowEncoder(
            RollupSource source,
            List<RollupKey> keys,
            List<RollupMeasure> measures,
            long minValue,
            Map<RollupJoin, JoinedColumns> sharedJoins) {
        this.sharedJoins = sharedJoins;
        this.source = source;
        this.keys = keys;
        this.measures = measures;
        Iterables.concat(keys, measures)
                .forEach(column -> symbols.addAll(Expressions.getReferencedSymbols(column.getExpression())));
        this.columnsWithJoins = RollupColumn.selectJoined(Iterables.concat(keys, measures));
        this.joins = RollupColumn.collectJoins(Iterables.concat(keys, measures));
        this.joinedColumns = joins.stream().map(this::openJoin).toList();
        this.minValue = minValue;
        this.changeAccess = source.createAccess(symbols, joins, new ValueRange(minValue, Long.MAX_VALUE));
    }

    /** The joins of one column to different tables have the same symbol ids, so each gets only the symbols of its own columns. */
    private JoinedColumns openJoin(RollupJoin join) {
        Set<Symbol> joinedSymbols = Stream.concat(keys.stream(), measures.stream())
                .filter(column -> column.getJoins().contains(join))
                .flatMap(column -> Expressions.getReferencedSymbols(column.getExpression()).stream())
                .collect(Collectors.toSet());
        return sharedJoins.compute(
                join,
                (_, known) -> known != null && known.canSupply(joinedSymbols)
                        ? known
                        : new JoinedColumns(source, join, joinedSymbols));
    }

    RowEncoder removeColumns() {
        return new RowEncoder(source, List.of(), List.of(), minValue, sharedJoins);
    }

    long estimateRowBytes() {
        return EncodedRows.estimateRowBytes(keys.size(), measures.size());
    }

    long getMinValue() {
        return minValue;
    }

    Set<RollupColumn> getColumnsWithJoins() {
        return columnsWithJoins;
    }

    Set<RollupJoin> getJoins() {
        return joins;
    }

    long getSizeBytes() {
        return joinedColumns.stream().mapToLong(JoinedColumns::getSizeBytes).sum();
    }

    /** Returns a mutable map from each join that can run on {@code snapshot} to that snapshot. */
    Map<JoinedColumns, DatabaseSnapshot> mapJoinsTo(DatabaseSnapshot snapshot) {
        Map<JoinedColumns, DatabaseSnapshot> joinSnapshots = new HashMap<>();
        for (JoinedColumns join : joinedColumns) {
            if (join.isAvailable(snapshot)) {
                joinSnapshots.put(join, snapshot);
            }
        }
        return joinSnapshots;
    }

    /** Records the failure of the columns with joins that are not among {@code completeColumns}. */
    void recordIncompleteJoins(Set<RollupColumn> completeColumns) {
        Sets.difference(columnsWithJoins, completeColumns).forEach(RollupColumn::recordFailure);
    }

    /** Returns an encoder that also has the given columns and the rows from {@code start}. That is this one, if it has them. */
    RowEncoder extendEncoder(Collection<RollupKey> moreKeys, Collection<RollupMeasure> moreMeasures, long start) {
        return keys.containsAll(moreKeys) && measures.containsAll(moreMeasures) && start >= minValue
                ? this
                : new RowEncoder(
                        source,
                        Stream.concat(keys.stream(), moreKeys.stream())
                                .filter(column -> !column.hasFailed())
                                .distinct()
                                .toList(),
                        Stream.concat(measures.stream(), moreMeasures.stream())
                                .filter(column -> !column.hasFailed())
                                .distinct()
                                .toList(),
                        Math.min(start, minValue),
                        sharedJoins);
    }

    /** The same for the columns of {@code rollups}. */
    RowEncoder extendEncoder(Collection<Rollup> rollups, long start) {
        return extendEncoder(
                rollups.stream().flatMap(rollup -> rollup.getKeys().stream()).toList(),
                rollups.stream()
                        .flatMap(rollup -> rollup.getMeasures().stream())
                        .toList(),
                start);
    }

    /** A scan of the rows in one range of the window column. */
    final class RangeScan {
        private static final int SAMPLE_LENGTH = 64;

        private final TableAccess access;
        private final List<ZoneScan> zones;
        private final Supplier<Long> cost = Suppliers.memoize(this::sampleZones);
        private final Execution execution;

        private RangeScan(ValueRange range, @Nullable KeyFilter filter, Execution execution) {
            this.access = source.createAccess(symbols, joins, range);
            this.zones = RowSummarizer.listZones(access, filter, execution);
            this.execution = execution;
        }

        /** Estimates the number of rows. A few late rows leave the range undecided in every zone, so each zone is sampled. */
        long getCost() {
            return cost.get();
        }

        private long sampleZones() {
            long rowCount = 0;
            for (ZoneScan zone : zones) {
                int length = zone.getEnd() - zone.zone().getStart();
                if (zone.candidates() != null || zone.openRanges() == 0 || length <= SAMPLE_LENGTH) {
                    rowCount += zone.getCandidateCount();
                } else {
                    int start = zone.zone().getStart() + (length - SAMPLE_LENGTH) / 2;
                    rowCount += (long) zone.findMatches(start, start + SAMPLE_LENGTH)
                                    .size()
                            * length
                            / SAMPLE_LENGTH;
                }
            }
            return rowCount;
        }

        /** Returns the rows in the order of the window column. */
        EncodedRows readRows() {
            return readRows(mapJoinsTo(execution.getContext().snapshot()));
        }

        /** The same, with each of {@code joinSnapshots} as of its own snapshot, and without the other joins. */
        EncodedRows readRows(Map<JoinedColumns, DatabaseSnapshot> joinSnapshots) {
            TableRows.Builder rows = access.createBuilder();
            access.readChunks(zones, execution, rows::addRows);
            return encodeRows(rows.build(), true, joinSnapshots, execution);
        }

        /** Groups the rows by each of {@code rollups}, on several threads, and passes the sums of each thread to {@code consumer}. Records the rollups that fail. */
        void sumRows(Set<Rollup> rollups, BiConsumer<Rollup, GroupSums> consumer) {
            Map<JoinedColumns, DatabaseSnapshot> joinSnapshots =
                    mapJoinsTo(execution.getContext().snapshot());
            List<Map<Rollup, GroupSums>> parts = source.cache()
                    .getWorkers()
                    .consumeTasks(RowSummarizer.partitionByCost(zones, ZoneScan::estimateCost), queue -> {
                        Map<Rollup, GroupSums> sums = new HashMap<>(Maps.toMap(
                                rollups,
                                rollup -> new GroupSums(rollup.getMeasures().size(), 0)));
                        Execution worker = RollupSource.forkExecution(
                                execution, execution.getContext().snapshot());
                        for (List<ZoneScan> task = queue.poll(); task != null && !sums.isEmpty(); task = queue.poll()) {
                            access.readChunks(task, worker, chunk -> {
                                EncodedRows.Slice slice = new EncodedRows.Slice(
                                        encodeRows(chunk, false, joinSnapshots, worker), 0, chunk.getRowCount(), 1);
                                sums.entrySet()
                                        .removeIf(entry -> !tryAddSlice(entry.getKey(), slice, entry.getValue()));
                            });
                        }
                        return sums;
                    });
            parts.forEach(part -> part.forEach(consumer));
            LOGGER.debug("Scanned {} rows for {} rollups", getCost(), rollups.size());
        }

        private static boolean tryAddSlice(Rollup rollup, EncodedRows.Slice slice, GroupSums sums) {
            try {
                rollup.addSlice(slice, sums);
                return true;
            } catch (FallbackException e) {
                rollup.recordFailure();
                return false;
            }
        }
    }

    RangeScan openScan(ValueRange range, DatabaseSnapshot snapshot, Execution execution) {
        return new RangeScan(range, null, RollupSource.forkExecution(execution, snapshot));
    }

    /** Returns a scan of at least the rows that match {@code filter}, from {@link #getMinValue}. */
    RangeScan openScan(KeyFilter filter, Execution execution) {
        return new RangeScan(new ValueRange(minValue, Long.MAX_VALUE), filter, execution);
    }

    /** Passes the rows of a difference to {@code consumer} in sorted batches, on several threads if they are many. */
    void readPositions(
            List<TableDifference.SegmentPositions> segments,
            Map<JoinedColumns, DatabaseSnapshot> joinSnapshots,
            Execution execution,
            Consumer<EncodedRows> consumer) {
        if (segments.isEmpty()) {
            return;
        }
        var _ = source.cache()
                .getWorkers()
                .consumeTasks(
                        RowSummarizer.partitionPositions(changeAccess.admitPositions(segments, execution)), queue -> {
                            Execution worker = RollupSource.forkExecution(
                                    execution, execution.getContext().snapshot());
                            for (List<TableCache.SegmentRows> task = queue.poll(); task != null; task = queue.poll()) {
                                TableRows.Builder rows = changeAccess.createBuilder();
                                changeAccess.readPositions(task, worker, rows::addRows);
                                if (rows.getRowCount() > 0) {
                                    consumer.accept(encodeRows(rows.build(), true, joinSnapshots, worker));
                                }
                            }
                            return true;
                        });
    }

    private EncodedRows encodeRows(
            Rows rows, boolean sorts, Map<JoinedColumns, DatabaseSnapshot> joinSnapshots, Execution execution) {
        source.cache().recordRows(rows.getRowCount());
        return CancellationPoints.runCancellable(
                execution.getContext().cancellation()::throwIfCancelled,
                () -> Execution.runWithinMemoryBudget(() -> encodeColumns(rows, sorts, joinSnapshots, execution)));
    }

    private EncodedRows encodeColumns(
            Rows rows, boolean sorts, Map<JoinedColumns, DatabaseSnapshot> joinSnapshots, Execution execution) {
        int[] order = Vectors.createIndexes(rows.getRowCount());
        long[] windowValues = new long[sorts ? order.length : 0];
        if (sorts && source.windowSymbol() != null) {
            long[] values = ((LongVector) rows.getColumn(source.windowSymbol())).getValues();
            IntArrays.mergeSort(order, (left, right) -> Long.compare(values[left], values[right]));
            for (int index = 0; index < order.length; index++) {
                windowValues[index] = values[order[index]];
            }
        }
        Map<RollupJoin, Rows> joinedRows = new HashMap<>();
        joinSnapshots.forEach((join, snapshot) ->
                joinedRows.put(join.getJoin(), join.joinRows(rows, RollupSource.forkExecution(execution, snapshot))));
        List<RollupKey> encodedKeys = new ArrayList<>(keys.size());
        List<char[]> codes = new ArrayList<>(keys.size());
        for (RollupKey key : keys) {
            tryEncodeColumn(key, rows, joinedRows, input -> {
                codes.add(key.encodeValues(evaluateKey(key.getExpression(), input, execution), order));
                encodedKeys.add(key);
            });
        }
        List<RollupMeasure> encodedMeasures = new ArrayList<>(measures.size());
        List<long[][]> lanes = new ArrayList<>(measures.size());
        for (RollupMeasure measure : measures) {
            tryEncodeColumn(measure, rows, joinedRows, input -> {
                lanes.add(measure.encodeValues(
                        Evaluator.evaluateVector(measure.getExpression(), input, execution), order));
                encodedMeasures.add(measure);
            });
        }
        return new EncodedRows(
                windowValues,
                encodedKeys,
                codes,
                encodedMeasures,
                GroupSums.wrapRows(lanes.toArray(long[][][]::new), order.length));
    }

    /** A string is hashed once for each of its value ids. For a number, finding those would cost as much as the hashing. */
    private static EncodedBatch evaluateKey(Expression expression, Rows rows, Execution execution) {
        // No scan has a negative symbol id.
        Symbol symbol =
                expression instanceof Expression.Column column ? column.symbol() : new Symbol(-1, expression.type());
        Rows projected = expression instanceof Expression.Column
                ? rows
                : new Step.Project(List.of(new Plan.Assignment(symbol, expression)), false)
                        .transformRows(rows, execution);
        return expression.type().getVectorKind() == VectorKind.LONG
                ? new EncodedBatch(projected.getColumns(List.of(symbol)), null)
                : projected.encodeColumns(List.of(symbol));
    }

    /** A column that fails for a row, or lacks a join, is omitted, so that the rollups without it continue. */
    private static void tryEncodeColumn(
            RollupColumn column, Rows rows, Map<RollupJoin, Rows> joinedRows, Consumer<Rows> encoder) {
        if (column.hasFailed() || !joinedRows.keySet().containsAll(column.getJoins())) {
            return;
        }
        Rows input = rows;
        for (RollupJoin join : column.getJoins()) {
            input = Rows.combineColumns(Objects.requireNonNull(joinedRows.get(join)), input);
        }
        try {
            encoder.accept(input);
        } catch (RollupColumn.EncodingException e) {
            column.recordFailure();
        } catch (WharfException e) {
            if (!e.getSqlState().isDataException()) {
                throw e;
            }
            column.recordFailure();
        }
    }
}
