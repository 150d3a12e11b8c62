package io.wharf.executor.local.summary;

import java.util.List;

/** The summary of the {@code rowCount} rows in a {@link ValueRange}, and bounds on their values of the window column. */
record Bucket(Summary summary, long rowCount, long minimum, long maximum) {
    static Bucket createEmpty(Summary summary) {
        return new Bucket(summary, 0, Long.MAX_VALUE, Long.MIN_VALUE);
    }

    /** Returns this bucket with the rows of {@code added} and without those of {@code removed}. */
    Bucket applyChanges(List<Bucket> added, List<Bucket> removed) {
        return added.isEmpty() && removed.isEmpty() ? this : createCopy().applyChangesInPlace(added, removed);
    }

    Bucket createCopy() {
        return new Bucket(summary.createCopy(), rowCount, minimum, maximum);
    }

    /** Like {@link #applyChanges}, but modifies {@code summary}, so the result replaces this bucket. */
    Bucket applyChangesInPlace(List<Bucket> added, List<Bucket> removed) {
        long newRowCount = rowCount;
        long newMinimum = minimum;
        long newMaximum = maximum;
        for (Bucket other : added) {
            summary.addSummary(other.summary);
            newRowCount += other.rowCount;
            newMinimum = Math.min(newMinimum, other.minimum);
            newMaximum = Math.max(newMaximum, other.maximum);
        }
        for (Bucket other : removed) {
            summary.subtractSummary(other.summary);
            newRowCount -= other.rowCount;
        }
        return new Bucket(summary, newRowCount, newMinimum, newMaximum);
    }

    Bucket subtractBucket(Bucket part) {
        return part.rowCount == 0 ? this : applyChanges(List.of(), List.of(part));
    }

    Bucket withBounds(long newMinimum, long newMaximum) {
        return new Bucket(summary, rowCount, newMinimum, newMaximum);
    }
}
