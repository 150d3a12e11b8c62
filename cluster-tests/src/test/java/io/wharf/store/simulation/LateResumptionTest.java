package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.wharf.cluster.harness.KnownIssue;
import org.junit.jupiter.api.Test;

class LateResumptionTest {
    /** In this history, two nodes restart as the third fails, and their pairings fence each other twice. */
    @Test
    @KnownIssue(failurePattern = "the store serves within PT5S")
    void resumesWithinFiveSecondsAfterCollidingPairings() {
        assertThatCode(() -> StoreSimulationTest.runSeed(91_044_153, PlantedBug.NONE, false))
                .doesNotThrowAnyException();
    }
}
