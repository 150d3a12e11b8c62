package io.wharf.engine.write;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.sql.command.Write;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.RowReader;
import io.wharf.table.reference.ReferenceSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The keys without a parent that one statement gives to rows under a NOT VALID foreign key. A difference of snapshots cannot tell such a row from
 * an old orphan that keeps its key, so this class reads them from the changes.
 */
final class AssignedKeys {
    private final ListMultimap<TableReference, RowBatch> keysByReference = ArrayListMultimap.create();
    private final OrphanChanges orphanChanges = new OrphanChanges();

    /** Returns whether {@code write} can both remove an old orphan and store a new one. */
    static boolean mayReplaceOrphans(Write write, DatabaseSnapshot snapshot) {
        return write.kind() != Write.Kind.DELETE
                && (write.kind() != Write.Kind.INSERT
                        || write.repeatPolicy() == Write.RepeatPolicy.FAIL_AS_CARDINALITY_VIOLATION)
                && !listReferences(write.table(), snapshot).isEmpty();
    }

    /** Returns the enforced foreign keys of {@code table} that its old rows may violate. */
    static List<TableReference> listReferences(TableDefinition table, DatabaseSnapshot snapshot) {
        return table.foreignKeys().stream().noneMatch(AssignedKeys::allowsOrphans)
                ? List.of()
                : snapshot.getCatalog().listReferences(table.id()).stream()
                        .filter(reference -> reference.child().id() == table.id() && allowsOrphans(reference.key()))
                        .toList();
    }

    private static boolean allowsOrphans(ForeignKey key) {
        return key.isEnforced() && key.state() != ForeignKey.State.VALID;
    }

    /** {@code changes} are rows of {@link Write#changes} that take effect on {@code snapshot}. */
    void addChanges(Write write, RowBatch changes, DatabaseSnapshot snapshot, WriteReservation reservation) {
        for (TableReference reference : listReferences(write.table(), snapshot)) {
            List<ColumnDefinition> columns = reference.getChildColumns();
            List<Integer> indexes =
                    columns.stream().map(write.table().columns()::indexOf).toList();
            LongVector addresses = (LongVector) changes.getColumn(Write.DELETED_ADDRESS_INDEX);
            LongVector insertFlags = (LongVector) changes.getColumn(Write.INSERTS_ROW_INDEX);
            long[] sortedAddresses = IntStream.range(0, changes.rowCount())
                    .filter(row -> !addresses.isNull(row))
                    .mapToLong(addresses::getLong)
                    .sorted()
                    .toArray();
            RowBatch oldKeys = RowReader.readAddresses(
                    snapshot.getTable(write.table().id()), columns, sortedAddresses, RowReader::readPositions);
            List<List<@Nullable Object>> assigned = new ArrayList<>();
            RowBatch newKeys =
                    changes.selectColumns(Lists.transform(indexes, index -> Write.FIRST_COLUMN_INDEX + index));
            for (int row = 0; row < changes.rowCount(); row++) {
                List<@Nullable Object> key = new ArrayList<>(newKeys.getRow(row));
                List<@Nullable Object> oldKey = addresses.isNull(row)
                        ? null
                        : oldKeys.getRow(Arrays.binarySearch(sortedAddresses, addresses.getLong(row)));
                for (int index = 0; oldKey != null && index < key.size(); index++) {
                    if (key.get(index) == null && write.inheritedColumnIndexes().contains(indexes.get(index))) {
                        key.set(index, oldKey.get(index));
                    }
                }
                if (insertFlags.getLong(row) != 0
                        && (oldKey == null || !Arrays.deepEquals(key.toArray(), oldKey.toArray()))) {
                    assigned.add(key);
                }
            }
            RowBatch orphanKeys = ReferenceSnapshot.createSnapshot(snapshot, reference)
                    .selectOrphanKeys(RowBatch.of(Lists.transform(columns, ColumnDefinition::type), assigned));
            if (orphanKeys.rowCount() > 0) {
                reservation.addRetainedRows(orphanKeys.getSizeBytes());
                keysByReference.put(reference, orphanKeys);
            }
        }
    }

    OrphanChanges getOrphanChanges() {
        return orphanChanges;
    }

    /** Throws 23503 if a recorded key of {@code reference} has no parent in {@code snapshot} either. */
    void checkKeys(TableReference reference, DatabaseSnapshot snapshot) {
        keysByReference.get(reference).forEach(ReferenceSnapshot.createSnapshot(snapshot, reference)::checkChildKeys);
    }
}
