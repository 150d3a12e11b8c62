package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.Shipment;
import java.util.Arrays;
import java.util.stream.Stream;

/** The positions of each customer's rows, so that checking a customer's query costs only its matching rows. Thread-safe. */
final class CustomerIndex {
    private static final class Positions {
        private int[] values = new int[4];
        private int size;

        synchronized void addPosition(int position) {
            if (size == values.length) {
                values = Arrays.copyOf(values, size + size / 2);
            }
            values[size++] = position;
        }

        synchronized int[] copyRange(int start, int end) {
            return Arrays.copyOfRange(values, findLowerBound(start), findLowerBound(end));
        }

        private int findLowerBound(int position) {
            int index = Arrays.binarySearch(values, 0, size, position);
            return index >= 0 ? index : -index - 1;
        }
    }

    private final Dataset dataset;
    private final Positions[] customers =
            Stream.generate(Positions::new).limit(Dimensions.CUSTOMER_COUNT + 1).toArray(Positions[]::new);

    CustomerIndex(Dataset dataset) {
        this.dataset = dataset;
    }

    /** Adds the positions from {@code start} to {@code end - 1}, which follow all the earlier ones. */
    void addRange(int start, int end) {
        Shipment row = new Shipment(dataset);
        for (int position = start; position < end; position++) {
            row.moveToRow(position, Dataset.Stage.LOADED);
            customers[row.getCustomerId()].addPosition(position);
        }
    }

    Selection selectRows(int customerId, int start, int end) {
        return action -> {
            for (int position : customers[customerId].copyRange(start, end)) {
                action.accept(position);
            }
        };
    }
}
