package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.table.write.Workspace;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group of four readers, which follow one database through a relay. */
class RelayTest extends InProcessCluster {
    private static final int READER_COUNT = 4;

    private final Map<InProcessNode, CounterTable> readers = new LinkedHashMap<>();
    private InProcessNode owner;
    private CounterTable writer;
    private InProcessNode relay;
    private List<InProcessNode> subscribers;

    @BeforeEach
    void startGroup() {
        setOptions(createOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofSeconds(2), TIMEOUT));
        owner = startNode("ingest-0");
        writer = owner.createCounters(DATABASE);
        List<InProcessNode> nodes = IntStream.range(0, READER_COUNT)
                .mapToObj(index -> startNode("dashboards-" + index))
                .toList();
        nodes.forEach(node -> readers.put(node, node.openCounters(DATABASE)));
        awaitOneOwnerSubscriber();
        relay = nodes.stream()
                .filter(node -> node.service.countRelaySubscribers() > 0)
                .findAny()
                .orElseThrow();
        subscribers = nodes.stream().filter(node -> !node.equals(relay)).toList();
    }

    @Test
    void forwardsEachVersionWithoutAStorageRead() {
        for (InProcessNode node : subscribers) {
            node.store.injectAlways(Operation.READ, "/manifests/", FaultyStore.LOSE_REQUEST);
            network.cutLink(owner.nodeId, node.nodeId);
        }

        for (long value = 0; value < 20; value++) {
            long version = writer.putCounter(1, value);
            subscribers.forEach(node ->
                    waitUntilAsserted(() -> assertThat(readVersion(node)).isEqualTo(version)));
        }
    }

    @Test
    void confirmsTheHeadForItsSubscribers() {
        AtomicInteger probeCount = new AtomicInteger();
        subscribers.forEach(node -> node.store.injectAlways(Operation.READ, "/manifests/", request -> {
            probeCount.incrementAndGet();
            return request.get();
        }));

        // On a busy machine a check may time out and go to storage, so the first round without that counts.
        waitUntil(() -> {
            probeCount.set(0);
            advanceClocks(Duration.ofSeconds(6));
            subscribers.forEach(this::readVersion);
            return probeCount.get() == 0;
        });
    }

    @Test
    void neverConfirmsAHeadThatMissedAPush() {
        network.isolateNode(owner.nodeId);
        long version = writer.putCounter(1, 1);

        advanceClocks(Duration.ofSeconds(3));

        subscribers.forEach(node -> assertThat(readVersion(node)).isEqualTo(version));
    }

    @Test
    void countsARelayedConfirmationFromWhenTheRelayReadStorage() {
        network.isolateNode(owner.nodeId);
        advanceClocks(Duration.ofSeconds(3));
        readers.get(relay).readCounters();
        long version = writer.putCounter(1, 1);
        advanceClocks(Duration.ofMillis(700));
        subscribers.forEach(this::readVersion);

        advanceClocks(Duration.ofMillis(2300));

        subscribers.forEach(node -> assertThat(readVersion(node)).isEqualTo(version));
    }

    @Test
    void subscribersBypassAPausedRelayAndReturnToIt() {
        pauseNode(relay);
        long version = writer.putCounter(1, 1);
        advanceClocks(Duration.ofSeconds(3));

        subscribers.forEach(node -> assertThat(readVersion(node)).isEqualTo(version));
        waitUntil(() -> owner.service.countOwnerSubscribers() == READER_COUNT);

        resumeNode(relay);
        advanceClocks(Duration.ofSeconds(5));
        awaitOneOwnerSubscriber();
    }

    @Test
    void anotherNodeReplacesADeadRelay() {
        relay.killNode();
        readers.remove(relay);
        evictNode(relay, owner);

        awaitOneOwnerSubscriber();
        long version = writer.putCounter(1, 1);
        subscribers.forEach(node -> waitUntil(() -> readVersion(node) == version));
    }

    @Test
    void writerWaitsUntilTheSubscribersHavePrefetched() {
        Set<String> prefetchedNodeIds = ConcurrentHashMap.newKeySet();
        readers.keySet()
                .forEach(node -> node.service.setPrefetchListener((_, _) -> prefetchedNodeIds.add(node.nodeId)));

        writer.putRange(0, CounterTable.BULK_ROW_COUNT, 1);

        assertThat(prefetchedNodeIds).hasSize(READER_COUNT);
    }

    @Test
    void decidesTheCommitOfASubscriberWhoseHeadIsBelowTheFloor() {
        network.cutLink(owner.nodeId, relay.nodeId);
        InProcessNode subscriber = subscribers.getFirst();
        CounterTable atSubscriber = readers.get(subscriber);
        try (PinnedSnapshot snapshot = atSubscriber.acquireSnapshot()) {
            Workspace workspace = CounterTable.stageRange(snapshot, 100, 1, 1);
            subscriber.store.injectAlways(Operation.READ, "/manifests/", FaultyStore.LOSE_REQUEST);
            writer.putCounter(1, 1);
            trimLog(owner, writer, writer.putCounter(1, 2));
            subscriber.store.clearFaults();
            advanceClocks(Duration.ofSeconds(3));
            network.injectOnce(
                    subscriber.nodeId, call -> call.get().thenCompose(_ -> FaultyNetwork.createLostConnection()));

            atSubscriber.commitWorkspace(workspace);
        }

        try (PinnedSnapshot snapshot = writer.database.acquireSnapshot(0, true)) {
            assertThat(writer.readCounters(snapshot)).containsEntry(100L, 1L);
        }
    }

    private void awaitOneOwnerSubscriber() {
        waitUntil(() -> owner.service.countOwnerSubscribers() == 1
                && readers.keySet().stream()
                                .mapToInt(node -> node.service.countRelaySubscribers())
                                .sum()
                        == readers.size() - 1);
    }

    private void advanceClocks(Duration duration) {
        readers.keySet().forEach(node -> node.advanceClock(duration));
    }

    @CanIgnoreReturnValue
    private long readVersion(InProcessNode node) {
        return readers.get(node).readVersion();
    }
}
