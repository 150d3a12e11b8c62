package io.wharf.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.Topology;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.server.config.ConfigurationFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CodeWarmerTest {
    private static final NodeAddress NODE = new NodeAddress("a-0", "a", "127.0.0.1", 1, 2);
    private static final NodeAddress PEER = new NodeAddress("a-1", "a", "127.0.0.1", 3, 4);
    private static final NodeAddress OTHER = new NodeAddress("b-0", "b", "127.0.0.1", 5, 6);

    @Test
    void delaysOnlyAStartThatProlongsNoOutage() {
        Topology running = Topology.EMPTY.registerNode(OTHER).registerNode(NODE);
        Topology stopped = stopNode(running, NODE);

        assertThat(canDelayStart(Topology.EMPTY, false)).isTrue();
        assertThat(canDelayStart(Topology.EMPTY.registerNode(OTHER), false)).isTrue();
        assertThat(canDelayStart(stopNode(stopped, OTHER), false)).isTrue();
        assertThat(canDelayStart(stopped.registerNode(PEER), true)).isTrue();

        assertThat(canDelayStart(stopped, true)).isFalse();
        assertThat(canDelayStart(running.evictNodes(running.getUpNodes(), _ -> true), false))
                .isFalse();
        assertThat(canDelayStart(stopped.registerNode(PEER), false)).isFalse();
        assertThat(canDelayStart(running.registerNode(PEER), true)).isFalse();
    }

    @Test
    @Tag("slow")
    void runsItsStatementsAndReleasesFilesAndMemory(@TempDir Path directory) throws Exception {
        Map<MemoryUse, Long> expectedBytes = readMemoryUse();
        AtomicInteger checkCount = new AtomicInteger();

        long requestCount = new CodeWarmer(ConfigurationFile.readConfiguration(null), directory.resolve("warmup"))
                .runWorkload(() -> checkCount.incrementAndGet() > 1500);

        assertThat(requestCount).isGreaterThan(1000);
        assertThat(directory).isEmptyDirectory();
        expectedBytes.forEach((use, sizeBytes) ->
                assertThat(MemoryPool.HEAP.getUsedBytes(use)).as(use.name()).isLessThanOrEqualTo(sizeBytes));
    }

    private static Map<MemoryUse, Long> readMemoryUse() {
        return Arrays.stream(MemoryUse.values()).collect(Collectors.toMap(use -> use, MemoryPool.HEAP::getUsedBytes));
    }

    private static boolean canDelayStart(Topology topology, boolean peerAcceptsClients) {
        return CodeWarmer.canDelayStart(topology, NODE, _ -> peerAcceptsClients);
    }

    private static Topology stopNode(Topology topology, NodeAddress address) {
        return topology.stopNode(Objects.requireNonNull(topology.nodes().get(address.nodeId())));
    }
}
