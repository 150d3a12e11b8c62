package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.common.SqlState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change whose outcome its node does not know cannot apply after the changes that relied on its absence or its end. */
class UndecidedChangeTest extends InProcessCluster {
    @BeforeEach
    void createAdministrator() {
        catalog.putRole(new Role("admin", true, ScramVerifier.createFromPassword("secret")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ingest-0", "etl-0"})
    void delayedCommitFailsOnceItsLockHasAnotherHolder(String nextHolderId) {
        setOptions(
                createOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofSeconds(4), Duration.ofSeconds(4)));
        InProcessNode owner = startNode("ingest-0");
        owner.createCounters(DATABASE);
        InProcessNode holder = startNode("etl-0");
        try (InProcessEngine ownerEngine = new InProcessEngine(owner);
                InProcessEngine holderEngine = new InProcessEngine(holder)) {
            holderEngine.executeString(DATABASE, "CREATE TABLE jobs (id int)");
            CompletableFuture<Supplier<CompletableFuture<ByteString>>> delayedCommit = new CompletableFuture<>();
            network.injectOnce(holder.nodeId, call -> {
                network.cutLink(holder.nodeId, owner.nodeId);
                delayedCommit.complete(call);
                return FaultyNetwork.createLostConnection();
            });
            assertFailsWith(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    () -> holderEngine.executeString(DATABASE, "BEGIN; LOCK jobs; CREATE SCHEMA first; COMMIT"));
            InProcessEngine nextHolderEngine = ownerEngine;
            if (nextHolderId.equals(holder.nodeId)) {
                network.restoreLinks();
                nextHolderEngine = holderEngine;
            }

            nextHolderEngine.executeString(DATABASE, "BEGIN; LOCK jobs; COMMIT");
            var _ = getResult(delayedCommit.join().get());

            assertFailsWith(
                    SqlState.INVALID_SCHEMA_NAME, () -> ownerEngine.executeString(DATABASE, "DROP SCHEMA first"));
        }
    }

    @Test
    void roleChangeIsNotRepeatedAfterItsIdHasLeftThePolicy() {
        InProcessNode owner = startNode("ingest-0");
        owner.createCounters(DATABASE);
        InProcessNode other = startNode("etl-0");
        try (InProcessEngine ownerEngine = new InProcessEngine(owner);
                InProcessEngine otherEngine = new InProcessEngine(other)) {
            ownerEngine.executeString(DATABASE, "CREATE ROLE analyst");
            other.store.injectOnce(Operation.WRITE, "catalog/access", request -> {
                var _ = request.get();
                ownerEngine.executeString(DATABASE, "ALTER ROLE analyst NOSUPERUSER");
                for (int index = 0; index < 70; index++) {
                    ownerEngine.executeString(DATABASE, "CREATE ROLE role_" + index);
                }
                return Optional.empty();
            });

            assertFailsWith(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    () -> otherEngine.executeString(DATABASE, "ALTER ROLE analyst SUPERUSER"));

            assertThat(catalog.readAccessPolicy().roles().get("analyst").superuser())
                    .isFalse();
        }
    }
}
