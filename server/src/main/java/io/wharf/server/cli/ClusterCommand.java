package io.wharf.server.cli;

import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.DataMover;
import io.wharf.common.ClusterFormat;
import io.wharf.server.config.Configuration;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.local.LocalCluster;
import io.wharf.server.local.LocalNode;
import io.wharf.server.local.StatusReport;
import io.wharf.server.node.ComputeNode;
import io.wharf.server.node.StoreConnection;
import io.wharf.server.node.UpgradeFinalizer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code wharf cluster}. */
@Command(name = "cluster", description = "Manages a cluster on this machine.")
final class ClusterCommand {
    @Spec
    private @Nullable CommandSpec spec;

    @Command(name = "start", description = "Creates or reopens a cluster, and returns when it is ready.")
    void startCluster(
            @Mixin ClusterOption cluster,
            @Option(
                            names = "--base-port",
                            paramLabel = "N",
                            description =
                                    "The nodes use the 26 ports after N, the SQL ports first. Default: the previous value, or "
                                            + LocalCluster.DEFAULT_BASE_PORT + ".")
                    @Nullable
                    Integer basePort,
            @Option(
                            names = "--config",
                            paramLabel = "FILE",
                            description = "A TOML file that replaces the cluster's configuration.")
                    @Nullable
                    Path configurationFile)
            throws IOException {
        cluster.getCluster().startCluster(basePort, configurationFile);
        getOutput().println("The cluster is ready.");
        printConnectionCommands(
                getOutput(),
                cluster.getDirectory(),
                cluster.getDirectory().readLayout().nodes(),
                ComputeNode.INITIAL_DATABASE);
    }

    @Command(name = "status", description = "Shows the nodes and the owner of each database.")
    void printStatus(
            @Mixin ClusterOption cluster,
            @Option(names = "--json", description = "Print JSON, which includes the password.") boolean json)
            throws IOException, InterruptedException, ExecutionException {
        StatusReport report = StatusReport.readReport(cluster.getDirectory());
        getOutput().println(json ? report.formatJson() : report.formatText());
    }

    @Command(name = "start-node", description = "Starts a stopped or killed node.")
    void startNode(@Mixin ClusterOption cluster, @Parameters(paramLabel = "NODE_ID") String nodeId) throws IOException {
        cluster.getCluster().startNode(nodeId);
        getOutput().println("Node " + nodeId + " is running.");
    }

    @Command(
            name = "restart",
            description =
                    "Restarts the given nodes, or all, one at a time and with this release, while the cluster keeps serving.")
    void restartNodes(
            @Mixin ClusterOption cluster,
            @Parameters(paramLabel = "NODE_ID", arity = "0..*") @Nullable List<String> nodeIds)
            throws IOException {
        cluster.getCluster()
                .restartNodes(
                        Objects.requireNonNullElse(nodeIds, List.of()),
                        node -> getOutput().println("Node " + node.id() + " has restarted."));
    }

    @Command(name = "stop", description = "Stops all nodes. The data stays.")
    void stopCluster(@Mixin ClusterOption cluster) throws IOException {
        cluster.getCluster().stopCluster();
        getOutput().println("The cluster is stopped.");
    }

    @Command(name = "add-group", description = "Adds a compute group to the running cluster.")
    void addGroup(
            @Mixin ClusterOption cluster,
            @Parameters(paramLabel = "GROUP") String groupName,
            @Option(names = "--nodes", paramLabel = "N", defaultValue = "1", description = "Default: 1.") int nodeCount)
            throws IOException {
        printConnectionCommands(
                getOutput(),
                cluster.getDirectory(),
                cluster.getCluster().addNodes(groupName, nodeCount, true),
                ComputeNode.INITIAL_DATABASE);
    }

    @Command(name = "add-node", description = "Adds a node to a compute group, or with GROUP storage to the store.")
    void addNode(@Mixin ClusterOption cluster, @Parameters(paramLabel = "GROUP") String groupName) throws IOException {
        if (groupName.equals(Configuration.STORAGE_GROUP)) {
            getOutput()
                    .println("Node " + cluster.getCluster().addStorageNode().id()
                            + " is added. Shards move to it in the background; see wharf shards status.");
            return;
        }
        printConnectionCommands(
                getOutput(),
                cluster.getDirectory(),
                cluster.getCluster().addNodes(groupName, 1, false),
                ComputeNode.INITIAL_DATABASE);
    }

    @Command(
            name = "remove-node",
            description = "Removes a node after its databases or shards have moved to the others.")
    void removeNode(@Mixin ClusterOption cluster, @Parameters(paramLabel = "NODE_ID") String nodeId)
            throws IOException {
        cluster.getCluster().removeNode(nodeId);
        getOutput().println("Node " + nodeId + " is removed.");
    }

    @Command(
            name = "finalize-upgrade",
            description =
                    "Lets any cluster write the formats of this release, once all nodes run it. Earlier releases can then no longer open it.")
    void finalizeUpgrade(
            @ArgGroup(multiplicity = "1") ClusterTarget target,
            @Option(
                            names = "--ignore-node",
                            paramLabel = "NODE_ID",
                            description = "A node whose process has exited, and whose release is not checked.")
                    @Nullable
                    Set<String> ignoredNodeIds)
            throws IOException {
        int previousVersion = UpgradeFinalizer.finalizeUpgrade(
                target.readConfiguration(), Objects.requireNonNullElse(ignoredNodeIds, Set.of()));
        getOutput()
                .printf(
                        "The cluster format version is %s %d.%n",
                        previousVersion == ClusterFormat.LATEST_VERSION ? "already" : "now",
                        ClusterFormat.LATEST_VERSION);
    }

    @Command(
            name = "move-data",
            description =
                    "Moves any running cluster's data files, indexes and checkpoints to the bucket storage.data_s3.")
    void moveData(
            @ArgGroup(multiplicity = "1") ClusterTarget target,
            @Option(
                            names = "--ignore-node",
                            paramLabel = "NODE_ID",
                            description = "A node whose process has exited, and whose configuration is not checked.")
                    @Nullable
                    Set<String> ignoredNodeIds)
            throws IOException {
        try (StoreConnection connection = new StoreConnection(target.readConfiguration())) {
            LongSummaryStatistics sizes = DataMover.moveData(
                    connection.addBucket(ClusterStore.openExisting(connection.getStore())),
                    ignoredNodeIds == null ? Set.of() : ignoredNodeIds);
            getOutput()
                    .printf(
                            "Moved %,d objects of %,d bytes. New data goes to the bucket.%n",
                            sizes.getCount(), sizes.getSum());
        }
    }

    @Command(
            name = "claim-bucket",
            description =
                    "Lets a cluster use its data bucket after all its storage nodes have changed their addresses. On a copy, it destroys the original.")
    void claimBucket(@ArgGroup(multiplicity = "1") ClusterTarget target) throws IOException {
        try (StoreConnection connection = new StoreConnection(target.readConfiguration())) {
            connection
                    .addBucket(ClusterStore.openExisting(connection.getStore()))
                    .bucket()
                    .transferClaim();
            getOutput().println("The data in the bucket belongs to the configured storage nodes.");
        }
    }

    static void printConnectionCommands(
            PrintWriter output, ClusterDirectory directory, List<LocalNode> nodes, String databaseName) {
        output.println("Connect with:");
        output.println("  export PGPASSWORD=$(cat '" + directory.getPasswordFile() + "')");
        for (LocalNode node : nodes) {
            if (node.isCompute()) {
                output.printf(
                        "  psql -h %s -p %d -U %s %s    # %s%n",
                        node.host(), node.sqlPort(), ComputeNode.ADMIN_USER, databaseName, node.id());
            }
        }
        String consoleUrls = nodes.stream()
                .filter(LocalNode::isCompute)
                .map(node -> "  http://%s:%d/    # %s%n".formatted(node.host(), node.httpPort(), node.id()))
                .collect(Collectors.joining());
        if (!consoleUrls.isEmpty()) {
            output.printf("Each compute node serves the web console, with the same login:%n%s", consoleUrls);
        }
    }

    private PrintWriter getOutput() {
        return Objects.requireNonNull(spec).commandLine().getOut();
    }
}
