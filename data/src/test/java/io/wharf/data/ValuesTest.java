package io.wharf.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ValuesTest {
    @Test
    void ordersValuesAsPostgresDoes() {
        assertAscending(Double.NEGATIVE_INFINITY, -1L, new BigDecimal("0.5"), 1L, Double.POSITIVE_INFINITY, Double.NaN);
        assertAscending("", "Z", "a", "ab", "\uFFFD", "😀");
        assertAscending(new UUID(1, 1), new UUID(1, -1), new UUID(-1, 0));
        assertAscending(new byte[] {}, new byte[] {1}, new byte[] {-1});
        assertAscending(new Interval(0, 1, -1), new Interval(0, 29, 0), new Interval(1, 0, 0), new Interval(0, 31, 0));
        assertAscending(List.of(), List.of(1L), List.of(1L, 2L), Arrays.asList(1L, null), List.of(2L));
    }

    @Test
    void equalValuesHaveEqualKeys() {
        assertEqual(0.0, -0.0);
        assertEqual(Double.NaN, Double.NaN);
        assertEqual(new BigDecimal("1.50"), new BigDecimal("1.5"));
        assertEqual(new Interval(1, 0, 0), new Interval(0, 29, DateTimes.MICROS_PER_DAY));
        assertEqual(new byte[] {1}, new byte[] {1});
        assertEqual(Arrays.asList(null, new BigDecimal("10")), Arrays.asList(null, new BigDecimal("10.0")));
    }

    private static void assertAscending(Object... values) {
        for (int left = 0; left < values.length; left++) {
            for (int right = 0; right < values.length; right++) {
                assertThat(Integer.signum(Values.compareValues(values[left], values[right])))
                        .as("%s and %s", values[left], values[right])
                        .isEqualTo(Integer.compare(left, right));
            }
        }
    }

    private static void assertEqual(Object left, Object right) {
        assertThat(Values.compareValues(left, right)).isZero();
        assertThat(Values.normalizeValue(left)).isEqualTo(Values.normalizeValue(right));
    }
}
