package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.proto.RevokedUploads;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.store.StoreFullException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Collection continues beside a failing database, with slow deletes, and with more garbage than it remembers. */
class CollectionProgressTest extends InProcessCluster {
    @Test
    void aFailedListingOfAnIdleDatabaseDoesNotEndTheRound() {
        InProcessNode node = startNode("ingest-0");
        CounterTable idle = node.createCounters("idle");
        CounterTable busy = node.createCounters(DATABASE);
        GarbageCollector collector = new GarbageCollector(node.service, Duration.ZERO);
        settleDatabase(collector, idle);
        long version = busy.putCounter(1, 1);
        node.store.injectAlways(Operation.LIST, openLog(idle).getDataPrefix(), FaultyStore.LOSE_REQUEST);
        node.advanceClock(Duration.ofSeconds(10));

        waitUntil(() -> {
            collector.collectGarbage();
            return openLog(busy).readRoot().trimmedVersion() >= version;
        });
    }

    @Test
    void deletesTheLateUploadsOfAnOlderSnapshotInAnIdleDatabase() {
        InProcessNode node = startNode("ingest-0");
        CounterTable table = node.createCounters(DATABASE);
        GarbageCollector collector = new GarbageCollector(node.service, Duration.ZERO);
        try (PinnedSnapshot snapshot = table.acquireSnapshot()) {
            table.putCounter(-1, 1);
            settleDatabase(collector, table);
            var _ = CounterTable.stageRange(snapshot, 0, CounterTable.BULK_ROW_COUNT, 1);
        }
        assertThat(listKeys(openLog(table).getDataPrefix())).isNotEmpty();
        node.advanceClock(Duration.ofSeconds(10));

        waitUntil(() -> {
            collector.collectGarbage();
            return listKeys(openLog(table).getDataPrefix()).isEmpty();
        });
    }

    @Test
    void trimsSeveralLogsAtOnceAfterASlowRound() {
        InProcessNode node = startNode("ingest-0");
        List<CounterTable> tables = List.of(node.createCounters("first"), node.createCounters("second"));
        GarbageCollector collector = new GarbageCollector(node.service, Duration.ZERO);
        commitAndCheckpoint(node, tables);
        node.store.injectOnce(Operation.DELETE, "/manifests/", request -> {
            node.advanceClock(Duration.ofSeconds(20));
            return request.get();
        });
        collector.collectGarbage();
        commitAndCheckpoint(node, tables);
        List<Gate> deletes = tables.stream()
                .map(table ->
                        node.store.pauseBefore(Operation.DELETE, openLog(table).getEntryPrefix()))
                .toList();

        CompletableFuture<Boolean> round = runInBackground(() -> {
            collector.collectGarbage();
            return true;
        });

        deletes.forEach(Gate::awaitArrival);
        node.store.openGates();
        getResult(round);
        assertThat(tables).allMatch(table -> openLog(table).readRoot().trimmedVersion() == table.readVersion());
    }

    @Test
    void deletesMoreObjectsThanItRemembersWithinOneHistoryRetention() {
        InProcessNode node = startNode("ingest-0");
        CounterTable table = node.createCounters(DATABASE);
        table.database.getHistory().setRetention(Duration.ofMinutes(5));
        String dataPrefix = openLog(table).getDataPrefix();
        for (int index = 0; index < 2500; index++) {
            store.putObject(dataPrefix + ManifestLog.formatVersion(1) + "-" + index, ByteString.EMPTY);
        }
        table.putRange(0, CounterTable.BULK_ROW_COUNT, 1);
        int liveCount = listKeys(dataPrefix).size() - 2500;
        var _ = table.database.revokeUploads(
                RevokedUploads.newBuilder().setHorizonVersion(2).build());
        commitAndCheckpoint(node, List.of(table));
        GarbageCollector collector = new GarbageCollector(node.service, Duration.ZERO, 200);
        IntStream.range(0, 3).forEach(_ -> collector.collectGarbage());
        node.advanceClock(Duration.ofMinutes(6));

        waitUntil(() -> {
            int previousCount = listKeys(dataPrefix).size();
            collector.collectGarbage();
            assertThat(previousCount - listKeys(dataPrefix).size())
                    .as("the keys that one round held")
                    .isLessThanOrEqualTo(200);
            return listKeys(dataPrefix).size() == liveCount;
        });
        assertThat(readFromStorage(DATABASE)).hasSize(CounterTable.BULK_ROW_COUNT);
    }

    @Test
    void aCheckpointThatFullStorageRefusesDeletesItsChunks() {
        InProcessNode node = startNode("ingest-0");
        CounterTable table = node.createCounters(DATABASE);
        CountDownLatch refusal = new CountDownLatch(1);
        node.store.injectAlways(Operation.WRITE, ".chunk", request -> {
            var _ = request.get();
            refusal.countDown();
            throw new StoreFullException("injected");
        });

        table.putCounter(1, 1);

        waitUntil(() -> refusal.getCount() == 0
                && listKeys(openLog(table).getCheckpointPrefix()).stream().noneMatch(key -> key.endsWith(".chunk")));
    }

    private void commitAndCheckpoint(InProcessNode node, List<CounterTable> tables) {
        for (CounterTable table : tables) {
            long version = table.incrementCounter(1);
            waitUntil(() -> openLog(table).readRoot().checkpointVersion() >= version
                    && catalog.findHeartbeat(node.nodeId)
                                    .orElseThrow()
                                    .ownedVersions()
                                    .getOrDefault(table.database.getId(), 0L)
                            >= version);
        }
    }

    private void settleDatabase(GarbageCollector collector, CounterTable table) {
        waitUntil(() -> {
            collector.collectGarbage();
            return openLog(table).readRoot().trimmedVersion() >= table.readVersion();
        });
        // These rounds delete the superseded checkpoints.
        IntStream.range(0, 3).forEach(_ -> collector.collectGarbage());
    }
}
