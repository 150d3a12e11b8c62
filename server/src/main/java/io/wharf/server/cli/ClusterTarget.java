package io.wharf.server.cli;

import com.google.common.io.Closer;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.Topology;
import io.wharf.common.ClusterFormat;
import io.wharf.common.Directories;
import io.wharf.common.UsageException;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.server.config.Configuration;
import io.wharf.server.config.ConfigurationFile;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.node.ComputeNode;
import io.wharf.server.node.StoreConnection;
import io.wharf.store.ObjectStore;
import io.wharf.table.TableStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The alternative options that name a local cluster or any cluster. */
final class ClusterTarget {
    private static final long CACHE_BYTES = 1L << 30;

    record Storage(ObjectStore store, TableStorage tables) {}

    @Option(names = "--dir", paramLabel = "DIR", description = "The directory of a running local cluster.")
    private @Nullable Path clusterDirectory;

    @Option(names = "--config", paramLabel = "FILE", description = "The configuration of any cluster.")
    private @Nullable Path configurationFile;

    Configuration readConfiguration() throws IOException {
        return clusterDirectory != null
                ? new ClusterDirectory(clusterDirectory).readConfiguration()
                : ConfigurationFile.readConfiguration(configurationFile);
    }

    /** Connects to the cluster's storage without a compute node, until {@code closer} is closed. */
    Storage openStorage(Closer closer) throws IOException {
        StoreConnection connection = new StoreConnection(readConfiguration());
        closer.register(connection::close);
        ObjectStore store = connection.addBucket(ClusterStore.openExisting(connection.getStore()));
        Catalog catalog = new Catalog(store);
        Topology topology = catalog.readTopology();
        if (topology.equals(Topology.EMPTY)
                || catalog.readAccessPolicy().roles().isEmpty()) {
            throw new UsageException(
                    "the storage holds no cluster, or catalog/topology or catalog/access-policy is missing from it");
        }
        Path cacheDirectory = Files.createTempDirectory("wharf-cache");
        closer.register(() -> Directories.deleteDirectory(cacheDirectory));
        DuckDbInstance duckDb = ComputeNode.openFileCodec(cacheDirectory);
        closer.register(duckDb::close);
        TableStorage tables = new TableStorage(
                store,
                duckDb,
                TableStorage.Options.createDefault(cacheDirectory, CACHE_BYTES),
                new ClusterFormat(topology.formatVersion()));
        closer.register(tables::close);
        return new Storage(store, tables);
    }
}
