package io.wharf.bench.model;

import io.wharf.bench.harness.Clock;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.Shipment;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Which rows of a {@link Dataset} the client has written to the shipments table, and when. Thread-safe. */
public final class TableModel {
    /** The rows of one ingest commit, from position {@code start}. */
    public record Batch(int start, Commit commit) {}

    private static final int BATCH_ROW_COUNT = Dataset.BATCH_ROW_COUNT;

    /** Customer queries reach this far into the history, which bounds the client's memory. */
    private static final int MAX_INDEXED_HISTORY_ROWS = 20_000_000;

    private final Dataset dataset;
    private final RowIndex customerIndex;
    private final RowIndex carrierIndex;
    private final Commit mergeCommit = new Commit();
    private final AtomicInteger acknowledgedEnd;
    private final NavigableSet<Integer> unfinishedStarts = new TreeSet<>();
    private final NavigableSet<Integer> failedStarts = new ConcurrentSkipListSet<>();
    /** Maps a time to the position before which every batch had been acknowledged or had failed by then. */
    private final NavigableMap<Long, Integer> finishedEnds = new ConcurrentSkipListMap<>();

    private volatile Commit[] batchCommits = new Commit[1024];
    private volatile int batchCount;

    public TableModel(Dataset dataset) {
        this.dataset = dataset;
        this.customerIndex = new RowIndex(dataset, Shipment::getCustomerId, Dimensions.CUSTOMER_COUNT);
        this.carrierIndex = new RowIndex(dataset, Shipment::getCarrierId, Dimensions.CARRIER_COUNT);
        this.acknowledgedEnd = new AtomicInteger(dataset.getHistoryEnd());
        indexRows(getIndexedStart(), dataset.getHistoryEnd());
    }

    public Dataset getDataset() {
        return dataset;
    }

    public Commit getMergeCommit() {
        return mergeCommit;
    }

    /** Reserves the next positions for an ingest commit. */
    public synchronized Batch addBatch() {
        int count = batchCount;
        Batch batch = new Batch(getReservedEnd(), new Commit());
        if (count == batchCommits.length) {
            batchCommits = Arrays.copyOf(batchCommits, 2 * count);
        }
        batchCommits[count] = batch.commit();
        dataset.getWallClock().addBatch();
        indexRows(batch.start(), batch.start() + BATCH_ROW_COUNT);
        synchronized (unfinishedStarts) {
            unfinishedStarts.add(batch.start());
            batchCount = count + 1;
        }
        return batch;
    }

    /** Records that the commit of {@code batch} was acknowledged or has failed. */
    public void finishBatch(Batch batch) {
        finishBatch(batch, Clock.getNanos());
    }

    void finishBatch(Batch batch, long time) {
        if (batch.commit().getAcknowledgementTime() == Clock.NEVER) {
            failedStarts.add(batch.start());
        } else {
            acknowledgedEnd.accumulateAndGet(batch.start() + BATCH_ROW_COUNT, Math::max);
        }
        synchronized (unfinishedStarts) {
            unfinishedStarts.remove(batch.start());
            finishedEnds.put(
                    finishedEnds.isEmpty() ? time : Math.max(time, finishedEnds.lastKey()),
                    unfinishedStarts.isEmpty() ? getReservedEnd() : unfinishedStarts.first());
        }
    }

    /** Returns the position after the newest acknowledged row: the present on the data's clock. */
    public int getAcknowledgedEnd() {
        return acknowledgedEnd.get();
    }

    /** Returns the lowest position that {@link #selectCustomerRows} covers. */
    public int getIndexedStart() {
        return Math.max(0, dataset.getHistoryEnd() - MAX_INDEXED_HISTORY_ROWS);
    }

    /** Selects a customer's rows without a delay at positions {@code start} to {@code end - 1}. */
    public Selection selectCustomerRows(int customerId, int start, int end) {
        return customerIndex.getRows(customerId, 0).selectRows(start, end);
    }

    RowIndex getCustomerIndex() {
        return customerIndex;
    }

    /** Returns an index that only the realistic profile fills. */
    RowIndex getCarrierIndex() {
        return carrierIndex;
    }

    int getReservedEnd() {
        return dataset.getHistoryEnd() + batchCount * BATCH_ROW_COUNT;
    }

    /** Returns a position before which every batch had been acknowledged or had failed before {@code time}. */
    int findFinishedEnd(long time) {
        Map.Entry<Long, Integer> entry = finishedEnds.lowerEntry(time);
        return entry == null ? dataset.getHistoryEnd() : entry.getValue();
    }

    boolean hasFailedBatch(int firstPosition, int lastPosition) {
        Integer start = failedStarts.isEmpty() ? null : failedStarts.floor(lastPosition);
        return start != null && start + BATCH_ROW_COUNT > firstPosition;
    }

    /** Returns the ingest commit that inserts the row, or null for a row of the history. */
    @Nullable
    Commit findBatchCommit(int position) {
        return position < dataset.getHistoryEnd()
                ? null
                : batchCommits[(position - dataset.getHistoryEnd()) / BATCH_ROW_COUNT];
    }

    private void indexRows(int start, int end) {
        Shipment row = new Shipment(dataset);
        for (int position = start; position < end; position++) {
            row.moveToRow(position, Dataset.Stage.LOADED);
            customerIndex.addRow(row);
            if (dataset.isRealistic()) {
                carrierIndex.addRow(row);
            }
        }
    }
}
