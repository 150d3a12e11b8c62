package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.Database;
import io.wharf.commit.TransactionOutcome;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutcomeLookupTest extends InProcessCluster {
    private InProcessNode owner;
    private CounterTable atOwner;
    private InProcessNode writer;
    private CounterTable atWriter;

    @BeforeEach
    void startNodes() {
        setOptions(
                createOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofSeconds(1), Duration.ofMillis(500)));
        owner = startNode("ingest-0");
        atOwner = owner.createCounters(DATABASE);
        writer = startNode("etl-0");
        atWriter = writer.openCounters(DATABASE);
    }

    @Test
    void findsTheCommitOfAnotherDatabase() {
        Database other = owner.createCounters("other").database;
        Gate put = owner.store.pauseBefore(Operation.WRITE, "/manifests/");
        String transactionId = failWithUnknownOutcome();
        put.openGate();

        waitUntil(() -> other.findOutcome(transactionId) != TransactionOutcome.UNKNOWN);
        assertThat(other.findOutcome(transactionId)).isEqualTo(TransactionOutcome.COMMITTED);
        String unqualifiedId = transactionId.replaceFirst("@.*", "");
        assertThat(other.findOutcome(unqualifiedId)).isEqualTo(TransactionOutcome.UNKNOWN);
        assertThat(atOwner.database.findOutcome(unqualifiedId)).isEqualTo(TransactionOutcome.COMMITTED);
    }

    @Test
    void decidesATransactionAfterAPartitionThatOutlastsTheLog() {
        network.injectOnce("etl-0", _ -> {
            network.isolateNode("etl-0");
            return FaultyNetwork.createLostConnection();
        });
        String transactionId = failWithUnknownOutcome();
        long version = atOwner.putCounter(2, 2);
        AtomicInteger rootReadCount = new AtomicInteger();
        writer.store.injectAlways(Operation.READ, "/root", request -> {
            rootReadCount.incrementAndGet();
            return request.get();
        });
        waitUntil(() -> rootReadCount.get() > 5);
        trimLog(owner, atOwner, version);

        network.restoreLinks();

        waitUntil(() -> atOwner.database.findOutcome(transactionId) == TransactionOutcome.NOT_COMMITTED);
    }

    @Test
    void storesTheOutcomeThroughTheOnlyReachableWatcher() {
        List.of("ingest-1", "dev-0").forEach(this::startNode);
        network.cutLink("etl-0", "ingest-1");
        waitUntil(() -> writer.service.getTopology().getUpNodes().size() == 4);
        network.injectOnce("etl-0", _ -> {
            network.cutLink("etl-0", "ingest-0");
            return FaultyNetwork.createLostConnection();
        });

        var _ = failWithUnknownOutcome();

        waitUntil(() -> listKeys(openLog(atOwner).getOutcomePrefix()).size() == 1);
    }

    @Test
    void acknowledgesACommitFromTheLogWhileItsOwnerIsUnreachable() {
        setOptions(
                createOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofSeconds(2), Duration.ofMinutes(1)));
        CounterTable counters = startNode("dev-0").openCounters(DATABASE);
        network.injectOnce("dev-0", call -> {
            network.isolateNode("dev-0");
            return call.get().thenCompose(_ -> FaultyNetwork.createLostConnection());
        });

        CompletableFuture<Long> commit = runInBackground(() -> counters.putCounter(1, 1));

        waitUntil(commit::isDone);
        assertThat(getResult(commit)).isEqualTo(atOwner.readVersion());
    }

    @Test
    void keepsTheOutcomeThatALookupHasFound() {
        Gate put = owner.store.pauseBefore(Operation.WRITE, "/manifests/");
        String transactionId = failWithUnknownOutcome();
        writer.killNode();
        put.openGate();
        waitUntil(() -> atOwner.database.findOutcome(transactionId) == TransactionOutcome.COMMITTED);

        trimLog(owner, atOwner, atOwner.putCounter(2, 2));

        assertThat(atOwner.database.findOutcome(transactionId)).isEqualTo(TransactionOutcome.COMMITTED);
    }

    private String failWithUnknownOutcome() {
        WharfException failure = catchThrowableOfType(WharfException.class, () -> atWriter.putCounter(1, 1));
        assertThat(failure.getSqlState()).isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
        return failure.getDetail().substring("transaction_id=".length());
    }
}
