package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class PairingScenarioTest extends ScenarioFixture {
    /** A pairing that is canceled by the partner's costs at least 0.5 s more. */
    @Test
    void pairsTwoRestartedNodesWithoutCancelingEachOther() {
        startCluster(3, 3, 1);

        LongSummaryStatistics outageMillis =
                IntStream.range(0, 20).mapToLong(this::measureOutageMillis).summaryStatistics();

        assertThat(outageMillis.getMax()).isLessThan(5000);
        assertThat(outageMillis.getAverage()).isLessThan(2500);
    }

    private long measureOutageMillis(int round) {
        faults.isolateNode(2, CLIENT_HOST + 1, HOUR_NANOS);
        List.of(0, 1).forEach(node -> faults.restartNode(node, 0));
        Duration outage =
                measureTime(() -> assertThat(tryCreateKey("key-" + round)).isTrue());
        network.healNetwork();
        advanceTime(Duration.ofSeconds(3));
        awaitCondition(() -> nodes.stream().allMatch(node -> node.isUp() && !node.isComplete()));
        return outage.toMillis();
    }
}
