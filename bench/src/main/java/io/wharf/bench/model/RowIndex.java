package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;
import io.wharf.bench.shipments.WallClock;
import java.util.Arrays;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** The positions of the rows with each value of a column, so that a check costs only the matching rows. One thread adds rows. */
final class RowIndex {
    private static final class Positions extends RowSequence {
        private volatile int[] values = {};
        private volatile int size;

        Positions() {
            super(SPARSE_LEAF_SIZE);
        }

        void addPosition(int position) {
            int index = size;
            if (index == values.length) {
                values = Arrays.copyOf(values, index + index / 4 + 4);
            }
            values[index] = position;
            size = index + 1;
        }

        @Override
        int getPosition(int index) {
            return values[index];
        }

        @Override
        int findIndex(int position) {
            int end = size;
            int index = Arrays.binarySearch(values, 0, end, position);
            return index >= 0 ? index : -index - 1;
        }
    }

    private final ToIntFunction<Shipment> getValue;
    private final int delayClassCount;
    private final Positions[] sequences;

    RowIndex(Dataset dataset, ToIntFunction<Shipment> getValue, int maxValue) {
        this.getValue = getValue;
        this.delayClassCount = dataset.isRealistic() ? WallClock.DELAY_CLASS_COUNT : 1;
        this.sequences = Stream.generate(Positions::new)
                .limit((maxValue + 1L) * delayClassCount)
                .toArray(Positions[]::new);
    }

    /** Adds {@code row}, whose position follows all the earlier ones. */
    void addRow(Shipment row) {
        sequences[computeIndex(getValue.applyAsInt(row), row.getDelayClass())].addPosition(row.getPosition());
    }

    RowSequence getRows(int value, int delayClass) {
        return sequences[computeIndex(value, delayClass)];
    }

    private int computeIndex(int value, int delayClass) {
        return sequences.length / delayClassCount * delayClass + value;
    }
}
