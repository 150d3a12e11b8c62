package io.wharf.table.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.proto.ObjectReference;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockCacheTest {
    private static final int BLOCK_BYTES = Blocks.BLOCK_BYTES;
    private static final int MEBIBYTE = 1 << 20;

    @TempDir
    Path directory;

    private final ObjectStore store = new InMemoryObjectStore();
    private volatile Runnable fetchListener = () -> {};
    private final ObjectTransfers transfers =
            new ObjectTransfers(Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
                fetchListener.run();
                return method.invoke(store, arguments);
            }));

    /** One thread damages files while the others read as the node and as a worker do. */
    @ParameterizedTest
    @ValueSource(ints = {1, MEBIBYTE, 64 * MEBIBYTE})
    void concurrentReadsReturnTheStoredBytes(int capacityBytes) {
        List<ObjectReference> objects = IntStream.of(1, BLOCK_BYTES, 100_000, 20 * BLOCK_BYTES, 700_001, 3 * MEBIBYTE)
                .mapToObj(this::storeObject)
                .toList();
        try (BlockCache cache = openCache(capacityBytes)) {
            IntStream.range(0, 5)
                    .mapToObj(seed -> CompletableFuture.runAsync(
                            () -> {
                                Random random = new Random(seed);
                                for (int step = 0; step < 500; step++) {
                                    runRandomStep(
                                            cache, objects.get(random.nextInt(objects.size())), random, seed == 0);
                                }
                            },
                            task -> Thread.ofPlatform().start(task)))
                    .toList()
                    .forEach(CompletableFuture::join);
            cache.getDirectory().releaseDiskSpace();
            assertThat(cache.getSizeBytes()).isBetween(0L, (long) capacityBytes);
            objects.forEach(object -> cache.evictObject(object.getKey()));
            assertThat(cache.getSizeBytes()).isZero();
            assertThat(directory.resolve("cache")).isEmptyDirectory();
        }
    }

    @Test
    void scansEvictNoBlocksOfLookups() throws IOException {
        ObjectReference hot = storeObject(MEBIBYTE);
        List<ObjectReference> scanned = Stream.concat(
                        Stream.of(hot),
                        Stream.generate(() -> storeObject(MEBIBYTE)).limit(20))
                .toList();
        ByteRange range = new ByteRange(100_000, 300_000);
        try (BlockCache cache = openCache(4 * MEBIBYTE)) {
            assertThat(measureLookup(cache, hot, range)).isPositive();
            scanned.forEach(object -> scanObject(cache, object));
            scanned.forEach(object -> scanObject(cache, object));
            assertThat(measureLookup(cache, hot, range)).isZero();
            assertThat(measureAllocatedBytes()).isLessThanOrEqualTo(4 * MEBIBYTE + 21 * BLOCK_BYTES);
        }
    }

    @Test
    void frequentLookupsSurviveRareOnesAndEvictionFreesTheDisk() throws IOException {
        ObjectReference object = storeObject(8 * MEBIBYTE);
        ByteRange hotRange = new ByteRange(0, 100);
        try (BlockCache cache = openCache(MEBIBYTE)) {
            assertThat(measureLookup(cache, object, hotRange)).isPositive();
            for (long offset = BLOCK_BYTES; offset < 7 * MEBIBYTE; offset += BLOCK_BYTES) {
                assertThat(measureLookup(cache, object, new ByteRange(offset, 1)))
                        .isEqualTo(BLOCK_BYTES);
                // A full cache admits the block at its second miss.
                assertThat(measureLookup(cache, object, new ByteRange(offset, 1)))
                        .isLessThanOrEqualTo(BLOCK_BYTES);
                assertThat(measureLookup(cache, object, new ByteRange(offset, 1)))
                        .isZero();
                assertThat(measureLookup(cache, object, hotRange)).isZero();
            }
            assertThat(measureAllocatedBytes()).isLessThanOrEqualTo(MEBIBYTE + BLOCK_BYTES);
        }
    }

    @Test
    void frequentBlocksNeedNoDisk() throws IOException {
        ObjectReference object = storeObject(MEBIBYTE);
        ByteRange range = new ByteRange(100_000, 50_000);
        try (BlockCache cache = openCache(MEBIBYTE)) {
            assertThat(measureLookup(cache, object, range)).isPositive();
            Files.delete(cache.getDirectory().getPath(object.getKey(), object.getSizeBytes()));
            assertThat(measureLookup(cache, object, range)).isZero();
            store.deleteObject(object.getKey());
            cache.evictDeletedObjects();
            assertThat(cache.getSizeBytes()).isZero();
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void oneThreadFetchesSeveralObjectsConcurrently() {
        List<ObjectReference> objects =
                Stream.generate(() -> storeObject(MEBIBYTE)).limit(4).toList();
        ByteRange range = new ByteRange(5, 20_000);
        CountDownLatch unstartedFetches = new CountDownLatch(objects.size());
        fetchListener = () -> {
            unstartedFetches.countDown();
            Uninterruptibles.awaitUninterruptibly(unstartedFetches);
        };
        try (BlockCache cache = openCache(MEBIBYTE)) {
            List<Supplier<List<ByteBuffer>>> reads = objects.stream()
                    .map(object -> cache.startAfterMetadata(
                            object, BlockChecksums.class, () -> cache.startRead(object, List.of(range))))
                    .toList();
            for (int index = 0; index < objects.size(); index++) {
                assertContent(objects.get(index), range, reads.get(index).get().getFirst());
            }
        }
    }

    @Test
    void repeatedScanOfTwiceTheCacheHitsInAPart() {
        List<ObjectReference> objects =
                Stream.generate(() -> storeObject(MEBIBYTE / 2)).limit(32).toList();
        try (BlockCache cache = openCache(8 * MEBIBYTE)) {
            Runnable scan = () -> objects.forEach(object -> scanObject(cache, object));
            assertThat(measureFetchedBytes(scan)).isGreaterThan(16 * MEBIBYTE);
            assertThat(measureFetchedBytes(scan)).isLessThan(11 * MEBIBYTE);
        }
    }

    @Test
    void restartKeepsTheBlocksOfAPartlyCachedObject() {
        ObjectReference object = storeObject(MEBIBYTE);
        ByteRange range = new ByteRange(100_000, 50_000);
        long sizeBytes;
        try (BlockCache cache = openCache(MEBIBYTE)) {
            sizeBytes = measureLookup(cache, object, range);
        }
        try (BlockCache cache = openCache(MEBIBYTE)) {
            assertThat(cache.getSizeBytes()).isEqualTo(sizeBytes).isLessThan(100_000);
            assertThat(measureLookup(cache, object, range)).isZero();
            assertThat(measureLookup(cache, object, new ByteRange(0, 1))).isEqualTo(BLOCK_BYTES);
        }
    }

    @Test
    void concurrentMissesFetchABlockOnce() {
        ObjectReference object = storeObject(MEBIBYTE);
        try (BlockCache cache = openCache(MEBIBYTE)) {
            var _ = cache.loadChecksums(object, ReadKind.LOOKUP);
            List<Thread> readers = Stream.generate(() -> Thread.ofPlatform()
                            .unstarted(() -> cache.readRanges(object, List.of(new ByteRange(5, 10)))))
                    .limit(8)
                    .toList();
            fetchListener = () -> {
                while (readers.stream()
                                        .filter(reader -> reader.getState() == Thread.State.WAITING)
                                        .count()
                                < 7
                        && transfers.getStatistics().getRequestCount() == 2) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
                }
            };
            assertThat(measureFetchedBytes(() -> {
                        readers.forEach(Thread::start);
                        readers.forEach(Uninterruptibles::joinUninterruptibly);
                    }))
                    .isEqualTo(BLOCK_BYTES);
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void stalledFetchIsHedged() {
        ObjectReference object = storeObject(MEBIBYTE);
        CountDownLatch stallEnd = new CountDownLatch(1);
        try (BlockCache cache = openCache(2 * MEBIBYTE)) {
            for (long index = 1; index < 30; index++) {
                assertThat(measureLookup(cache, object, new ByteRange(index * BLOCK_BYTES, 1)))
                        .isPositive();
            }
            fetchListener = () -> {
                fetchListener = () -> {};
                Uninterruptibles.awaitUninterruptibly(stallEnd);
            };
            assertThat(measureLookup(cache, object, new ByteRange(0, 1))).isPositive();
        } finally {
            stallEnd.countDown();
        }
    }

    @Test
    void fullDiskEvictsHalfOfTheCacheAndFailsNoRead() throws IOException {
        ObjectReference object = storeObject(100_000);
        try (BlockCache cache = openCache(64 * MEBIBYTE)) {
            IntStream.range(0, 8).forEach(_ -> scanObject(cache, storeObject(MEBIBYTE / 2)));
            long sizeBytes = cache.getSizeBytes();
            assertThatThrownBy(() -> cache.createObject(_ -> {
                        throw new IOException("No space left on device");
                    }))
                    .isInstanceOfSatisfying(
                            WharfException.class,
                            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.DISK_FULL));
            assertThat(cache.getSizeBytes()).isBetween(1L, sizeBytes / 2);

            // Every write of the object's file fails.
            Files.createDirectories(cache.getDirectory()
                    .getPath(object.getKey(), object.getSizeBytes())
                    .resolve("entry"));
            assertThat(measureLookup(cache, object, new ByteRange(10, 90_000))).isPositive();
            assertThat(cache.findObject(object.getKey())).isNull();
        }
    }

    @Test
    void workerNeverAcceptsAHole() throws IOException {
        Path path = Files.write(directory.resolve("zeros"), new byte[BLOCK_BYTES]);
        // The real block has other bytes, but the checksum of zeros.
        BlockChecksums checksums = new BlockChecksums(
                2 * BLOCK_BYTES, new int[] {ObjectTrailer.computeChecksum(ByteBuffer.allocate(BLOCK_BYTES)), 0});
        ByteBuffer target = ByteBuffer.allocate(2);
        BitSet hits = new ScannedFile(path.toString(), 2 * BLOCK_BYTES)
                .readBytes(checksums, 7, target, _ -> new byte[] {1, 2});
        assertThat(hits.isEmpty()).isTrue();
        assertThat(target).isEqualTo(ByteBuffer.wrap(new byte[] {1, 2}));
    }

    private void runRandomStep(BlockCache cache, ObjectReference object, Random random, boolean damagesFile) {
        Supplier<ByteRange> ranges = () -> {
            long offset = random.nextLong(object.getSizeBytes());
            return new ByteRange(
                    offset, (int) Math.min(object.getSizeBytes() - offset, random.nextInt(1 << random.nextInt(23))));
        };
        ByteRange range = ranges.get();
        Path path = cache.getDirectory().getPath(object.getKey(), object.getSizeBytes());
        if (damagesFile) {
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                switch (random.nextInt(8)) {
                    case 0 -> Files.delete(path);
                    case 1 -> channel.truncate(range.offset());
                    default -> channel.write(ByteBuffer.wrap(new byte[] {7}), range.offset());
                }
            } catch (IOException _) {
                // The file is not cached.
            }
        }
        if (random.nextBoolean()) {
            List<ByteRange> batch = Stream.generate(ranges).limit(3).toList();
            List<ByteBuffer> contents =
                    cache.readRanges(object, batch, random.nextBoolean() ? ReadKind.SCAN : ReadKind.LOOKUP);
            IntStream.range(0, batch.size())
                    .forEach(index -> assertContent(object, batch.get(index), contents.get(index)));
        } else {
            ByteBuffer target = ByteBuffer.allocate(range.length());
            var _ = new ScannedFile(path.toString(), object.getSizeBytes())
                    .readBytes(
                            cache.loadChecksums(object, ReadKind.SCAN),
                            range.offset(),
                            target,
                            missed -> cache.readBytes(object, missed));
            assertContent(object, range, target);
        }
    }

    private BlockCache openCache(long capacityBytes) {
        return new BlockCache(transfers, directory.resolve("cache"), capacityBytes);
    }

    /** The fourth and fifth blocks are zeros. */
    private ObjectReference storeObject(int sizeBytes) {
        byte[] content = new byte[sizeBytes];
        new Random(sizeBytes).nextBytes(content);
        Arrays.fill(content, Math.min(sizeBytes, 3 * BLOCK_BYTES), Math.min(sizeBytes, 5 * BLOCK_BYTES), (byte) 0);
        String key = "data/" + UUID.randomUUID();
        try {
            Path path = Files.write(directory.resolve("upload"), content);
            ObjectReference object = ObjectTrailer.insertTrailer(
                    ObjectTransfers.describeBytes(key, ByteString.copyFrom(content)), path, 0);
            store.putFile(key, path);
            return object;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void scanObject(BlockCache cache, ObjectReference object) {
        ByteRange range = ByteRange.createRange(0, object.getSizeBytes());
        assertContent(
                object, range, cache.readRangesOnce(object, List.of(range)).getFirst());
    }

    private long measureLookup(BlockCache cache, ObjectReference object, ByteRange range) {
        return measureFetchedBytes(() -> {
            assertContent(
                    object, range, cache.readRanges(object, List.of(range)).getFirst());
            cache.awaitWrites();
        });
    }

    private long measureFetchedBytes(Runnable reads) {
        long startBytes = transfers.getStatistics().getFetchedBytes();
        reads.run();
        return transfers.getStatistics().getFetchedBytes() - startBytes;
    }

    private long measureAllocatedBytes() throws IOException {
        long blockCount = 0;
        for (Path path : MoreFiles.listFiles(directory.resolve("cache"))) {
            blockCount += SparseFiles.listAllocatedBlocks(path).cardinality();
        }
        return blockCount * BLOCK_BYTES;
    }

    private void assertContent(ObjectReference object, ByteRange range, ByteBuffer actual) {
        assertThat(actual)
                .isEqualTo(store.getRange(object.getKey(), range.offset(), range.length())
                        .orElseThrow()
                        .asReadOnlyByteBuffer());
    }
}
