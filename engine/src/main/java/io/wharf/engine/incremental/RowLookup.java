package io.wharf.engine.incremental;

import com.google.common.base.Suppliers;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DataFile;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.RowReader;
import io.wharf.table.Segment;
import io.wharf.table.SegmentData;
import io.wharf.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the rows with given keys at the end of a {@link KeyPath}. It keeps decoded columns and hash indexes by file, so they
 * serve every snapshot of every round. What does not fit the statement's reservation is read by page or by a query.
 */
public final class RowLookup {
    /** A table with more segments is queried, since each search would visit the indexes of all of them. */
    private static final int MAX_INDEXED_SEGMENT_COUNT = 10_000;

    /** More values prune the files by their range instead of one by one. */
    private static final int MAX_LISTED_VALUE_COUNT = 1000;

    private record FileKeys(String objectKey, KeyPath path) {}

    private record IndexedRows(RowBatch rows, RowIndex index) {}

    private final PlanRunner runner;
    private final WriteReservation reservation;
    private final DecodedColumns decodedColumns = new DecodedColumns(this::tryReserveBytes);
    private final Map<FileKeys, RowIndex> fileIndexes = new HashMap<>();
    private final Map<KeyPath, IndexedRows> subplanRows = new HashMap<>();
    private final Set<KeyPath> queriedPaths = new HashSet<>();
    private boolean memoryExhausted;

    public RowLookup(PlanRunner runner, WriteReservation reservation) {
        this.runner = runner;
        this.reservation = reservation;
    }

    /** Returns {@code expressions} for the rows of {@code scan} at the ascending {@code addresses}. */
    public RowBatch readValues(
            Plan.TableScan scan, List<Expression> expressions, DatabaseSnapshot snapshot, long[] addresses) {
        return runner.projectRows(
                readRows(scan, collectSymbols(expressions), snapshot, addresses),
                scan.outputs(),
                expressions,
                snapshot);
    }

    /** Returns the ascending addresses of the rows of the scan {@code path} whose keys are among the distinct {@code keys}. */
    public long[] findAddresses(KeyPath path, RowBatch keys, DatabaseSnapshot snapshot) {
        if (keys.rowCount() == 0) {
            return new long[0];
        }
        Plan.TableScan scan = (Plan.TableScan) path.plan();
        TableSnapshot table = runner.getTable(scan, snapshot);
        List<Integer> keyIndexes = path.findPrimaryKeyIndexes();
        if (keyIndexes.isEmpty()) {
            return searchSegments(path, keys, snapshot);
        }
        List<SqlType> keyTypes = scan.table().getPrimaryKeyTypes();
        RowBatch primaryKeys = keyIndexes.size() == path.keys().size()
                ? KeySets.convertKeys(keys.selectColumns(keyIndexes), keyTypes)
                : KeySets.unionKeys(keyTypes, List.of(keys.selectColumns(keyIndexes)));
        long[] addresses = RowReader.findAddresses(table, primaryKeys);
        return keyIndexes.size() == path.keys().size()
                ? addresses
                : new RowIndex(keys)
                        .findMatchingProbes(readValues(scan, path.keys(), snapshot, addresses)).stream()
                                .mapToLong(index -> addresses[index])
                                .toArray();
    }

    /** Returns the outputs of {@code scan} at the ascending {@code addresses}, with NULL for those that are not in {@code symbols}. */
    RowBatch readRows(Plan.TableScan scan, Set<Symbol> symbols, DatabaseSnapshot snapshot, long[] addresses) {
        TableSnapshot table = runner.getTable(scan, snapshot);
        List<Symbol> readSymbols =
                scan.columns().stream().filter(symbols::contains).toList();
        RowBatch rows = RowReader.readAddresses(
                table, listColumns(scan, readSymbols), addresses, decodedColumns::readPositions);
        List<ColumnVector> outputs = new ArrayList<>();
        Map<SqlType, ColumnVector> nullVectors = new HashMap<>();
        for (Symbol symbol : scan.columns()) {
            outputs.add(
                    readSymbols.contains(symbol)
                            ? rows.getColumn(readSymbols.indexOf(symbol))
                            : nullVectors.computeIfAbsent(
                                    symbol.type(),
                                    type -> ColumnVector.of(type, Collections.nCopies(addresses.length, null))));
        }
        if (scan.rowAddress() != null) {
            outputs.add(new LongVector(SqlType.BIGINT, addresses.length, null, addresses));
        }
        return new RowBatch(outputs, addresses.length);
    }

    /** Returns the rows with {@code keys} of a subplan that is not a scan. Its rows are kept until {@link #evictSubplans}. */
    RowBatch findSubplanRows(KeyPath path, RowBatch keys, DatabaseSnapshot snapshot) {
        IndexedRows indexed = subplanRows.get(path);
        if (indexed == null && !memoryExhausted) {
            try {
                RowBatch rows = runner.runPlan(path.plan(), snapshot);
                if (tryReserveBytes(rows.getSizeBytes() + RowIndex.BYTES_PER_ROW * rows.rowCount())) {
                    indexed = new IndexedRows(
                            rows,
                            new RowIndex(runner.projectRows(rows, path.plan().outputs(), path.keys(), snapshot)));
                    subplanRows.put(path, indexed);
                }
            } catch (RerunRequiredException _) {
                memoryExhausted = true;
            }
        }
        if (indexed == null) {
            queriedPaths.add(path);
            return queryRows(path, path.plan().outputs(), keys, snapshot);
        }
        int[] indexes = indexed.index.findRows(keys).stream().toArray();
        return indexed.rows.gather(indexes, indexes.length);
    }

    /** Returns whether a lookup in {@code path} has needed a query, for lack of memory. */
    boolean isQueried(KeyPath path) {
        return !queriedPaths.isEmpty() && queriedPaths.contains(path);
    }

    void evictSubplans(Predicate<Plan> isStale) {
        subplanRows.entrySet().removeIf(entry -> {
            boolean stale = isStale.test(entry.getKey().plan());
            if (stale) {
                RowBatch rows = entry.getValue().rows;
                reservation.releaseIndexedRows(rows.getSizeBytes() + RowIndex.BYTES_PER_ROW * rows.rowCount());
            }
            return stale;
        });
    }

    private long[] searchSegments(KeyPath path, RowBatch keys, DatabaseSnapshot snapshot) {
        Plan.TableScan scan = (Plan.TableScan) path.plan();
        List<Segment> segments = runner.getTable(scan, snapshot).getSegments();
        long unindexedRowCount = segments.size() > MAX_INDEXED_SEGMENT_COUNT
                ? 0
                : segments.stream()
                        .mapToLong(segment -> segment.data() instanceof DataFile file
                                        && !fileIndexes.containsKey(new FileKeys(file.getObjectKey(), path))
                                ? file.getRowCount()
                                : 0)
                        .sum();
        if (segments.size() > MAX_INDEXED_SEGMENT_COUNT
                || (unindexedRowCount > 0
                        && !tryReserveBytes(unindexedRowCount
                                * (RowIndex.BYTES_PER_ROW + keys.getSizeBytes() / keys.rowCount())))) {
            queriedPaths.add(path);
            Symbol address = PlanRunner.createSymbol(0, SqlType.BIGINT);
            KeyPath addressed =
                    new KeyPath(new Plan.TableScan(scan.table(), scan.columns(), address), path.keys(), List.of());
            LongVector addresses = (LongVector)
                    queryRows(addressed, List.of(address), keys, snapshot).getColumn(0);
            return Arrays.stream(addresses.getValues(), 0, addresses.size())
                    .sorted()
                    .toArray();
        }
        Supplier<RowIndex> keyIndex = Suppliers.memoize(() -> new RowIndex(keys));
        LongStream.Builder addresses = LongStream.builder();
        for (Segment segment : segments) {
            BitSet positions = segment.data() instanceof DataFile file
                    ? fileIndexes
                            .computeIfAbsent(
                                    new FileKeys(file.getObjectKey(), path),
                                    _ -> new RowIndex(readKeys(path, file, snapshot)))
                            .findRows(keys)
                    : keyIndex.get().findMatchingProbes(readKeys(path, segment.data(), snapshot));
            positions.stream()
                    .filter(position -> !segment.deletions().isDeleted(position))
                    .forEach(position -> addresses.add(segment.data().getFirstRowId() + position));
        }
        return addresses.build().toArray();
    }

    private RowBatch readKeys(KeyPath path, SegmentData segment, DatabaseSnapshot snapshot) {
        List<Symbol> symbols = List.copyOf(collectSymbols(path.keys()));
        RowBatch rows = RowReader.readPositions(
                segment,
                listColumns((Plan.TableScan) path.plan(), symbols),
                Indexes.createRange(0, segment.getRowCount()));
        return runner.projectRows(rows, symbols, path.keys(), snapshot);
    }

    /** Returns {@code outputs} of the rows with {@code keys}, from only the files whose bounds admit the first key column. */
    private RowBatch queryRows(KeyPath path, List<Symbol> outputs, RowBatch keys, DatabaseSnapshot snapshot) {
        List<Plan.Assignment> assignments = new ArrayList<>(Plans.passSymbols(outputs));
        assignments.addAll(PlanRunner.createAssignments(path.keys()));
        Plan filter =
                new Plan.Filter(path.plan(), createPruningCondition(path.keys().getFirst(), keys.getColumn(0)));
        RowBatch rows = runner.runPlan(new Plan.Project(filter, assignments), snapshot);
        BitSet matches = new RowIndex(keys)
                .findMatchingProbes(
                        new RowBatch(rows.columns().subList(outputs.size(), assignments.size()), rows.rowCount()));
        return KeySets.filterRows(
                new RowBatch(rows.columns().subList(0, outputs.size()), rows.rowCount()), matches::get);
    }

    private Expression createPruningCondition(Expression key, ColumnVector values) {
        List<Object> boxed = IntStream.range(0, values.size())
                .filter(row -> !values.isNull(row))
                .mapToObj(row -> Objects.requireNonNull(values.getValue(row)))
                .toList();
        if (boxed.isEmpty()) {
            return values.size() == 0 ? Expressions.FALSE : new Expression.IsNull(key);
        }
        Expression condition = boxed.size() <= MAX_LISTED_VALUE_COUNT
                ? new Expression.InList(
                        key,
                        boxed.stream()
                                .<Expression>map(value -> new Expression.Constant(values.getType(), value))
                                .toList())
                : Expressions.combineConjuncts(List.of(
                        createRangeCondition(key, values.getType(), boxed),
                        new Expression.SubqueryComparison(
                                ComparisonOperator.EQUAL,
                                false,
                                List.of(key),
                                runner.addRelation(
                                        new RowBatch(List.of(values), values.size()),
                                        List.of(PlanRunner.createSymbol(-1, values.getType()))))));
        return boxed.size() == values.size()
                ? condition
                : new Expression.Or(List.of(condition, new Expression.IsNull(key)));
    }

    /** Returns the condition that {@code operand} is between the least and the greatest of {@code values}, which have {@code type}. */
    static Expression createRangeCondition(Expression operand, SqlType type, List<Object> values) {
        return new Expression.And(List.of(
                new Expression.Comparison(
                        ComparisonOperator.GREATER_OR_EQUAL,
                        operand,
                        new Expression.Constant(type, Collections.min(values, Values::compareValues))),
                new Expression.Comparison(
                        ComparisonOperator.LESS_OR_EQUAL,
                        operand,
                        new Expression.Constant(type, Collections.max(values, Values::compareValues)))));
    }

    private boolean tryReserveBytes(long sizeBytes) {
        // Other sessions' small writes share the budget.
        if (sizeBytes > MemoryUse.SMALL_WRITES.getLimitBytes() / 2) {
            return false;
        }
        try {
            reservation.addIndexedRows(sizeBytes);
            return true;
        } catch (WharfException _) {
            memoryExhausted = true;
            return false;
        }
    }

    private static Set<Symbol> collectSymbols(List<Expression> expressions) {
        Set<Symbol> symbols = new LinkedHashSet<>();
        expressions.forEach(expression -> symbols.addAll(Expressions.getReferencedSymbols(expression)));
        return symbols;
    }

    private static List<ColumnDefinition> listColumns(Plan.TableScan scan, List<Symbol> symbols) {
        return symbols.stream()
                .map(symbol -> scan.table().columns().get(scan.columns().indexOf(symbol)))
                .toList();
    }
}
