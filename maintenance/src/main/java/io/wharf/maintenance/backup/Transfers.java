package io.wharf.maintenance.backup;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.stream.Gatherers;

/** Copies objects between a cluster and a backup, each through a temporary file. */
final class Transfers {
    private static final int CONCURRENCY = 16;

    interface Transfer<T, R> {
        R copyThrough(T item, Path temporaryFile) throws IOException;
    }

    private Transfers() {}

    @CanIgnoreReturnValue
    static <T, R> List<R> runTransfers(Collection<T> items, Transfer<T, R> transfer) {
        return items.stream()
                .gather(Gatherers.mapConcurrent(CONCURRENCY, item -> runTransfer(item, transfer)))
                .toList();
    }

    @CanIgnoreReturnValue
    static <T, R> R runTransfer(T item, Transfer<T, R> transfer) {
        try {
            Path directory = Files.createTempDirectory("wharf-backup");
            try {
                return transfer.copyThrough(item, directory.resolve("object"));
            } finally {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    static int computeChecksum(Path file) throws IOException {
        return MoreFiles.asByteSource(file).hash(Hashing.crc32c()).asInt();
    }

    static boolean matchesCopy(Path file, BackupManifest.Copy object) throws IOException {
        return Files.size(file) == object.sizeBytes() && computeChecksum(file) == object.crc32c();
    }

    static void verifyFile(Path file, BackupManifest.Copy object) throws IOException {
        if (!matchesCopy(file, object)) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED, object.backupKey() + " does not match its size and checksum");
        }
    }
}
