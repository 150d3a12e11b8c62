package io.wharf.engine.write;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.TableReference;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.incremental.KeySets;
import io.wharf.engine.incremental.RowIndex;
import io.wharf.sql.command.Write;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.RowReader;
import io.wharf.table.TableSnapshot;
import io.wharf.table.reference.ReferenceErrors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The rows to which one statement or its actions have given a new key. A later action that matches the same column skips them, since their
 * value no longer means the old key. A renumbering thus has the effect that it would have with unused keys, also in a cycle of foreign keys.
 */
final class MovedRows {
    private final ListMultimap<Long, ChangedKeys> keysByTableId = ArrayListMultimap.create();

    /** Returns the child's columns of {@code reference} if it cascades, and another foreign key has one of them. */
    static List<List<ColumnDefinition>> listSharedKeys(TableReference reference) {
        ForeignKey key = reference.key();
        return key.onUpdate() == ForeignKey.Action.CASCADE
                        && reference.child().foreignKeys().stream()
                                .anyMatch(other ->
                                        !other.equals(key) && !Collections.disjoint(other.columnIds(), key.columnIds()))
                ? List.of(reference.getChildColumns())
                : List.of();
    }

    void addKeys(long tableId, ChangedKeys keys) {
        keysByTableId.put(tableId, keys);
    }

    /** Returns a function that removes the moved rows from the changes of an action of {@code reference} on {@code snapshot}. */
    UnaryOperator<RowBatch> createFilter(TableReference reference, DatabaseSnapshot snapshot) {
        Map<List<ColumnDefinition>, List<RowBatch>> newKeysByColumns = new HashMap<>();
        for (ChangedKeys keys : keysByTableId.get(reference.child().id())) {
            keys.forEachKey((columns, updates) -> {
                List<Integer> sharedIndexes = IntStream.range(0, columns.size())
                        .filter(index -> reference
                                .key()
                                .columnIds()
                                .contains(columns.get(index).id()))
                        .boxed()
                        .toList();
                if (!sharedIndexes.isEmpty()) {
                    updates.forEach(batch -> newKeysByColumns
                            .computeIfAbsent(columns, _ -> new ArrayList<>())
                            .add(selectNewKeys(batch, sharedIndexes)));
                }
            });
        }
        Map<List<ColumnDefinition>, RowIndex> indexes = new HashMap<>();
        newKeysByColumns.forEach((columns, batches) -> indexes.put(
                columns,
                new RowIndex(RowBatch.concatenate(Lists.transform(columns, ColumnDefinition::type), batches))));
        TableSnapshot child = snapshot.getTable(reference.child().id());
        return changes -> indexes.isEmpty() || changes.rowCount() == 0 ? changes : removeRows(changes, child, indexes);
    }

    /** Returns the new keys of those {@code updates} that change a column with one of {@code columnIndexes}. */
    private static RowBatch selectNewKeys(RowBatch updates, List<Integer> columnIndexes) {
        int columnCount = updates.columns().size() / 2;
        RowBatch newKeys = new RowBatch(updates.columns().subList(columnCount, 2 * columnCount), updates.rowCount());
        RowBatch oldValues = updates.selectColumns(columnIndexes);
        RowBatch newValues = newKeys.selectColumns(columnIndexes);
        return KeySets.filterRows(
                newKeys,
                row -> !ReferenceErrors.formatValues(oldValues, row)
                        .equals(ReferenceErrors.formatValues(newValues, row)));
    }

    private static RowBatch removeRows(
            RowBatch changes, TableSnapshot child, Map<List<ColumnDefinition>, RowIndex> newKeysByColumns) {
        LongVector addresses = (LongVector) changes.getColumn(Write.DELETED_ADDRESS_INDEX);
        long[] sortedAddresses = IntStream.range(0, changes.rowCount())
                .mapToLong(addresses::getLong)
                .sorted()
                .distinct()
                .toArray();
        BitSet moved = new BitSet();
        newKeysByColumns.forEach((columns, newKeys) -> moved.or(newKeys.findMatchingProbes(
                RowReader.readAddresses(child, columns, sortedAddresses, RowReader::readPositions))));
        return KeySets.filterRows(
                changes, row -> !moved.get(Arrays.binarySearch(sortedAddresses, addresses.getLong(row))));
    }
}
