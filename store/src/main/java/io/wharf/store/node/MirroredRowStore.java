package io.wharf.store.node;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.common.ThreadScheduling;
import io.wharf.store.replica.CorruptRecordException;
import io.wharf.store.replica.RowStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes every row except the content to a second database, the mirror, so that the node still knows its votes after damage to
 * any file of its records. Both databases sync a batch at the same time, and no row is acknowledged or read before both have. An
 * empty marker file states that the mirror is complete: for good, or while the kernel with that boot id runs, which is all that
 * the unsynced mirror of an earlier release offers. A file beside the mirror holds the number of its last batch, and so reveals
 * lost writes.
 */
final class MirroredRowStore implements RowStore, AutoCloseable {
    private static final String DIRECTORY_NAME = "records.mirror";
    private static final String CLOSED_MARKER_NAME = "CLOSED";
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
    private static final String SEQUENCE_FILE_NAME = "MIRROR_SEQUENCE";
    private static final ByteString SEQUENCE_ROW_KEY = ByteString.copyFromUtf8("Q");
    private static final int COPY_BATCH_ROW_COUNT = 16_384;

    /** The mirror's write of the batch that follows {@code previousRecordsSequenceNumber} in the records. */
    private record MirrorWrite(long previousRecordsSequenceNumber, CompletableFuture<Void> completion) {}

    private final RocksRowStore records;
    private final Path mirrorPath;
    private final RocksRowStore mirror;
    private final SequenceFile sequenceFile;
    private final ExecutorService mirrorWriter =
            Executors.newSingleThreadExecutor(ThreadScheduling.LOW_LATENCY.wrapFactory(
                    Thread.ofPlatform().daemon().name("store-mirror").factory()));
    private volatile MirrorWrite lastWrite = new MirrorWrite(0, CompletableFuture.completedFuture(null));

    /** Rises with each batch, and continues after a restart. */
    private long sequenceNumber;

    /** Replaces the mirror by a copy of {@code records}, which the caller has verified and later closes. */
    MirroredRowStore(NodeDirectory directory, RocksRowStore records) throws IOException {
        this.records = records;
        mirrorPath = directory.openSubdirectory(DIRECTORY_NAME);
        Path bootMarker = mirrorPath.resolve(readBootMarkerName());
        Files.deleteIfExists(bootMarker);
        Files.deleteIfExists(mirrorPath.resolve(CLOSED_MARKER_NAME));
        NodeDirectory.deleteTree(mirrorPath);
        sequenceFile = openSequenceFile(mirrorPath);
        try {
            mirror = new RocksRowStore(directory, directory.openSubdirectory(DIRECTORY_NAME));
        } catch (IOException | RuntimeException e) {
            sequenceFile.close();
            throw e;
        }
        try {
            sequenceNumber = sequenceFile.readSequenceNumber();
            copyRows();
            syncSequenceFile();
            Files.createFile(bootMarker);
            Files.createFile(mirrorPath.resolve(CLOSED_MARKER_NAME));
            NodeDirectory.syncPath(mirrorPath);
        } catch (IOException | RuntimeException e) {
            mirror.close();
            sequenceFile.close();
            throw e;
        }
    }

    /** Opens the mirror of the previous run, or throws {@link CorruptRecordException} unless it holds all writes of that run. */
    static RocksRowStore openCompleteMirror(NodeDirectory directory) throws IOException {
        Path path = directory.openSubdirectory(DIRECTORY_NAME);
        if (!Files.exists(path.resolve(CLOSED_MARKER_NAME)) && !Files.exists(path.resolve(readBootMarkerName()))) {
            throw new CorruptRecordException(
                    path + " is incomplete, or was not closed before the machine restarted", null);
        }
        RocksRowStore mirror = RocksRowStore.openUnsyncedRows(directory, path);
        try (SequenceFile sequenceFile = openSequenceFile(path)) {
            ByteString row = mirror.getRow(SEQUENCE_ROW_KEY);
            long lastNumber = row == null ? 0 : Longs.fromByteArray(row.toByteArray());
            long expectedNumber = sequenceFile.readSequenceNumber();
            if (lastNumber < expectedNumber) {
                throw new CorruptRecordException(
                        path + " has lost writes: it ends at batch " + lastNumber + " instead of " + expectedNumber,
                        null);
            }
            return mirror;
        } catch (IOException | RuntimeException e) {
            mirror.close();
            throw e;
        }
    }

    /** Opens the mirror of the previous run for reading, whatever writes it has lost. */
    static RocksRowStore openIncompleteMirror(NodeDirectory directory) throws IOException {
        return RocksRowStore.openIncompleteRows(directory, directory.openSubdirectory(DIRECTORY_NAME));
    }

    /** Makes corruption of the mirror's log detectable after a power loss too. */
    void syncMirror() throws IOException {
        mirror.syncSequenceFile();
    }

    private static SequenceFile openSequenceFile(Path mirrorPath) throws IOException {
        return new SequenceFile(mirrorPath.resolveSibling(SEQUENCE_FILE_NAME));
    }

    /** Makes the loss of the batches that have been mirrored so far detectable. */
    void syncSequenceFile() throws IOException {
        sequenceFile.syncFile();
    }

    private void writeMirror(Map<ByteString, Optional<ByteString>> changes) {
        Map<ByteString, Optional<ByteString>> batch = new HashMap<>(changes);
        batch.put(SEQUENCE_ROW_KEY, Optional.of(ByteString.copyFrom(Longs.toByteArray(++sequenceNumber))));
        mirror.writeRows(batch);
        try {
            sequenceFile.writeSequenceNumber(sequenceNumber);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Only Linux has a boot id. On other systems, no later call returns the same name. */
    private static String readBootMarkerName() throws IOException {
        return "BOOT-"
                + (Files.isReadable(BOOT_ID_FILE)
                        ? Files.readString(BOOT_ID_FILE).strip()
                        : UUID.randomUUID());
    }

    private void copyRows() {
        Map<ByteString, Optional<ByteString>> batch = new HashMap<>();
        for (char rowKind = 'A'; rowKind <= 'Z'; rowKind++) {
            ByteString prefix = ByteString.copyFromUtf8(String.valueOf(rowKind));
            if (rowKind == CONTENT_ROW_KIND || prefix.equals(RocksRowStore.BATCH_ROW_PREFIX)) {
                continue;
            }
            records.scanRows(prefix, prefix, (key, row) -> {
                batch.put(key, Optional.of(row));
                if (batch.size() == COPY_BATCH_ROW_COUNT) {
                    writeMirror(batch);
                    batch.clear();
                }
                return true;
            });
        }
        writeMirror(batch);
    }

    @Override
    public void writeRows(Map<ByteString, Optional<ByteString>> changes) {
        // The caller reuses the map.
        Map<ByteString, Optional<ByteString>> metadata =
                Map.copyOf(Maps.filterKeys(changes, key -> key.byteAt(0) != CONTENT_ROW_KIND));
        MirrorWrite write = new MirrorWrite(
                records.getSequenceNumber(), CompletableFuture.runAsync(() -> writeMirror(metadata), mirrorWriter));
        lastWrite = write;
        records.writeRows(changes);
        awaitWrite(write);
    }

    @Override
    public @Nullable ByteString getRow(ByteString key) {
        ByteString row = records.getRow(key);
        awaitVisibleRows();
        return row;
    }

    @Override
    public void scanRows(ByteString prefix, ByteString firstKey, BiPredicate<ByteString, ByteString> visitor) {
        records.scanRows(prefix, firstKey, visitor);
        awaitVisibleRows();
    }

    /** Waits only if the records have finished a batch before the mirror. */
    private void awaitVisibleRows() {
        MirrorWrite write = lastWrite;
        if (write.completion().state() != Future.State.SUCCESS
                && records.getSequenceNumber() > write.previousRecordsSequenceNumber()) {
            awaitWrite(write);
        }
    }

    private static void awaitWrite(MirrorWrite write) {
        try {
            write.completion().join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw e;
        }
    }

    @Override
    public void preserveDisk() {
        records.preserveDisk();
    }

    @Override
    public boolean hasSpace() {
        return records.hasSpace();
    }

    @Override
    public boolean hasReservedSpace() {
        return records.hasReservedSpace();
    }

    @Override
    public boolean hasSpaceForBallots() {
        return records.hasSpaceForBallots();
    }

    @Override
    public boolean tryAdmitCompletion(long sizeBytes) {
        return records.tryAdmitCompletion(sizeBytes);
    }

    /** No write may run or follow. */
    @Override
    public void close() {
        mirrorWriter.shutdown();
        Uninterruptibles.awaitTerminationUninterruptibly(mirrorWriter);
        mirror.close();
        sequenceFile.close();
    }
}
