package io.wharf.engine.write;

import com.google.common.collect.Lists;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableReference;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.sql.command.Write;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.RowReader;
import io.wharf.table.reference.KeptOrphans;
import io.wharf.table.reference.ReferenceErrors;
import io.wharf.table.reference.ReferenceSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The orphans under deferrable NOT VALID foreign keys that the writes of one step replace or delete, for {@link KeptOrphans#applyStep}. */
final class OrphanChanges {
    /** The approximate heap size of one change in {@link KeptOrphans.WriteChanges}, and of its hash in the record. */
    private static final long ROW_CHANGE_BYTES = 128;

    private final Map<TableReference, List<KeptOrphans.WriteChanges>> writesByReference = new HashMap<>();

    /** Returns a consumer of the rows of {@link Write#changes} that take effect on {@code snapshot}. */
    Consumer<RowBatch> startWrite(Write write, DatabaseSnapshot snapshot, WriteReservation reservation) {
        Consumer<RowBatch> consumer = _ -> {};
        for (TableReference reference : AssignedKeys.listReferences(write.table(), snapshot)) {
            if (KeptOrphans.appliesTo(reference)) {
                KeptOrphans.WriteChanges recorded = new KeptOrphans.WriteChanges();
                writesByReference
                        .computeIfAbsent(reference, _ -> new ArrayList<>())
                        .add(recorded);
                consumer = consumer.andThen(changes -> {
                    RowBatch orphanChanges = selectOrphanChanges(reference, changes, snapshot);
                    if (orphanChanges.rowCount() > 0) {
                        reservation.addRetainedRows(ROW_CHANGE_BYTES * orphanChanges.rowCount());
                        recordChanges(reference, write, orphanChanges, snapshot, recorded);
                    }
                });
            }
        }
        return consumer;
    }

    List<KeptOrphans.WriteChanges> getWrites(TableReference reference) {
        return writesByReference.getOrDefault(reference, List.of());
    }

    /** Returns those of {@code changes} whose old rows are orphans, sorted by address. */
    private static RowBatch selectOrphanChanges(TableReference reference, RowBatch changes, DatabaseSnapshot snapshot) {
        LongVector addresses = (LongVector) changes.getColumn(Write.DELETED_ADDRESS_INDEX);
        int[] sortedRows = IntStream.range(0, changes.rowCount())
                .filter(row -> !addresses.isNull(row))
                .boxed()
                .sorted(Comparator.comparingLong(addresses::getLong))
                .mapToInt(Integer::intValue)
                .toArray();
        RowBatch oldKeys = readOldRows(
                reference,
                reference.getChildColumns(),
                IntStream.of(sortedRows).mapToLong(addresses::getLong).toArray(),
                snapshot);
        RowBatch orphanKeys =
                ReferenceSnapshot.createSnapshot(snapshot, reference).selectOrphanKeys(oldKeys);
        Set<List<@Nullable String>> orphans = IntStream.range(0, orphanKeys.rowCount())
                .mapToObj(row -> ReferenceErrors.formatValues(orphanKeys, row))
                .collect(Collectors.toSet());
        int[] orphanRows = IntStream.range(0, sortedRows.length)
                .filter(index -> !orphans.isEmpty() && orphans.contains(ReferenceErrors.formatValues(oldKeys, index)))
                .map(index -> sortedRows[index])
                .toArray();
        return changes.gather(orphanRows, orphanRows.length);
    }

    private static void recordChanges(
            TableReference reference,
            Write write,
            RowBatch changes,
            DatabaseSnapshot snapshot,
            KeptOrphans.WriteChanges recorded) {
        List<ColumnDefinition> columns = KeptOrphans.listIdentifyingColumns(write.table(), reference);
        List<Integer> indexes =
                columns.stream().map(write.table().columns()::indexOf).toList();
        Set<Integer> inheritedIndexes = Set.copyOf(write.inheritedColumnIndexes());
        int keyColumnCount = reference.key().columnIds().size();
        LongVector addresses = (LongVector) changes.getColumn(Write.DELETED_ADDRESS_INDEX);
        LongVector insertFlags = (LongVector) changes.getColumn(Write.INSERTS_ROW_INDEX);
        RowBatch oldRows = readOldRows(
                reference,
                columns,
                IntStream.range(0, changes.rowCount())
                        .mapToLong(addresses::getLong)
                        .toArray(),
                snapshot);
        RowBatch newRows = changes.selectColumns(Lists.transform(indexes, index -> Write.FIRST_COLUMN_INDEX + index));
        for (int row = 0; row < changes.rowCount(); row++) {
            List<@Nullable String> oldValues = ReferenceErrors.formatValues(oldRows, row);
            if (insertFlags.getLong(row) == 0) {
                recorded.addRemoval(KeptOrphans.hashRow(oldValues));
                continue;
            }
            List<@Nullable String> newValues = ReferenceErrors.formatValues(newRows, row);
            for (int index = 0; index < newValues.size(); index++) {
                if (newValues.get(index) == null && inheritedIndexes.contains(indexes.get(index))) {
                    newValues.set(index, oldValues.get(index));
                }
            }
            if (newValues.subList(0, keyColumnCount).equals(oldValues.subList(0, keyColumnCount))) {
                recorded.addUpdate(KeptOrphans.hashRow(oldValues), KeptOrphans.hashRow(newValues));
            } else {
                recorded.addRemoval(KeptOrphans.hashRow(oldValues));
            }
        }
    }

    private static RowBatch readOldRows(
            TableReference reference,
            List<ColumnDefinition> columns,
            long[] sortedAddresses,
            DatabaseSnapshot snapshot) {
        return RowReader.readAddresses(
                snapshot.getTable(reference.child().id()), columns, sortedAddresses, RowReader::readPositions);
    }
}
