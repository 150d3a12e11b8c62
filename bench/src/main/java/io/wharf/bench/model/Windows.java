package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.WallClock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Selects the rows whose {@code created_at} is at least a start time and below an end time. Times are microseconds in the
 * realistic profile, and positions in the baseline profile. Thread-safe.
 */
public final class Windows {
    /** An end time that no row reaches, and to which a delay can be added without overflow. */
    public static final long NO_END = Long.MAX_VALUE / 2;

    /** The rows without a delay. The indexes are shifted so that each leaf block is one ingest batch. */
    private static final class PunctualRows extends RowSequence {
        private final int shift;
        private final boolean hasDelays;

        PunctualRows(Dataset dataset) {
            super(Dataset.BATCH_ROW_COUNT);
            this.hasDelays = dataset.isRealistic();
            this.shift = Math.floorMod(-dataset.getHistoryEnd(), Dataset.BATCH_ROW_COUNT);
        }

        @Override
        int getPosition(int index) {
            return hasDelays && WallClock.isDelayed(index - shift) ? -1 : index - shift;
        }

        @Override
        int findIndex(int position) {
            return position + shift;
        }
    }

    /** The rows with one of the delays. */
    private static final class DelayedRows extends RowSequence {
        private static final int PERIOD = WallClock.DELAYED_ROW_PERIOD * (WallClock.DELAY_CLASS_COUNT - 1);

        private final int firstPosition;

        DelayedRows(int delayClass) {
            super(SPARSE_LEAF_SIZE);
            this.firstPosition = (delayClass - 1) * WallClock.DELAYED_ROW_PERIOD;
        }

        @Override
        int getPosition(int index) {
            return firstPosition + index * PERIOD;
        }

        @Override
        int findIndex(int position) {
            return Math.ceilDiv(position - firstPosition, PERIOD);
        }
    }

    private final TableModel model;
    private final Dataset dataset;
    private final WallClock clock;
    private final List<RowSequence> rowsByDelayClass = new ArrayList<>();
    private final RevenueBounds revenueBounds;

    public Windows(TableModel model) {
        this.model = model;
        this.dataset = model.getDataset();
        this.clock = dataset.getWallClock();
        this.revenueBounds = new RevenueBounds(dataset);
        rowsByDelayClass.add(new PunctualRows(dataset));
        for (int delayClass = 1; delayClass < WallClock.DELAY_CLASS_COUNT; delayClass++) {
            rowsByDelayClass.add(new DelayedRows(delayClass));
        }
    }

    List<RowSequence> getRowsByDelayClass() {
        return rowsByDelayClass;
    }

    public Selection selectPositionRange(Shape shape, int start, int end) {
        return rowsByDelayClass.getFirst().selectBlocks(dataset, shape, Math.max(0, start), end);
    }

    public Selection selectCustomerPositionRange(Shape shape, int customerId, int start, int end) {
        return model.getCustomerIndex().getRows(customerId, 0).selectBlocks(dataset, shape, start, end);
    }

    public Selection selectAllRows(Shape shape, long startMicros) {
        return selectRows(shape, rowsByDelayClass::get, startMicros, NO_END);
    }

    /** Selects all rows, for a {@code shape} that groups by customer and sorts by {@code sum(charge)}. */
    public Selection selectRevenues(Shape shape, long startMicros) {
        return new Selection() {
            @Override
            public void visitRows(Visitor visitor) {
                selectAllRows(shape, startMicros).visitRows(visitor);
            }

            @Override
            public Selection selectLeadingGroups(long minSortValue) {
                return Selection.selectUnion(revenueBounds
                        .listCustomers(clock.findPosition(startMicros), model.getReservedEnd(), minSortValue)
                        .mapToObj(customerId -> selectCustomerRows(shape, customerId, startMicros, NO_END))
                        .toList());
            }
        };
    }

    public Selection selectCustomerRows(Shape shape, int customerId, long startMicros, long endMicros) {
        return selectRows(
                shape, delayClass -> model.getCustomerIndex().getRows(customerId, delayClass), startMicros, endMicros);
    }

    public Selection selectCarrierRows(Shape shape, int carrierId, long startMicros) {
        return selectRows(
                shape, delayClass -> model.getCarrierIndex().getRows(carrierId, delayClass), startMicros, NO_END);
    }

    private Selection selectRows(Shape shape, IntFunction<RowSequence> getRows, long startMicros, long endMicros) {
        int reservedEnd = model.getReservedEnd();
        List<Selection> parts = new ArrayList<>();
        for (int delayClass = 0; delayClass < WallClock.DELAY_CLASS_COUNT; delayClass++) {
            long delayMicros = WallClock.getDelayMicros(delayClass);
            int start = clock.findPosition(startMicros + delayMicros);
            int end = Math.min(reservedEnd, clock.findPosition(endMicros + delayMicros));
            if (start < end) {
                parts.add(getRows.apply(delayClass).selectBlocks(dataset, shape, start, end));
            }
        }
        return Selection.selectUnion(parts);
    }
}
