package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Which rows of a {@link Dataset} the client has written to the shipments table, and when. Thread-safe. */
public final class TableModel {
    /** The rows of one ingest commit, from position {@code start}. */
    public record Batch(int start, Commit commit) {}

    public static final int BATCH_ROW_COUNT = 500;

    /** Customer queries reach this far into the history, which bounds the client's memory. */
    private static final int MAX_INDEXED_HISTORY_ROWS = 20_000_000;

    private final Dataset dataset;
    private final CustomerIndex customerIndex;
    private final Commit mergeCommit = new Commit();
    private final AtomicInteger acknowledgedEnd;
    private volatile Commit[] batchCommits = new Commit[1024];
    private volatile int batchCount;

    public TableModel(Dataset dataset) {
        this.dataset = dataset;
        this.customerIndex = new CustomerIndex(dataset);
        this.acknowledgedEnd = new AtomicInteger(dataset.getHistoryEnd());
        customerIndex.addRange(getIndexedStart(), dataset.getHistoryEnd());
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
        Batch batch = new Batch(dataset.getHistoryEnd() + count * BATCH_ROW_COUNT, new Commit());
        if (count == batchCommits.length) {
            batchCommits = Arrays.copyOf(batchCommits, 2 * count);
        }
        batchCommits[count] = batch.commit();
        customerIndex.addRange(batch.start(), batch.start() + BATCH_ROW_COUNT);
        batchCount = count + 1;
        return batch;
    }

    /** Advances the data's clock past an acknowledged batch. */
    public void advanceClock(Batch batch) {
        acknowledgedEnd.accumulateAndGet(batch.start() + BATCH_ROW_COUNT, Math::max);
    }

    /** Returns the position after the newest acknowledged row: the present on the data's clock. */
    public int getAcknowledgedEnd() {
        return acknowledgedEnd.get();
    }

    /** Returns the lowest position that {@link #selectCustomerRows} covers. */
    public int getIndexedStart() {
        return Math.max(0, dataset.getHistoryEnd() - MAX_INDEXED_HISTORY_ROWS);
    }

    public Selection selectCustomerRows(int customerId, int start, int end) {
        return customerIndex.selectRows(customerId, start, end);
    }

    int getReservedEnd() {
        return dataset.getHistoryEnd() + batchCount * BATCH_ROW_COUNT;
    }

    /** Returns the ingest commit that inserts the row, or null for a row of the history. */
    @Nullable
    Commit findBatchCommit(int position) {
        return position < dataset.getHistoryEnd()
                ? null
                : batchCommits[(position - dataset.getHistoryEnd()) / BATCH_ROW_COUNT];
    }

    /** Returns what {@code rowFingerprint} adds up to over {@code selection}, commit by commit. */
    List<Contribution> computeContributions(Selection selection, ToLongFunction<Shipment> rowFingerprint) {
        Shipment row = new Shipment(dataset);
        Contribution merge = new Contribution(mergeCommit);
        List<Contribution> contributions = new ArrayList<>(List.of(merge));
        selection.forEachPosition(position -> {
            Commit commit = findBatchCommit(position);
            if (contributions.getLast().commit != commit) {
                contributions.add(new Contribution(commit));
            }
            long before = row.moveToRow(position, Dataset.Stage.BEFORE_MERGE) ? rowFingerprint.applyAsLong(row) : 0;
            contributions.getLast().sum += before;
            if (dataset.findMerge(position) == Dataset.Merge.MAIN) {
                row.moveToRow(position, Dataset.Stage.AFTER_MERGE);
                merge.sum += rowFingerprint.applyAsLong(row) - before;
            }
        });
        return contributions;
    }

    /** What a commit, or the initial load if it is null, adds to a fingerprint. */
    static final class Contribution {
        final @Nullable Commit commit;
        long sum;

        Contribution(@Nullable Commit commit) {
            this.commit = commit;
        }
    }
}
