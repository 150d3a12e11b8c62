package io.wharf.bench.model;

import io.wharf.bench.shipments.Shipment;
import io.wharf.bench.shipments.WallClock;
import java.util.ArrayList;
import java.util.List;

/** Selects the rows of thousands of aggregates over the recent windows of all customers, in a realistic dataset. Thread-safe. */
public final class WindowAggregates {
    /** An aggregate without a limit, over the rows for which each of {@code filters} is 1 instead of 0. */
    public record FilteredShape(Shape shape, List<Column> filters) {
        /** Returns a shape with the same fingerprints over all rows: the sums of a row that a filter rejects are zero. */
        public Shape multiplySums() {
            return shape.withMultipliedSums(shape.sums().stream()
                    .<Column>map(sum -> row -> acceptsRow(row) ? sum.getCode(row) : 0)
                    .toList());
        }

        private boolean acceptsRow(Shipment row) {
            for (Column filter : filters) {
                if (filter.getCode(row) == 0) {
                    return false;
                }
            }
            return true;
        }
    }

    private final TableModel model;
    private final List<FingerprintPrefixes> prefixesByDelayClass = new ArrayList<>();

    /** No window may start before {@code minStartMicros}. */
    public WindowAggregates(TableModel model, Windows windows, List<FilteredShape> shapes, long minStartMicros) {
        this.model = model;
        int startPosition = model.getDataset().getWallClock().findPosition(minStartMicros);
        for (RowSequence sequence : windows.getRowsByDelayClass()) {
            prefixesByDelayClass.add(new FingerprintPrefixes(model, sequence, shapes, startPosition));
        }
    }

    /** Selects the rows from {@code startMicros} for the shape at {@code shapeIndex}. */
    public Selection selectRows(int shapeIndex, long startMicros) {
        int end = model.getReservedEnd();
        return visitor -> {
            for (int delayClass = 0; delayClass < WallClock.DELAY_CLASS_COUNT; delayClass++) {
                int start = model.getDataset()
                        .getWallClock()
                        .findPosition(startMicros + WallClock.getDelayMicros(delayClass));
                prefixesByDelayClass.get(delayClass).visitRows(shapeIndex, start, end, (Contributions) visitor);
            }
        };
    }
}
