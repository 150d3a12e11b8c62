package io.wharf.executor.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.common.rpc.RpcServer;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.executor.proto.BlockRequest;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.table.cache.BlockCache;
import io.wharf.table.cache.ObjectTrailer;
import io.wharf.table.cache.ObjectTransfers;
import io.wharf.table.cache.ReadStatistics;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.proto.ObjectReference;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uniform lookups in objects of 30 MiB, by nodes that cache 12 MiB each. */
@Tag("slow")
class PartitionedCacheTest {
    private static final int OBJECT_BYTES = 512 << 10;
    private static final int OBJECT_COUNT = 60;
    private static final long CACHE_BYTES = 12 << 20;

    @TempDir
    Path directory;

    private final ObjectStore store = new InMemoryObjectStore();
    private final RpcTransport transport = new RpcTransport("test", 1, "secret");
    private final List<ScanPeer> addresses = new CopyOnWriteArrayList<>();
    private final List<BlockCache> caches = new ArrayList<>();
    private final List<ReadStatistics> statistics = new ArrayList<>();
    private final List<ObjectReference> objects = new ArrayList<>();
    private final Random random = new Random(1);

    @BeforeEach
    void storeObjects() throws IOException {
        for (int index = 0; index < OBJECT_COUNT; index++) {
            byte[] content = new byte[OBJECT_BYTES];
            random.nextBytes(content);
            Path path = Files.write(directory.resolve("upload"), content);
            objects.add(ObjectTrailer.insertTrailer(
                    ObjectTransfers.describeBytes("data/" + index, ByteString.copyFrom(content)), path, 0));
            store.putFile(objects.getLast().getKey(), path);
        }
    }

    @AfterEach
    void closeNodes() {
        transport.close();
        caches.forEach(BlockCache::close);
    }

    @ParameterizedTest
    @CsvSource({"1, 0.55, 0.7", "2, 0.2, 0.5", "4, 0, 0.15"})
    void nodesAddCache(int nodeCount, double minMissRate, double maxMissRate) {
        IntStream.range(0, nodeCount).forEach(_ -> startNode("group", Duration.ofMinutes(1)));
        runLookups(12_000);
        long startBytes = sumStoreBytes();
        runLookups(2000);
        assertThat((double) (sumStoreBytes() - startBytes) / 2000 / ObjectTrailer.BLOCK_BYTES)
                .isBetween(minMissRate, maxMissRate);
    }

    @Test
    void hotBlocksAreCopiedToEachNodeOfAFullGroup() {
        IntStream.range(0, 2).forEach(_ -> startNode("group", Duration.ofMinutes(1)));
        runLookups(4000);
        Supplier<?> hotLookups = () -> caches.stream()
                .flatMap(cache ->
                        objects.stream().map(object -> cache.readRanges(object, List.of(new ByteRange(0, 1)))))
                .toList();
        for (int round = 0; round < 8; round++) {
            var _ = hotLookups.get();
        }
        ReadStatistics reads = new ReadStatistics();
        var _ = reads.measureReads(hotLookups);
        assertThat(reads.computeHitRate()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"paused", "stopped", "earlier release", "other group", "wrong bytes", "short response"})
    void lookupsSurviveAFaultyHomeNode(String fault) {
        startNode("group", fault.equals("paused") ? Duration.ofMillis(50) : Duration.ofMinutes(1));
        AtomicInteger unansweredCount = new AtomicInteger();
        switch (fault) {
            case "paused" ->
                startServer().registerHandler(PartitionedCache.METHOD_ID, (_, request) -> {
                    unansweredCount.addAndGet(BlockRequest.parseFrom(request).getRangesCount());
                    return new CompletableFuture<>();
                });
            case "stopped" -> startServer().close();
            case "earlier release" -> startServer();
            case "other group" -> startNode("other", Duration.ofMinutes(1));
            default ->
                startServer()
                        .registerHandler(
                                PartitionedCache.METHOD_ID,
                                (_, _) -> CompletableFuture.completedFuture(ByteString.copyFrom(
                                        new byte[fault.equals("wrong bytes") ? ObjectTrailer.BLOCK_BYTES : 5])));
        }
        runLookups(500);
        assertThat(statistics).allMatch(reads -> reads.getPeerBytes() == 0);
        assertThat(unansweredCount).hasValue(fault.equals("paused") ? 1 : 0);
    }

    @CanIgnoreReturnValue
    private RpcServer startServer() {
        RpcServer server = transport.createServer();
        InetSocketAddress address = server.bindAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        addresses.add(
                new ScanPeer("node-" + addresses.size(), address.getAddress().getHostAddress(), address.getPort()));
        return server;
    }

    private void startNode(String groupName, Duration responseTimeout) {
        RpcServer server = startServer();
        ScanPeer address = addresses.getLast();
        ObjectTransfers transfers = new ObjectTransfers(store);
        BlockCache cache = new BlockCache(transfers, directory.resolve(address.nodeId()), CACHE_BYTES);
        PartitionedCache group = new PartitionedCache(
                cache,
                () -> addresses.stream().filter(peer -> !peer.equals(address)).toList(),
                transport,
                ScanSettings.createDefault(address.nodeId(), groupName, 1),
                responseTimeout);
        group.registerHandler(server);
        cache.setPeers(group);
        caches.add(cache);
        statistics.add(transfers.getStatistics());
    }

    private void runLookups(int lookupCount) {
        for (int index = 0; index < lookupCount; index++) {
            ObjectReference object = objects.get(random.nextInt(OBJECT_COUNT));
            ByteRange range = new ByteRange(random.nextLong(OBJECT_BYTES / 64) * 64, 64);
            assertThat(caches.get(index % caches.size()).readRanges(object, List.of(range)))
                    .containsExactly(store.getRange(object.getKey(), range.offset(), range.length())
                            .orElseThrow()
                            .asReadOnlyByteBuffer());
        }
    }

    private long sumStoreBytes() {
        return statistics.stream()
                .mapToLong(reads -> reads.getFetchedBytes() - reads.getPeerBytes())
                .sum();
    }
}
