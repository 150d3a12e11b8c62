package io.wharf.connectors.export;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.Cancellation;
import io.wharf.common.Directories;
import io.wharf.common.DiskErrors;
import io.wharf.common.FutureResults;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.connectors.TransferResources;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.sql.command.Command;
import io.wharf.store.s3.ExternalBucket;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One COPY to a bucket. The session's thread cuts the rows into files, each of which another thread encodes and uploads. It replaces no object. */
public final class BucketExport {
    /** The heap size of the rows of one file. */
    private static final long FILE_BYTES = 128 << 20;

    private static final int MAX_WRITER_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 4);
    private static final Duration POLL_PERIOD = Duration.ofMillis(5);

    /** How long a failed statement waits for the deletion of its files. */
    private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(3);

    /** An empty element of {@code batches} ends the file. */
    private record PendingFile(String key, BlockingQueue<Optional<RowBatch>> batches, CompletableFuture<?> upload) {}

    private final ExternalBucket bucket;
    private final String key;
    private final boolean isPrefix;
    private final ExportMarkers markers;
    private final FileEncoder encoder;
    private final TransferResources resources;
    private final Cancellation cancellation;
    private final List<PendingFile> files = new ArrayList<>();

    /** The keys that another writer has taken since {@link #claimTarget}. */
    private final Set<String> foreignKeys = ConcurrentHashMap.newKeySet();

    private final AtomicLong queuedBytes = new AtomicLong();
    private volatile boolean aborted;

    /** {@code key} is that of the one file, unless it is empty or ends with a slash. */
    public BucketExport(
            ExternalBucket bucket,
            String key,
            Command.CopyTo copy,
            ZoneId timeZone,
            TransferResources resources,
            Cancellation cancellation) {
        this.bucket = bucket;
        this.key = key;
        this.resources = resources;
        this.cancellation = cancellation;
        isPrefix = key.isEmpty() || key.endsWith("/");
        markers = new ExportMarkers(bucket, key);
        encoder = new FileEncoder(
                copy.query().columns(),
                copy.options(),
                Objects.requireNonNull(copy.bucket()),
                timeZone,
                resources.getDuckDbMemoryBytes());
    }

    /** Returns the row count. After a failure, the files are deleted in the background. */
    public long writeRows(RowStream rows, LongConsumer progress) {
        try {
            claimTarget();
            long rowCount = queueRows(rows, progress);
            files.forEach(file -> Cancellation.awaitCancellably(file.upload()));
            if (isPrefix) {
                markers.markSuccess();
            }
            return rowCount;
        } catch (RuntimeException | Error failure) {
            aborted = true;
            files.forEach(file -> file.batches().add(Optional.empty()));
            CompletableFuture<?> cleanup = CompletableFuture.runAsync(this::deleteFiles, Thread::startVirtualThread);
            var _ = cleanup.handle((_, _) -> true)
                    .completeOnTimeout(false, CLEANUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            throw failure;
        }
    }

    /** The second listing finds the files of an export that has finished since the first. */
    private void claimTarget() {
        boolean isFree = isPrefix
                ? !hasObjectsBesides(key)
                        && markers.claimPrefix()
                        && !hasObjectsBesides(key + ExportMarkers.INCOMPLETE_MARKER)
                : bucket.listObjects(key, 1).stream()
                        .noneMatch(object -> object.key().equals(key));
        if (!isFree) {
            throw createDuplicateError();
        }
    }

    private WharfException createDuplicateError() {
        return new WharfException(
                        SqlState.DUPLICATE_FILE,
                        encoder.bucket().url() + (isPrefix ? " is not empty" : " already exists"))
                .withHint("Choose another URL, or delete its objects first.");
    }

    /** An object whose key is the prefix only stands for a directory. */
    private boolean hasObjectsBesides(String ownKey) {
        return bucket.listObjects(key, 3).stream()
                .anyMatch(object -> !object.key().equals(key) && !object.key().equals(ownKey));
    }

    private long queueRows(RowStream rows, LongConsumer progress) {
        long maxFileBytes = isPrefix && !encoder.needsSingleFile() ? FILE_BYTES : Long.MAX_VALUE;
        long maxQueuedBytes =
                Math.min(MAX_WRITER_COUNT * FILE_BYTES, resources.getAccount().getLimitBytes() / 2);
        long rowCount = 0;
        long fileBytes = 0;
        startFile();
        for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
            if (fileBytes >= maxFileBytes) {
                files.getLast().batches().add(Optional.empty());
                waitUntil(() ->
                        files.stream().filter(file -> !file.upload().isDone()).count() < MAX_WRITER_COUNT);
                startFile();
                fileBytes = 0;
            }
            long sizeBytes = batch.getSizeBytes();
            waitUntil(() -> {
                if (queuedBytes.get() > 0) {
                    return queuedBytes.get() < maxQueuedBytes
                            && resources.getAccount().tryAcquireBytes(sizeBytes);
                }
                resources.getAccount().acquireBytes(sizeBytes);
                return true;
            });
            queuedBytes.addAndGet(sizeBytes);
            files.getLast().batches().add(Optional.of(batch));
            fileBytes += sizeBytes;
            rowCount += batch.rowCount();
            progress.accept(rowCount);
        }
        files.getLast().batches().add(Optional.empty());
        return rowCount;
    }

    /** Throws if the statement is cancelled or a file has failed. */
    private void waitUntil(BooleanSupplier condition) {
        while (true) {
            cancellation.throwIfCancelled();
            files.stream()
                    .map(PendingFile::upload)
                    .filter(CompletableFuture::isCompletedExceptionally)
                    .forEach(FutureResults::awaitResult);
            if (condition.getAsBoolean()) {
                return;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_PERIOD);
        }
    }

    private void startFile() {
        String fileKey = isPrefix ? key + "part-%06d".formatted(files.size()) + encoder.getExtension() : key;
        BlockingQueue<Optional<RowBatch>> batches = new LinkedBlockingQueue<>();
        files.add(new PendingFile(
                fileKey,
                batches,
                CompletableFuture.runAsync(
                        () -> writeFile(fileKey, batches),
                        Thread.ofPlatform().name("bucket-export").daemon()::start)));
    }

    private void writeFile(String fileKey, BlockingQueue<Optional<RowBatch>> batches) {
        try {
            Path directory = resources.createDirectory();
            try {
                Path file = encoder.writeFile(() -> takeBatch(batches, directory), directory);
                if (!bucket.uploadFileIfAbsent(fileKey, file)) {
                    foreignKeys.add(fileKey);
                    throw createDuplicateError();
                }
            } finally {
                Directories.deleteDirectory(directory);
            }
        } catch (IOException exception) {
            throw new WharfException(
                    DiskErrors.selectState(exception),
                    "cannot write a temporary file: " + exception.getMessage(),
                    exception);
        }
    }

    private @Nullable RowBatch takeBatch(BlockingQueue<Optional<RowBatch>> batches, Path directory) {
        RowBatch batch = Uninterruptibles.takeUninterruptibly(batches).orElse(null);
        if (batch == null) {
            // The reader may ask again after the end.
            batches.add(Optional.empty());
        } else {
            resources.getAccount().addBytes(-batch.getSizeBytes());
            queuedBytes.addAndGet(-batch.getSizeBytes());
            TransferResources.requireDiskSpace(directory, batch.getSizeBytes());
        }
        if (aborted) {
            throw new WharfException(SqlState.QUERY_CANCELED, "the export was aborted");
        }
        return batch;
    }

    /** The marker remains if a file does. */
    private void deleteFiles() {
        files.forEach(file -> file.upload().handle((_, _) -> true).join());
        resources.getAccount().addBytes(-queuedBytes.getAndSet(0));
        if (isPrefix && !markers.prepareCleanup()) {
            return;
        }
        files.stream()
                .filter(file -> isPrefix
                        ? !foreignKeys.contains(file.key())
                        : !file.upload().isCompletedExceptionally())
                .forEach(file -> bucket.deleteObject(file.key()));
        if (isPrefix) {
            markers.releasePrefix();
        }
    }
}
