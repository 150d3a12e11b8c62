package io.wharf.server.local;

import io.wharf.catalog.ClusterStatus;
import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.NodeRemovals;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.catalog.Topology;
import io.wharf.common.Directories;
import io.wharf.common.PrivateFiles;
import io.wharf.common.UsageException;
import io.wharf.maintenance.backup.BackupRestorer;
import io.wharf.server.config.Configuration;
import io.wharf.server.config.ConfigurationFile;
import io.wharf.server.node.MonitoringServer;
import io.wharf.server.node.NodeState;
import io.wharf.server.node.Polling;
import io.wharf.server.node.StorageNodes;
import io.wharf.server.node.StoreConnection;
import io.wharf.store.StoreUnavailableException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts, changes and stops a cluster whose nodes are processes on this machine. */
public final class LocalCluster {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(20);

    public static final int DEFAULT_BASE_PORT = 5440;

    private static final Duration OWNERSHIP_TIMEOUT = Duration.ofMinutes(2);

    private final ClusterDirectory directory;
    private final NodeProcesses processes;

    public LocalCluster(ClusterDirectory directory) {
        this.directory = directory;
        this.processes = new NodeProcesses(directory);
    }

    /**
     * Creates the cluster if necessary, starts the nodes that are not running, and waits until all databases accept
     * writes. A null argument keeps the stored or default value.
     */
    public void startCluster(@Nullable Integer basePort, @Nullable Path configurationFile) throws IOException {
        PrivateFiles.createDirectory(directory.path());
        try (var _ = directory.lockCluster()) {
            directory.checkNoIncompleteRestore();
            if (!directory.hasCluster()
                    || basePort != null
                    || configurationFile != null
                    || directory
                            .readLayout()
                            .lacksWitness(directory.readConfiguration().local())) {
                configureCluster(basePort, configurationFile);
            }
            processes.removeSubstitutes(directory.readLayout().nodes());
            new NodeLauncher(directory).startNodes(directory.readLayout().nodes(), Set.of(NodeState.UP));
            try (StoreConnection connection = new StoreConnection(directory.readConfiguration())) {
                if (!Polling.waitUntil(() -> areDatabasesWritable(connection), OWNERSHIP_TIMEOUT)) {
                    throw new UsageException("the nodes are running, but a database has no owner after "
                            + OWNERSHIP_TIMEOUT.toSeconds() + " s");
                }
            }
        }
    }

    private static boolean areDatabasesWritable(StoreConnection connection) {
        try {
            return ClusterStatus.readStatus(connection.openCatalog()).databases().stream()
                    .allMatch(ClusterStatus.DatabaseStatus::writable);
        } catch (StoreUnavailableException _) {
            return false;
        }
    }

    /** Creates and starts a cluster from a backup. Its administrator gets this directory's password. */
    public void restoreCluster(@Nullable Integer basePort, @Nullable Path configurationFile, BackupRestorer restorer)
            throws IOException {
        PrivateFiles.createDirectory(directory.path());
        try (var _ = directory.lockCluster()) {
            String source = "%s %s %s".formatted(restorer.describeSource(), basePort, configurationFile);
            boolean isIncomplete = directory.hasCluster() && Files.exists(directory.getRestoreMarker());
            if (isIncomplete && !Files.readString(directory.getRestoreMarker()).equals(source)) {
                deleteIncompleteRestore();
                isIncomplete = false;
            }
            if (!isIncomplete) {
                configureRestore(source, basePort, configurationFile);
            }
            ClusterLayout layout = directory.readLayout();
            List<LocalNode> storageNodes =
                    layout.nodes().stream().filter(node -> !node.isCompute()).toList();
            try (StoreConnection connection = new StoreConnection(directory.readConfiguration())) {
                new NodeLauncher(directory).startNodes(storageNodes, Set.of(NodeState.UP));
                restorer.restoreBackup(
                        connection.getStore(),
                        connection::addBucketToNewCluster,
                        policy -> policy.findRole(layout.user())
                                .map(role -> policy.putRole(new Role(
                                        role.id(),
                                        role.name(),
                                        true,
                                        true,
                                        true,
                                        ScramVerifier.createFromPassword(layout.password()),
                                        role.parentRoles(),
                                        role.bypassesRowSecurity(),
                                        role.membershipMicros(),
                                        role.connectionLimit())))
                                .orElse(policy));
            } catch (StoreUnavailableException exception) {
                // The next attempt continues this one.
                processes.stopNodes(storageNodes);
                throw exception;
            } catch (IOException | RuntimeException exception) {
                deleteIncompleteRestore();
                throw exception;
            }
            Files.delete(directory.getRestoreMarker());
            directory.syncDirectory();
        }
        startCluster(null, null);
    }

    private void configureRestore(String source, @Nullable Integer basePort, @Nullable Path configurationFile)
            throws IOException {
        if (directory.hasCluster()) {
            throw new UsageException(directory.path() + " already holds a cluster; restore into a new directory");
        }
        PrivateFiles.writeFile(directory.getRestoreMarker(), source);
        try {
            configureCluster(basePort, configurationFile);
        } catch (IOException | RuntimeException exception) {
            Files.delete(directory.getRestoreMarker());
            throw exception;
        }
    }

    private void deleteIncompleteRestore() throws IOException {
        List<LocalNode> nodes = directory.readLayout().nodes();
        processes.stopNodes(nodes);
        for (LocalNode node : nodes) {
            Directories.deleteDirectory(directory.getNodeDirectory(node).path());
        }
        directory.deleteLayout();
    }

    /** A storage node counts as started while it recovers, since it may be waiting for another stopped node. */
    public void startNode(String nodeId) throws IOException {
        try (var _ = lockExistingCluster()) {
            LocalNode node = directory.readLayout().getNode(nodeId);
            processes.removeSubstitutes(List.of(node));
            if (!Polling.waitUntil(
                    () -> processes.findProcesses(List.of(node)).isEmpty()
                            || MonitoringServer.probeState(node.host(), node.httpPort()) != NodeState.UNRESPONSIVE,
                    RESPONSE_TIMEOUT)) {
                throw new UsageException(
                        "node %s is running, but has not answered for %d s; resume its process, or end it and start the node again"
                                .formatted(nodeId, RESPONSE_TIMEOUT.toSeconds()));
            }
            new NodeLauncher(directory).startNodes(List.of(node), Set.of(NodeState.UP, NodeState.RECOVERING));
        }
    }

    /** Restarts the nodes {@code nodeIds}, or all if it is empty, and passes each to {@code listener} once it serves again. */
    public void restartNodes(List<String> nodeIds, Consumer<LocalNode> listener) throws IOException {
        try (var _ = lockExistingCluster()) {
            ClusterLayout layout = directory.readLayout();
            List<LocalNode> nodes = nodeIds.isEmpty()
                    ? layout.nodes().stream()
                            .sorted(Comparator.comparing(LocalNode::isCompute))
                            .toList()
                    : nodeIds.stream().map(layout::getNode).toList();
            if (processes.findProcesses(layout.nodes()).isEmpty()) {
                throw new UsageException("the cluster is not running; start it with: wharf cluster start");
            }
            RollingRestart restart = new RollingRestart(directory, processes);
            List<LocalNode> completedNodes = restart.completeInterruptedRestarts(layout.nodes());
            for (LocalNode node : nodes) {
                if (!completedNodes.contains(node)) {
                    restart.restartNode(node);
                }
                listener.accept(node);
            }
        }
    }

    /** Adds {@code nodeCount} nodes to a group, which must exist unless {@code newGroup}, and starts them. */
    public List<LocalNode> addNodes(String groupName, int nodeCount, boolean newGroup) throws IOException {
        try (var _ = lockExistingCluster()) {
            ClusterLayout layout = directory.readLayout();
            int currentCount = layout.listGroupNodes(UsageException.checkName("GROUP", groupName))
                    .size();
            if (groupName.equals(Configuration.STORAGE_GROUP) || nodeCount < 1) {
                throw new UsageException("GROUP must be a compute group and --nodes must be positive, but they were "
                        + groupName + " and " + nodeCount);
            }
            if (newGroup != (currentCount == 0)) {
                throw new UsageException(
                        "group " + groupName + (newGroup ? " exists; use add-node" : " does not exist; use add-group"));
            }
            new RollingRestart(directory, processes).completeInterruptedRestarts(layout.nodes());
            ClusterLayout grownLayout = layout.growGroups(Map.of(groupName, currentCount + nodeCount));
            directory.writeCluster(grownLayout, directory.readConfiguration());
            List<LocalNode> addedNodes = grownLayout
                    .nodes()
                    .subList(layout.nodes().size(), grownLayout.nodes().size());
            new NodeLauncher(directory).startNodes(addedNodes, Set.of(NodeState.UP));
            return addedNodes;
        }
    }

    /** Starts a storage node and adds it to the store, which then moves shards to it. It completes an interrupted call. */
    public LocalNode addStorageNode() throws IOException {
        try (var _ = lockExistingCluster();
                StoreConnection connection = new StoreConnection(directory.readConfiguration())) {
            StorageNodes storageNodes = connection.getStorageNodes();
            int newIndex = storageNodes.readNextIndex();
            ClusterLayout layout = directory.readLayout();
            List<LocalNode> existingNodes = layout.listGroupNodes(Configuration.STORAGE_GROUP);
            if (existingNodes.getLast().parseIndex() < newIndex) {
                new RollingRestart(directory, processes).completeInterruptedRestarts(layout.nodes());
                layout = layout.growGroups(Map.of(Configuration.STORAGE_GROUP, existingNodes.size() + 1), newIndex);
                // Once it is in the layout, the node must start before it can be removed.
                NodeLauncher.checkPortsFree(
                        layout.listGroupNodes(Configuration.STORAGE_GROUP).getLast());
                directory.writeCluster(layout, directory.readConfiguration());
            }
            LocalNode node = layout.listGroupNodes(Configuration.STORAGE_GROUP).getLast();
            new NodeLauncher(directory).startNodes(List.of(node), Set.of(NodeState.UP));
            storageNodes.addNode(node.parseIndex(), node.formatRpcAddress());
            StoreConnection.updateBucketClaim(directory.readConfiguration());
            return node;
        }
    }

    /**
     * Stops a node and deletes its files. A compute node hands its databases over. A storage node's shards move to
     * the others first, and are rebuilt there if it is not running.
     */
    public void removeNode(String nodeId) throws IOException {
        LocalNode node = directory.readLayout().getNode(nodeId);
        if (node.isWitness()) {
            throw new UsageException("the witness cannot be removed; to replace it, stop it and delete witness/data");
        }
        if (node.isStorage()) {
            // The move may need a stopped node, so it must not hold the lock that start-node takes.
            try (StoreConnection connection = new StoreConnection(directory.readConfiguration())) {
                connection
                        .getStorageNodes()
                        .removeNode(
                                node.parseIndex(),
                                processes.findProcesses(List.of(node)).isEmpty());
            }
        }
        try (var _ = lockExistingCluster()) {
            ClusterLayout layout = directory.readLayout();
            if (node.isCompute()
                    && layout.nodes().stream().filter(LocalNode::isCompute).count() == 1) {
                throw new UsageException("node " + nodeId + " cannot be removed: it is the last compute node");
            }
            new RollingRestart(directory, processes)
                    .completeInterruptedRestarts(layout.nodes().stream()
                            .filter(other -> !other.equals(node))
                            .toList());
            processes.removeSubstitutes(List.of(node));
            processes.drainNode(node);
            if (node.isCompute() && !processes.findProcesses(layout.nodes()).isEmpty()) {
                recordRemoval(nodeId);
            }
            directory.writeCluster(layout.removeNode(node), directory.readConfiguration());
            Directories.deleteDirectory(directory.getNodeDirectory(node).path());
        }
    }

    /** Marks a node whose process has exited as stopped and removed, so that the console no longer reports it as failed. */
    private void recordRemoval(String nodeId) throws IOException {
        try (StoreConnection connection = new StoreConnection(directory.readConfiguration())) {
            Topology topology = connection.openCatalog().updateTopology(current -> current.recordExit(nodeId));
            Optional.ofNullable(topology.nodes().get(nodeId))
                    .ifPresent(new NodeRemovals(ClusterStore.openExisting(connection.getStore()))::recordRemoval);
        }
    }

    /** Stops the compute nodes first, since they record their shutdown in storage. */
    public void stopCluster() throws IOException {
        directory.checkCluster();
        try (var _ = directory.lockCluster()) {
            List<LocalNode> nodes = directory.readLayout().nodes();
            processes.removeSubstitutes(nodes);
            processes.stopNodes(nodes.stream().filter(LocalNode::isCompute).toList());
            processes.stopNodes(nodes.stream().filter(node -> !node.isCompute()).toList());
        }
    }

    private FileChannel lockExistingCluster() throws IOException {
        directory.checkCluster();
        directory.checkNoIncompleteRestore();
        return directory.lockCluster();
    }

    private void configureCluster(@Nullable Integer basePort, @Nullable Path configurationFile) throws IOException {
        boolean exists = directory.hasCluster();
        boolean keepsConfiguration = exists && configurationFile == null;
        Configuration configuration = keepsConfiguration
                ? directory.readConfiguration()
                : ConfigurationFile.readConfiguration(configurationFile);
        ClusterLayout layout = exists
                ? directory.readLayout()
                : ClusterLayout.createEmpty(
                        PrivateFiles.readOrCreateSecret(directory.getPasswordFile()), DEFAULT_BASE_PORT);
        if (basePort != null && basePort != layout.basePort()) {
            if (!processes.findProcesses(layout.nodes()).isEmpty()) {
                throw new UsageException("the cluster is running with --base-port " + layout.basePort()
                        + "; stop it before changing that");
            }
            layout = layout.movePorts(basePort);
        }
        Map<String, Integer> nodeCounts = new LinkedHashMap<>();
        configuration
                .local()
                .groups()
                .forEach((name, group) -> nodeCounts.put(name, keepsConfiguration ? 0 : group.nodes()));
        boolean usesS3 = configuration.storage().s3() != null;
        if (exists
                && usesS3 != layout.listGroupNodes(Configuration.STORAGE_GROUP).isEmpty()) {
            throw new UsageException("storage.s3 cannot be added to or removed from an existing cluster");
        }
        if (usesS3) {
            nodeCounts.remove(Configuration.STORAGE_GROUP);
        }
        int storageNodeCount =
                layout.listGroupNodes(Configuration.STORAGE_GROUP).size();
        if (exists && nodeCounts.getOrDefault(Configuration.STORAGE_GROUP, 0) > storageNodeCount) {
            throw new UsageException("local.groups.storage.nodes exceeds the " + storageNodeCount
                    + " storage nodes of the cluster; add one with: wharf cluster add-node storage");
        }
        layout = layout.growGroups(nodeCounts);
        // Running nodes would not learn the witness's address.
        while (layout.lacksWitness(configuration.local())
                && processes.findProcesses(layout.nodes()).isEmpty()) {
            layout = layout.addWitness();
        }
        directory.writeCluster(layout, configuration);
    }
}
