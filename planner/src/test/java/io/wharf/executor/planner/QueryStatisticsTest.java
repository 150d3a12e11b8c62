package io.wharf.executor.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueryStatisticsTest {
    private static final long SECOND = 1_000_000_000;
    private static final long LARGE_ROW_COUNT = 50_000_000;

    private final QueryStatistics statistics = new QueryStatistics(true);

    @Test
    void doesNotSkipAPlanWithoutAnAggregate() {
        QueryStatistics selection = new QueryStatistics(false);
        selection.recordFallback(0, SECOND, LARGE_ROW_COUNT);
        assertThat(selection.tryStartSkip()).isFalse();
    }

    @Test
    void skipsASlowQueryUntilBreakEvenAndThenInProportionToItsWaste() {
        assertThat(countSkips(SECOND)).isZero();
        statistics.recordFallback(0, SECOND, LARGE_ROW_COUNT);
        assertThat(countSkips(SECOND)).isEqualTo(QueryStatistics.BREAK_EVEN_RUN_COUNT);
        statistics.recordFallback(SECOND / 1000, SECOND, LARGE_ROW_COUNT);
        assertThat(countSkips(SECOND)).isZero();
        statistics.recordFallback(SECOND / 2, SECOND, LARGE_ROW_COUNT);
        assertThat(countSkips(SECOND)).isEqualTo(5);
    }

    @Test
    void doesNotSkipQuickQueriesOrSmallTables() {
        statistics.recordFallback(0, SECOND / 100, LARGE_ROW_COUNT);
        statistics.recordFallback(0, SECOND, 1000);
        assertThat(countSkips(SECOND)).isZero();
        statistics.recordFallback(0, SECOND, LARGE_ROW_COUNT);
        assertThat(countSkips(SECOND / 100)).isOne();
    }

    @Test
    void doesNotSkipConcurrentRunsOrPlansThatWereAnsweredLocally() {
        statistics.recordFallback(0, SECOND, LARGE_ROW_COUNT);
        assertThat(statistics.tryStartSkip()).isTrue();
        assertThat(statistics.tryStartSkip()).isFalse();
        statistics.finishSkip(SECOND);
        statistics.recordLocalAnswer();
        assertThat(countSkips(SECOND)).isZero();
    }

    private int countSkips(long generalNanos) {
        int count = 0;
        for (; statistics.tryStartSkip(); count++) {
            statistics.finishSkip(generalNanos);
        }
        return count;
    }
}
