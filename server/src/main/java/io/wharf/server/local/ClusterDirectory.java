package io.wharf.server.local;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.wharf.common.PrivateFiles;
import io.wharf.common.UsageException;
import io.wharf.server.config.Configuration;
import io.wharf.server.config.ConfigurationFile;
import io.wharf.server.node.NodeDirectory;
import io.wharf.server.node.StorageProcess;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The files of a local cluster. */
public record ClusterDirectory(Path path) {
    public ClusterDirectory {
        path = path.toAbsolutePath().normalize();
    }

    public boolean hasCluster() {
        return Files.exists(getLayoutFile());
    }

    public ClusterLayout readLayout() throws IOException {
        checkCluster();
        return ClusterLayout.JSON.readValue(getLayoutFile().toFile(), ClusterLayout.class);
    }

    public Configuration readConfiguration() throws IOException {
        checkCluster();
        return ConfigurationFile.readConfiguration(getConfigurationFile());
    }

    /** Stores {@code layout}, and {@code configuration} with the addresses and the secret of the local storage nodes.
     * For a new cluster, it also formats their directories. */
    void writeCluster(ClusterLayout layout, Configuration configuration) throws IOException {
        Path secretFile = path.resolve("cluster.secret");
        PrivateFiles.readOrCreateSecret(secretFile);
        List<String> storageNodes = new ArrayList<>();
        for (LocalNode node : layout.listGroupNodes(Configuration.STORAGE_GROUP)) {
            storageNodes.addAll(Collections.nCopies(node.parseIndex() - storageNodes.size(), ""));
            storageNodes.add(node.formatRpcAddress());
        }
        ConfigurationFile.writeConfiguration(
                configuration.withStorage(
                        secretFile.getFileName(),
                        storageNodes,
                        layout.listWitnesses().stream()
                                .map(LocalNode::formatRpcAddress)
                                .toList()),
                getConfigurationFile());
        if (hasCluster()) {
            PrivateFiles.writeFile(getLayoutFile(), ClusterLayout.JSON.writeValueAsString(layout));
        } else {
            formatCluster(layout);
        }
    }

    /** The layout has another name until the directories are formatted, so that the next call knows which ones it may delete. */
    private void formatCluster(ClusterLayout layout) throws IOException {
        Path pendingFile = path.resolve("cluster.json.pending");
        if (Files.exists(pendingFile)) {
            for (Path directory :
                    listDataDirectories(ClusterLayout.JSON.readValue(pendingFile.toFile(), ClusterLayout.class))) {
                MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
        for (Path directory : listDataDirectories(layout)) {
            try (Stream<Path> files = Files.list(directory)) {
                if (files.anyMatch(file -> !file.endsWith("lost+found"))) {
                    throw new UsageException(
                            "cannot create a cluster in %s: it has no cluster.json, but %s already holds files"
                                    .formatted(path, directory));
                }
            }
        }
        PrivateFiles.writeFile(pendingFile, ClusterLayout.JSON.writeValueAsString(layout));
        Configuration stored = ConfigurationFile.readConfiguration(getConfigurationFile());
        for (LocalNode node : layout.listGroupNodes(Configuration.STORAGE_GROUP)) {
            StorageProcess.createStorageNode(
                            stored, node.parseIndex(), getNodeDirectory(node).path())
                    .formatDirectory();
        }
        Files.move(pendingFile, getLayoutFile(), StandardCopyOption.ATOMIC_MOVE);
        syncDirectory();
    }

    private List<Path> listDataDirectories(ClusterLayout layout) {
        return layout.listGroupNodes(Configuration.STORAGE_GROUP).stream()
                .map(node ->
                        StorageProcess.getDataDirectory(getNodeDirectory(node).path()))
                .filter(Files::isDirectory)
                .toList();
    }

    /** A marker of an incomplete command that returned after a power loss would let the next command delete a cluster in use. */
    void syncDirectory() throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Exists from before a restore creates the layout until it has succeeded. */
    Path getRestoreMarker() {
        return path.resolve("restore.incomplete");
    }

    void checkNoIncompleteRestore() {
        if (Files.exists(getRestoreMarker())) {
            throw new UsageException(
                    path + " holds an incomplete restore; run wharf restore again, or use another directory");
        }
    }

    void deleteLayout() throws IOException {
        Files.delete(getLayoutFile());
    }

    /** Excludes other commands that change the cluster until the result is closed. */
    FileChannel lockCluster() throws IOException {
        FileChannel channel =
                FileChannel.open(path.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    Path getConfigurationFile() {
        return path.resolve("wharf.toml");
    }

    public Path getPasswordFile() {
        return path.resolve("admin.password");
    }

    Path getLogFile(LocalNode node) {
        return path.resolve("logs").resolve(node.id() + ".log");
    }

    public NodeDirectory getNodeDirectory(LocalNode node) {
        return new NodeDirectory(path.resolve(node.id()));
    }

    void checkCluster() {
        if (!hasCluster()) {
            throw new UsageException(
                    "there is no cluster in " + path + "; create one with: wharf cluster start --dir " + path);
        }
    }

    private Path getLayoutFile() {
        return path.resolve("cluster.json");
    }
}
