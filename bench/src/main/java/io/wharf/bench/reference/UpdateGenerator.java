package io.wharf.bench.reference;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Zipf;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Draws the rows of upserts: old ones uniformly, and hot and recent ones from Zipf distributions. The changes of all writes
 * are independent of their serial order, which the client cannot see: concurrent upserts and the MERGE share only rows with
 * a fixed status, and each other row is reserved for one upsert at a time. Thread-safe.
 */
final class UpdateGenerator {
    private static final int HOT_KEY_COUNT = 10_000;
    private static final int RECENT_ROW_COUNT = 1_000_000;

    /** The share of hot keys among the updated rows that are not old. */
    private static final double HOT_FRACTION = 0.2;

    private static final int MAX_SURCHARGE_CENTS = 4096;

    private final WriteLog log;
    private final History history;
    private final double oldFraction;
    private final boolean sharesMergeRows;
    private final long[] hotIndexes;
    private final Zipf hotRanks;
    private final Zipf recentAges;
    private final Set<Long> reservedIndexes = ConcurrentHashMap.newKeySet();

    /** The MERGE updates the {@code mergedHotKeyCount} hottest rows. If that is 0, it shares no row with an upsert. */
    UpdateGenerator(WriteLog log, double oldFraction, int mergedHotKeyCount) {
        this.log = log;
        this.history = log.getHistory();
        this.oldFraction = oldFraction;
        this.sharesMergeRows = mergedHotKeyCount > 0;
        this.hotIndexes = selectHotIndexes(Math.min(mergedHotKeyCount, HOT_KEY_COUNT));
        this.hotRanks = new Zipf(hotIndexes.length);
        this.recentAges = new Zipf(Math.min(RECENT_ROW_COUNT, history.getRowCount() - history.getOldRowEnd()));
    }

    private long[] selectHotIndexes(int mergedCount) {
        ShipmentRow row = new ShipmentRow(history);
        Set<Long> indexes = new LinkedHashSet<>();
        for (long number = history.getSize().mergeRowCount() - 1;
                number >= 0 && indexes.size() < mergedCount;
                number--) {
            if (moveToUpdatableRow(row, history.getSourceIndex(Dataset.Merge.MAIN, number)) && row.hasFixedStatus()) {
                indexes.add(row.getIndex());
            }
        }
        for (long index = history.getRowCount() - 1; index >= 0 && indexes.size() < HOT_KEY_COUNT; index--) {
            if (moveToUpdatableRow(row, index) && row.hasFixedStatus()) {
                indexes.add(index);
            }
        }
        return indexes.stream().mapToLong(Long::longValue).toArray();
    }

    private boolean moveToUpdatableRow(ShipmentRow row, long index) {
        return index >= history.getExpiredRowEnd()
                && log.moveToFirstVersion(row, index)
                && (history.findMerge(index) != Dataset.Merge.MAIN || (sharesMergeRows && row.hasFixedStatus()));
    }

    long drawHotIndex(SplittableRandom random) {
        return hotIndexes[hotRanks.getRank(random.nextLong())];
    }

    /** Adds an update of {@code rowCount} distinct rows to the log. They are in one order in all batches, which avoids deadlocks. */
    WriteBatch addUpdate(int rowCount, SplittableRandom random) {
        ShipmentRow row = new ShipmentRow(history);
        Set<Long> drawnIndexes = new HashSet<>();
        int oldRowCount = (int) Math.round(rowCount * oldFraction);
        for (int attemptCount = 0; drawnIndexes.size() < rowCount; attemptCount++) {
            // On a small table, all old rows may be reserved.
            boolean isOld = drawnIndexes.size() < oldRowCount && attemptCount < 10 * rowCount;
            long index = isOld
                    ? random.nextLong(history.getExpiredRowEnd(), history.getOldRowEnd())
                    : random.nextDouble() < HOT_FRACTION
                            ? drawHotIndex(random)
                            : log.getAcknowledgedEnd() - 1 - recentAges.getRank(random.nextLong());
            if (moveToUpdatableRow(row, index) && (row.hasFixedStatus() || reservedIndexes.add(index))) {
                drawnIndexes.add(index);
            }
        }
        long[] indexes = drawnIndexes.stream().mapToLong(Long::longValue).toArray();
        Arrays.sort(indexes);
        long[] createdMicros = new long[rowCount];
        byte[] statuses = new byte[rowCount];
        short[] surchargeCents = new short[rowCount];
        for (int offset = 0; offset < rowCount; offset++) {
            log.moveToFirstVersion(row, indexes[offset]);
            createdMicros[offset] = row.getCreatedMicros();
            statuses[offset] = (byte) (row.hasFixedStatus() ? row.getStatus() : random.nextInt(ShipmentRow.INVOICED));
            surchargeCents[offset] = (short) (1 + random.nextInt(MAX_SURCHARGE_CENTS));
        }
        WriteBatch batch = WriteBatch.createUpdate(indexes, createdMicros, statuses, surchargeCents);
        log.addUpdate(batch);
        return batch;
    }

    /** Allows other updates of the rows of {@code batch}. Requires that its outcome is known. */
    void releaseRows(WriteBatch batch) {
        for (int offset = 0; offset < batch.getRowCount(); offset++) {
            reservedIndexes.remove(batch.getIndex(offset));
        }
    }
}
