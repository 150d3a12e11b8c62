package io.wharf.table.cache;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.common.Cancellation;
import io.wharf.common.FutureResults;
import io.wharf.common.Phase;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.AsyncRangeReader;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreFullException;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.page.PageAddress;
import io.wharf.table.proto.ObjectReference;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Uploads and downloads with checksums. An absent object is error 72000, and an unavailable store is 57P03. */
public final class ObjectTransfers {
    private static final int READ_BUFFER_BYTES = 1 << 18;
    private static final int LISTED_KEY_COUNT = 1000;

    private static final int MAX_ABANDONED_READ_COUNT = 16;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final ObjectStore store;
    private final HedgedReads hedgedReads = new HedgedReads();
    private final ReadStatistics statistics = new ReadStatistics();
    /** The running range reads of cancelled statements, which no admission counts. */
    private final AtomicInteger abandonedReadCount = new AtomicInteger();

    public ObjectTransfers(ObjectStore store) {
        this.store = store;
    }

    public ObjectReference uploadBytes(String key, ByteString content) {
        callStore(key, () -> store.putObject(key, content));
        return describeBytes(key, content);
    }

    /** Throws XX001 if the file is not {@code object} after the upload. */
    public void uploadFile(ObjectReference object, Path path) {
        var _ = callStore(object.getKey(), () -> {
            store.putFile(object.getKey(), path);
            return object;
        });
        verifyFile(object, path);
    }

    public void deleteObject(String key) {
        store.deleteObject(key);
    }

    public ByteString downloadBytes(ObjectReference object) {
        String key = object.getKey();
        ByteString content = callStore(key, () -> store.getObject(key))
                .orElseThrow(() -> createAbsentError(key))
                .content();
        verifyObject(object, describeBytes(key, content));
        return content;
    }

    public ReadStatistics getStatistics() {
        return statistics;
    }

    /** The caller verifies the content. Unless {@code kind} is a scan, a network thread may run the result's dependents. See {@link HedgedReads#startRead} for {@code waiter}. */
    CompletableFuture<List<ByteString>> startDownload(
            ObjectReference object, List<ByteRange> ranges, ReadKind kind, BooleanSupplier waiter) {
        long sizeBytes = ranges.stream().mapToLong(ByteRange::length).sum();
        statistics.recordFetch(ranges.size(), sizeBytes);
        Predicate<Consumer<@Nullable List<ByteString>>> tryStartAsync = callback -> kind != ReadKind.SCAN
                && store instanceof AsyncRangeReader reader
                && reader.tryStartRead(object.getKey(), convertRanges(ranges), callback);
        return hedgedReads.startRead(sizeBytes, tryStartAsync, () -> readRanges(object, ranges), waiter);
    }

    /** Returns the cancellable wait for the verified pages at {@code addresses}, with their checksums. */
    Supplier<List<ByteString>> startPageDownload(List<PageAddress> addresses) {
        long sizeBytes = addresses.stream().mapToLong(PageAddress::length).sum();
        statistics.recordFetch(addresses.size(), sizeBytes);
        PageDownload download = new PageDownload(addresses);
        long startNanos = System.nanoTime();
        return startCancellableRead(() -> hedgedReads
                .startRead(
                        sizeBytes,
                        callback -> store instanceof AsyncRangeReader reader
                                && download.tryStartReplicaReads(reader, callback),
                        () -> download.readMissingPages(this::readRanges),
                        ReadWaiters.getCurrentWaiter())
                .whenComplete((_, _) -> Phase.PAGE_READ.recordSince(startNanos)));
    }

    private List<ByteString> readRanges(ObjectReference object, List<ByteRange> ranges) {
        String key = object.getKey();
        List<ByteString> contents = callStore(key, () -> store.getRanges(key, convertRanges(ranges)))
                .orElseThrow(() -> createAbsentError(key));
        if (contents.stream().mapToLong(ByteString::size).sum()
                != ranges.stream().mapToLong(ByteRange::length).sum()) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "object %s has fewer than the expected %d bytes".formatted(key, object.getSizeBytes()));
        }
        return contents;
    }

    private static List<ObjectStore.Range> convertRanges(List<ByteRange> ranges) {
        return Lists.transform(ranges, range -> new ObjectStore.Range(range.offset(), range.length()));
    }

    /** Like {@link Cancellation#callCancellably(Supplier)}, with the limit of {@link #startCancellableRead}. */
    <T> T readCancellably(Supplier<T> read) {
        return Cancellation.findCurrent() == null
                ? read.get()
                : startOnOtherThread(read).get();
    }

    /** Like {@link #startCancellableRead}, for a {@code read} that blocks. */
    <T> Supplier<T> startOnOtherThread(Supplier<T> read) {
        return startCancellableRead(() -> CompletableFuture.supplyAsync(
                ReadStatistics.propagateScope(ReadWaiters.propagateWaiter(read)), FetchThreads::startThread));
    }

    /** Calls {@code start} once few abandoned reads are running, and returns the cancellable wait for its result. */
    <T> Supplier<T> startCancellableRead(Supplier<CompletableFuture<T>> start) {
        Cancellation.checkWait();
        while (abandonedReadCount.get() >= MAX_ABANDONED_READ_COUNT && Cancellation.findCurrent() != null) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            Cancellation.checkWait();
        }
        CompletableFuture<T> result = start.get();
        return () -> {
            try {
                return result.isDone() ? FutureResults.awaitResult(result) : Cancellation.awaitCancellably(result);
            } catch (WharfException failure) {
                abandonedReadCount.incrementAndGet();
                var _ = result.whenComplete((_, _) -> abandonedReadCount.decrementAndGet());
                throw failure;
            }
        };
    }

    /** Returns those of {@code keys} that the store does not have. One listed page decides at least one key, and usually many. */
    public List<String> listAbsentKeys(NavigableSet<String> keys) {
        List<String> absentKeys = new ArrayList<>();
        String lastKey = "";
        for (String key = keys.higher(lastKey); key != null; key = keys.higher(lastKey)) {
            String prefix = key.substring(0, key.lastIndexOf('/') + 1);
            ObjectStore.ObjectPage page = store.listObjects(
                    prefix, Comparators.max(lastKey, key.substring(0, key.length() - 1)), LISTED_KEY_COUNT);
            lastKey = !page.truncated()
                    ? prefix + Character.MAX_VALUE
                    : page.objects().getLast().key();
            Set<String> listedKeys =
                    page.objects().stream().map(ObjectStore.ObjectSummary::key).collect(Collectors.toSet());
            absentKeys.addAll(
                    Sets.difference(keys.subSet(Comparators.min(key, lastKey), true, lastKey, true), listedKeys));
        }
        return absentKeys;
    }

    private static boolean hasSameContent(ObjectReference expected, ObjectReference actual) {
        return expected.getSizeBytes() == actual.getSizeBytes() && expected.getCrc32C() == actual.getCrc32C();
    }

    public void downloadFile(ObjectReference object, Path path) {
        String key = object.getKey();
        statistics.recordRead(object.getSizeBytes());
        statistics.recordFetch(1, object.getSizeBytes());
        if (!callStore(key, () -> store.getFile(key, path))) {
            throw createAbsentError(key);
        }
        verifyFile(object, path);
    }

    /** Throws XX001 unless the file has the size and checksum of {@code object}. */
    static void verifyFile(ObjectReference object, Path path) {
        verifyObject(object, describeFile(object.getKey(), path));
    }

    public static ObjectReference describeBytes(String key, ByteString content) {
        CRC32C checksum = new CRC32C();
        content.asReadOnlyByteBufferList().forEach(checksum::update);
        return createReference(key, content.size(), checksum);
    }

    private static ObjectReference describeFile(String key, Path path) {
        CRC32C checksum = new CRC32C();
        try (FileChannel channel = FileChannel.open(path)) {
            ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(channel.size(), 1, READ_BUFFER_BYTES));
            while (channel.read(buffer.clear()) >= 0) {
                checksum.update(buffer.flip());
            }
            return createReference(key, channel.size(), checksum);
        } catch (IOException exception) {
            throw new WharfException(SqlState.IO_ERROR, "cannot read the local copy of object " + key, exception);
        }
    }

    public static ObjectReference createReference(String key, long sizeBytes, CRC32C checksum) {
        return ObjectReference.newBuilder()
                .setKey(key)
                .setSizeBytes(sizeBytes)
                .setCrc32C((int) checksum.getValue())
                .build();
    }

    static void verifyObject(ObjectReference expected, ObjectReference actual) {
        if (!hasSameContent(expected, actual)) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "object %s has %d bytes and checksum %08x, but %d bytes and checksum %08x were expected"
                            .formatted(
                                    expected.getKey(),
                                    actual.getSizeBytes(),
                                    actual.getCrc32C(),
                                    expected.getSizeBytes(),
                                    expected.getCrc32C()));
        }
    }

    private static WharfException createAbsentError(String key) {
        return new WharfException(SqlState.SNAPSHOT_TOO_OLD, "snapshot too old")
                .withDetail("Object " + key + " is no longer in storage.");
    }

    private static <T> T callStore(String key, Supplier<T> call) {
        try {
            return call.get();
        } catch (StoreFullException exception) {
            throw new WharfException(SqlState.DISK_FULL, "storage is full: " + exception.getMessage(), exception);
        } catch (StoreUnavailableException exception) {
            throw new WharfException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "storage is unavailable for object " + key + ": " + exception.getMessage(),
                    exception);
        }
    }
}
