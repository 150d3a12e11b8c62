package io.wharf.cluster.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.PagedObjects;
import io.wharf.store.node.LocalStorageCluster;
import io.wharf.table.cache.BlockCache;
import io.wharf.table.cache.ObjectTransfers;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.page.PageAddress;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints the CPU time, of the client and three storage nodes together, and the fetched bytes for an uncached page of 4 KiB. */
class PageReadBenchmark {
    private static final int OBJECT_COUNT = 500;
    private static final int PAGE_COUNT = 40_000;

    private final List<PageAddress> pages = new ArrayList<>();

    @Test
    void measureReads(@TempDir Path directory) throws IOException {
        try (LocalStorageCluster cluster = new LocalStorageCluster(directory, 3)) {
            ObjectTransfers transfers = new ObjectTransfers(cluster.createClient(Duration.ofSeconds(30)));
            try (BlockCache cache = new BlockCache(transfers, directory.resolve("cache"), 1)) {
                for (int seed = 0; seed < OBJECT_COUNT; seed++) {
                    pages.addAll(PagedObjects.storeObject(cache, transfers, seed, 80, 4096));
                }
                for (int batchSize : List.of(1, 8, 500, 1, 8, 500, 1, 8, 500)) {
                    measureBatches(
                            "blocks",
                            transfers,
                            batchSize,
                            batch -> batch.stream()
                                    .map(page -> cache.startRead(
                                            page.object(), List.of(new ByteRange(page.offset(), page.length()))))
                                    .toList()
                                    .forEach(read -> assertThat(read.get()).hasSize(1)));
                    measureBatches("pages", transfers, batchSize, cache.getPageReader()::readPages);
                }
            }
        }
    }

    private void measureBatches(
            String name, ObjectTransfers transfers, int batchSize, Consumer<List<PageAddress>> read) {
        Random random = new Random(1);
        long startBytes = transfers.getStatistics().getFetchedBytes();
        long startNanos = sumThreadCpuNanos();
        for (int count = 0; count < PAGE_COUNT; count += batchSize) {
            read.accept(
                    random.ints(batchSize, 0, pages.size()).mapToObj(pages::get).toList());
        }
        System.out.printf(
                "%s, %d at once: %.1f us and %d bytes a page%n",
                name,
                batchSize,
                (double) (sumThreadCpuNanos() - startNanos) / 1000 / PAGE_COUNT,
                (transfers.getStatistics().getFetchedBytes() - startBytes) / PAGE_COUNT);
    }

    /** It omits the compiler, the garbage collector and the scrubbers. */
    private static long sumThreadCpuNanos() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long nanos = 0;
        for (ThreadInfo thread : threads.dumpAllThreads(false, false, 0)) {
            nanos += thread.getThreadName().contains("scrub") ? 0 : threads.getThreadCpuTime(thread.getThreadId());
        }
        return nanos;
    }
}
