package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Databases move to their owner group although one of its two nodes drains. */
class DrainingGroupTest extends InProcessCluster {
    private static final List<String> DATABASE_NAMES =
            IntStream.range(0, 12).mapToObj(index -> "d" + index).toList();

    private InProcessNode owner;
    private InProcessNode target;

    @BeforeEach
    void drainOneNode() {
        owner = startNode("ingest-0");
        DATABASE_NAMES.forEach(owner.service::createDatabase);
        target = startNode("etl-0");
        startNode("etl-1").service.handOverDatabases();
    }

    @Test
    void movesEachDatabaseBeforeTheCommandReturns() {
        for (String name : DATABASE_NAMES) {
            owner.service.setOwnerGroup(name, "etl");
            assertThat(readLease(name).nodeId()).isEqualTo(target.nodeId);
        }
    }

    @Test
    void failsIfAllNodesOfTheGroupDrain() {
        target.service.handOverDatabases();

        assertFailsWith(SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> owner.service.setOwnerGroup("d0", "etl"));
    }

    @Test
    void reclaimsTheDatabasesOfTheDrainingNode() {
        catalog.updateTopology(
                topology -> topology.updateDatabases(_ -> true, database -> database.withPreferredGroup("etl")));

        waitUntil(() -> {
            target.advanceClock(Duration.ofMinutes(10));
            return DATABASE_NAMES.stream()
                    .allMatch(name -> readLease(name).nodeId().equals(target.nodeId));
        });
    }
}
