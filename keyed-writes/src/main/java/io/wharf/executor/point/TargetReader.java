package io.wharf.executor.point;

import com.google.common.collect.Lists;
import com.google.common.primitives.Booleans;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.merge.KeyedWrite;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.index.StaleLookups;
import io.wharf.table.partial.PartialRow;
import io.wharf.table.partial.RowDeltas;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableDifference;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads some columns of a write's target by primary key. Thread-safe. */
final class TargetReader {
    private final long tableId;
    private final List<SqlType> keyTypes;
    private final boolean hasWideNumericKey;

    /** The address and, if any column is read, the key and the other columns. */
    private final List<Symbol> outputs;

    /** The columns of {@link #outputs} after the address. */
    private final List<ColumnDefinition> readColumns;

    private final Map<Symbol, Integer> outputIndexes = new HashMap<>();

    private final @Nullable PreparedQuery query;

    /**
     * Reads those of {@code usedSymbols} that are columns of {@code target}. If there are any and the write {@code mayDeleteRows}, the same
     * read includes the values that the table's projections must remove.
     */
    TargetReader(Plan.TableScan target, List<Symbol> usedSymbols, boolean mayDeleteRows, QueryExecutor executor) {
        List<Symbol> key = KeyedWrite.listKeySymbols(target);
        Set<Symbol> readSymbols = new HashSet<>(usedSymbols);
        if (mayDeleteRows && target.columns().stream().anyMatch(readSymbols::contains)) {
            ProjectionLayout.listLayouts(target.table()).stream()
                    .flatMap(layout -> layout.getInputColumns().stream())
                    .map(column -> target.columns().get(target.table().columns().indexOf(column)))
                    .forEach(readSymbols::add);
        }
        List<Symbol> columns =
                target.columns().stream().filter(readSymbols::contains).toList();
        tableId = target.table().id();
        keyTypes = key.stream().map(Symbol::type).toList();
        hasWideNumericKey = keyTypes.stream().anyMatch(TargetReader::isWideNumeric);
        outputs = Stream.of(List.of(Objects.requireNonNull(target.rowAddress())), key, columns)
                .flatMap(List::stream)
                .distinct()
                .toList();
        outputs.forEach(symbol -> outputIndexes.put(symbol, outputIndexes.size()));
        readColumns = columns.isEmpty()
                ? List.of()
                : outputs.stream()
                        .skip(1)
                        .map(symbol ->
                                target.table().columns().get(target.columns().indexOf(symbol)))
                        .toList();
        Expression hasKey = new Expression.SubqueryComparison(
                ComparisonOperator.EQUAL,
                false,
                key.stream().<Expression>map(Expression.Column::new).toList(),
                new Plan.InputRelation(
                        "keys",
                        key.stream()
                                .map(Symbol::type)
                                .map(SymbolAllocator.startAfter(target)::createSymbol)
                                .toList()));
        query = columns.isEmpty()
                ? null
                : executor.prepareQuery(Plans.selectOutputs(new Plan.Filter(target, hasKey), outputs));
    }

    /** Gives {@code storage} the values that the projections of {@code table} remove if {@code targets} are deleted. */
    void prefetchRemovedRows(TableStorage storage, TableState table, TargetRows targets) {
        if (table.getProjections().isEmpty()) {
            return;
        }
        RowBatch rows = targets.rows();
        storage.getRemovedRows()
                .prefetchRows(
                        storage,
                        table,
                        Arrays.copyOf(((LongVector) rows.getColumn(0)).getValues(), rows.rowCount()),
                        readColumns,
                        new RowBatch(rows.columns().subList(1, rows.columns().size()), rows.rowCount()));
    }

    long getTableId() {
        return tableId;
    }

    List<SqlType> getKeyTypes() {
        return keyTypes;
    }

    int getColumnIndex(Symbol symbol) {
        return Objects.requireNonNull(outputIndexes.get(symbol));
    }

    /** Returns the first columns of {@code source} in the types of the key. A value that no key can equal becomes NULL. */
    RowBatch selectKeys(RowBatch source) {
        RowBatch keys = Vectors.convertExactly(
                new RowBatch(source.columns().subList(0, keyTypes.size()), source.rowCount()), keyTypes);
        return hasWideNumericKey
                ? new RowBatch(
                        keys.columns().stream()
                                .map(TargetReader::nullifyUnrepresentableValues)
                                .toList(),
                        keys.rowCount())
                : keys;
    }

    private static boolean isWideNumeric(SqlType type) {
        return type.kind() == TypeKind.NUMERIC && type.precision() > SqlType.MAX_SHORT_NUMERIC_PRECISION;
    }

    /** The vector of a wide numeric holds any number, but the general executor rejects one outside the precision or scale. */
    private static ColumnVector nullifyUnrepresentableValues(ColumnVector vector) {
        SqlType type = vector.getType();
        if (!isWideNumeric(type)) {
            return vector;
        }
        BigDecimal limit = BigDecimal.ONE.scaleByPowerOfTen(type.precision() - type.scale());
        VectorBuilder builder = new VectorBuilder(type, vector.size());
        for (int index = 0; index < vector.size(); index++) {
            builder.appendValue(
                    vector.getValue(index) instanceof BigDecimal value
                                    && value.stripTrailingZeros().scale() <= type.scale()
                                    && value.abs().compareTo(limit) < 0
                            ? value
                            : null);
        }
        return builder.build();
    }

    TargetRows readRows(RowBatch keys, ExecutionContext context) {
        if (query == null) {
            long[] addresses = context.snapshot().getTable(tableId).findKeys(keys);
            return new TargetRows(
                    new RowBatch(
                            List.of(new LongVector(SqlType.BIGINT, addresses.length, null, addresses)),
                            addresses.length),
                    IntStream.range(0, addresses.length)
                            .map(index -> addresses[index] == TableSnapshot.ABSENT ? GroupTable.ABSENT : index)
                            .toArray());
        }
        RowBatch rows = RowBatch.concatenate(
                Lists.transform(outputs, Symbol::type),
                query.execute(context.withInput(removeNullKeys(keys))).readAllBatches(PointProgram.MAX_ROW_BYTES));
        // The keys of a table are distinct, so the id of each group is the index of its row.
        GroupTable foundKeys = new GroupTable(keyTypes);
        foundKeys.addGroups(new RowBatch(rows.columns().subList(1, 1 + keyTypes.size()), rows.rowCount()));
        return new TargetRows(rows, foundKeys.findGroups(keys));
    }

    /**
     * Like {@link #readRows}, given the rows {@code stale} of {@code keys} in the committed {@code state}. It reads no file for
     * a row that has only moved, or whose new version inherits from the old one.
     */
    TargetRows refreshRows(RowBatch keys, TargetRows stale, DatabaseState state, ExecutionContext context) {
        TableState original = state.getTableState(tableId);
        TableState current = (TableState) context.snapshot().getTable(tableId);
        if (!TableDifference.getLineage(original).equals(TableDifference.getLineage(current))) {
            return readRows(keys, context);
        }
        long[] staleAddresses = stale.listAddresses();
        long[] addresses = StaleLookups.findCurrentAddresses(original, current, keys, staleAddresses);
        RowDeltas deltas = new RowDeltas(original, current);
        List<VectorBuilder> builders = stale.rows().columns().stream()
                .map(vector -> new VectorBuilder(vector.getType(), addresses.length))
                .toList();
        int[] rowIndexes = new int[addresses.length];
        IntArrayList unreadIndexes = new IntArrayList();
        int rowCount = 0;
        for (int index = 0; index < addresses.length; index++) {
            boolean exists = addresses[index] != TableSnapshot.ABSENT;
            PartialRow delta = exists && staleAddresses[index] != TableSnapshot.ABSENT
                    ? deltas.findDelta(staleAddresses[index], addresses[index])
                    : null;
            rowIndexes[index] = delta == null ? GroupTable.ABSENT : rowCount++;
            if (delta != null) {
                builders.getFirst().appendLong(addresses[index]);
                appendValues(delta, stale.rows(), stale.rowIndexes()[index], builders);
            } else if (exists) {
                unreadIndexes.add(index);
            }
        }
        TargetRows refreshed = new TargetRows(
                new RowBatch(builders.stream().map(VectorBuilder::build).toList(), rowCount), rowIndexes);
        return unreadIndexes.isEmpty()
                ? refreshed
                : refreshed.replaceKeys(
                        unreadIndexes.toIntArray(),
                        readRows(keys.gather(unreadIndexes.elements(), unreadIndexes.size()), context));
    }

    private void appendValues(PartialRow delta, RowBatch staleRows, int staleIndex, List<VectorBuilder> builders) {
        for (int outputIndex = 1; outputIndex < builders.size(); outputIndex++) {
            ColumnDefinition column = readColumns.get(outputIndex - 1);
            if (delta.storesColumn(column)) {
                builders.get(outputIndex).appendValue(delta.getStoredValue(column));
            } else {
                builders.get(outputIndex).appendFrom(staleRows.getColumn(outputIndex), staleIndex);
            }
        }
    }

    private static RowBatch removeNullKeys(RowBatch keys) {
        boolean[] nullRows = Vectors.findNullRows(keys);
        if (!Booleans.contains(nullRows, true)) {
            return keys;
        }
        int[] indexes = IntStream.range(0, keys.rowCount())
                .filter(index -> !nullRows[index])
                .toArray();
        return keys.gather(indexes, indexes.length);
    }
}
