package io.wharf.maintenance.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.NodeAddress;
import io.wharf.commit.log.ManifestLog;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class ClusterCutTest {
    private static final String DATABASE_ID = "id";
    private static final Duration REQUEST_LATENCY = Duration.ofMillis(100);
    private static final int COMMITS_PER_POLICY_CHANGE = 5;

    private final ObjectStore store = new InMemoryObjectStore();
    private final Catalog catalog = new Catalog(store);
    private final ManifestLog log = new ManifestLog(store, DATABASE_ID);
    private long lastVersion;

    @Test
    void readsAConsistentCutIfThePolicyChangesEveryFiveRoundTrips() {
        catalog.updateTopology(
                topology -> topology.registerNode(new NodeAddress("ingest-0", "ingest", "127.0.0.1", 0, 0)));
        catalog.updateTopology(topology -> topology.createDatabase(
                DATABASE_ID, "wharf", topology.getUpNodes().getFirst()));
        long initialVersion = 100;
        long startNanos = System.nanoTime();
        ObjectStore slowStore = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            Thread.sleep(REQUEST_LATENCY);
            advanceLog(initialVersion + (System.nanoTime() - startNanos) / REQUEST_LATENCY.toNanos());
            return method.invoke(store, arguments);
        });

        ClusterCut cut = ClusterCut.readCut(slowStore, new Catalog(slowStore), Map.of(DATABASE_ID, 90L, "dropped", 0L));

        long policyVersion = Long.parseLong(cut.policy().recentChangeIds().getFirst());
        assertThat(policyVersion).isGreaterThanOrEqualTo(initialVersion);
        assertThat(cut.databasesById().values())
                .singleElement()
                .satisfies(database -> assertThat(database.version())
                        .isBetween(policyVersion, policyVersion + COMMITS_PER_POLICY_CHANGE));
    }

    @Test
    @Tag("slow")
    void readsACutIfThePolicyChangesWithoutAPause() {
        ObjectStore slowStore = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            Thread.sleep(REQUEST_LATENCY);
            return method.invoke(store, arguments);
        });
        catalog.updateAccessPolicy(policy -> policy.recordChange("first"));
        var _ = catalog.readAccessPolicy();
        AtomicBoolean isFinished = new AtomicBoolean();
        CompletableFuture<?> changes = CompletableFuture.runAsync(
                () -> {
                    while (!isFinished.get()) {
                        String changeId = UUID.randomUUID().toString();
                        catalog.updateAccessPolicy(policy -> policy.recordChange(changeId));
                        LockSupport.parkNanos(1_000_000);
                    }
                },
                Thread::startVirtualThread);
        try {
            assertThat(ClusterCut.readCut(slowStore, new Catalog(slowStore), Map.of())
                            .databasesById())
                    .isEmpty();
        } finally {
            isFinished.set(true);
        }
        changes.join();
        assertThat(store.listAllObjects("catalog/backup")).isEmpty();
    }

    /** Fills the log up to {@code targetVersion}. The id of a policy change is the version that precedes it. */
    private synchronized void advanceLog(long targetVersion) {
        while (lastVersion < targetVersion) {
            long version = ++lastVersion;
            store.putObject(log.getEntryKey(version), ByteString.copyFromUtf8("entry"));
            if (version % COMMITS_PER_POLICY_CHANGE == 0) {
                catalog.updateAccessPolicy(policy -> policy.recordChange(Long.toString(version)));
            }
        }
    }
}
