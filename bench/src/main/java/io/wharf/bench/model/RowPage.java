package io.wharf.bench.model;

import com.google.common.collect.Lists;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Consecutive rows of a {@link RowSequence}, as the vectors from which many shapes compute their fingerprints. Thread-safe. */
final class RowPage {
    /** The vectors of some rows at one stage. Each is computed on first use, and shared by the shapes with the same columns. */
    private static final class Vectors {
        private final Shipment[] rows;
        private final long[] existenceMask;
        private final Map<Column, long[]> columns = new ConcurrentHashMap<>();
        private final Map<List<Column>, long[]> keyHashes = new ConcurrentHashMap<>();
        private final Map<List<Column>, long[]> weightedSums = new ConcurrentHashMap<>();
        private final Map<List<Column>, long[]> masks = new ConcurrentHashMap<>();

        /** A negative entry of {@code positions} is no row. */
        Vectors(Dataset dataset, int[] positions, Dataset.Stage stage) {
            rows = new Shipment[positions.length];
            existenceMask = new long[positions.length];
            for (int index = 0; index < rows.length; index++) {
                rows[index] = new Shipment(dataset);
                existenceMask[index] =
                        rows[index].moveToRow(Math.max(0, positions[index]), stage) && positions[index] >= 0 ? -1 : 0;
            }
        }

        long sumFingerprints(WindowAggregates.FilteredShape shape, int start, int end) {
            if (start == end) {
                return 0;
            }
            long[] hashes = keyHashes.computeIfAbsent(shape.shape().keys(), this::hashKeys);
            long[] sums = weightedSums.computeIfAbsent(shape.shape().sums(), this::weighSums);
            long[] mask = masks.computeIfAbsent(shape.filters(), this::applyFilters);
            long fingerprint = 0;
            for (int index = start; index < end; index++) {
                fingerprint += hashes[index] * (sums[index] & mask[index]);
            }
            return fingerprint;
        }

        private long[] getColumn(Column column) {
            return columns.computeIfAbsent(
                    column, _ -> Arrays.stream(rows).mapToLong(column::getCode).toArray());
        }

        private long[] hashKeys(List<Column> keys) {
            return Shape.hashKeyVectors(Lists.transform(keys, this::getColumn), rows.length);
        }

        private long[] weighSums(List<Column> sums) {
            return Shape.weighSumVectors(Lists.transform(sums, this::getColumn), rows.length);
        }

        private long[] applyFilters(List<Column> filters) {
            long[] mask = existenceMask.clone();
            for (Column filter : filters) {
                long[] flags = getColumn(filter);
                for (int index = 0; index < mask.length; index++) {
                    mask[index] &= -flags[index];
                }
            }
            return mask;
        }
    }

    private final Vectors rows;

    /** The indexes of the rows that the MERGE writes. */
    private final int[] mergedIndexes;

    private final Vectors beforeMerge;
    private final Vectors afterMerge;

    RowPage(Dataset dataset, RowSequence sequence, int startIndex, int endIndex) {
        int[] positions =
                IntStream.range(startIndex, endIndex).map(sequence::getPosition).toArray();
        rows = new Vectors(dataset, positions, Dataset.Stage.BEFORE_MERGE);
        mergedIndexes = IntStream.range(0, positions.length)
                .filter(index -> positions[index] >= 0 && dataset.findMerge(positions[index]) == Dataset.Merge.MAIN)
                .toArray();
        int[] mergedPositions =
                Arrays.stream(mergedIndexes).map(index -> positions[index]).toArray();
        beforeMerge = new Vectors(dataset, mergedPositions, Dataset.Stage.BEFORE_MERGE);
        afterMerge = new Vectors(dataset, mergedPositions, Dataset.Stage.AFTER_MERGE);
    }

    /** Adds the fingerprints of the page's rows from {@code start} up to {@code end} to {@code block}. */
    void addRows(WindowAggregates.FilteredShape shape, int start, int end, Block block) {
        int mergedStart = countMergedRows(start);
        int mergedEnd = countMergedRows(end);
        block.fingerprint += rows.sumFingerprints(shape, start, end);
        block.mergeDifference += afterMerge.sumFingerprints(shape, mergedStart, mergedEnd)
                - beforeMerge.sumFingerprints(shape, mergedStart, mergedEnd);
    }

    private int countMergedRows(int end) {
        int index = Arrays.binarySearch(mergedIndexes, end);
        return index < 0 ? -index - 1 : index;
    }
}
