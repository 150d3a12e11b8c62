package io.wharf.bench.reference;

import io.wharf.bench.harness.Clock;
import io.wharf.bench.model.Commit;
import io.wharf.bench.shipments.Dataset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Generates the inserts of a run, and records all of its writes. Thread-safe. */
final class WriteLog {
    private static final long MIN_DELAY_MICROS = 1_000_000;

    /** The rows of a batch were created since the previous batch, but within this period. */
    private static final long MAX_BATCH_MICROS = 1_000_000;

    private final History history;
    private final Commit mergeCommit = new Commit();
    private final Commit deleteCommit = new Commit();
    private final List<WriteBatch> inserts = new ArrayList<>();
    private final List<WriteBatch> updates = new ArrayList<>();
    private final SplittableRandom random;
    private long lastBatchMicros = Long.MIN_VALUE;
    private volatile long acknowledgedEnd;

    WriteLog(History history) {
        this.history = history;
        this.random = new SplittableRandom(history.getSeed());
        this.acknowledgedEnd = history.getRowCount();
    }

    History getHistory() {
        return history;
    }

    Commit getMergeCommit() {
        return mergeCommit;
    }

    /** Returns the DELETE of the expired rows. It is sent only after the MERGE has committed. */
    Commit getDeleteCommit() {
        return deleteCommit;
    }

    /** Adds the next rows, which arrive at {@code nowMicros}. One in 100 is late by a second to a third of the history, but none has expired. */
    synchronized WriteBatch addInsert(long nowMicros) {
        long startMicros = Math.clamp(lastBatchMicros, nowMicros - MAX_BATCH_MICROS, nowMicros);
        double maxDelayFactor = Math.max(1, history.getSpanMicros() / 3.0 / MIN_DELAY_MICROS);
        long[] createdMicros = new long[Dataset.BATCH_ROW_COUNT];
        for (int offset = 0; offset < createdMicros.length; offset++) {
            createdMicros[offset] = startMicros
                    + (long) ((nowMicros - startMicros) * (offset + random.nextDouble()) / createdMicros.length);
            if (random.nextInt(History.LATE_ROW_PERIOD) == 0) {
                createdMicros[offset] -= (long) (MIN_DELAY_MICROS * Math.pow(maxDelayFactor, random.nextDouble()));
            }
            if (history.getExpiredRowEnd() > 0) {
                createdMicros[offset] = Math.max(
                        createdMicros[offset], history.getMinCreatedMicros(history.getExpiredRowEnd()) + offset);
            }
        }
        lastBatchMicros = nowMicros;
        WriteBatch batch = WriteBatch.createInsert(
                history.getRowCount() + (long) inserts.size() * Dataset.BATCH_ROW_COUNT, createdMicros);
        inserts.add(batch);
        return batch;
    }

    synchronized void addUpdate(WriteBatch batch) {
        updates.add(batch);
    }

    synchronized void markInserted(WriteBatch batch) {
        acknowledgedEnd = Math.max(acknowledgedEnd, batch.getIndex(0) + batch.getRowCount());
    }

    /** Returns the index after the newest acknowledged row. Earlier rows may still be in flight. */
    long getAcknowledgedEnd() {
        return acknowledgedEnd;
    }

    /** Returns the batch that inserts the row at {@code index}, which is not in the history. */
    synchronized @Nullable WriteBatch findInsert(long index) {
        long batchNumber = (index - history.getRowCount()) / Dataset.BATCH_ROW_COUNT;
        return batchNumber < inserts.size() ? inserts.get((int) batchNumber) : null;
    }

    /** Moves {@code row} to its version before the updates of the run, and returns whether that is known to exist. */
    boolean moveToFirstVersion(ShipmentRow row, long index) {
        if (index < history.getRowCount()) {
            return history.moveToInitialRow(row, index);
        }
        WriteBatch batch = findInsert(index);
        if (batch == null) {
            return false;
        }
        batch.moveToSentRow(row, (int) (index - batch.getIndex(0)));
        return batch.getCommit().getAcknowledgementTime() != Clock.NEVER;
    }

    /** Returns the batches that have committed or may have. */
    synchronized List<WriteBatch> listSentBatches() {
        List<WriteBatch> batches = new ArrayList<>(inserts);
        batches.addAll(updates);
        batches.removeIf(batch -> batch.getCommit().getSendTime() == Clock.NEVER);
        return batches;
    }
}
