package io.wharf.bench.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.shipments.Dataset.Merge;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
    private static final long DAY_ROW_COUNT = 4_320_000_000L;

    private static History createDay(boolean hasRandomKeys) {
        return new History(
                1, new History.Size(HistoryPeriod.DAY, DAY_ROW_COUNT, 500_000_000, true, hasRandomKeys), 0, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keysAndTrackingCodesIdentifyTheRowsOfAWholeDay(boolean hasRandomKeys) {
        History history = createDay(hasRandomKeys);
        assertThat(history.getSpanMicros()).isEqualTo(Duration.ofDays(1).toNanos() / 1000);
        Set<String> codes = new HashSet<>();
        for (long offset = 0; offset < 20_000; offset++) {
            for (long base : new long[] {0, 1_000_000_007, 1L << 31, 1L << 32, DAY_ROW_COUNT - 10_000}) {
                long index = base + offset;
                assertThat(history.findIndex(history.getShipmentId(index))).isEqualTo(index);
                assertThat(codes.add(history.getTrackingCode(index))).isTrue();
                assertThat(history.getCreatedMicros(index)).isLessThan(history.getCreatedMicros(index + 1));
            }
        }
    }

    @Test
    void mergesHaveDistinctAscendingRows() {
        History history = createDay(false);
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 10_000; count++) {
            long number = random.nextLong(1, 500_000_000);
            for (Merge merge : Merge.values()) {
                long index = history.getSourceIndex(merge, number);
                assertThat(index).isBetween(history.getSourceIndex(merge, number - 1) + 1, DAY_ROW_COUNT - 1);
                assertThat(history.findMerge(index)).isEqualTo(merge);
            }
        }
    }

    @Test
    void rowsAreLateCancelledAndSkewed() {
        History history = createDay(false);
        ShipmentRow row = new ShipmentRow(history);
        int lateCount = 0;
        int cancelledCount = 0;
        int firstCustomerCount = 0;
        for (long position = 4_000_000_000L; position < 4_000_100_000L; position++) {
            long index = history.findIndexAt(position);
            history.moveToCopiedRow(row, index);
            lateCount += index < position ? 1 : 0;
            cancelledCount += row.isCancelled() ? 1 : 0;
            firstCustomerCount += row.getGroup(Attribute.CUSTOMER) == 1 ? 1 : 0;
        }
        assertThat(lateCount).isEqualTo(1000);
        assertThat(cancelledCount).isBetween(650, 950);
        assertThat(firstCustomerCount).isBetween(1400, 1900);
    }
}
