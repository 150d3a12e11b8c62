package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupCommandTest {
    @Test
    void restoresABackupTakenUnderLoadAsAnIndependentCluster(
            @TempDir Path directory, @TempDir Path newDirectory, @TempDir Path location) throws Exception {
        try (TestCluster original = TestCluster.start(directory, "ingest");
                InsertLoad load = new InsertLoad(original, "pairs", "ingest-0")) {
            original.runPsql("ingest-0", """
                    CREATE TABLE bulk (id serial PRIMARY KEY, n int);
                    INSERT INTO bulk (n) SELECT generate_series(1, 100000);
                    DELETE FROM bulk WHERE n > 50000;
                    CREATE VIEW total AS SELECT sum(n) FROM bulk;
                    CREATE ROLE analyst LOGIN PASSWORD 'secret';
                    GRANT SELECT ON total TO analyst;
                    CREATE DATABASE empty;
                    """);
            load.awaitCommits("ingest-0", Duration.ofMinutes(1));
            long rowCountBefore = original.queryLong("ingest-0", "SELECT count(*) FROM pairs");
            original.runWharf("backup", location.toString());
            load.verifyHistory("ingest-0");

            assertThatThrownBy(() -> Programs.runWharf(List.of(
                                    "restore",
                                    location.toString(),
                                    "--config=" + original.getDirectory().resolve("wharf.toml")))
                            .getCheckedOutput())
                    .hasMessageContaining("already holds a cluster");
            try (var files = Files.walk(location)) {
                Path dataFile = files.filter(file -> file.toString().endsWith(".parquet"))
                        .findAny()
                        .orElseThrow();
                byte[] content = Files.readAllBytes(dataFile);
                Files.write(dataFile, new byte[content.length]);
                assertThatThrownBy(() -> TestCluster.restoreBackup(newDirectory, List.of(location.toString()), "etl"))
                        .hasMessageContaining("does not match its size and checksum");
                Files.write(dataFile, content);
            }

            try (TestCluster restored = TestCluster.restoreBackup(newDirectory, List.of(location.toString()), "etl")) {
                assertThat(restored.runWharf("verify")).contains("no problems");
                assertThat(restored.queryLong("etl-0", "SELECT count(*) FROM pairs"))
                        .isGreaterThanOrEqualTo(rowCountBefore)
                        .isEqualTo(restored.queryLong("etl-0", "SELECT 2 * count(DISTINCT id) FROM pairs"));
                restored.executeSql("etl-0", "INSERT INTO bulk (n) VALUES (1); DROP TABLE pairs");
                Properties analyst = new Properties();
                analyst.putAll(Map.of("user", "analyst", "password", "secret"));
                try (var connection = restored.openConnection("etl-0", "wharf", analyst)) {
                    assertThat(TestCluster.queryLong(connection, "TABLE total")).isEqualTo(1_250_025_001L);
                }
                assertThat(restored.getOwnerNode("empty")).isEqualTo("etl-0");
            }
            load.verifyHistory("ingest-0");
        }
    }
}
