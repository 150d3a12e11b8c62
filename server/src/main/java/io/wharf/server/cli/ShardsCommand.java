package io.wharf.server.cli;

import io.wharf.catalog.ClusterIdentity;
import io.wharf.catalog.ClusterStatus;
import io.wharf.server.config.Configuration;
import io.wharf.server.config.ConfigurationFile;
import io.wharf.server.node.StoreConnection;
import io.wharf.store.StoreUnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code wharf shards}. */
@Command(
        name = "shards",
        description = "Shows and changes the storage nodes that hold the shards of the built-in store.")
final class ShardsCommand {
    private static final String CONFIGURATION_HELP = "The cluster's TOML configuration.";
    private static final String INDEX_HELP = "The node's index in storage.nodes, from 0.";

    @Command(name = "status", description = "Shows each storage node's share of the shards, and the moves in progress.")
    void printStatus(@ArgGroup(multiplicity = "1") ClusterTarget target) throws IOException {
        try (StoreConnection connection = new StoreConnection(target.readConfiguration())) {
            System.out.print(connection.getStorageNodes().formatStatus());
            try {
                if (ClusterIdentity.findIdentity(connection.getStore()).isPresent()) {
                    ClusterStatus.listZoneRisks(
                                    connection.openCatalog().readTopology().getUpNodes())
                            .forEach(System.out::println);
                }
            } catch (StoreUnavailableException exception) {
                System.out.println("The zones of the compute nodes are unknown: " + exception.getMessage());
            }
        }
    }

    @Command(
            name = "add-node",
            description = "Adds a storage node that runs with an empty directory. Shards then move to it.")
    void addNode(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = CONFIGURATION_HELP)
                    Path configurationFile,
            @Option(names = "--index", required = true, paramLabel = "N", description = INDEX_HELP) int index)
            throws IOException {
        Configuration configuration = ConfigurationFile.readConfiguration(configurationFile);
        try (StoreConnection connection = new StoreConnection(configuration)) {
            connection.getStorageNodes().addNode(index, configuration.storage().getAddress(index));
        }
        StoreConnection.updateBucketClaim(configuration);
        System.out.println("Storage node " + index + " is added. Shards move to it in the background.");
    }

    @Command(
            name = "remove-node",
            description = "Moves all shards off a storage node, and returns when it may be stopped.")
    void removeNode(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = CONFIGURATION_HELP)
                    Path configurationFile,
            @Option(names = "--index", required = true, paramLabel = "N", description = INDEX_HELP) int index,
            @Option(
                            names = "--lost",
                            description = "The node will not return: rebuild its shards from the other replicas.")
                    boolean isLost)
            throws IOException {
        try (StoreConnection connection = new StoreConnection(ConfigurationFile.readConfiguration(configurationFile))) {
            connection.getStorageNodes().removeNode(index, isLost);
        }
        System.out.println("Storage node " + index + " is removed. Stop it and delete its directory.");
    }
}
