package io.wharf.server.cli;

import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.local.LocalCluster;
import io.wharf.server.local.LocalNode;
import io.wharf.server.local.StatusReport;
import io.wharf.server.node.ComputeNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code wharf cluster}. */
@Command(name = "cluster", description = "Manages a cluster on this machine.")
final class ClusterCommand {
    @Command(name = "start", description = "Creates or reopens a cluster, and returns when it is ready.")
    void startCluster(
            @Mixin ClusterOption cluster,
            @Option(
                            names = "--base-port",
                            paramLabel = "N",
                            description =
                                    "The nodes use the 24 ports after N, the SQL ports first. Default: the previous value, or "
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
        System.out.println("The cluster is ready.");
        printConnectionCommands(
                cluster.getDirectory(), cluster.getDirectory().readLayout().nodes(), ComputeNode.INITIAL_DATABASE);
    }

    @Command(name = "status", description = "Shows the nodes and the owner of each database.")
    void printStatus(
            @Mixin ClusterOption cluster,
            @Option(names = "--json", description = "Print JSON, which includes the password.") boolean json)
            throws IOException, InterruptedException, ExecutionException {
        StatusReport report = StatusReport.readReport(cluster.getDirectory());
        System.out.println(json ? report.formatJson() : report.formatText());
    }

    @Command(name = "start-node", description = "Starts a stopped or killed node.")
    void startNode(@Mixin ClusterOption cluster, @Parameters(paramLabel = "NODE_ID") String nodeId) throws IOException {
        cluster.getCluster().startNode(nodeId);
        System.out.println("Node " + nodeId + " is running.");
    }

    @Command(name = "stop", description = "Stops all nodes. The data stays.")
    void stopCluster(@Mixin ClusterOption cluster) throws IOException {
        cluster.getCluster().stopCluster();
        System.out.println("The cluster is stopped.");
    }

    @Command(name = "add-group", description = "Adds a compute group to the running cluster.")
    void addGroup(
            @Mixin ClusterOption cluster,
            @Parameters(paramLabel = "GROUP") String groupName,
            @Option(names = "--nodes", paramLabel = "N", defaultValue = "1", description = "Default: 1.") int nodeCount)
            throws IOException {
        printConnectionCommands(
                cluster.getDirectory(),
                cluster.getCluster().addNodes(groupName, nodeCount, true),
                ComputeNode.INITIAL_DATABASE);
    }

    @Command(name = "add-node", description = "Adds a node to a compute group.")
    void addNode(@Mixin ClusterOption cluster, @Parameters(paramLabel = "GROUP") String groupName) throws IOException {
        printConnectionCommands(
                cluster.getDirectory(),
                cluster.getCluster().addNodes(groupName, 1, false),
                ComputeNode.INITIAL_DATABASE);
    }

    @Command(name = "remove-node", description = "Removes a compute node after it has handed its databases over.")
    void removeNode(@Mixin ClusterOption cluster, @Parameters(paramLabel = "NODE_ID") String nodeId)
            throws IOException {
        cluster.getCluster().removeNode(nodeId);
        System.out.println("Node " + nodeId + " is removed.");
    }

    static void printConnectionCommands(ClusterDirectory directory, List<LocalNode> nodes, String databaseName) {
        System.out.println("Connect with:");
        System.out.println("  export PGPASSWORD=$(cat '" + directory.getPasswordFile() + "')");
        for (LocalNode node : nodes) {
            if (!node.isStorage()) {
                System.out.printf(
                        "  psql -h %s -p %d -U %s %s    # %s%n",
                        node.host(), node.sqlPort(), ComputeNode.ADMIN_USER, databaseName, node.id());
            }
        }
        nodes.stream()
                .filter(node -> !node.isStorage())
                .findFirst()
                .ifPresent(node -> System.out.printf(
                        "The web console, with the same login: http://%s:%d/%n", node.host(), node.httpPort()));
    }
}
