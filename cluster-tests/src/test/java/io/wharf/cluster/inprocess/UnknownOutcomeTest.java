package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.TransactionOutcome;
import io.wharf.commit.log.Messages;
import io.wharf.commit.node.CommitOptions;
import io.wharf.commit.proto.OwnerResponse;
import io.wharf.commit.proto.OwnerResponse.Status;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.StoreFullException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Lost and delayed requests and responses, between writer and owner and between owner and storage. */
class UnknownOutcomeTest extends InProcessCluster {
    private static final CommitOptions SHORT_TIMEOUTS =
            createOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofMillis(500), Duration.ofMillis(500));

    @Test
    void recognizesItsOwnWritesAfterTheirResponsesAreLost() {
        InProcessNode owner = startNode("ingest-0");
        owner.store.injectOnce(Operation.WRITE, "/manifests/", FaultyStore.LOSE_RESPONSE);
        // An SDK that retries silently turns a lost response into a failed precondition.
        owner.store.injectOnce(Operation.WRITE, "catalog/topology", request -> {
            var _ = request.get();
            return request.get();
        });
        CounterTable counters = owner.createCounters(DATABASE);
        owner.store.injectOnce(Operation.WRITE, "/manifests/", FaultyStore.LOSE_RESPONSE);
        counters.incrementCounter(1);

        assertThat(readLease(DATABASE).epoch()).isEqualTo(1);
        assertThat(readFromStorage(DATABASE)).isEqualTo(Map.of(1L, 1L));
    }

    @Test
    void repeatsAPutThatFailedWithoutWriting() {
        InProcessNode owner = startNode("ingest-0");
        CounterTable counters = owner.createCounters(DATABASE);
        owner.store.injectOnce(Operation.WRITE, "/manifests/", FaultyStore.LOSE_REQUEST);
        counters.incrementCounter(1);

        assertThat(readLease(DATABASE).epoch()).isEqualTo(1);
        assertThat(readFromStorage(DATABASE)).isEqualTo(Map.of(1L, 1L));
    }

    @Test
    void appliesACommitOnceWhenTheOwnersResponseIsLost() {
        startNode("ingest-0").createCounters(DATABASE);
        CounterTable counters = startNode("etl-0").openCounters(DATABASE);
        network.injectOnce("etl-0", call -> call.get().thenCompose(response -> FaultyNetwork.createLostConnection()));
        counters.incrementCounter(1);
        assertThat(readFromStorage(DATABASE)).isEqualTo(Map.of(1L, 1L));
    }

    @Test
    void refusesADelayedRequestAfterItsWriterHasRetried() {
        startNode("ingest-0").createCounters(DATABASE);
        CounterTable counters = startNode("etl-0").openCounters(DATABASE);
        AtomicReference<Supplier<CompletableFuture<ByteString>>> delayedCall = new AtomicReference<>();
        network.injectOnce("etl-0", call -> {
            delayedCall.set(call);
            return FaultyNetwork.createLostConnection();
        });
        counters.putCounter(1, 1);
        // With the row deleted again, no key conflict hides a second application.
        try (PinnedSnapshot snapshot = counters.acquireSnapshot()) {
            counters.commitWorkspace(CounterTable.stageDelete(snapshot, 1));
        }
        ByteString response = getResult(delayedCall.get().get());

        assertThat(Messages.parseMessage(OwnerResponse.parser(), response).getStatus())
                .isEqualTo(Status.EXPIRED);
        assertThat(readFromStorage(DATABASE)).isEmpty();
    }

    @Test
    void findsACommitThatTheOwnerMadeDurableJustBeforeItDied() {
        InProcessNode owner = startNode("ingest-0");
        owner.createCounters(DATABASE);
        CounterTable counters = startNode("etl-0").openCounters(DATABASE);
        Gate response = owner.store.pauseAfter(Operation.WRITE, "/manifests/");
        CompletableFuture<Long> commit = runInBackground(() -> counters.incrementCounter(1));
        response.awaitArrival();
        CompletableFuture<Boolean> kill = runInBackground(() -> {
            owner.killNode();
            return true;
        });
        getResult(commit);
        response.openGate();
        getResult(kill);
        assertThat(readFromStorage(DATABASE)).isEqualTo(Map.of(1L, 1L));
    }

    @Test
    void looksUpATransactionThatCommittedAfterItWasReportedUnknown() {
        setOptions(SHORT_TIMEOUTS);
        InProcessNode owner = startNode("ingest-0");
        owner.createCounters(DATABASE);
        CounterTable counters = startNode("etl-0").openCounters(DATABASE);
        Gate put = owner.store.pauseBefore(Operation.WRITE, "/manifests/");
        String transactionId = failWithUnknownOutcome(counters);
        assertThat(counters.database.findOutcome(transactionId)).isEqualTo(TransactionOutcome.UNKNOWN);
        assertFailsWith(SqlState.CANNOT_CONNECT_NOW, () -> counters.putCounter(2, 2));

        put.openGate();
        waitUntilAsserted(
                () -> assertThat(counters.database.findOutcome(transactionId)).isEqualTo(TransactionOutcome.COMMITTED));
        assertThat(readFromStorage(DATABASE)).isEqualTo(Map.of(1L, 1L));
    }

    @Test
    void looksUpATransactionThatAFenceEnded() {
        setOptions(SHORT_TIMEOUTS);
        InProcessNode owner = startNode("ingest-0");
        owner.createCounters(DATABASE);
        InProcessNode etl = startNode("etl-0");
        CounterTable counters = etl.openCounters(DATABASE);
        Gate put = owner.store.pauseBefore(Operation.WRITE, "/manifests/");
        String transactionId = failWithUnknownOutcome(counters);

        evictNode(owner, etl);
        waitUntil(() -> etl.ownsDatabase(counters));
        put.openGate();
        assertThat(counters.database.findOutcome(transactionId)).isEqualTo(TransactionOutcome.NOT_COMMITTED);
        assertFailsWith(SqlState.INVALID_TEXT_REPRESENTATION, () -> counters.database.findOutcome("12"));
        assertThat(readFromStorage(DATABASE)).isEmpty();
    }

    @Test
    void looksUpATransactionOnAnyNodeAfterTheLogIsTrimmed() {
        setOptions(SHORT_TIMEOUTS);
        InProcessNode owner = startNode("ingest-0");
        CounterTable atOwner = owner.createCounters(DATABASE);
        InProcessNode etl = startNode("etl-0");
        CounterTable atEtl = etl.openCounters(DATABASE);
        Gate put = owner.store.pauseBefore(Operation.WRITE, "/manifests/");
        String transactionId = failWithUnknownOutcome(atEtl);
        put.openGate();
        waitUntil(() -> !listKeys(openLog(atOwner).getOutcomePrefix()).isEmpty());
        etl.stopNode();
        trimLog(owner, atOwner, atOwner.putCounter(2, 2));
        assertThat(atOwner.database.findOutcome(transactionId)).isEqualTo(TransactionOutcome.COMMITTED);
    }

    @Test
    void refusesAWriteThatWaitedForASilentOwnersSuccessor() {
        setOptions(createOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofMillis(500), TIMEOUT));
        InProcessNode owner = startNode("ingest-0");
        owner.createCounters(DATABASE);
        InProcessNode etl = startNode("etl-0");
        CounterTable counters = etl.openCounters(DATABASE);
        Gate put = owner.store.pauseBefore(Operation.WRITE, "/manifests/");
        CompletableFuture<Long> commit = runInBackground(() -> counters.putCounter(1, 1));
        put.awaitArrival();
        evictNode(owner, etl);
        assertFailsWith(SqlState.CANNOT_CONNECT_NOW, () -> getResult(commit));
        put.openGate();
        assertThat(readFromStorage(DATABASE)).isEmpty();
    }

    @Test
    void ownerWithoutStorageLearnsFromItsSuccessorThatItsPutSucceeded() {
        assertThat(getResult(commitWhileLosingStorage(FaultyStore.LOSE_RESPONSE)))
                .isPositive();
        assertThat(readFromStorage(DATABASE)).isEqualTo(Map.of(1L, 1L));
    }

    @Test
    void ownerWithoutStorageLearnsFromItsSuccessorThatItsPutFailed() {
        CompletableFuture<Long> commit = commitWhileLosingStorage(FaultyStore.LOSE_REQUEST);
        assertFailsWith(SqlState.CANNOT_CONNECT_NOW, () -> getResult(commit));
        assertThat(readFromStorage(DATABASE)).isEmpty();
    }

    @Test
    void isolatedOwnerReportsAnUnknownOutcomeBeforeTheResolutionTimeout() {
        network.isolateNode("ingest-0");
        CompletableFuture<Long> commit = commitWhileLosingStorage(FaultyStore.LOSE_REQUEST);
        assertFailsWith(SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> getResult(commit));
    }

    /** Starts a commit on the owner, whose put meets {@code fault} and whose later storage requests all fail. */
    private CompletableFuture<Long> commitWhileLosingStorage(FaultyStore.Fault fault) {
        setOptions(createOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofSeconds(1), Duration.ofHours(1)));
        InProcessNode etl = startNode("etl-0");
        InProcessNode owner = startNode("ingest-0");
        CounterTable counters = owner.createCounters(DATABASE);
        owner.store.injectOnce(Operation.WRITE, "/manifests/", request -> {
            try {
                return fault.interceptRequest(request);
            } finally {
                owner.store.injectEverywhere(FaultyStore.LOSE_REQUEST);
                catalog.updateTopology(topology -> topology.evictNode(owner.service.getNode(), etl.service.getNode()));
            }
        });
        return runInBackground(() -> counters.putCounter(1, 1));
    }

    @Test
    void deposedOwnerDoesNotJudgeChangesFromItsSuccessorsState() {
        InProcessNode owner = startNode("ingest-0");
        owner.createCounters(DATABASE).putCounter(1, 1);
        InProcessNode etl = startNode("etl-0");
        CounterTable atEtl = etl.openCounters(DATABASE);
        InProcessNode dev = startNode("dev-0");
        CounterTable atDev = dev.openCounters(DATABASE);
        owner.store.injectAlways(Operation.READ, "catalog/topology", FaultyStore.LOSE_REQUEST);
        dev.store.injectAlways(Operation.READ, "catalog/topology", FaultyStore.LOSE_REQUEST);
        evictNode(owner, etl);
        waitUntil(() -> etl.ownsDatabase(atEtl));
        atEtl.putCounter(1, 2);
        assertThat(atDev.readCounters()).isEqualTo(Map.of(1L, 2L));
        assertFailsWith(SqlState.CANNOT_CONNECT_NOW, () -> atDev.putCounter(1, 3));
        dev.store.clearFaults();
        waitUntilAsserted(() -> atDev.putCounter(1, 3));
        assertThat(readFromStorage(DATABASE)).isEqualTo(Map.of(1L, 3L));
    }

    @Test
    void refusesACommitForWhichStorageHasNoSpaceAndKeepsTheLease() {
        InProcessNode owner = startNode("ingest-0");
        CounterTable counters = owner.createCounters(DATABASE);
        owner.store.injectOnce(Operation.WRITE, "/manifests/", request -> {
            throw new StoreFullException("injected");
        });
        assertFailsWith(SqlState.DISK_FULL, () -> counters.putCounter(1, 1));
        waitUntilAsserted(() -> counters.putCounter(2, 2));
        assertThat(readLease(DATABASE).epoch()).isEqualTo(1);
        assertThat(readFromStorage(DATABASE)).isEqualTo(Map.of(2L, 2L));
    }

    @Test
    void acknowledgesACommitThatFullStorageRefusedAndStillApplied() {
        InProcessNode owner = startNode("ingest-0");
        CounterTable counters = owner.createCounters(DATABASE);
        owner.store.injectOnce(Operation.WRITE, "/manifests/", request -> {
            var _ = request.get();
            throw new StoreFullException("injected");
        });
        counters.putCounter(1, 1);
        assertThat(readFromStorage(DATABASE)).isEqualTo(Map.of(1L, 1L));
    }

    private static String failWithUnknownOutcome(CounterTable counters) {
        WharfException failure = catchThrowableOfType(WharfException.class, () -> counters.putCounter(1, 1));
        assertThat(failure.getSqlState()).isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
        return failure.getDetail().substring("transaction_id=".length());
    }
}
