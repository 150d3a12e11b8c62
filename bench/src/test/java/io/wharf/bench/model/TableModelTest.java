package io.wharf.bench.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.Profile;
import io.wharf.bench.shipments.WallClock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class TableModelTest {
    /** The history has as many rows as customer queries reach at the start, so ingest takes the index past that count. */
    @Test
    void retainsEveryRowThatACustomerQueryMaySelect() {
        TableModel model =
                new TableModel(new Dataset(1, 20_000_000, 1000, false, Dataset.Keys.INCREASING, Profile.WIDE));
        for (int batchIndex = 0; batchIndex < 200; batchIndex++) {
            model.addBatch();
        }
        model.updateIndexes();

        int start = model.getIndexedStart();
        int end = model.getReservedEnd();
        int indexedRowCount = IntStream.rangeClosed(0, Dimensions.CUSTOMER_COUNT)
                .boxed()
                .flatMap(customerId -> IntStream.range(0, WallClock.DELAY_CLASS_COUNT)
                        .mapToObj(delayClass -> model.getCustomerIndex().getRows(customerId, delayClass)))
                .mapToInt(rows -> rows.findIndex(end) - rows.findIndex(start))
                .sum();
        assertThat(indexedRowCount).isEqualTo(end - start);
    }
}
