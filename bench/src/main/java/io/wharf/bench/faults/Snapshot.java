package io.wharf.bench.faults;

import com.google.common.primitives.ImmutableLongArray;

/** The sums that one transaction read. The arrays are indexed by writer id, and index 0 holds the counters. */
record Snapshot(
        ImmutableLongArray rowCounts, ImmutableLongArray rowAmounts, long checkingBalance, long savingsBalance) {
    long getRowCount(int writerId) {
        return writerId < rowCounts.length() ? rowCounts.get(writerId) : 0;
    }

    long getRowAmount(int writerId) {
        return writerId < rowAmounts.length() ? rowAmounts.get(writerId) : 0;
    }
}
