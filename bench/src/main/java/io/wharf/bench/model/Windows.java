package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.WallClock;
import java.util.ArrayList;
import java.util.List;

/** Selects the rows whose wall-clock {@code created_at} is at least a start time and below an end time. Thread-safe. */
public final class Windows {
    /** An end time that no row reaches, and to which a delay can be added without overflow. */
    public static final long NO_END = Long.MAX_VALUE / 2;

    /** The rows without a delay. The indexes are shifted so that each leaf block is one ingest batch. */
    private static final class PunctualRows extends RowSequence {
        private final int shift;

        PunctualRows(int historyEnd) {
            super(Dataset.BATCH_ROW_COUNT);
            this.shift = Math.floorMod(-historyEnd, Dataset.BATCH_ROW_COUNT);
        }

        @Override
        int getPosition(int index) {
            return WallClock.isDelayed(index - shift) ? -1 : index - shift;
        }

        @Override
        int findIndex(int position) {
            return position + shift;
        }
    }

    /** The rows with one of the delays. */
    private static final class DelayedRows extends RowSequence {
        private static final int PERIOD = WallClock.DELAYED_ROW_PERIOD * WallClock.DELAY_COUNT;

        private final int firstPosition;

        DelayedRows(int delayIndex) {
            super(SPARSE_LEAF_SIZE);
            this.firstPosition = delayIndex * WallClock.DELAYED_ROW_PERIOD;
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

    private record Part(RowSequence rows, long delayMicros) {}

    private final TableModel model;
    private final Dataset dataset;
    private final WallClock clock;
    private final List<Part> parts = new ArrayList<>();
    private final RevenueBounds revenueBounds;

    public Windows(TableModel model) {
        this.model = model;
        this.dataset = model.getDataset();
        this.clock = dataset.getWallClock();
        this.revenueBounds = new RevenueBounds(dataset);
        parts.add(new Part(new PunctualRows(dataset.getHistoryEnd()), 0));
        for (int delayIndex = 0; delayIndex < WallClock.DELAY_COUNT; delayIndex++) {
            parts.add(new Part(new DelayedRows(delayIndex), WallClock.getDelayMicros(delayIndex)));
        }
    }

    public Selection selectAllRows(Shape shape, long startMicros) {
        int end = model.getReservedEnd();
        return Selection.selectUnion(parts.stream()
                .map(part -> part.rows()
                        .selectBlocks(dataset, shape, clock.findPosition(startMicros + part.delayMicros()), end))
                .toList());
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
        return selectIndexedRows(shape, model.getCustomerIndex(), customerId, startMicros, endMicros);
    }

    public Selection selectCarrierRows(Shape shape, int carrierId, long startMicros) {
        return selectIndexedRows(shape, model.getCarrierIndex(), carrierId, startMicros, NO_END);
    }

    private Selection selectIndexedRows(Shape shape, RowIndex index, int value, long startMicros, long endMicros) {
        int start = clock.findPosition(startMicros);
        int reservedEnd = model.getReservedEnd();
        Selection punctual = index.getPunctualRows(value)
                .selectBlocks(dataset, shape, start, Math.min(reservedEnd, clock.findPosition(endMicros)));
        Selection delayed = index.getDelayedRows(value).selectRows(start, reservedEnd);
        return visitor -> {
            punctual.visitRows(visitor);
            delayed.visitRows(position -> {
                long micros = clock.getCreatedMicros(position);
                if (micros >= startMicros && micros < endMicros) {
                    visitor.visitRow(position);
                }
            });
        };
    }
}
