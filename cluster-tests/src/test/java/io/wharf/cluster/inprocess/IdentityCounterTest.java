package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.Database;
import io.wharf.store.StoreUnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The counters of identity columns while storage requests pause and fail. */
class IdentityCounterTest extends InProcessCluster {
    private static final long COUNTER_ID = 1;
    private static final String COUNTER_KEY = "/counters/";

    private InProcessNode faultyNode;
    private Database atFaultyNode;
    private Database atOtherNode;

    @BeforeEach
    void startNodes() {
        atOtherNode = startNode("ingest-0").createCounters(DATABASE).database;
        faultyNode = startNode("etl-0");
        atFaultyNode = faultyNode.openCounters(DATABASE).database;
    }

    @Test
    void yieldsDistinctNumbersAfterAPauseBeforeTheWrite() {
        checkNumbersAreDistinct(faultyNode.store.pauseBefore(Operation.WRITE, COUNTER_KEY));
    }

    @Test
    void yieldsDistinctNumbersAfterAPauseAfterTheWrite() {
        checkNumbersAreDistinct(faultyNode.store.pauseAfter(Operation.WRITE, COUNTER_KEY));
    }

    @Test
    void failsWaitingCallersTogetherWithTheReservation() {
        Gate read = faultyNode.store.pauseAfter(Operation.READ, COUNTER_KEY);
        faultyNode.store.injectOnce(Operation.WRITE, COUNTER_KEY, FaultyStore.LOSE_RESPONSE);
        CompletableFuture<Long> first = runInBackground(() -> atFaultyNode.takeCounterNumber(COUNTER_ID));
        read.awaitArrival();
        FutureTask<Long> second = new FutureTask<>(() -> atFaultyNode.takeCounterNumber(COUNTER_ID));
        Thread secondThread = Thread.ofPlatform().start(second);
        waitUntil(() -> secondThread.getState() == Thread.State.BLOCKED);
        read.openGate();

        assertThatThrownBy(() -> getResult(first)).isInstanceOf(StoreUnavailableException.class);
        assertThatThrownBy(second::get).hasCauseInstanceOf(StoreUnavailableException.class);
        assertThat(takeNumbers(atFaultyNode)).doesNotContainAnyElementsOf(takeNumbers(atOtherNode));
    }

    private void checkNumbersAreDistinct(Gate pause) {
        CompletableFuture<List<Long>> delayedNumbers = runInBackground(() -> takeNumbers(atFaultyNode));
        pause.awaitArrival();
        List<Long> numbers = new ArrayList<>(takeNumbers(atOtherNode));
        pause.openGate();
        numbers.addAll(getResult(delayedNumbers));
        assertThat(numbers).doesNotHaveDuplicates();
    }

    private static List<Long> takeNumbers(Database database) {
        return LongStream.range(0, 100)
                .mapToObj(_ -> database.takeCounterNumber(COUNTER_ID))
                .toList();
    }
}
