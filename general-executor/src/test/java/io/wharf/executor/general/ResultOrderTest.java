package io.wharf.executor.general;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.admission.DelayLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A large join or filter streams from several threads, which must lose no row and affect no later query on its connection. */
class ResultOrderTest {
    private static final int ROW_COUNT = 300_000;
    private static final String JOIN =
            "SELECT a FROM generate_series(1, 300000) a LEFT JOIN generate_series(1, 600000) b ON a * 3 = b";

    @Test
    void onlyAnUnorderedJoinOrFilterMayChangeRowOrder(@TempDir Path directory) {
        try (TestDatabase database = createDatabase(directory)) {
            long[] expected = LongStream.rangeClosed(1, ROW_COUNT).toArray();
            assertThat(readValues(database, JOIN).sorted().toArray()).isEqualTo(expected);
            assertThat(readValues(database, "SELECT a / 10 FROM generate_series(1, 3000000) a WHERE a % 10 = 0")
                            .sorted()
                            .toArray())
                    .isEqualTo(expected);
            assertThat(readValues(database, JOIN + " ORDER BY a").toArray()).isEqualTo(expected);
            assertThat(readValues(database, "SELECT a FROM generate_series(1, 300000) a")
                            .toArray())
                    .isEqualTo(expected);
        }
    }

    @Test
    void aggregateReadsTheRowsOfASortedWindowInOrder(@TempDir Path directory) {
        try (TestDatabase database = createDatabase(directory)) {
            String expected = database.runQuery(
                    "SELECT md5(string_agg(n::text, ',' ORDER BY n)) FROM generate_series(1, 1000000) n");
            for (int round = 0; round < 3; round++) {
                assertThat(database.runQuery("""
                        SELECT md5(string_agg(n::text, ','))
                        FROM (SELECT rank() OVER (ORDER BY a * 7919 % 100003, a) AS n FROM generate_series(1::bigint, 1000000) a) s""")).isEqualTo(expected);
            }
        }
    }

    private static TestDatabase createDatabase(Path directory) {
        GeneralExecutorSettings.LaneSettings lane =
                new GeneralExecutorSettings.LaneSettings(4, 1 << 28, false, 1, 1, DelayLimits.createBatch(1));
        return new TestDatabase(
                directory,
                _ -> new GeneralExecutorSettings(directory, lane, lane, 1000, Duration.ofMillis(50), Duration.ZERO));
    }

    private static LongStream readValues(TestDatabase database, String sql) {
        return Arrays.stream(database.runQuery(sql).split("; ")).mapToLong(Long::parseLong);
    }
}
