package io.wharf.engine.write;

/**
 * Decides whether a node's next batch of point writes reserves its table before it runs. That costs a round trip and excludes the
 * other nodes, so it pays only while over about a sixth of the unreserved batches conflict. See journal/contended-writes.md. Thread-safe.
 */
final class ConflictHistory {
    private static final int CONFLICT_FACTOR = 4;
    private static final double SUCCESS_FACTOR = 0.75;

    /** At least one in this many batches tests whether the conflicts have ended. */
    static final int MAX_RESERVED_BATCH_COUNT = 1024;

    /** The number of reserved batches that follow an unreserved one. */
    private double reservedBatchCount = 1;

    private int remainingBatchCount;

    /** Returns whether the batch that starts now reserves its table. If not, {@link #recordUnreservedBatch} follows. */
    synchronized boolean startBatch() {
        boolean reserves = remainingBatchCount > 0;
        remainingBatchCount -= reserves ? 1 : 0;
        return reserves;
    }

    synchronized void recordUnreservedBatch(boolean hadConflict) {
        reservedBatchCount = Math.clamp(
                reservedBatchCount * (hadConflict ? CONFLICT_FACTOR : SUCCESS_FACTOR), 1, MAX_RESERVED_BATCH_COUNT);
        remainingBatchCount = hadConflict ? (int) reservedBatchCount : 0;
    }
}
