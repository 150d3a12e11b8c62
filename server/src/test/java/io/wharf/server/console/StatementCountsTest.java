package io.wharf.server.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.pgwire.StatementMetrics;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StatementCountsTest {
    @Test
    void interpolatesWithinTheBucketOfTheQuantile() {
        StatementCounts counts =
                createCounts(Duration.ofNanos(1_500_000), 90).addCounts(createCounts(Duration.ofMillis(150), 10));
        assertThat(counts.getStatementCount()).isEqualTo(100);
        assertThat(counts.estimateLatencyMillis(0.45)).isEqualTo(1.5);
        assertThat(counts.estimateLatencyMillis(0.99)).isEqualTo(145);
    }

    @Test
    void windowHoldsOnlyTheStatementsSinceThePreviousTotals() {
        StatementCounts previousTotals = createCounts(Duration.ofSeconds(2), 1000);
        StatementCounts totals = previousTotals.addCounts(createCounts(Duration.ofMillis(7), 2));
        assertThat(totals.subtractCounts(previousTotals).estimateLatencyMillis(0.5))
                .isEqualTo(7.5);
        assertThat(totals.subtractCounts(totals).estimateLatencyMillis(0.5)).isNaN();
    }

    @Test
    void reportsTheLatencyOfASingleStatementExactly() {
        for (Duration latency : List.of(Duration.ofSeconds(11), Duration.ofHours(1))) {
            assertThat(StatementCounts.ZERO.addCounts(createCounts(latency, 1)).estimateLatencyMillis(0.5))
                    .isEqualTo((double) latency.toMillis());
        }
    }

    private static StatementCounts createCounts(Duration latency, long statementCount) {
        Stream<Long> bucketCounts = StatementMetrics.LATENCY_BOUNDS.stream()
                .map(bound -> latency.compareTo(bound) <= 0 ? statementCount : 0);
        return new StatementCounts(
                Stream.concat(bucketCounts, Stream.of(statementCount)).toList(), 0, 0, latency.toNanos() / 1e6);
    }
}
