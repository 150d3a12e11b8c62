package io.wharf.server.cli;

import com.google.common.io.Closer;
import io.wharf.common.UsageException;
import io.wharf.maintenance.backup.BackupRestorer;
import io.wharf.server.config.ConfigurationFile;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.local.LocalCluster;
import io.wharf.server.node.StoreConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code wharf restore}. */
@Command(name = "restore", description = "Creates a new cluster from a backup.")
final class RestoreCommand implements Callable<Integer> {
    @Mixin
    private LocationOptions location = new LocationOptions();

    @Option(names = "--backup", paramLabel = "NAME", description = "Default: the newest backup in LOCATION.")
    private @Nullable String backupName;

    @Option(
            names = "--database",
            paramLabel = "NAME",
            description = "Restore only this database. Repeat it for several. Default: all.")
    private Set<String> databaseNames = new HashSet<>();

    @Option(names = "--dir", paramLabel = "DIR", description = "Create and start a local cluster in DIR.")
    private @Nullable Path clusterDirectory;

    @Option(names = "--base-port", paramLabel = "N", description = "With --dir: as for cluster start.")
    private @Nullable Integer basePort;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The new cluster's configuration. Without --dir, its storage must be running and empty.")
    private @Nullable Path configurationFile;

    @Override
    public Integer call() throws IOException {
        if (clusterDirectory == null && configurationFile == null) {
            throw new UsageException("restore needs --dir or --config");
        }
        try (Closer closer = Closer.create()) {
            BackupRestorer restorer = new BackupRestorer(location.openLocation(closer), backupName, databaseNames);
            if (clusterDirectory != null) {
                new LocalCluster(new ClusterDirectory(clusterDirectory))
                        .restoreCluster(basePort, configurationFile, restorer);
            } else {
                try (StoreConnection connection =
                        new StoreConnection(ConfigurationFile.readConfiguration(configurationFile))) {
                    restorer.restoreBackup(
                            connection.getStore(), connection::addBucketToNewCluster, UnaryOperator.identity());
                }
            }
            System.out.printf(
                    "Restored %,d databases from backup %s.%n",
                    restorer.getManifest().databases().size(),
                    restorer.getManifest().name());
            return 0;
        }
    }
}
