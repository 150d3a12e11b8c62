package io.wharf.bench.model;

import io.wharf.bench.harness.Clock;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.Shipment;
import io.wharf.bench.shipments.WallClock;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Which rows of a {@link Dataset} the client has written to the shipments table, and when. Thread-safe. */
public final class TableModel {
    /** The rows of one ingest commit, from position {@code start}. */
    public record Batch(int start, Commit commit) {}

    /** Every batch before {@code finishedEnd} had been acknowledged or had failed, and none from {@code reservedEnd} existed. */
    private record Progress(int finishedEnd, int reservedEnd) {}

    private static final int BATCH_ROW_COUNT = Dataset.BATCH_ROW_COUNT;

    /** Customer queries reach this far into the history, which bounds the client's memory. */
    private static final int MAX_INDEXED_HISTORY_ROWS = 20_000_000;

    /** The baseline profile's customer queries reach this many of the newest rows. */
    private static final int MAX_QUERIED_ROWS = 320_000_000;

    /** What the indexes retain in each profile: the range of the queries, and a margin for the delay of their checks. */
    private static final int RETAINED_ROW_COUNT = MAX_QUERIED_ROWS + 100_000_000;

    private static final Duration RETENTION_PERIOD = Duration.ofMinutes(8);

    private final Dataset dataset;
    private final RowIndex customerIndex;
    private final RowIndex carrierIndex;
    private final Commit mergeCommit = new Commit();
    private final AtomicInteger acknowledgedEnd;
    private final NavigableSet<Integer> unfinishedStarts = new TreeSet<>();
    private final NavigableSet<Integer> failedStarts = new ConcurrentSkipListSet<>();
    private final NavigableMap<Long, Progress> progressByTime = new ConcurrentSkipListMap<>();

    private volatile Commit[] batchCommits = new Commit[1024];
    private volatile int batchCount;
    private volatile @Nullable CommitOrder commitOrder;
    private int indexedEnd;

    public TableModel(Dataset dataset) {
        this.dataset = dataset;
        this.customerIndex = new RowIndex(dataset, Shipment::getCustomerId, Dimensions.CUSTOMER_COUNT);
        this.carrierIndex = new RowIndex(dataset, Shipment::getCarrierId, Dimensions.CARRIER_COUNT);
        this.acknowledgedEnd = new AtomicInteger(dataset.getHistoryEnd());
        this.indexedEnd = getIndexedStart();
    }

    public Dataset getDataset() {
        return dataset;
    }

    public Commit getMergeCommit() {
        return mergeCommit;
    }

    /** Lets the checks read the order of concurrent commits from {@code reader}. */
    public void setVersionReader(VersionReader reader) {
        commitOrder = new CommitOrder(this, reader);
    }

    @Nullable
    CommitOrder getCommitOrder() {
        return commitOrder;
    }

    /** Returns each commit by the position of a row that it inserts. */
    Map<Integer, Commit> listCommitsByPosition() {
        Map<Integer, Commit> commits = new HashMap<>();
        for (int index = batchCount - 1; index >= 0; index--) {
            commits.put(dataset.getHistoryEnd() + index * BATCH_ROW_COUNT, batchCommits[index]);
        }
        dataset.findLatePosition(Dataset.Merge.MAIN).ifPresent(position -> commits.put(position, mergeCommit));
        return commits;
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
            progressByTime.put(
                    progressByTime.isEmpty() ? time : Math.max(time, progressByTime.lastKey()),
                    new Progress(
                            unfinishedStarts.isEmpty() ? getReservedEnd() : unfinishedStarts.first(),
                            getReservedEnd()));
        }
    }

    /** Returns the position after the newest acknowledged row: the present on the data's clock. */
    public int getAcknowledgedEnd() {
        return acknowledgedEnd.get();
    }

    /** Returns the lowest position that a new query for a customer may select. */
    public int getIndexedStart() {
        return Math.max(
                Math.max(0, dataset.getHistoryEnd() - MAX_INDEXED_HISTORY_ROWS),
                getAcknowledgedEnd() - MAX_QUERIED_ROWS);
    }

    RowIndex getCustomerIndex() {
        return customerIndex;
    }

    /** Returns an index that only a realistic dataset fills. */
    RowIndex getCarrierIndex() {
        return carrierIndex;
    }

    int getReservedEnd() {
        return dataset.getHistoryEnd() + batchCount * BATCH_ROW_COUNT;
    }

    /** Returns a position before which every batch had been acknowledged or had failed before {@code time}. */
    int findFinishedEnd(long time) {
        Map.Entry<Long, Progress> entry = progressByTime.lowerEntry(time);
        return entry == null ? dataset.getHistoryEnd() : entry.getValue().finishedEnd();
    }

    /** Returns a position from which no batch had been sent by {@code time}. */
    int findSentEnd(long time) {
        Map.Entry<Long, Progress> entry = progressByTime.higherEntry(time);
        int end = entry == null ? getReservedEnd() : entry.getValue().reservedEnd();
        while (end > dataset.getHistoryEnd()
                && Objects.requireNonNull(findBatchCommit(end - 1)).getSendTime() > time) {
            end -= BATCH_ROW_COUNT;
        }
        return end;
    }

    /** Returns the earliest send time of the batches that are in flight, or {@link Clock#NEVER}. */
    long findOldestSendTime() {
        synchronized (unfinishedStarts) {
            return unfinishedStarts.stream()
                    .mapToLong(start ->
                            Objects.requireNonNull(findBatchCommit(start)).getSendTime())
                    .min()
                    .orElse(Clock.NEVER);
        }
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

    /** Adds the reserved rows to the indexes, and drops expired state. It must not be concurrent with an {@link AnswerChecker}. */
    void updateIndexes() {
        int end = getReservedEnd();
        int retainedStart = dataset.isRealistic()
                ? dataset.getWallClock()
                        .findPosition(WallClock.getCurrentMicros() - TimeUnit.MICROSECONDS.convert(RETENTION_PERIOD))
                : end - RETAINED_ROW_COUNT;
        customerIndex.addRows(indexedEnd, end, Math.min(retainedStart, end - RETAINED_ROW_COUNT));
        if (dataset.isRealistic()) {
            carrierIndex.addRows(indexedEnd, end, retainedStart);
        }
        indexedEnd = end;
        Long expiredTime = progressByTime.lowerKey(Clock.getNanos() - RETENTION_PERIOD.toNanos());
        if (expiredTime != null) {
            progressByTime.headMap(expiredTime).clear();
        }
    }
}
