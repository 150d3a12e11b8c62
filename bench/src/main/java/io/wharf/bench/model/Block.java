package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;

/** What consecutive rows of a {@link RowSequence} add to the answer of one shape. */
public final class Block {
    private static final int UNSORTED_WORD_COUNT = 3;
    private static final int SORTED_WORD_COUNT = 6;

    int firstPosition = Integer.MAX_VALUE;
    int lastPosition;
    /** The fingerprint of the rows before the MERGE. */
    long fingerprint;

    long mergeDifference;
    /** The highest sort value of a row, before or after the MERGE. */
    long maxSortValue = Long.MIN_VALUE;

    long sortSum;
    long mergedSortSum;

    /** Returns the length of an encoded block. A shape without a limit needs no sort values. */
    static int getWordCount(Shape shape) {
        return shape.limit() == Shape.NO_LIMIT ? UNSORTED_WORD_COUNT : SORTED_WORD_COUNT;
    }

    /** Encodes the block. The first word is never zero. */
    void writeWords(long[] words, int offset, int wordCount) {
        words[offset] = (lastPosition + 1L) << Integer.SIZE | firstPosition;
        words[offset + 1] = fingerprint;
        words[offset + 2] = mergeDifference;
        if (wordCount == SORTED_WORD_COUNT) {
            words[offset + 3] = maxSortValue;
            words[offset + 4] = sortSum;
            words[offset + 5] = mergedSortSum;
        }
    }

    void readWords(long[] words, int offset, int wordCount) {
        firstPosition = (int) words[offset];
        lastPosition = (int) (words[offset] >>> Integer.SIZE) - 1;
        fingerprint = words[offset + 1];
        mergeDifference = words[offset + 2];
        if (wordCount == SORTED_WORD_COUNT) {
            maxSortValue = words[offset + 3];
            sortSum = words[offset + 4];
            mergedSortSum = words[offset + 5];
        }
    }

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
