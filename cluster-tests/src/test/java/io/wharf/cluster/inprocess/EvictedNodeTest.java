package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.commit.Generators;
import io.wharf.common.SqlState;
import io.wharf.data.Generator;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node that does not know of its eviction can use neither its locks nor its reserved sequence values. */
class EvictedNodeTest extends InProcessCluster {
    @Test
    void commitInFlightFailsOnceItsLockHasAnotherHolder() {
        InProcessNode owner = startNode("ingest-0");
        owner.createCounters(DATABASE);
        catalog.putRole(new Role("admin", true, ScramVerifier.createFromPassword("secret")));
        InProcessNode evicted = startNode("etl-0");
        try (InProcessEngine ownerEngine = new InProcessEngine(owner);
                InProcessEngine evictedEngine = new InProcessEngine(evicted)) {
            evictedEngine.executeString(DATABASE, "CREATE TABLE jobs (id int)");
            Gate gate = new Gate();
            network.injectOnce(evicted.nodeId, call -> {
                gate.passGate();
                return call.get();
            });
            CompletableFuture<Boolean> commit = runInBackground(() -> {
                evictedEngine.executeString(DATABASE, "BEGIN; LOCK jobs; CREATE SCHEMA first; COMMIT");
                return true;
            });
            gate.awaitArrival();
            evictNode(evicted, owner);
            ownerEngine.executeString(DATABASE, "BEGIN; LOCK jobs; CREATE SCHEMA second; COMMIT");
            gate.openGate();
            assertFailsWith(SqlState.ADMIN_SHUTDOWN, () -> getResult(commit));
        }
    }

    @Test
    void reservedValuesExpireBeforeSetvalReturns() {
        Generator generator = new Generator(7, 1, 1, 1, Long.MAX_VALUE, "ids");
        InProcessNode owner = startNode("ingest-0");
        Generators atOwner = owner.createCounters(DATABASE).database.getGenerators();
        InProcessNode evicted = startNode("etl-0");
        Generators atEvicted = evicted.openCounters(DATABASE).database.getGenerators();
        assertThat(atEvicted.takeValue(generator)).isEqualTo(1);
        pauseNode(evicted);
        evictNode(evicted, owner);
        atOwner.setState(generator, new Generator.State(1000, true));
        resumeNode(evicted);
        assertThat(atEvicted.takeValue(generator)).isEqualTo(1001);
    }
}
