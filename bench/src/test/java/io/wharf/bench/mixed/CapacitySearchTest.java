package io.wharf.bench.mixed;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapacitySearchTest {
    @ParameterizedTest
    @CsvSource({"1, 11.5, 11", "8, 3.2, 3", "4, 16, 16", "1, 0.01, 0"})
    void findsTheHighestMultipleThatHolds(double firstMultiple, double capacity, double expected) throws SQLException {
        assertThat(CapacitySearch.findCapacity(firstMultiple, multiple -> multiple <= capacity))
                .isEqualTo(expected);
    }
}
