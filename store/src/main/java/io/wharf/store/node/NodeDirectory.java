package io.wharf.store.node;

import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.function.Supplier;

/** A storage node's directory: its identity file, its subdirectories and its free space. */
final class NodeDirectory {
    private static final int FORMAT_VERSION = 1;

    private final StorageNodeConfig config;
    private final Supplier<Long> usableBytes;

    /** Creates the directory and its identity file if needed, and verifies that it belongs to the configured node. */
    NodeDirectory(StorageNodeConfig config) throws IOException {
        this.config = config;
        Files.createDirectories(config.directory());
        FileStore fileStore = Files.getFileStore(config.directory());
        usableBytes = Suppliers.memoizeWithExpiration(() -> readUsableBytes(fileStore), Duration.ofMillis(50));
        String expected = "wharf storage format " + FORMAT_VERSION + ", node " + config.nodeIndex() + " of "
                + config.nodeAddresses().size();
        Path identityFile = config.directory().resolve("IDENTITY");
        if (!Files.exists(identityFile)) {
            Path temporaryFile = config.directory().resolve("IDENTITY.tmp");
            syncPath(Files.writeString(temporaryFile, expected + "\n"));
            Files.move(temporaryFile, identityFile, StandardCopyOption.ATOMIC_MOVE);
            syncPath(config.directory());
            syncPath(config.directory().toAbsolutePath().resolve(".."));
        }
        String actual = Files.readString(identityFile).strip();
        if (!actual.equals(expected)) {
            throw new IllegalStateException(
                    identityFile + " says \"" + actual + "\", but the configuration requires \"" + expected + "\"");
        }
    }

    static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    static void deleteTree(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Returns the subdirectory, after creating it durably if needed. */
    Path openSubdirectory(String name) throws IOException {
        Path path = Files.createDirectories(config.directory().resolve(name));
        syncPath(config.directory());
        return path;
    }

    Path getRecordsPath() {
        return config.directory().resolve("records");
    }

    /** Sets all records aside in one atomic step, so that the node rejoins as an empty one. The blobs stay. */
    void discardRecords() throws IOException {
        Path discarded = config.directory().resolve("records.corrupt");
        deleteTree(discarded);
        Files.move(getRecordsPath(), discarded, StandardCopyOption.ATOMIC_MOVE);
        syncPath(config.directory());
    }

    long getUsableBytes() {
        return usableBytes.get();
    }

    boolean hasSpaceForBlobs() {
        return getUsableBytes() >= config.reservedBytes();
    }

    /** Commits, which are small, keep working for a while after bulk writes have stopped. */
    boolean hasSpaceForRecords() {
        return getUsableBytes() >= config.reservedBytes() / 4;
    }

    boolean hasSpaceForMetadata() {
        return getUsableBytes() >= config.reservedBytes() / 16;
    }

    private static long readUsableBytes(FileStore fileStore) {
        try {
            return fileStore.getUsableSpace();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
