package io.wharf.common.cost;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BreakEvenTest {
    private long nowNanos;
    private final BreakEven cumulative = BreakEven.createCumulative();
    private final BreakEven windowed = BreakEven.createWindowed(new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void onlyOneOfManyConcurrentReadsStartsTheBuild() {
        assertThat(IntStream.range(0, 100_000)
                        .parallel()
                        .filter(_ -> cumulative.reachesCost(3, 100_000))
                        .count())
                .isOne();
    }

    @Test
    void rareReadsNeverPayButFrequentOnesDo() {
        assertThat(countBuilds(BreakEven.WINDOW.toNanos() / 5)).isZero();
        windowed.clearBalance();
        assertThat(countBuilds(BreakEven.WINDOW.toNanos() / 20)).isEqualTo(10);
    }

    @Test
    void buildsSpendNoMoreThanTheReadsHaveCost() {
        cumulative.addCost(1000);
        cumulative.limitBalance(250);
        assertThat(IntStream.range(0, 4).mapToObj(_ -> cumulative.trySpend(100)))
                .containsExactly(true, true, false, false);
        cumulative.deductCost(100);
        assertThat(cumulative.getBalanceNanos()).isZero();
    }

    @Test
    void loadIntoFreeCapacityIsPaidEarlier() {
        cumulative.addFreeCapacityCredit(100);
        assertThat(cumulative.hasPaid(800)).isTrue();
        assertThat(cumulative.hasPaid(801)).isFalse();
    }

    private int countBuilds(long intervalNanos) {
        int buildCount = 0;
        for (int index = 0; index < 100; index++) {
            nowNanos += intervalNanos;
            buildCount += windowed.tryRestart(1, 10) ? 1 : 0;
        }
        return buildCount;
    }
}
