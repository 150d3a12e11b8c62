package io.wharf.store.protocol;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.FormatFeature;
import io.wharf.store.AsyncRangeReader;
import io.wharf.store.ByteRanges;
import io.wharf.store.FileChannels;
import io.wharf.store.ObjectStore;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.ResolveBlob;
import io.wharf.store.proto.Value;
import io.wharf.store.protocol.Proposer.Chosen;
import io.wharf.store.protocol.Proposer.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@link ObjectStore} over the replication protocol, in any {@link Environment}. */
public class PaxosObjectStore implements ObjectStore, AsyncRangeReader {
    /** Larger content is a blob, which travels as bulk traffic and outside consensus. */
    public static final int MAX_INLINE_BYTES = 64 << 10;

    /** The limit for log entries, whose writes must take one round. */
    public static final int MAX_INLINE_LOG_BYTES = 16 << 20;

    private static final int MAX_KEY_BYTES = 1024;

    /** Bounds the number of short reads in flight, which share a storage node's queue with those of their group. */
    private static final int MIN_SHORT_READ_PERMIT_COUNT = 8;

    /** Reads a live record's content, or returns null if no replica served its blob. */
    private interface ContentReader<T> {
        @Nullable
        T readContent(Chosen chosen);
    }

    private static final long RECENT_REPLICA_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final int MAX_RECENT_RECORD_COUNT = 10_000;

    /** The records of blobs whose last range read succeeded, by key. The next one needs no quorum. */
    private final Cache<String, Chosen> recentRecords =
            CacheBuilder.newBuilder().maximumSize(MAX_RECENT_RECORD_COUNT).build();

    private final Environment environment;
    private final ShardRouter router;
    private final String group;
    private final Proposer proposer;
    private final ShardLister lister;
    private final @Nullable ReplicaReads replicaReads;

    // These limits keep the chunks in flight on a connection below its queue limit. Short reads have their own, so
    // that they never wait for a whole file. Theirs counts blocks, since one row needs a small read for each column.
    private final Semaphore uploadPermits = new Semaphore(6, true);
    private final Semaphore downloadPermits = new Semaphore(6, true);
    private final Semaphore shortReadPermits = new Semaphore(16 * BlobFormat.CHUNK_BLOCK_COUNT, true);

    /** The reads that a paused node leaves unanswered must not hold the permits of their repetitions. */
    private final Semaphore asyncReadPermits = new Semaphore(64 * BlobFormat.CHUNK_BLOCK_COUNT);

    /** Creates a client whose bulk traffic counts against the share of {@code group}. */
    public PaxosObjectStore(ShardRouter router, String group) {
        this.environment = router.getEnvironment();
        this.router = router;
        this.group = group;
        this.proposer = new Proposer(router, router::getShard);
        this.lister = new ShardLister(router, proposer);
        this.replicaReads =
                environment instanceof RpcEnvironment network ? new ReplicaReads(router, network, group) : null;
    }

    @Override
    public String putObject(String key, ByteString content) {
        return writeContent(key, _ -> true, content).orElseThrow();
    }

    @Override
    public Optional<String> putObjectIfAbsent(String key, ByteString content) {
        return writeContent(key, current -> !Records.isLive(current), content);
    }

    @Override
    public Optional<String> putObjectIfMatch(String key, String expectedEtag, ByteString content) {
        return writeContent(
                key, current -> Records.isLive(current) && getEtag(current).equals(expectedEtag), content);
    }

    @Override
    public void putFile(String key, Path sourceFile) {
        try (FileChannel file = FileChannel.open(sourceFile)) {
            if (file.size() <= MAX_INLINE_BYTES) {
                putObject(key, UnsafeByteOperations.unsafeWrap(Files.readAllBytes(sourceFile)));
            } else {
                writeBlob(
                        encodeKey(key),
                        _ -> true,
                        file.size(),
                        (offset, target) -> FileChannels.readFully(file, offset, target));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void deleteObject(String key) {
        writeValue(encodeKey(key), Write.DELETE);
    }

    @Override
    public void deleteObjects(List<String> keys) {
        if (!router.getLayout().allowsFeature(FormatFeature.VOTE_BATCHES)) {
            ObjectStore.super.deleteObjects(keys);
            return;
        }
        new BatchDeleter(router, proposer)
                .deleteKeys(keys.stream()
                        .map(PaxosObjectStore::encodeKey)
                        .distinct()
                        .toList());
    }

    @Override
    public Optional<StoredObject> getObject(String key) {
        return readObject(key, 0, chosen -> {
            ByteString content = readRange(
                    chosen, 0, Math.toIntExact(chosen.record().getValue().getSizeBytes()));
            return content == null ? null : new StoredObject(content, getEtag(chosen.record()));
        });
    }

    @Override
    public Optional<ByteString> getRange(String key, long offset, int length) {
        return readObject(key, offset == 0 ? Math.max(length, 0) : 0, chosen -> readRange(chosen, offset, length));
    }

    /** One quorum read serves all ranges. */
    @Override
    public Optional<List<ByteString>> getRanges(String key, List<Range> ranges) {
        Chosen recent = recentRecords.getIfPresent(key);
        if (recent != null) {
            List<ByteString> contents = readFirstRanges(recent, ranges, RECENT_REPLICA_TIMEOUT_NANOS);
            if (contents.size() == ranges.size()) {
                return Optional.of(contents);
            }
        }
        return readObject(key, 0, chosen -> readRanges(chosen, ranges));
    }

    @Override
    public boolean tryStartReplicaReads(List<ObjectRange> ranges, RangeConsumer consumer) {
        if (replicaReads == null || !router.getLayout().allowsFeature(FormatFeature.PAGE_READS)) {
            return false;
        }
        replicaReads.startReads(ranges, consumer);
        return true;
    }

    @Override
    public boolean tryStartRead(String key, List<Range> ranges, Consumer<@Nullable List<ByteString>> callback) {
        Chosen recent = recentRecords.getIfPresent(key);
        List<BlobBlocks> chunks = recent == null ? List.of() : selectChunks(recent, ranges);
        int permitCount = countShortReadPermits(chunks);
        if (recent == null
                || chunks.isEmpty()
                || !(environment instanceof RpcEnvironment network)
                || !asyncReadPermits.tryAcquire(permitCount)) {
            return false;
        }
        network.sendRequest(recent.node(), BlobDownload.createRequest(recent.shard(), group, chunks), reply -> {
            asyncReadPermits.release(permitCount);
            List<ByteString> contents = sliceRanges(BlobDownload.verifyChunks(chunks, reply), ranges);
            callback.accept(contents.size() == ranges.size() ? contents : null);
        });
        return true;
    }

    @Override
    public boolean getFile(String key, Path targetFile) {
        return readObject(key, 0, chosen -> copyToFile(chosen, targetFile) ? targetFile : null)
                .isPresent();
    }

    @Override
    public ObjectPage listObjects(String prefix, String startAfterKey, int maxKeyCount) {
        int pageSize = Math.min(maxKeyCount, Integer.MAX_VALUE - 1);
        List<KeyRecord> records = lister.listRecords(
                ByteString.copyFromUtf8(prefix), ByteString.copyFromUtf8(startAfterKey), pageSize + 1);
        records.removeIf(record -> record.getKey().equals(MapRegister.KEY));
        return new ObjectPage(
                records.stream()
                        .sorted(Comparator.comparing(KeyRecord::getKey, Records.KEY_ORDER))
                        .limit(pageSize)
                        .map(record -> new ObjectSummary(
                                record.getKey().toStringUtf8(),
                                record.getValue().getSizeBytes()))
                        .toList(),
                records.size() > pageSize);
    }

    private Optional<String> writeContent(String key, Predicate<KeyRecord> condition, ByteString content) {
        ByteString keyBytes = encodeKey(key);
        if (content.size() > (LogKeys.isLogKey(keyBytes) ? MAX_INLINE_LOG_BYTES : MAX_INLINE_BYTES)) {
            return writeBlob(
                    keyBytes,
                    condition,
                    content.size(),
                    (offset, target) -> content.substring((int) offset, (int) offset + target.remaining())
                            .copyTo(target));
        }
        Value value = Value.newBuilder().setSizeBytes(content.size()).build();
        return writeValue(keyBytes, new Write(condition, value, content, () -> {}));
    }

    @CanIgnoreReturnValue
    private Optional<String> writeBlob(
            ByteString key, Predicate<KeyRecord> condition, long sizeBytes, BlobFormat.Source source) {
        ByteBuffer blobId = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(environment.drawRandomLong())
                .putLong(environment.drawRandomLong());
        Value value = Value.newBuilder()
                .setSizeBytes(sizeBytes)
                .setBlobId(ByteString.copyFrom(blobId.flip()))
                .build();
        Runnable upload = () -> {
            uploadPermits.acquireUninterruptibly();
            try {
                BlobUpload.uploadBlob(router, group, BlobFormat.describeBlob(key, value), source);
            } finally {
                uploadPermits.release();
            }
        };
        upload.run();
        Optional<String> etag = writeValue(key, new Write(condition, value, ByteString.EMPTY, upload));
        if (etag.isEmpty()) {
            // Otherwise the unused blob would stay until the next scrubbing pass.
            ShardClient shard = router.getShard(key);
            shard.openExchange()
                    .sendRequest(
                            shard.getNodes(),
                            shard.createRequest()
                                    .setResolveBlob(
                                            ResolveBlob.newBuilder().setKey(key).setBlobId(value.getBlobId()))
                                    .build());
        }
        return etag;
    }

    @CanIgnoreReturnValue
    private Optional<String> writeValue(ByteString key, Write write) {
        return proposer.writeValue(key, write).map(Records::formatEtag);
    }

    /** {@code reader} needs only the first {@code prefixBytes} of the content, or all of it if that is 0. */
    private <T> Optional<T> readObject(String key, int prefixBytes, ContentReader<T> reader) {
        ByteString keyBytes = encodeKey(key);
        for (RetryTimer timer = new RetryTimer(router, keyBytes); ; timer.awaitRetry()) {
            Chosen chosen = proposer.readRecordPrefix(keyBytes, prefixBytes);
            if (!Records.isLive(chosen.record())) {
                return Optional.empty();
            }
            T result = reader.readContent(chosen);
            if (result != null) {
                return Optional.of(result);
            }
        }
    }

    private @Nullable List<ByteString> readRanges(Chosen chosen, List<Range> ranges) {
        List<ByteString> first = readFirstRanges(chosen, ranges, BlobDownload.FAILOVER_TIMEOUT_NANOS);
        return first.size() == ranges.size()
                ? first
                : ByteRanges.readConcurrently(
                                ranges.subList(first.size(), ranges.size()),
                                range -> Optional.ofNullable(readRange(chosen, range.offset(), range.length())))
                        .map(others ->
                                Stream.concat(first.stream(), others.stream()).toList())
                        .orElse(null);
    }

    /** Returns the contents of as many leading {@code ranges} of a blob as one request yields. It sends none unless all fit in one. */
    private List<ByteString> readFirstRanges(Chosen chosen, List<Range> ranges, long timeoutNanos) {
        List<BlobBlocks> chunks = selectChunks(chosen, ranges);
        if (chunks.isEmpty()) {
            return List.of();
        }
        int permitCount = countShortReadPermits(chunks);
        shortReadPermits.acquireUninterruptibly(permitCount);
        try {
            List<ByteString> contents = sliceRanges(
                    new BlobDownload(chosen.shard(), group, chosen.record(), chosen.node())
                            .tryReadChunks(chunks, timeoutNanos),
                    ranges);
            String key = chosen.record().getKey().toStringUtf8();
            if (contents.size() == ranges.size()) {
                recentRecords.put(key, chosen);
            } else {
                // The next quorum read finds a replica that responds.
                recentRecords.invalidate(key);
            }
            return contents;
        } finally {
            shortReadPermits.release(permitCount);
        }
    }

    /** Returns the blocks of each of {@code ranges}, or none unless they are in a blob and fit in one request. */
    private static List<BlobBlocks> selectChunks(Chosen chosen, List<Range> ranges) {
        BlobBlocks blob = BlobFormat.describeBlob(
                chosen.record().getKey(), chosen.record().getValue());
        List<BlobBlocks> chunks = new ArrayList<>();
        int blockCount = 0;
        for (Range range : ranges) {
            long firstBlock = range.offset() / BlobFormat.BLOCK_BYTES;
            long endBlock = BlobFormat.countBlocks(range.offset() + range.length());
            if (range.length() == 0
                    || ByteRanges.clampLength(blob.getSizeBytes(), range.offset(), range.length()) < range.length()
                    || blockCount + endBlock - firstBlock > BlobFormat.CHUNK_BLOCK_COUNT) {
                return List.of();
            }
            chunks.add(BlobFormat.selectChunk(blob, firstBlock, endBlock));
            blockCount += chunks.getLast().getBlockCount();
        }
        return blob.getBlobId().isEmpty() ? List.of() : chunks;
    }

    private static int countShortReadPermits(List<BlobBlocks> chunks) {
        return Math.max(
                MIN_SHORT_READ_PERMIT_COUNT,
                chunks.stream().mapToInt(BlobBlocks::getBlockCount).sum());
    }

    /** Returns, from each of {@code chunks}, the range with the same index. */
    private static List<ByteString> sliceRanges(List<BlobBlocks> chunks, List<Range> ranges) {
        List<ByteString> contents = new ArrayList<>(chunks.size());
        for (BlobBlocks chunk : chunks) {
            Range range = ranges.get(contents.size());
            contents.add(ByteRanges.sliceContent(
                    BlobFormat.sliceContent(chunk), range.offset() % BlobFormat.BLOCK_BYTES, range.length()));
        }
        return contents;
    }

    private @Nullable ByteString readRange(Chosen chosen, long offset, int length) {
        Value value = chosen.record().getValue();
        int byteCount = ByteRanges.clampLength(value.getSizeBytes(), offset, length);
        if (value.getBlobId().isEmpty() || byteCount == 0) {
            return ByteRanges.sliceContent(chosen.record().getContent(), offset, byteCount);
        }
        ByteBuffer content = ByteBuffer.allocate(byteCount);
        return downloadBlob(chosen, offset, byteCount, chunk -> BlobFormat.decodeBlocks(chunk, offset, content))
                ? UnsafeByteOperations.unsafeWrap(content.array())
                : null;
    }

    private boolean copyToFile(Chosen chosen, Path targetFile) {
        try (FileChannel file = FileChannel.open(
                targetFile,
                StandardOpenOption.WRITE,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING)) {
            Value value = chosen.record().getValue();
            if (value.getBlobId().isEmpty()) {
                FileChannels.writeFully(file, 0, chosen.record().getContent().asReadOnlyByteBuffer());
                return true;
            }
            ByteBuffer buffer = ByteBuffer.allocate(BlobFormat.CHUNK_BLOCK_COUNT * BlobFormat.BLOCK_BYTES);
            return downloadBlob(chosen, 0, value.getSizeBytes(), chunk -> {
                long offset = chunk.getFirstBlock() * BlobFormat.BLOCK_BYTES;
                BlobFormat.decodeBlocks(chunk, offset, buffer.clear().limit(BlobFormat.getContentLength(chunk)));
                FileChannels.writeFully(file, offset, buffer);
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean downloadBlob(Chosen chosen, long offset, long length, Consumer<BlobBlocks> sink) {
        boolean isShort = length <= BlobFormat.CHUNK_BLOCK_COUNT * BlobFormat.BLOCK_BYTES;
        Semaphore permits = isShort ? shortReadPermits : downloadPermits;
        int permitCount = isShort ? Math.max(MIN_SHORT_READ_PERMIT_COUNT, (int) BlobFormat.countBlocks(length)) : 1;
        permits.acquireUninterruptibly(permitCount);
        try {
            return new BlobDownload(
                            chosen.shard(),
                            group,
                            chosen.record(),
                            router.preferLocalZone(chosen.shard(), chosen.node()))
                    .readRange(offset, length, sink);
        } finally {
            permits.release(permitCount);
        }
    }

    private static String getEtag(KeyRecord record) {
        return Records.formatEtag(record.getValue().getWriteId());
    }

    private static ByteString encodeKey(String key) {
        ByteString bytes = ByteString.copyFromUtf8(key);
        if (bytes.isEmpty() || bytes.size() > MAX_KEY_BYTES) {
            throw new IllegalArgumentException("a key must have 1 to " + MAX_KEY_BYTES + " bytes, not " + bytes.size());
        }
        return bytes;
    }
}
