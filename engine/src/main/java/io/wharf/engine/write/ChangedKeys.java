package io.wharf.engine.write;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.TableReference;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.sql.command.Write;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.RowReader;
import io.wharf.table.TableSnapshot;
import io.wharf.table.reference.ReferenceErrors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The referenced keys that one write deletes, and those that it updates. Snapshots show neither which of the two happened to a key nor
 * its new value, so this class reads them from the write's changes.
 */
final class ChangedKeys {
    private final Write write;
    private final TableSnapshot table;
    private final List<TableReference> references;
    private final List<ColumnDefinition> rowColumns;
    private final List<List<ColumnDefinition>> keys;
    private final ListMultimap<List<Integer>, RowBatch> deletionsByColumnIds = ArrayListMultimap.create();
    private final ListMultimap<List<Integer>, RowBatch> updatesByColumnIds = ArrayListMultimap.create();

    private ChangedKeys(Write write, DatabaseSnapshot snapshot, List<TableReference> references) {
        this.rowColumns = MovedRows.listKeyColumns(write.table(), snapshot.getCatalog());
        this.keys = Stream.concat(references.stream().map(TableReference::getParentColumns), Stream.of(rowColumns))
                .filter(columns -> !columns.isEmpty())
                .distinct()
                .toList();
        this.write = write;
        this.table = snapshot.getTable(write.table().id());
        this.references = references;
    }

    /** Returns null unless {@code write} may update a key that has a referential action. */
    static @Nullable ChangedKeys createIfNeeded(Write write, DatabaseSnapshot snapshot) {
        return createIfNeeded(write, snapshot, false);
    }

    /** The same, but never null if {@code isRequired}. */
    static @Nullable ChangedKeys createIfNeeded(Write write, DatabaseSnapshot snapshot, boolean isRequired) {
        List<TableReference> references = new ArrayList<>(0);
        for (TableReference reference :
                snapshot.getCatalog().listReferences(write.table().id())) {
            ForeignKey key = reference.key();
            if (key.isEnforced()
                    && key.parentId() == write.table().id()
                    && mayUpdateKey(write, key.parentColumnIds())
                    && (key.onUpdate() != ForeignKey.Action.NO_ACTION
                            || (write.kind() == Write.Kind.MERGE && key.onDelete() != ForeignKey.Action.NO_ACTION))) {
                references.add(reference);
            }
        }
        return references.isEmpty() && !isRequired ? null : new ChangedKeys(write, snapshot, references);
    }

    private static boolean mayUpdateKey(Write write, List<Integer> columnIds) {
        boolean updatesRows = write.kind() == Write.Kind.INSERT
                ? write.repeatPolicy() == Write.RepeatPolicy.FAIL_AS_CARDINALITY_VIOLATION
                : write.kind() != Write.Kind.DELETE;
        return updatesRows
                && (write.keys() == null
                        || !write.table().describePrimaryKey().columnIds().containsAll(columnIds));
    }

    boolean coversReference(TableReference reference) {
        return references.contains(reference);
    }

    List<RowBatch> getDeletedKeys(TableReference reference) {
        return deletionsByColumnIds.get(reference.key().parentColumnIds());
    }

    /** Each row has the old key and then the new one. */
    List<RowBatch> getUpdatedKeys(TableReference reference) {
        return updatesByColumnIds.get(reference.key().parentColumnIds());
    }

    /** Returns the table's {@link MovedRows#listKeyColumns}. */
    List<ColumnDefinition> getRowColumns() {
        return rowColumns;
    }

    /** Each row has the old values of {@link #getRowColumns} and then the new ones. */
    List<RowBatch> getUpdatedRows() {
        return updatesByColumnIds.get(Lists.transform(rowColumns, ColumnDefinition::id));
    }

    Set<Integer> listReferencedColumnIds() {
        return references.stream()
                .flatMap(reference -> reference.key().parentColumnIds().stream())
                .collect(Collectors.toSet());
    }

    /** {@code changes} are rows of {@link Write#changes} that take effect. */
    void addChanges(RowBatch changes, WriteReservation reservation) {
        LongVector addresses = (LongVector) changes.getColumn(Write.DELETED_ADDRESS_INDEX);
        int[] rows = IntStream.range(0, changes.rowCount())
                .filter(row -> !addresses.isNull(row))
                .boxed()
                .sorted(Comparator.comparingLong(addresses::getLong))
                .mapToInt(Integer::intValue)
                .toArray();
        RowBatch sorted = changes.gather(rows, rows.length);
        LongVector insertFlags = (LongVector) sorted.getColumn(Write.INSERTS_ROW_INDEX);
        keys.forEach(columns -> {
            RowBatch oldKeys = RowReader.readAddresses(
                    table,
                    columns,
                    Arrays.stream(rows).mapToLong(addresses::getLong).toArray(),
                    RowReader::readPositions);
            RowBatch newKeys = sorted.selectColumns(Lists.transform(
                    columns,
                    column -> Write.FIRST_COLUMN_INDEX + write.table().columns().indexOf(column)));
            RowBatch deleted = selectRows(oldKeys, row -> insertFlags.getLong(row) == 0);
            RowBatch updated = selectRows(
                    new RowBatch(
                            Stream.concat(oldKeys.columns().stream(), newKeys.columns().stream())
                                    .toList(),
                            rows.length),
                    row -> insertFlags.getLong(row) != 0
                            && !ReferenceErrors.formatValues(oldKeys, row)
                                    .equals(ReferenceErrors.formatValues(newKeys, row)));
            reservation.addRetainedRows(deleted.getSizeBytes() + updated.getSizeBytes());
            List<Integer> columnIds = columns.stream().map(ColumnDefinition::id).toList();
            deletionsByColumnIds.put(columnIds, deleted);
            updatesByColumnIds.put(columnIds, updated);
        });
    }

    private static RowBatch selectRows(RowBatch batch, IntPredicate filter) {
        int[] rows = IntStream.range(0, batch.rowCount()).filter(filter).toArray();
        return batch.gather(rows, rows.length);
    }
}
