package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;

/** What consecutive rows of a {@link RowSequence} add to the answer of one shape. */
public final class Block {
    int firstPosition = Integer.MAX_VALUE;
    int lastPosition;
    /** The fingerprint of the rows before the MERGE. */
    long fingerprint;

    long mergeDifference;
    /** The highest sort value of a row, before or after the MERGE. */
    long maxSortValue = Long.MIN_VALUE;

    long sortSum;
    long mergedSortSum;

    void addRow(Dataset dataset, Shape shape, Shipment row, int position) {
        firstPosition = Math.min(firstPosition, position);
        lastPosition = position;
        boolean sorted = shape.limit() != Shape.NO_LIMIT;
        boolean exists = row.moveToRow(position, Dataset.Stage.BEFORE_MERGE);
        long before = exists ? shape.computeFingerprint(row) : 0;
        long sortValue = sorted ? shape.getSortValue(row) : 0;
        long mergedSortValue = sortValue;
        if (dataset.findMerge(position) == Dataset.Merge.MAIN) {
            row.moveToRow(position, Dataset.Stage.AFTER_MERGE);
            mergeDifference += shape.computeFingerprint(row) - before;
            mergedSortValue = sorted ? shape.getSortValue(row) : 0;
        }
        fingerprint += before;
        maxSortValue = Math.max(maxSortValue, Math.max(sortValue, mergedSortValue));
        sortSum += exists ? sortValue : 0;
        mergedSortSum += mergedSortValue;
    }

    void addBlock(Block other) {
        firstPosition = Math.min(firstPosition, other.firstPosition);
        lastPosition = Math.max(lastPosition, other.lastPosition);
        fingerprint += other.fingerprint;
        mergeDifference += other.mergeDifference;
        maxSortValue = Math.max(maxSortValue, other.maxSortValue);
        sortSum += other.sortSum;
        mergedSortSum += other.mergedSortSum;
    }
}
