package io.wharf.bench.shipments;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Tasks;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;

/** Loads one share of a table's rows, as consecutive ranges over several connections, each range in one COPY. */
public record TableLoader(Run run, String database, int shareIndex, int shareCount) {
    private static final int MIN_COPY_ROW_COUNT = 2_000_000;
    private static final int MAX_COPY_COUNT = 64;
    private static final int MAX_LOADER_COUNT = 8;

    public void loadTable(String table, int rowCount, BiFunction<Integer, Integer, byte[]> formatRange) {
        int copyRowCount = Math.max(MIN_COPY_ROW_COUNT, Math.ceilDiv(rowCount, MAX_COPY_COUNT));
        int copyCount = Math.ceilDiv(rowCount, copyRowCount);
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
                    int start = index * copyRowCount;
                    int end = Math.min(rowCount, start + copyRowCount);
                    client.copyRows(
                            table,
                            Math.ceilDiv(end - start, ShipmentTables.BLOCK_ROW_COUNT),
                            block -> ShipmentTables.formatBlock(start, end, block, formatRange));
                    int doneCount = finishedCount.incrementAndGet();
                    if (doneCount < ownCopyCount && doneCount * 5 / ownCopyCount > (doneCount - 1) * 5 / ownCopyCount) {
                        run.printProgress("Loading " + table + ": " + doneCount * 100 / ownCopyCount + "%");
                    }
                }
            }
        });
    }
}
