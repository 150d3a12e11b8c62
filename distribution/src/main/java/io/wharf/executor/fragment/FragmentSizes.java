package io.wharf.executor.fragment;

/**
 * The row counts at which work is divided among {@code nodeCount} nodes.
 *
 * @param minQueryRowCount the fewest rows, after pruning, of the largest scan of a distributed query
 */
public record FragmentSizes(int nodeCount, long minQueryRowCount) {
    /** Returns the fewest rows that repay the fixed cost of a task. */
    public long getMinTaskRowCount() {
        return Math.ceilDiv(minQueryRowCount, 16);
    }

    /** Returns the fewest rows of a divided scan. Each task reads a smaller table whole. */
    long getMinDividedRowCount() {
        return Math.ceilDiv(minQueryRowCount, 4);
    }

    /** Bounds the hash table that every node builds for a join that has keys. */
    long getMaxBroadcastRowCount() {
        return 2 * minQueryRowCount;
    }
}
