package io.wharf.store.node;

import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.wharf.common.ClusterFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A storage node's directory: its identity file, its subdirectories and its free space. */
final class NodeDirectory {
    private static final String FORMAT_VERSION = "4";
    private static final String SALVAGING_NAME = "records.salvaging";
    private static final String SALVAGED_NAME = "records.salvaged";
    private static final Pattern IDENTITY_PATTERN = Pattern.compile(
            "wharf storage format (?<format>[1-4]), node (?<index>\\d{1,9})(?<suffix>| of (?<count>\\d{1,9}))");

    private final StorageNodeConfig config;
    private final Supplier<Long> usableBytes;
    private final ClusterFormat clusterFormat;

    /** Creates the directory and its identity file if needed, and verifies that it belongs to the configured node. */
    NodeDirectory(StorageNodeConfig config) throws IOException {
        this.config = config;
        Files.createDirectories(config.directory());
        FileStore fileStore = Files.getFileStore(config.directory());
        usableBytes = Suppliers.memoizeWithExpiration(() -> readUsableBytes(fileStore), Duration.ofMillis(50));
        clusterFormat = new ClusterFormat(
                Files.exists(getClusterFormatFile())
                        ? Integer.parseInt(
                                Files.readString(getClusterFormatFile()).strip())
                        : ClusterFormat.INITIAL_VERSION);
        ClusterFormat.checkSupported("directory " + config.directory(), clusterFormat.getVersion());
        if (!Files.exists(getIdentityFile())) {
            writeIdentity("");
        }
        Matcher identity = readIdentity();
        if (!identity.group("format").equals(FORMAT_VERSION)) {
            // Earlier releases must no longer open the records, because they would take a lost value as absent.
            writeIdentity(identity.group("suffix"));
        }
    }

    /** Records that this node is one of those with which a new cluster is formatted. */
    void markFormatted() throws IOException {
        writeIdentity(" of " + config.listStorageNodes().size());
        raiseClusterFormat(ClusterFormat.LATEST_VERSION);
    }

    /** A directory that began empty has the initial version until the node has learned the shard map. */
    ClusterFormat getClusterFormat() {
        return clusterFormat;
    }

    /** Stores {@code version} if it is higher, so that the next start knows it before it opens the records. */
    void raiseClusterFormat(int version) throws IOException {
        if (version > clusterFormat.getVersion()) {
            ClusterFormat.checkSupported("the shard map", version);
            replaceFile(getClusterFormatFile(), Integer.toString(version));
            clusterFormat.raiseVersion(version);
        }
    }

    Path getClusterFormatFile() {
        return config.directory().resolve("CLUSTER_FORMAT");
    }

    /** Returns the node count of the new cluster for which the directory was formatted, or empty if it began empty. */
    Optional<Integer> readFormattedNodeCount() throws IOException {
        return Optional.ofNullable(readIdentity().group("count")).map(Integer::parseInt);
    }

    private Matcher readIdentity() throws IOException {
        String text = Files.readString(getIdentityFile()).strip();
        Matcher identity = IDENTITY_PATTERN.matcher(text);
        if (!identity.matches() || Integer.parseInt(identity.group("index")) != config.nodeIndex()) {
            throw new IllegalStateException(getIdentityFile() + " says \"" + text
                    + "\", but the configuration requires \"" + formatIdentity("") + "\"");
        }
        return identity;
    }

    private void writeIdentity(String suffix) throws IOException {
        replaceFile(getIdentityFile(), formatIdentity(suffix));
    }

    private void replaceFile(Path file, String line) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        syncPath(Files.writeString(temporaryFile, line + "\n"));
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        syncPath(config.directory());
        syncPath(config.directory().toAbsolutePath().resolve(".."));
    }

    private String formatIdentity(String suffix) {
        return "wharf storage format " + FORMAT_VERSION + ", node " + config.nodeIndex() + suffix;
    }

    Path getIdentityFile() {
        return config.directory().resolve("IDENTITY");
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

    /** The directory's modification time is that at which its records were discarded. */
    Path getCorruptRecordsPath() {
        return config.directory().resolve("records.corrupt");
    }

    /** Returns the directory of the records, after replacing them by salvaged ones if there are any. */
    Path openRecordsDirectory() throws IOException {
        Path salvaged = config.directory().resolve(SALVAGED_NAME);
        if (Files.exists(salvaged)) {
            if (Files.exists(getRecordsPath())) {
                discardRecords();
            }
            Files.move(salvaged, getRecordsPath(), StandardCopyOption.ATOMIC_MOVE);
        }
        return openDatabaseDirectory(getRecordsPath().getFileName().toString());
    }

    /** A new database holds no deleted content, so its creation counts as its first erasure. */
    private Path openDatabaseDirectory(String name) throws IOException {
        boolean isNew = Files.notExists(config.directory().resolve(name));
        Path path = openSubdirectory(name);
        if (isNew) {
            MoreFiles.touch(path.resolve(ContentEraser.MARKER_NAME));
        }
        return path;
    }

    Path createSalvageDirectory() throws IOException {
        deleteSalvageDirectory();
        return openDatabaseDirectory(SALVAGING_NAME);
    }

    void deleteSalvageDirectory() throws IOException {
        deleteTree(config.directory().resolve(SALVAGING_NAME));
    }

    /** Atomically makes the salvage directory the one that the next {@link #openRecordsDirectory} returns. */
    void installSalvagedRecords() throws IOException {
        Files.move(
                config.directory().resolve(SALVAGING_NAME),
                config.directory().resolve(SALVAGED_NAME),
                StandardCopyOption.ATOMIC_MOVE);
        syncPath(config.directory());
    }

    /** Sets all records aside in one atomic step, so that the node rejoins as an empty one. The blobs stay. */
    void discardRecords() throws IOException {
        Path discarded = getCorruptRecordsPath();
        deleteTree(discarded);
        MoreFiles.touch(getRecordsPath());
        Files.move(getRecordsPath(), discarded, StandardCopyOption.ATOMIC_MOVE);
        syncPath(config.directory());
    }

    long getUsableBytes() {
        return usableBytes.get();
    }

    long getFreeBytesForBlobs() {
        return Math.max(0, getUsableBytes() - config.reservedBytes());
    }

    boolean hasSpaceForBlobs() {
        return getUsableBytes() >= config.reservedBytes();
    }

    /** Commits, which are small, keep working for a while after bulk writes have stopped. */
    boolean hasSpaceForRecords() {
        return getUsableBytes() >= config.reservedBytes() / 4;
    }

    /** The files of a dropped table are deleted only after the next checkpoint. */
    boolean hasSpaceForCheckpoints() {
        return getUsableBytes() >= config.reservedBytes() / 8;
    }

    /** An exclusion completes every write that a full node has missed, which must not exhaust its reserve. */
    long getMaxCompletionBytes() {
        return config.reservedBytes() / 32;
    }

    boolean hasSpaceForMetadata() {
        return getUsableBytes() >= config.reservedBytes() / 16;
    }

    boolean hasSpaceForCopy(long sizeBytes) {
        return getUsableBytes() - sizeBytes >= config.reservedBytes() / 4;
    }

    /** Returns how much a compaction may write in order to free space. The three nodes of a local cluster share a disk, and may compact at once. */
    long getMaxReclamationBytes() {
        return (getUsableBytes() - config.reservedBytes() / 16) / 4;
    }

    boolean hasSpaceForBallots() {
        return getUsableBytes() >= config.reservedBytes() / 32;
    }

    private static long readUsableBytes(FileStore fileStore) {
        try {
            return fileStore.getUsableSpace();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
