package io.wharf.server.cli;

import io.wharf.server.config.Configuration;
import io.wharf.server.config.ConfigurationFile;
import io.wharf.server.local.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The alternative options that name a local cluster or any cluster. */
final class ClusterTarget {
    @Option(names = "--dir", paramLabel = "DIR", description = "The directory of a running local cluster.")
    private @Nullable Path clusterDirectory;

    @Option(names = "--config", paramLabel = "FILE", description = "The configuration of any cluster.")
    private @Nullable Path configurationFile;

    Configuration readConfiguration() throws IOException {
        return clusterDirectory != null
                ? new ClusterDirectory(clusterDirectory).readConfiguration()
                : ConfigurationFile.readConfiguration(configurationFile);
    }
}
