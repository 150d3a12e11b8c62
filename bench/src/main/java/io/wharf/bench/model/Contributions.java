package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds up, commit by commit, what the visited rows contribute to the fingerprint of a shape's answer. */
class Contributions implements Selection.Visitor {
    private final TableModel model;
    private final Shape shape;
    private final int finishedEnd;
    private final int sentEnd;
    private final Shipment row;
    private final Map<Commit, long[]> batchSums = new HashMap<>();
    private long certainSum;
    private long mergeSum;

    /** The snapshot must hold every acknowledged batch before the position {@code finishedEnd}, and none from {@code sentEnd}. */
    Contributions(TableModel model, Shape shape, int finishedEnd, int sentEnd) {
        this.model = model;
        this.shape = shape;
        this.finishedEnd = finishedEnd;
        this.sentEnd = sentEnd;
        this.row = new Shipment(model.getDataset());
    }

    long computeFingerprint(Shipment shipment) {
        return shape.computeFingerprint(shipment);
    }

    @Override
    public void visitRow(int position) {
        if (position >= sentEnd) {
            return;
        }
        long before = row.moveToRow(position, Dataset.Stage.BEFORE_MERGE) ? computeFingerprint(row) : 0;
        addSum(isCertain(position, position) ? null : model.findBatchCommit(position), before);
        if (model.getDataset().findMerge(position) == Dataset.Merge.MAIN) {
            row.moveToRow(position, Dataset.Stage.AFTER_MERGE);
            mergeSum += computeFingerprint(row) - before;
        }
    }

    @Override
    public boolean visitBlock(Block block) {
        if (block.firstPosition >= sentEnd) {
            return true;
        }
        if (!isAtomic(block)) {
            return false;
        }
        addSum(
                isCertain(block.firstPosition, block.lastPosition) ? null : model.findBatchCommit(block.lastPosition),
                block.fingerprint);
        mergeSum += block.mergeDifference;
        return true;
    }

    /** Returns whether the snapshot holds either all or none of the batches of {@code block}. */
    final boolean isAtomic(Block block) {
        return block.firstPosition >= sentEnd
                || isCertain(block.firstPosition, block.lastPosition)
                || model.findBatchCommit(block.firstPosition) == model.findBatchCommit(block.lastPosition);
    }

    /** Returns the end of an {@linkplain #isAtomic atomic} range of positions from {@code start}, or {@code start} if no row from there was sent. */
    final int findAtomicEnd(int start) {
        int historyEnd = model.getDataset().getHistoryEnd();
        if (start >= sentEnd) {
            return start;
        }
        if (start < finishedEnd && isCertain(start, finishedEnd - 1)) {
            return finishedEnd;
        }
        return start < historyEnd
                ? historyEnd
                : start + Dataset.BATCH_ROW_COUNT - (start - historyEnd) % Dataset.BATCH_ROW_COUNT;
    }

    final void addContributions(Contributions other) {
        certainSum += other.certainSum;
        mergeSum += other.mergeSum;
        other.batchSums.forEach((commit, sum) -> addSum(commit, sum[0]));
    }

    final SnapshotSearch.Result findSnapshot(Answer answer, Observation observation, SnapshotSearch.Mode mode) {
        SnapshotSearch search = new SnapshotSearch(observation, model.getCommitOrder());
        search.addContribution(null, certainSum);
        search.addContribution(model.getMergeCommit(), mergeSum);
        batchSums.forEach((commit, sum) -> search.addContribution(commit, sum[0]));
        return search.findSnapshot(shape.computeFingerprint(answer), mode);
    }

    private boolean isCertain(int firstPosition, int lastPosition) {
        return lastPosition < finishedEnd && !model.hasFailedBatch(firstPosition, lastPosition);
    }

    private void addSum(@Nullable Commit commit, long sum) {
        if (commit == null) {
            certainSum += sum;
        } else if (sum != 0) {
            batchSums.computeIfAbsent(commit, _ -> new long[1])[0] += sum;
        }
    }
}
