package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.common.WharfException;
import io.wharf.maintenance.collection.GarbageCollector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Owners and candidates that pause at the worst step and wake after the log has moved on and been trimmed. */
class FencingTest extends InProcessCluster {
    private InProcessNode first;
    private InProcessNode second;
    private InProcessNode third;
    private CounterTable atFirst;
    private CounterTable atThird;

    @BeforeEach
    void startNodes() {
        first = startNode("ingest-0");
        second = startNode("etl-0");
        third = startNode("dev-0");
        atFirst = first.createCounters(DATABASE);
        atThird = third.openCounters(DATABASE);
    }

    @Test
    void ownerThatWakesAfterATakeoverAndATrimAcknowledgesNothingThatIsLost() {
        Gate put = first.store.pauseBefore(Operation.WRITE, "/manifests/");
        CompletableFuture<Long> pausedCommit = runInBackground(() -> atFirst.putCounter(1, 1));
        put.awaitArrival();
        pauseNode(first);
        takeOverAtThirdAndTrim(first);

        resumeNode(first);
        boolean acknowledged = getResult(pausedCommit.handle((version, failure) -> failure == null));
        assertThat(readFromStorage(DATABASE)).isEqualTo(acknowledged ? Map.of(1L, 1L, 2L, 2L) : Map.of(2L, 2L));
    }

    @Test
    void candidateThatRefillsATrimmedSlotDoesNotBecomeOwner() {
        // The old owner wins the slot, so it holds an ordinary entry, which is then trimmed.
        first.store.injectAlways(Operation.READ, "catalog/topology", FaultyStore.LOSE_REQUEST);
        Gate fence = second.store.pauseBefore(Operation.WRITE, "/manifests/");
        evictNode(first, second);
        fence.awaitArrival();
        pauseNode(second);
        long contestedVersion = atFirst.putCounter(1, 1);
        takeOverAtThirdAndTrim(second);
        assertThat(openLog(atThird).readEntry(contestedVersion)).isEmpty();

        second.store.injectAlways(Operation.READ, "catalog/topology", FaultyStore.LOSE_REQUEST);
        second.store.injectEverywhere(Supplier::get);
        second.store.openGates();
        waitUntil(() -> openLog(atThird).readEntry(contestedVersion).isPresent());

        assertThat(atFirst.readCounters())
                .as("a reader whose next slot was refilled")
                .isEqualTo(Map.of(1L, 1L, 2L, 2L));
        assertThat(second.service
                        .getDatabase(readRecord())
                        .acquireSnapshot(0, true)
                        .getHead()
                        .epoch())
                .isEqualTo(3);
        assertThat(second.ownsDatabase(atThird)).isFalse();
    }

    @Test
    void candidateThatPausesAfterItsFenceCommitsNothing() {
        Gate fence = second.store.pauseAfter(Operation.WRITE, "/manifests/");
        evictNode(first, second);
        fence.awaitArrival();
        pauseNode(second);
        takeOverAtThirdAndTrim(second);

        resumeNode(second);
        second.openCounters(DATABASE).putCounter(3, 3);
        assertThat(second.ownsDatabase(atThird)).isFalse();
        assertThat(readFromStorage(DATABASE)).isEqualTo(Map.of(2L, 2L, 3L, 3L));
    }

    @Test
    void candidateThatPausesDuringReplayCommitsNothing() {
        atFirst.putCounter(1, 1);
        Gate replay = second.store.pauseAfter(Operation.READ, "/root");
        evictNode(first, second);
        replay.awaitArrival();
        pauseNode(second);
        takeOverAtThirdAndTrim(second);

        resumeNode(second);
        assertThat(second.openCounters(DATABASE).readCounters()).isEqualTo(Map.of(1L, 1L, 2L, 2L));
        assertThat(second.ownsDatabase(atThird)).isFalse();
    }

    @Test
    void pausedOwnerOfADroppedAndRecreatedDatabaseCommitsNothing() {
        Gate put = first.store.pauseBefore(Operation.WRITE, "/manifests/");
        CompletableFuture<Long> pausedCommit = runInBackground(() -> atFirst.putCounter(1, 1));
        put.awaitArrival();
        pauseNode(first);
        third.service.dropDatabase(DATABASE);
        third.createCounters(DATABASE);
        GarbageCollector collector = new GarbageCollector(third.service, Duration.ZERO);
        waitUntil(() -> {
            collector.collectGarbage();
            third.advanceClock(GarbageCollector.PIN_TIMEOUT.dividedBy(4));
            return openLog(atFirst).readRoot().dropped();
        });
        List<String> remainingEntries = listKeys(openLog(atFirst).getEntryPrefix());

        resumeNode(first);
        assertThatThrownBy(() -> getResult(pausedCommit)).isInstanceOf(WharfException.class);
        assertThat(listKeys(openLog(atFirst).getEntryPrefix())).hasSize(2).isEqualTo(remainingEntries);
        assertThat(readFromStorage(DATABASE)).isEmpty();
    }

    private DatabaseRecord readRecord() {
        return catalog.readTopology().findDatabase(DATABASE).orElseThrow();
    }

    private void takeOverAtThirdAndTrim(InProcessNode leaseHolder) {
        evictNode(leaseHolder, third);
        waitUntil(() -> third.ownsDatabase(atThird));
        trimLog(third, atThird, atThird.putCounter(2, 2));
    }
}
