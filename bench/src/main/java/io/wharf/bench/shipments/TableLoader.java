package io.wharf.bench.shipments;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Tasks;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;

/** Loads one share of a table's rows, as consecutive ranges over several connections, each range in one COPY. */
public record TableLoader(Run run, String database, int shareIndex, int shareCount) {
    /** Returns in COPY format the rows from {@code start} to before {@code end}. */
    @FunctionalInterface
    public interface RangeFormatter {
        byte[] formatRange(long start, long end);
    }

    /** Runs after the COPY of the rows from {@code start} to before {@code end}. */
    @FunctionalInterface
    public interface RangeAction {
        void finishRange(Client client, long start, long end) throws SQLException;
    }

    private static final int MIN_COPY_ROW_COUNT = 2_000_000;
    private static final int MAX_COPY_ROW_COUNT = 25_000_000;
    private static final int USUAL_COPY_COUNT = 64;
    private static final int MAX_LOADER_COUNT = 8;

    public void loadTable(String table, long rowCount, RangeFormatter formatter) {
        loadTable(table, rowCount, formatter, (_, _, _) -> {});
    }

    public void loadTable(String table, long rowCount, RangeFormatter formatter, RangeAction action) {
        int targetCopyCount = Math.ceilDiv(USUAL_COPY_COUNT, shareCount) * shareCount;
        long copyRowCount = Math.clamp(Math.ceilDiv(rowCount, targetCopyCount), MIN_COPY_ROW_COUNT, MAX_COPY_ROW_COUNT);
        int copyCount = Math.toIntExact(Math.ceilDiv(rowCount, copyRowCount));
        int ownCopyCount = Math.ceilDiv(copyCount - shareIndex, shareCount);
        int loaderCount =
                Math.min(ownCopyCount, Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_LOADER_COUNT));
        AtomicInteger nextCopyIndex = new AtomicInteger(shareIndex);
        AtomicInteger finishedCount = new AtomicInteger();
        run.printProgress("Loading " + table);
        Tasks.runConcurrently(Client.connectClients(run.target(), Group.ETL, database, loaderCount), client -> {
            try (client) {
                for (int index = nextCopyIndex.getAndAdd(shareCount);
                        index < copyCount;
                        index = nextCopyIndex.getAndAdd(shareCount)) {
                    long start = index * copyRowCount;
                    long end = Math.min(rowCount, start + copyRowCount);
                    client.copyRows(table, (int) Math.ceilDiv(end - start, ShipmentTables.BLOCK_ROW_COUNT), block -> {
                        long blockStart = start + (long) block * ShipmentTables.BLOCK_ROW_COUNT;
                        return formatter.formatRange(
                                blockStart, Math.min(end, blockStart + ShipmentTables.BLOCK_ROW_COUNT));
                    });
                    action.finishRange(client, start, end);
                    int doneCount = finishedCount.incrementAndGet();
                    if (doneCount < ownCopyCount && doneCount * 5 / ownCopyCount > (doneCount - 1) * 5 / ownCopyCount) {
                        run.printProgress("Loading " + table + ": " + doneCount * 100 / ownCopyCount + "%");
                    }
                }
            }
        });
    }
}
