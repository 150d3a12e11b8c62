package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import org.junit.jupiter.api.Test;

class RedirectedHandoverTest {
    /** In this history, a silent target returns just after its move is redirected, and another disk then fails. */
    @Test
    @KnownIssue(failurePattern = "all nodes are up and the shards are balanced")
    void recoversAfterARedirectedMoveAndOneBadDisk() {
        StoreSimulation simulation = new StoreSimulation(22_112, PlantedBug.NONE, true, true);
        simulation.enableAutomaticPlacement();

        assertThat(simulation.runSimulation().operationCount()).isPositive();
    }
}
