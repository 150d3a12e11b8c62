package io.wharf.engine.write;

import io.wharf.common.Cancellation;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.table.RowReader;
import io.wharf.table.TableSnapshot;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The table rows behind the result of one run of a SELECT FOR UPDATE. The addresses of many are on disk. */
final class LockedRows implements AutoCloseable {
    private static final int FIRST_BATCH_ROW_COUNT = 16;
    private static final int MAX_BATCH_ROW_COUNT = 8192;
    private static final long TARGET_BATCH_BYTES = 1 << 20;

    /** About this many addresses are sorted together, so that their rows are read in the order of the files. */
    private static final int WINDOW_ROW_COUNT = 1 << 19;

    private final List<TableDefinition> tables;
    private final Path spillDirectory;
    private final Map<Long, ResultSpool> addressesByTableId = new HashMap<>();
    private final Map<Long, Long> rowCountsByTableId = new HashMap<>();

    LockedRows(List<TableDefinition> tables, Path spillDirectory) {
        this.tables = tables;
        this.spillDirectory = spillDirectory;
    }

    /** The last columns of {@code batch} are the row addresses of the tables. */
    void addBatch(RowBatch batch) {
        int columnIndex = batch.columns().size() - tables.size();
        for (TableDefinition table : tables) {
            addressesByTableId
                    .computeIfAbsent(table.id(), _ -> new ResultSpool(spillDirectory, List.of(SqlType.BIGINT)))
                    .addBatch(batch.selectColumns(List.of(columnIndex++)));
        }
    }

    /** Returns the distinct rows that {@link #rewriteRows} has found. */
    long countRows(long tableId) {
        return rowCountsByTableId.getOrDefault(tableId, 0L);
    }

    /** Returns {@code before}, from whose snapshot the addresses come, with each row deleted and inserted unchanged. Call it once. */
    Workspace rewriteRows(Workspace before, WriteReservation reservation, Cancellation cancellation) {
        Workspace workspace = before;
        for (Map.Entry<Long, ResultSpool> entry : addressesByTableId.entrySet()) {
            TableSnapshot table = before.getSnapshot().getTable(entry.getKey());
            try (TableWriter writer =
                    workspace.openWriter(entry.getKey(), TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
                writer.assumeVacantKeys();
                for (LongArrayList window = readWindow(entry.getValue());
                        !window.isEmpty();
                        window = readWindow(entry.getValue())) {
                    window.removeIf(address -> !writer.deleteRow(address));
                    rowCountsByTableId.merge(entry.getKey(), (long) window.size(), Long::sum);
                    copyRows(table, window, writer, reservation, cancellation);
                }
                workspace = writer.finish();
            }
        }
        return workspace;
    }

    @Override
    public void close() {
        addressesByTableId.values().forEach(ResultSpool::close);
    }

    /** Returns the next addresses in ascending order, or none at the end. */
    private static LongArrayList readWindow(ResultSpool spool) {
        LongArrayList addresses = new LongArrayList();
        for (RowBatch batch = spool.readBatch();
                batch != null;
                batch = addresses.size() < WINDOW_ROW_COUNT ? spool.readBatch() : null) {
            LongVector column = (LongVector) batch.getColumn(0);
            for (int index = 0; index < batch.rowCount(); index++) {
                if (!column.isNull(index)) {
                    addresses.add(column.getLong(index));
                }
            }
        }
        addresses.unstableSort(null);
        return addresses;
    }

    private static void copyRows(
            TableSnapshot table,
            LongArrayList addresses,
            TableWriter writer,
            WriteReservation reservation,
            Cancellation cancellation) {
        int batchRowCount = FIRST_BATCH_ROW_COUNT;
        for (int start = 0; start < addresses.size(); ) {
            cancellation.throwIfCancelled();
            int end = Math.min(addresses.size(), start + batchRowCount);
            RowBatch rows = RowReader.readAddresses(
                    table,
                    table.getDefinition().columns(),
                    addresses.subList(start, end).toLongArray(),
                    RowReader::readPositions);
            reservation.addChanges(rows.getSizeBytes(), cancellation);
            writer.appendRows(rows);
            start = end;
            batchRowCount = Math.clamp(
                    TARGET_BATCH_BYTES * batchRowCount / (rows.getSizeBytes() + 1),
                    1,
                    Math.min(2 * batchRowCount, MAX_BATCH_ROW_COUNT));
        }
    }
}
