package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.node.LocalStorageCluster;
import io.wharf.store.protocol.PaxosObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Applies the simulation's linearizability check to nodes with real sockets and RocksDB, while they restart in turn with
 * their own or an empty disk. The system property {@code wharf.restartCount} sets the length of the run.
 */
class RealNodeLinearizabilityTest {
    private static final int RESTART_COUNT = Integer.getInteger("wharf.restartCount", 4);
    private static final int REPLICA_COUNT = 3;
    private static final int CLIENT_COUNT = 4;
    private static final int KEY_COUNT = 2;
    /** The clients move to new keys after this many clock ticks, which keeps each history short enough to search. */
    private static final int TICKS_PER_KEY = 1_000;

    private final Map<String, RegisterHistory> histories = new ConcurrentHashMap<>();
    private final AtomicInteger logicalClock = new AtomicInteger();
    private final AtomicInteger unavailableCount = new AtomicInteger();
    private volatile boolean stopped;

    @Test
    void keepsEachKeyLinearizableAcrossRestarts(@TempDir Path directory) throws Exception {
        try (LocalStorageCluster cluster = new LocalStorageCluster(directory, REPLICA_COUNT);
                ExecutorService threads = Executors.newFixedThreadPool(CLIENT_COUNT)) {
            List<Future<?>> clients = new ArrayList<>();
            for (int index = 0; index < CLIENT_COUNT; index++) {
                RecordingClient client = createClient(cluster);
                Random random = new Random(index);
                clients.add(threads.submit(() -> sendRequests(client, random)));
            }
            try {
                for (int restart = 0; restart < RESTART_COUNT; restart++) {
                    Thread.sleep(200);
                    int node = restart % REPLICA_COUNT;
                    cluster.stopNode(node);
                    if (restart % 2 == 1) {
                        MoreFiles.deleteRecursively(
                                cluster.getConfig(node).directory(), RecursiveDeleteOption.ALLOW_INSECURE);
                    }
                    Thread.sleep(200);
                    cluster.startNodeAndAwaitUp(node);
                }
            } finally {
                stopped = true;
            }
            for (Future<?> client : clients) {
                client.get();
            }
            histories.keySet().forEach(createClient(cluster)::readKey);
        }
        assertThat(logicalClock.get())
                .as("clock ticks; %s requests timed out", unavailableCount)
                .isGreaterThan(100);
        histories.forEach((key, history) -> assertThat(history.isLinearizable())
                .as("key %s: %s", key, history.getOperations())
                .isTrue());
    }

    private RecordingClient createClient(LocalStorageCluster cluster) {
        return new RecordingClient(cluster.createClient(Duration.ofSeconds(10)), histories, logicalClock);
    }

    private void sendRequests(RecordingClient client, Random random) {
        while (!stopped) {
            String key = "log/%020d".formatted(logicalClock.get() / TICKS_PER_KEY + random.nextInt(KEY_COUNT));
            int paddingBytes = random.nextInt(10) == 0 ? PaxosObjectStore.MAX_INLINE_BYTES : 0;
            String chosenKey = random.nextBoolean() ? key : key + ".object";
            try {
                switch (random.nextInt(5)) {
                    case 0 -> client.putKey(chosenKey, paddingBytes);
                    case 1 -> client.createKey(chosenKey, paddingBytes);
                    case 2 -> client.replaceKey(chosenKey, paddingBytes);
                    case 3 -> client.deleteKey(chosenKey);
                    default -> client.readKey(chosenKey);
                }
            } catch (StoreUnavailableException _) {
                unavailableCount.incrementAndGet();
            }
        }
    }
}
