package io.wharf.store.node;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.store.FileChannels;
import io.wharf.store.ObjectStore.Range;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.DiskUsage;
import io.wharf.store.protocol.BlobFormat;
import io.wharf.store.replica.BlobStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file for each blob: a header that names the key, then the encoded blocks. A blob is written under {@code uploads},
 * synced chunk by chunk so that no large sync delays a commit, and renamed into {@code blobs} once complete.
 */
final class FileBlobStore implements BlobStore {
    private static final Logger LOG = LoggerFactory.getLogger(FileBlobStore.class);
    private static final int MAGIC_AND_VERSION = 0x57424C01;
    private static final int HEADER_BYTES = 4096;
    private static final long UPLOAD_IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Long enough for the chunks in flight to arrive, which would otherwise start the upload again. */
    private static final long REFUSED_UPLOAD_IDLE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The objects without which no node starts, no lease moves and nothing is collected. They may use the reserve at any size. */
    private static final Pattern METADATA_KEY_PATTERN =
            Pattern.compile("(^|/)catalog/(?!write-probe|cache-usage/)|/root$");

    private static final class Upload {
        final Path file;
        final BitSet receivedChunks = new BitSet();
        volatile long lastWriteNanos = System.nanoTime();
        volatile long idleTimeoutNanos = UPLOAD_IDLE_TIMEOUT_NANOS;

        Upload(Path file) {
            this.file = file;
        }
    }

    private final NodeDirectory directory;
    private final BulkWritePacer pacer;
    private final Path blobDirectory;
    private final Path uploadDirectory;
    private final Path trashDirectory;

    private final Map<ByteString, Upload> uploads = new ConcurrentHashMap<>();
    /** Blobs whose files are corrupt, or not yet durable under their final name. */
    private final Set<ByteString> unusableBlobIds = ConcurrentHashMap.newKeySet();

    private final Set<Path> unverifiedFiles = ConcurrentHashMap.newKeySet();
    private final AtomicLong fileCounter = new AtomicLong();

    FileBlobStore(NodeDirectory directory, BulkWritePacer pacer) throws IOException {
        this.pacer = pacer;
        this.directory = directory;
        blobDirectory = directory.openSubdirectory("blobs");
        uploadDirectory = directory.openSubdirectory("uploads");
        trashDirectory = directory.openSubdirectory("trash");
        deleteFiles(uploadDirectory);
        deleteFiles(trashDirectory);
        try (Stream<Path> files = Files.list(blobDirectory)) {
            files.forEach(unverifiedFiles::add);
        }
    }

    @Override
    public boolean hasBlob(ByteString blobId) {
        return !unusableBlobIds.contains(blobId) && Files.exists(getBlobFile(blobId));
    }

    @Override
    public boolean needsVerification(ByteString blobId) {
        return unverifiedFiles.contains(getBlobFile(blobId));
    }

    @Override
    public void markVerified(ByteString blobId) {
        unverifiedFiles.remove(getBlobFile(blobId));
    }

    @Override
    public boolean writeChunk(BlobBlocks chunk) {
        ByteString blobId = ByteString.copyFrom(chunk.getBlobId().toByteArray());
        if (hasBlob(blobId)) {
            return true;
        }
        Upload upload = uploads.computeIfAbsent(blobId, _ -> new Upload(uploadDirectory.resolve(createFileName())));
        upload.lastWriteNanos = System.nanoTime();
        try {
            try (FileChannel file =
                    FileChannel.open(upload.file, StandardOpenOption.WRITE, StandardOpenOption.CREATE)) {
                if (chunk.getFirstBlock() == 0) {
                    FileChannels.writeFully(file, 0, encodeHeader(chunk.getKey()));
                }
                pacer.writeChunk(chunk.getData().size(), (offset, length) -> {
                    FileChannels.writeFully(
                            file,
                            getFileOffset(chunk) + offset,
                            chunk.getData().substring(offset, offset + length).asReadOnlyByteBuffer());
                    file.force(false);
                });
            }
            return recordChunk(blobId, upload, chunk);
        } catch (IOException e) {
            abandonUpload(blobId, upload);
            throw new UncheckedIOException(e);
        } catch (UncheckedIOException e) {
            abandonUpload(blobId, upload);
            throw e;
        }
    }

    /** Notes a durable chunk, and seals the blob if it was the last one. */
    private boolean recordChunk(ByteString blobId, Upload upload, BlobBlocks chunk) throws IOException {
        synchronized (upload) {
            if (!upload.equals(uploads.get(blobId))) {
                // The upload was sealed or abandoned during this write, which may have created its file again.
                Files.deleteIfExists(upload.file);
                return hasBlob(blobId);
            }
            upload.receivedChunks.set((int) (chunk.getFirstBlock() / BlobFormat.CHUNK_BLOCK_COUNT));
            long chunkCount = Math.ceilDiv(BlobFormat.countBlocks(chunk.getSizeBytes()), BlobFormat.CHUNK_BLOCK_COUNT);
            if (upload.receivedChunks.cardinality() < chunkCount) {
                return false;
            }
            // Until the directory is synced, a promise must not confirm the blob.
            unusableBlobIds.add(blobId);
            Files.move(upload.file, getBlobFile(blobId), StandardCopyOption.ATOMIC_MOVE);
            NodeDirectory.syncPath(blobDirectory);
            markVerified(blobId);
            unusableBlobIds.remove(blobId);
            uploads.remove(blobId);
            return true;
        }
    }

    @Override
    public void expireUpload(ByteString blobId) {
        Upload upload = uploads.get(blobId);
        if (upload != null) {
            upload.idleTimeoutNanos = REFUSED_UPLOAD_IDLE_TIMEOUT_NANOS;
        }
    }

    private void abandonUpload(ByteString blobId, Upload upload) {
        synchronized (upload) {
            uploads.remove(blobId, upload);
            moveToTrash(upload.file);
        }
    }

    @Override
    public @Nullable ByteString readBlocks(BlobBlocks blocks) {
        return readChunks(List.of(blocks));
    }

    @Override
    public @Nullable ByteString readChunks(List<BlobBlocks> chunks) {
        BlobBlocks blocks = chunks.getFirst();
        try (FileChannel file = FileChannel.open(getBlobFile(blocks.getBlobId()))) {
            List<ByteString> contents = new ArrayList<>(chunks.size());
            for (BlobBlocks chunk : chunks) {
                blocks = chunk;
                ByteBuffer buffer = ByteBuffer.allocate(BlobFormat.getEncodedLength(chunk));
                FileChannels.readFully(file, getFileOffset(chunk), buffer);
                contents.add(UnsafeByteOperations.unsafeWrap(buffer.array()));
                if (!BlobFormat.verifyBlocks(
                        chunk.toBuilder().setData(contents.getLast()).build())) {
                    reportDamage(chunk, "checksum mismatch");
                    return null;
                }
            }
            return ByteString.copyFrom(contents);
        } catch (NoSuchFileException e) {
            return null;
        } catch (IOException | UncheckedIOException e) {
            if (!Thread.currentThread().isInterrupted()) {
                reportDamage(blocks, e.toString());
            }
        }
        return null;
    }

    @Override
    public @Nullable List<ByteString> readUnverifiedRanges(ByteString blobId, List<Range> ranges) {
        if (unusableBlobIds.contains(blobId)) {
            return null;
        }
        try (FileChannel file = FileChannel.open(getBlobFile(blobId))) {
            return ranges.stream()
                    .map(range -> BlobFormat.readUnverifiedRange(
                            range, (offset, target) -> FileChannels.readFully(file, HEADER_BYTES + offset, target)))
                    .toList();
        } catch (IOException | UncheckedIOException _) {
            // The reader repeats this as a verified read, which reports any damage.
            return null;
        }
    }

    /** The file stays until a good copy replaces it, since its other blocks may be the only readable ones. */
    private void reportDamage(BlobBlocks blocks, String cause) {
        if (unusableBlobIds.add(blocks.getBlobId())) {
            LOG.error(
                    "the blob of key {} is corrupt from block {}: {}",
                    blocks.getKey().toStringUtf8(),
                    blocks.getFirstBlock(),
                    cause);
        }
    }

    @Override
    public void removeBlob(ByteString blobId) {
        moveToTrash(getBlobFile(blobId));
        unverifiedFiles.remove(getBlobFile(blobId));
        unusableBlobIds.remove(blobId);
    }

    @Override
    public boolean hasSpace() {
        return directory.hasSpaceForBlobs();
    }

    @Override
    public boolean hasSpace(ByteString key) {
        String name = key.toStringUtf8();
        if (METADATA_KEY_PATTERN.matcher(name).find()) {
            return directory.hasSpaceForMetadata();
        }
        return name.contains("/checkpoints/") ? directory.hasSpaceForCheckpoints() : hasSpace();
    }

    @Override
    public DiskUsage measureDiskUsage() {
        try (Stream<Path> files = Files.list(blobDirectory)) {
            return DiskUsage.newBuilder()
                    .setBlobBytes(
                            files.mapToLong(file -> file.toFile().length()).sum())
                    .setFreeBytes(directory.getFreeBytesForBlobs())
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Deletes the files of removed blobs and of uploads that have stopped. */
    void reclaimSpace() throws IOException {
        uploads.forEach((blobId, upload) -> {
            if (System.nanoTime() - upload.lastWriteNanos > upload.idleTimeoutNanos) {
                abandonUpload(blobId, upload);
            }
        });
        deleteFiles(trashDirectory);
    }

    /** Visits the key and id of each blob that was written before {@code cutoffTime}. */
    void visitBlobs(Instant cutoffTime, Consumer<BlobBlocks> visitor) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(blobDirectory)) {
            for (Path path : files) {
                try (FileChannel file = FileChannel.open(path)) {
                    if (Files.getLastModifiedTime(path).toInstant().isBefore(cutoffTime)) {
                        ByteString blobId =
                                ByteString.fromHex(path.getFileName().toString());
                        visitor.accept(BlobBlocks.newBuilder()
                                .setKey(readKey(file))
                                .setBlobId(blobId)
                                .build());
                    }
                } catch (NoSuchFileException e) {
                    // The blob was removed after the listing.
                } catch (UncheckedIOException | NumberFormatException e) {
                    LOG.warn("{} is not a readable blob: {}", path, e.toString());
                }
            }
        }
    }

    private static ByteBuffer encodeHeader(ByteString key) {
        return ByteBuffer.allocate(HEADER_BYTES)
                .putInt(MAGIC_AND_VERSION)
                .putInt(computeChecksum(key))
                .putInt(key.size())
                .put(key.toByteArray())
                .clear();
    }

    /** The key decides whether a blob is unreferenced, so a corrupt one must not be returned. */
    private static ByteString readKey(FileChannel file) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        FileChannels.readFully(file, 0, header);
        int magic = header.flip().getInt();
        int checksum = header.getInt();
        int keyLength = header.getInt();
        ByteString key = ByteString.copyFrom(header, Math.clamp(keyLength, 0, header.remaining()));
        if (magic != MAGIC_AND_VERSION || checksum != computeChecksum(key)) {
            throw new UncheckedIOException(new IOException("invalid blob header"));
        }
        return key;
    }

    private static int computeChecksum(ByteString key) {
        return Hashing.crc32c().hashBytes(key.toByteArray()).asInt();
    }

    private void moveToTrash(Path file) {
        try {
            Files.move(file, trashDirectory.resolve(createFileName()), StandardCopyOption.ATOMIC_MOVE);
        } catch (NoSuchFileException e) {
            // There is nothing to remove.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void deleteFiles(Path parent) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(parent)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    private String createFileName() {
        return Long.toString(fileCounter.incrementAndGet());
    }

    private Path getBlobFile(ByteString blobId) {
        return blobDirectory.resolve(HexFormat.of().formatHex(blobId.toByteArray()));
    }

    private static long getFileOffset(BlobBlocks blocks) {
        return HEADER_BYTES + blocks.getFirstBlock() * BlobFormat.ENCODED_BLOCK_BYTES;
    }
}
