package io.wharf.server.health;

import static io.wharf.catalog.NodeCondition.BUSY;
import static io.wharf.catalog.NodeCondition.SLOW;
import static io.wharf.catalog.NodeCondition.SPARE;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.catalog.NodeCondition;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlownessJudgeTest {
    private static final CpuSample IDLE = new CpuSample(0, 0.9, 0, 0);
    private static final CpuSample STARVED = new CpuSample(0, 0, 0.7, 8);
    private static final CpuSample STARVED_WITHOUT_WORK = new CpuSample(0, 0, 1, 0.5);
    private static final CpuSample OVERLOADED = new CpuSample(0, 0, 0.02, 20);
    private static final CpuSample PAUSED = new CpuSample(0.9, 0.9, 0, 0);

    private final SlownessJudge judge = new SlownessJudge();
    private long nowNanos;

    @Test
    void ownLoadAndHarmlessNeighborsAreNotSlowness() {
        assertThat(judgeSamples(OVERLOADED, 100)).containsOnly(BUSY);
        assertThat(judgeSamples(STARVED_WITHOUT_WORK, 100)).containsOnly(BUSY);
    }

    @Test
    void separatePausesAreNotSlowness() {
        for (int round = 0; round < 100; round++) {
            assertThat(judgeSamples(PAUSED, 2)).containsOnly(BUSY);
            assertThat(judgeSamples(IDLE, 2)).containsExactly(BUSY, SPARE);
        }
        assertThat(judgeSamples(PAUSED, 4)).endsWith(SLOW);
    }

    @Test
    void staysSlowWithoutWorkUntilTheCauseEnds() {
        assertThat(judgeSamples(STARVED, 4)).containsExactly(BUSY, BUSY, BUSY, SLOW);
        assertThat(judgeSamples(STARVED_WITHOUT_WORK, 1000)).containsOnly(SLOW);
        assertThat(judgeSamples(IDLE, 10)).startsWith(SLOW).endsWith(SLOW, SPARE);
    }

    @Test
    void isRecoveringFromASecondAfterTheCauseUntilItReturns() {
        assertThat(judgeSamples(STARVED, 4)).endsWith(SLOW);
        assertThat(judgeSamples(IDLE, 1)).containsOnly(SLOW);
        assertThat(judge.isRecovering(nowNanos)).isFalse();
        assertThat(judgeSamples(IDLE, 1)).containsOnly(SLOW);
        assertThat(judge.isRecovering(nowNanos)).isTrue();
        assertThat(judgeSamples(STARVED_WITHOUT_WORK, 1)).containsOnly(SLOW);
        assertThat(judge.isRecovering(nowNanos)).isFalse();
    }

    @Test
    void relapsesDoubleTheRecoveryTime() {
        for (int expectedSampleCount : List.of(10, 20, 40, 80, 160, 320, 600, 600)) {
            assertThat(judgeSamples(PAUSED, 4)).endsWith(SLOW);
            assertThat(judgeSamples(IDLE, expectedSampleCount)).endsWith(SLOW, SPARE);
        }
        assertThat(judgeSamples(IDLE, 300)).containsOnly(SPARE);
        assertThat(judgeSamples(PAUSED, 4)).endsWith(SLOW);
        assertThat(judgeSamples(IDLE, 10)).endsWith(SLOW, SPARE);
    }

    private List<NodeCondition> judgeSamples(CpuSample sample, int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> judge.judgeSample(
                        sample, nowNanos += Duration.ofMillis(500).toNanos()))
                .toList();
    }
}
