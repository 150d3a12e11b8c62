package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/** The positions of the rows that a query's WHERE clause selects, in ascending order, whether or not they are visible. */
@FunctionalInterface
public interface Selection {
    void forEachPosition(IntConsumer action);

    static Selection selectRange(int start, int end) {
        return action -> {
            for (int position = Math.max(0, start); position < end; position++) {
                action.accept(position);
            }
        };
    }

    static Selection selectPositions(int... positions) {
        return action -> Arrays.stream(positions).sorted().distinct().forEach(action);
    }

    default Selection filterRows(Dataset dataset, Predicate<Shipment> predicate) {
        return action -> {
            Shipment row = new Shipment(dataset);
            forEachPosition(position -> {
                row.moveToRow(position, Dataset.Stage.LOADED);
                if (predicate.test(row)) {
                    action.accept(position);
                }
            });
        };
    }
}
