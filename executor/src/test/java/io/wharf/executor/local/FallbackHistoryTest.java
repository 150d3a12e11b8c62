package io.wharf.executor.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FallbackHistoryTest {
    private static final long SECOND = 1_000_000_000;
    private static final long LARGE_ROW_COUNT = 50_000_000;

    private final FallbackHistory history = new FallbackHistory();

    @Test
    void skipsASlowQueryUntilBreakEvenAndThenInProportionToItsWaste() {
        assertThat(countSkips(SECOND)).isZero();
        history.recordFallback(0, SECOND, LARGE_ROW_COUNT);
        assertThat(countSkips(SECOND)).isEqualTo(FallbackHistory.BREAK_EVEN_RUN_COUNT);
        history.recordFallback(SECOND / 1000, SECOND, LARGE_ROW_COUNT);
        assertThat(countSkips(SECOND)).isZero();
        history.recordFallback(SECOND / 2, SECOND, LARGE_ROW_COUNT);
        assertThat(countSkips(SECOND)).isEqualTo(5);
    }

    @Test
    void doesNotSkipQuickQueriesOrSmallTables() {
        history.recordFallback(0, SECOND / 100, LARGE_ROW_COUNT);
        history.recordFallback(0, SECOND, 1000);
        assertThat(countSkips(SECOND)).isZero();
        history.recordFallback(0, SECOND, LARGE_ROW_COUNT);
        assertThat(countSkips(SECOND / 100)).isOne();
    }

    @Test
    void doesNotSkipConcurrentRunsOrPlansThatWereAnsweredLocally() {
        history.recordFallback(0, SECOND, LARGE_ROW_COUNT);
        assertThat(history.tryStartSkip()).isTrue();
        assertThat(history.tryStartSkip()).isFalse();
        history.finishSkip(SECOND);
        history.recordLocalAnswer();
        assertThat(countSkips(SECOND)).isZero();
    }

    private int countSkips(long generalNanos) {
        int count = 0;
        for (; history.tryStartSkip(); count++) {
            history.finishSkip(generalNanos);
        }
        return count;
    }
}
