package io.wharf.server.cli;

import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.local.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a local cluster. */
final class ClusterOption {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The directory of the local cluster.")
    private Path path = Path.of("");

    ClusterDirectory getDirectory() {
        return new ClusterDirectory(path);
    }

    LocalCluster getCluster() {
        return new LocalCluster(getDirectory());
    }
}
