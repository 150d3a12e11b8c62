package io.wharf.engine.write;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Table;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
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
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The key values that one statement or its cascades have replaced, by row and column. Such a value no longer means the old key that it may
 * equal, so no cascade replaces it again. A renumbering thus has the effect that it would have with unused keys, also in a cycle of foreign
 * keys. A row is identified by its current values in {@link #listKeyColumns}, since no action distinguishes rows that are equal in those.
 */
final class MovedRows {
    private final Table<Long, ColumnDefinition, RowBatch> rowsByTableIdAndColumn = HashBasedTable.create();

    /** Returns the columns of {@code table} on either side of a foreign key, or none if no action can change its rows. */
    static List<ColumnDefinition> listKeyColumns(TableDefinition table, SchemaCatalog catalog) {
        Set<Integer> columnIds = new HashSet<>();
        boolean hasAction = false;
        for (TableReference reference : catalog.listReferences(table.id())) {
            ForeignKey key = reference.key();
            if (reference.child().id() == table.id()) {
                columnIds.addAll(key.columnIds());
                hasAction |= ReferentialActions.changesRows(key.onUpdate())
                        || ReferentialActions.changesRows(key.onDelete());
            }
            if (key.parentId() == table.id()) {
                columnIds.addAll(key.parentColumnIds());
            }
        }
        return !hasAction
                ? List.of()
                : table.columns().stream()
                        .filter(column -> columnIds.contains(column.id()))
                        .toList();
    }

    /** Returns whether an action of {@code reference} must record its changes even if they cause no further action. */
    boolean needsChanges(TableReference reference, boolean isUpdate) {
        ForeignKey key = reference.key();
        return rowsByTableIdAndColumn.containsRow(reference.child().id())
                || (isUpdate
                        && key.onUpdate() == ForeignKey.Action.CASCADE
                        && reference.child().foreignKeys().stream()
                                .anyMatch(other -> !other.equals(key)
                                        && !Collections.disjoint(other.columnIds(), key.columnIds())));
    }

    /** Returns the columns of the table in which any row has a moved value. */
    Set<ColumnDefinition> listMovedColumns(long tableId) {
        return Set.copyOf(rowsByTableIdAndColumn.row(tableId).keySet());
    }

    /** Follows the rows that a write has updated. The values that it has changed in {@code movingColumnIds} become moved. */
    void addChanges(long tableId, ChangedKeys changes, Set<Integer> movingColumnIds) {
        List<ColumnDefinition> columns = changes.getRowColumns();
        if (columns.isEmpty()) {
            return;
        }
        List<SqlType> types = Lists.transform(columns, ColumnDefinition::type);
        RowBatch oldRows = concatenateColumns(types, changes.getUpdatedRows(), 0);
        RowBatch newRows = concatenateColumns(types, changes.getUpdatedRows(), types.size());
        for (int index = 0; index < columns.size(); index++) {
            ColumnDefinition column = columns.get(index);
            BitSet movedUpdates = movingColumnIds.contains(column.id())
                    ? findChangedRows(oldRows, index, newRows, index)
                    : new BitSet();
            RowBatch keptRows = RowBatch.concatenate(types, List.of());
            RowBatch earlierRows = rowsByTableIdAndColumn.get(tableId, column);
            if (earlierRows != null) {
                RowIndex earlierIndex = new RowIndex(earlierRows);
                movedUpdates.or(earlierIndex.findMatchingProbes(oldRows));
                BitSet outdatedRows = earlierIndex.findRows(oldRows);
                keptRows = KeySets.filterRows(earlierRows, row -> !outdatedRows.get(row));
            }
            if (!movedUpdates.isEmpty()) {
                rowsByTableIdAndColumn.put(
                        tableId,
                        column,
                        RowBatch.concatenate(types, List.of(keptRows, KeySets.filterRows(newRows, movedUpdates::get))));
            }
        }
    }

    /**
     * Returns a function that removes from the changes of {@code action}, which belongs to {@code reference} and runs on {@code snapshot}, the
     * rows that match only because a moved value equals an old key. The parent's old keys have moved values in {@code movedParentColumns}.
     */
    UnaryOperator<RowBatch> createFilter(
            TableReference reference,
            Write action,
            boolean cascadesUpdate,
            Set<ColumnDefinition> movedParentColumns,
            DatabaseSnapshot snapshot) {
        Map<ColumnDefinition, RowIndex> indexesByColumn = new HashMap<>();
        for (int index = 0; index < reference.key().columnIds().size(); index++) {
            ColumnDefinition column = reference.getChildColumns().get(index);
            RowBatch rows = rowsByTableIdAndColumn.get(reference.child().id(), column);
            if (rows != null
                    && (cascadesUpdate
                            || !movedParentColumns.contains(
                                    reference.getParentColumns().get(index)))) {
                indexesByColumn.put(column, new RowIndex(rows));
            }
        }
        TableSnapshot child = snapshot.getTable(reference.child().id());
        List<ColumnDefinition> columns = listKeyColumns(reference.child(), snapshot.getCatalog());
        return changes -> {
            if (indexesByColumn.isEmpty() || changes.rowCount() == 0) {
                return changes;
            }
            RowBatch oldRows = readOldRows(changes, child, columns);
            BitSet skippedRows = new BitSet();
            indexesByColumn.forEach((column, index) -> {
                BitSet movedRows = index.findMatchingProbes(oldRows);
                if (cascadesUpdate) {
                    int changeIndex =
                            Write.FIRST_COLUMN_INDEX + action.table().columns().indexOf(column);
                    movedRows.and(findChangedRows(oldRows, columns.indexOf(column), changes, changeIndex));
                }
                skippedRows.or(movedRows);
            });
            return KeySets.filterRows(changes, row -> !skippedRows.get(row));
        };
    }

    private static RowBatch concatenateColumns(List<SqlType> types, List<RowBatch> batches, int firstIndex) {
        return RowBatch.concatenate(
                types,
                batches.stream()
                        .map(batch -> new RowBatch(
                                batch.columns().subList(firstIndex, firstIndex + types.size()), batch.rowCount()))
                        .toList());
    }

    private static BitSet findChangedRows(RowBatch oldRows, int oldIndex, RowBatch newRows, int newIndex) {
        RowBatch oldValues = oldRows.selectColumns(List.of(oldIndex));
        RowBatch newValues = newRows.selectColumns(List.of(newIndex));
        BitSet changedRows = new BitSet();
        for (int row = 0; row < oldRows.rowCount(); row++) {
            if (!ReferenceErrors.formatValues(oldValues, row).equals(ReferenceErrors.formatValues(newValues, row))) {
                changedRows.set(row);
            }
        }
        return changedRows;
    }

    /** Returns the stored {@code columns} of the rows that {@code changes} replace, in the same order. */
    private static RowBatch readOldRows(RowBatch changes, TableSnapshot child, List<ColumnDefinition> columns) {
        LongVector addresses = (LongVector) changes.getColumn(Write.DELETED_ADDRESS_INDEX);
        long[] sortedAddresses = IntStream.range(0, changes.rowCount())
                .mapToLong(addresses::getLong)
                .sorted()
                .distinct()
                .toArray();
        int[] indexes = IntStream.range(0, changes.rowCount())
                .map(row -> Arrays.binarySearch(sortedAddresses, addresses.getLong(row)))
                .toArray();
        return RowReader.readAddresses(child, columns, sortedAddresses, RowReader::readPositions)
                .gather(indexes, indexes.length);
    }
}
