package io.wharf.engine.write;

import io.wharf.common.Cancellation;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.table.RowReader;
import io.wharf.table.TableSnapshot;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.longlong.LongIterator;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** The distinct table rows behind the result of one run of a SELECT FOR UPDATE. */
final class LockedRows {
    private static final int FIRST_BATCH_ROW_COUNT = 16;
    private static final int MAX_BATCH_ROW_COUNT = 8192;
    private static final long TARGET_BATCH_BYTES = 1 << 20;

    private final List<TableDefinition> tables;
    private final Map<Long, Roaring64NavigableMap> addressesByTableId = new HashMap<>();

    LockedRows(List<TableDefinition> tables) {
        this.tables = tables;
    }

    /** The last columns of {@code batch} are the row addresses of the tables. */
    void addBatch(RowBatch batch) {
        int columnIndex = batch.columns().size() - tables.size();
        for (TableDefinition table : tables) {
            ColumnVector column = batch.getColumn(columnIndex++);
            Roaring64NavigableMap addresses =
                    addressesByTableId.computeIfAbsent(table.id(), _ -> new Roaring64NavigableMap());
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                if (column.getValue(rowIndex) instanceof Long address) {
                    addresses.addLong(address);
                }
            }
        }
    }

    long countRows(long tableId) {
        Roaring64NavigableMap addresses = addressesByTableId.get(tableId);
        return addresses == null ? 0 : addresses.getLongCardinality();
    }

    /** Returns {@code before}, from whose snapshot the addresses come, with each row deleted and inserted unchanged. */
    Workspace rewriteRows(Workspace before, WriteReservation reservation, Cancellation cancellation) {
        Workspace workspace = before;
        for (Map.Entry<Long, Roaring64NavigableMap> entry : addressesByTableId.entrySet()) {
            TableSnapshot table = before.getSnapshot().getTable(entry.getKey());
            try (TableWriter writer =
                    workspace.openWriter(entry.getKey(), TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
                writer.assumeVacantKeys();
                LongIterator iterator = entry.getValue().getLongIterator();
                int batchRowCount = FIRST_BATCH_ROW_COUNT;
                while (iterator.hasNext()) {
                    cancellation.throwIfCancelled();
                    long[] addresses = takeAddresses(iterator, batchRowCount);
                    RowBatch rows = RowReader.readAddresses(
                            table, table.getDefinition().columns(), addresses, RowReader::readPositions);
                    reservation.addChanges(rows.getSizeBytes(), cancellation);
                    writer.deleteRows(addresses, addresses.length);
                    writer.appendRows(rows);
                    batchRowCount = Math.clamp(
                            TARGET_BATCH_BYTES * batchRowCount / (rows.getSizeBytes() + 1),
                            1,
                            Math.min(2 * batchRowCount, MAX_BATCH_ROW_COUNT));
                }
                workspace = writer.finish();
            }
        }
        return workspace;
    }

    private static long[] takeAddresses(LongIterator iterator, int maxCount) {
        long[] addresses = new long[maxCount];
        int count = 0;
        while (count < maxCount && iterator.hasNext()) {
            addresses[count++] = iterator.next();
        }
        return Arrays.copyOf(addresses, count);
    }
}
