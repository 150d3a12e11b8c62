package io.wharf.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.server.config.Configuration;
import io.wharf.server.config.ConfigurationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
    private static final ClusterLayout LAYOUT = ClusterLayout.createEmpty("password", LocalCluster.DEFAULT_BASE_PORT)
            .growGroups(Map.of(Configuration.STORAGE_GROUP, 3));

    @Test
    void aFailedFormattingCanBeRepeated(@TempDir Path path) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(path);
        Configuration configuration = ConfigurationFile.readConfiguration(null);
        Path obstacle = Files.createSymbolicLink(path.resolve("storage-2"), path.resolve("absent/target"));
        assertThatThrownBy(() -> directory.writeCluster(LAYOUT, configuration)).hasStackTraceContaining("storage-2");
        Files.delete(obstacle);

        directory.writeCluster(LAYOUT, configuration);

        assertThat(directory.readLayout()).isEqualTo(LAYOUT);
    }

    @Test
    void aClusterThatHasLostItsLayoutIsNeverFormatted(@TempDir Path path) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(path);
        Configuration configuration = ConfigurationFile.readConfiguration(null);
        directory.writeCluster(LAYOUT, configuration);
        directory.deleteLayout();

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> directory.writeCluster(LAYOUT, configuration))
                    .hasStackTraceContaining("already holds");
        }
    }
}
