package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.wharf.store.history.RegisterHistory;
import io.wharf.store.history.RegisterLoad;
import io.wharf.store.node.LocalStorageCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Applies the simulation's linearizability check to nodes with real sockets and RocksDB, while they restart in turn with
 * their own or an empty disk, or while shards move. The system property {@code wharf.restartCount} sets the
 * number of restarts.
 */
@Tag("slow")
class RealNodeLinearizabilityTest {
    private static final int RESTART_COUNT = Integer.getInteger("wharf.restartCount", 4);
    private static final int REPLICA_COUNT = 3;
    private static final int CLIENT_COUNT = 4;

    private interface ClusterChange {
        void changeCluster(LocalStorageCluster cluster) throws Exception;
    }

    @Test
    void keepsEachKeyLinearizableAcrossRestarts(@TempDir Path directory) throws Exception {
        verifyUnderLoad(directory, cluster -> {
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
        });
    }

    @Test
    void keepsEachKeyLinearizableWhileShardsMove(@TempDir Path directory) throws Exception {
        verifyUnderLoad(directory, cluster -> {
            cluster.addNode(3);
            cluster.awaitBalance();
            cluster.getMembership().removeNode(0, false);
            cluster.awaitBalance();
            cluster.stopNode(0);
        });
    }

    private static void verifyUnderLoad(Path directory, ClusterChange change) throws Exception {
        Map<String, RegisterHistory> histories;
        try (LocalStorageCluster cluster = new LocalStorageCluster(directory, REPLICA_COUNT);
                RegisterLoad load = new RegisterLoad(
                        Stream.generate(() -> cluster.createClient(Duration.ofSeconds(10)))
                                .limit(CLIENT_COUNT)
                                .toList(),
                        "log/",
                        Duration.ZERO)) {
            change.changeCluster(cluster);
            histories = load.finishHistories();
        }
        assertThat(histories.values().stream().flatMap(history -> history.getOperations().stream()))
                .hasSizeGreaterThan(50);
        histories.forEach((key, history) -> assertThat(history.isLinearizable())
                .as("key %s: %s", key, history.getOperations())
                .isTrue());
    }
}
