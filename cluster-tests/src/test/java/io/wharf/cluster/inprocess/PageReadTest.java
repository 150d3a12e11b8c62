package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.wharf.cluster.harness.PagedObjects;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.AsyncRangeReader.ObjectRange;
import io.wharf.store.ReplicatedObjectStore;
import io.wharf.store.node.LocalStorageCluster;
import io.wharf.table.cache.BlockCache;
import io.wharf.table.cache.ObjectTransfers;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageChecksums;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageReadTest {
    private static final int BLOB_COUNT = 12;

    @TempDir
    Path directory;

    private final Random random = new Random(1);
    private final List<PageAddress> pages = new ArrayList<>();
    private LocalStorageCluster cluster;
    private ReplicatedObjectStore store;
    private ObjectTransfers transfers;
    private BlockCache writerCache;
    private BlockCache emptyCache;

    @BeforeEach
    void storeObjects() throws IOException {
        cluster = new LocalStorageCluster(directory, 3);
        store = cluster.createClient(Duration.ofSeconds(30));
        transfers = new ObjectTransfers(store);
        writerCache = new BlockCache(transfers, directory.resolve("writer"), 256 << 20);
        emptyCache = new BlockCache(transfers, directory.resolve("reader"), 1);
        for (int seed = 0; seed < BLOB_COUNT; seed++) {
            int pageBytes = List.of(777, 4096, 16_384, 50_001).get(seed % 4);
            pages.addAll(PagedObjects.storeObject(writerCache, transfers, seed, 500_000 / pageBytes, pageBytes));
        }
        // This object is small enough to be stored in its record.
        pages.addAll(PagedObjects.storeObject(writerCache, transfers, BLOB_COUNT, 100, 300));
        for (int node : List.of(0, 1, 2)) {
            await().atMost(Duration.ofMinutes(1)).until(() -> listBlobs(node).size() == BLOB_COUNT);
        }
    }

    @AfterEach
    void stopCluster() {
        writerCache.close();
        emptyCache.close();
        cluster.close();
    }

    @Test
    void readsPagesOfManyObjectsInOneRequest() {
        List<PageAddress> addresses =
                pages.stream().filter(page -> page.offset() == page.length()).toList();
        verifyPages(emptyCache, addresses);
        assertThat(countRequests("read_ranges")).isEqualTo(1);
        assertThat(transfers.getStatistics().getFetchedBytes())
                .isEqualTo(addresses.stream().mapToLong(PageAddress::length).sum());

        verifyPages(emptyCache, pages);
        verifyPages(emptyCache, drawPages(10_000));
    }

    @Test
    void cachedPagesNeedNoRequest() {
        verifyPages(writerCache, pages);
        assertThat(countRequests("read_ranges")).isZero();

        try (BlockCache cache = new BlockCache(transfers, directory.resolve("other"), 256 << 20)) {
            verifyPages(cache, pages);
            long fetchedBytes = transfers.getStatistics().getFetchedBytes();
            verifyPages(cache, pages);
            assertThat(transfers.getStatistics().getFetchedBytes()).isEqualTo(fetchedBytes);

            store.deleteObject(pages.getFirst().object().getKey());
            long sizeBytes = cache.getSizeBytes();
            cache.evictDeletedObjects();
            assertThat(sizeBytes - cache.getSizeBytes()).isEqualTo(500_000 / 777 * 777);
        }
    }

    @Test
    void readsAroundDamagedAndStoppedReplicas() throws IOException {
        for (Path blob : listBlobs(0)) {
            try (FileChannel file = FileChannel.open(blob, StandardOpenOption.WRITE)) {
                file.write(ByteBuffer.allocate(200_000), 10_000);
            }
        }
        verifyPages(emptyCache, pages);

        cluster.stopNode(0);
        verifyPages(emptyCache, pages);
        for (int step = 0; step < 50; step++) {
            verifyPages(emptyCache, drawPages(3));
        }
    }

    @Test
    void requestsTheRangesOfASilentReplicaFromAnother() throws IOException {
        List<PageAddress> addresses = drawPages(2000);
        cluster.stopNode(0);
        try (ServerSocket silentNode = new ServerSocket()) {
            silentNode.setReuseAddress(true);
            silentNode.bind(cluster.getConfig(0).nodeAddresses().get(0));
            ReplicatedObjectStore client = cluster.createClient(Duration.ofSeconds(30));
            // The client learns the shards.
            assertThat(client.getObject("absent")).isEmpty();
            Queue<Integer> intactIndexes = new ConcurrentLinkedQueue<>();
            AtomicInteger resultCount = new AtomicInteger();
            assertThat(client.tryStartReplicaReads(
                            Lists.transform(
                                    addresses,
                                    page -> new ObjectRange(page.object().getKey(), page.offset(), page.length())),
                            (index, content) -> {
                                if (content != null
                                        && PageChecksums.isIntact(
                                                addresses.get(index), content.asReadOnlyByteBuffer())) {
                                    intactIndexes.add(index);
                                }
                                resultCount.incrementAndGet();
                            }))
                    .isTrue();
            await().atMost(Duration.ofMinutes(1)).until(() -> resultCount.get() >= addresses.size());
            assertThat(intactIndexes).hasSameSizeAs(addresses).doesNotHaveDuplicates();
        }
    }

    @Test
    void reportsAbsentObjectsAndWrongChecksums() {
        PageAddress page = pages.getFirst();
        expectError(new PageAddress(page.object(), 99, page.offset(), page.length()), SqlState.DATA_CORRUPTED);
        expectError(
                new PageAddress(page.object().toBuilder().setKey("absent").build(), 0, 0, page.length()),
                SqlState.SNAPSHOT_TOO_OLD);
    }

    private void expectError(PageAddress address, SqlState expectedState) {
        assertThatThrownBy(() -> emptyCache.getPageReader().readPages(List.of(pages.getLast(), address)))
                .isInstanceOfSatisfying(
                        WharfException.class,
                        error -> assertThat(error.getSqlState()).isEqualTo(expectedState));
    }

    private List<PageAddress> drawPages(int count) {
        return random.ints(count, 0, pages.size()).mapToObj(pages::get).toList();
    }

    private static void verifyPages(BlockCache cache, List<PageAddress> addresses) {
        assertThat(cache.getPageReader().readPages(addresses))
                .isEqualTo(addresses.stream().map(PagedObjects::createContent).toList());
    }

    private long countRequests(String operation) {
        return IntStream.range(0, 3)
                .mapToLong(node -> store.fetchNodeStatus(node, Duration.ofSeconds(30))
                        .orElseThrow()
                        .getCounter(operation))
                .sum();
    }

    private List<Path> listBlobs(int node) throws IOException {
        try (Stream<Path> files = Files.list(cluster.getConfig(node).directory().resolve("blobs"))) {
            return files.toList();
        }
    }
}
