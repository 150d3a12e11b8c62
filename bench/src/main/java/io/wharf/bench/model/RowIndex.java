package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;
import io.wharf.bench.shipments.WallClock;
import java.util.Arrays;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * The positions of the rows with each value of a column, so that a check costs only the matching rows. Updates must not be
 * concurrent with any other call.
 */
final class RowIndex {
    private static final class Positions extends RowSequence {
        private int[] values = {};
        private int size;
        private int firstIndex;

        Positions() {
            super(SPARSE_LEAF_SIZE);
        }

        void addPosition(int position, int retainedStart) {
            if (size == values.length) {
                int droppedCount = findIndex(retainedStart) - firstIndex;
                size -= droppedCount;
                firstIndex += droppedCount;
                values = Arrays.copyOfRange(values, droppedCount, droppedCount + size + size / 4 + 4);
            }
            values[size++] = position;
        }

        @Override
        int getFirstIndex() {
            return firstIndex;
        }

        @Override
        int getPosition(int index) {
            return values[index - firstIndex];
        }

        @Override
        int findIndex(int position) {
            int index = Arrays.binarySearch(values, 0, size, position);
            return firstIndex + (index >= 0 ? index : -index - 1);
        }
    }

    private final Dataset dataset;
    private final ToIntFunction<Shipment> getValue;
    private final int delayClassCount;
    private final Positions[] sequences;

    RowIndex(Dataset dataset, ToIntFunction<Shipment> getValue, int maxValue) {
        this.dataset = dataset;
        this.getValue = getValue;
        this.delayClassCount = dataset.isRealistic() ? WallClock.DELAY_CLASS_COUNT : 1;
        this.sequences = Stream.generate(Positions::new)
                .limit((maxValue + 1L) * delayClassCount)
                .toArray(Positions[]::new);
    }

    /** Adds the rows at positions {@code start} to {@code end - 1}, which follow all earlier ones. Rows before {@code retainedStart} may be dropped. */
    void addRows(int start, int end, int retainedStart) {
        int[] sequenceIndexes = new int[end - start];
        Shipment row = new Shipment(dataset);
        for (int position = start; position < end; position++) {
            row.moveToRow(position, Dataset.Stage.LOADED);
            sequenceIndexes[position - start] = computeIndex(getValue.applyAsInt(row), row.getDelayClass());
        }
        // In a loop of their own, the cache misses of consecutive rows overlap.
        for (int position = start; position < end; position++) {
            sequences[sequenceIndexes[position - start]].addPosition(position, retainedStart);
        }
    }

    RowSequence getRows(int value, int delayClass) {
        return sequences[computeIndex(value, delayClass)];
    }

    private int computeIndex(int value, int delayClass) {
        return sequences.length / delayClassCount * delayClass + value;
    }
}
