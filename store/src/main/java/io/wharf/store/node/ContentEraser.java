package io.wharf.store.node;

import com.google.common.io.MoreFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the content of deleted and replaced objects from RocksDB's files within two passes. The first pass after a deletion
 * removes it from the logs and tables. The second rewrites its blob file, which by then holds little live content.
 */
final class ContentEraser {
    static final String MARKER_NAME = "ERASED";

    private static final Logger LOG = LoggerFactory.getLogger(ContentEraser.class);
    private static final Duration PASS_INTERVAL = Duration.ofHours(11);
    private static final int MAX_COMPACTION_COUNT = 4;
    private static final double MIN_GARBAGE_FRACTION = 0.1;

    /** A disk that stays full spends at most a tenth of the time on reclamation. */
    private static final int RECLAMATION_PERIOD_FACTOR = 10;

    private final NodeDirectory directory;
    private final RocksRowStore rows;
    private final BooleanSupplier isNodeUp;

    /** Its modification time is the end of the last pass, so that restarts do not postpone the next. */
    private final Path markerFile;

    private long nextReclamationNanos = System.nanoTime();

    ContentEraser(NodeDirectory directory, RocksRowStore rows, BooleanSupplier isNodeUp) {
        this.directory = directory;
        this.rows = rows;
        this.isNodeUp = isNodeUp;
        this.markerFile = directory.getRecordsPath().resolve(MARKER_NAME);
    }

    /** Runs a pass if one is due, and deletes the corrupt records that the node has replaced. */
    synchronized void eraseIfDue() throws IOException {
        if (isNodeUp.getAsBoolean() && isExpired(directory.getCorruptRecordsPath())) {
            NodeDirectory.deleteTree(directory.getCorruptRecordsPath());
        }
        if (!isExpired(markerFile)) {
            return;
        }
        List<File> oldBlobFiles = rows.listLiveFiles(".blob").stream()
                .filter(file -> file.lastModified() <= markerFile.toFile().lastModified())
                .toList();
        long rewrittenBytes = sumSizes(rows.listLiveFiles(".sst")) + sumSizes(oldBlobFiles);
        if (!directory.hasSpaceForCopy(rewrittenBytes)) {
            LOG.warn(
                    "cannot erase deleted content, because rewriting the records needs {} bytes beyond the reserve",
                    rewrittenBytes);
            return;
        }
        rows.eraseLogs();
        // The first compaction drops the blob files without live content. Later ones repeat if a flush has changed the
        // fraction.
        double blobFileFraction = 0;
        for (int attempt = 0; attempt < MAX_COMPACTION_COUNT && rows.tryCompactContent(blobFileFraction); attempt++) {
            List<File> blobFiles = rows.listLiveFiles(".blob");
            int lastOldIndex =
                    oldBlobFiles.stream().mapToInt(blobFiles::indexOf).max().orElse(-1);
            if (lastOldIndex < 0) {
                MoreFiles.touch(markerFile);
                return;
            }
            blobFileFraction = Math.min(1, (lastOldIndex + 1.5) / blobFiles.size());
        }
    }

    /**
     * While the disk is below its reserve, frees the space of deleted content. RocksDB does so only after further writes, which
     * such a disk refuses.
     */
    synchronized void reclaimSpaceIfFull() {
        long startNanos = System.nanoTime();
        if (directory.hasSpaceForBlobs() || startNanos - nextReclamationNanos < 0) {
            return;
        }
        long maxBytes = directory.getMaxReclamationBytes();
        // This compaction drops the blob files without live content, and counts the garbage in the others.
        if (maxBytes > 0
                && (rows.getContentTableBytes() <= maxBytes || rows.hasLiveContentWithin(maxBytes))
                && rows.tryCompactContent(0)) {
            rewriteOldestBlobFiles(directory.getMaxReclamationBytes() - rows.getContentTableBytes());
        }
        nextReclamationNanos = startNanos + RECLAMATION_PERIOD_FACTOR * (System.nanoTime() - startNanos);
    }

    private void rewriteOldestBlobFiles(long maxBytes) {
        List<File> blobFiles = rows.listLiveFiles(".blob");
        long totalBytes = sumSizes(blobFiles);
        long garbageBytes = rows.getBlobGarbageBytes();
        if (garbageBytes <= totalBytes * MIN_GARBAGE_FRACTION) {
            return;
        }
        int fileCount = 0;
        long fileBytes = 0;
        for (File file : blobFiles) {
            fileBytes += file.length();
            fileCount += Math.min(fileBytes, totalBytes - garbageBytes) <= maxBytes ? 1 : 0;
        }
        if (fileCount > 0) {
            var _ = rows.tryCompactContent(Math.min(1, (fileCount + 0.5) / blobFiles.size()));
        }
    }

    private static long sumSizes(List<File> files) {
        return files.stream().mapToLong(File::length).sum();
    }

    /** An absent file has expired, and so has one from the distant future of a wrong clock. */
    private static boolean isExpired(Path path) {
        return Math.abs(System.currentTimeMillis() - path.toFile().lastModified()) >= PASS_INTERVAL.toMillis();
    }
}
