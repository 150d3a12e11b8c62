package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.TestCluster;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

class ReleasedSnapshotTest {
    @Test
    void copyKeepsGeneratedValuesAfterManyFlushes(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest");
                Connection connection = cluster.openConnection("ingest-0", "wharf", new Properties());
                Statement job = connection.createStatement()) {
            job.execute(
                    "CREATE TABLE events (id serial PRIMARY KEY, body text); CREATE TABLE totals (id int PRIMARY KEY, total int);"
                            + "INSERT INTO totals VALUES (1, 0), (2, 0);"
                            + repeatForTables("CREATE TABLE @ AS SELECT 1 AS id;"));
            job.execute("BEGIN ISOLATION LEVEL READ COMMITTED");
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY events (body) FROM STDIN", new StringReader("a\nb\n"));
            job.execute("SELECT id FROM events");
            cluster.executeSql("ingest-0", repeatForTables("TRUNCATE @;"));
            job.execute("UPDATE totals SET total = total + 1");
            cluster.executeSql("ingest-0", "UPDATE totals SET total = total + 1");
            job.execute("COMMIT");
            assertThat(cluster.queryLong("ingest-0", "SELECT max(id) FROM events"))
                    .isEqualTo(2);
        }
    }

    private static String repeatForTables(String sql) {
        return IntStream.range(0, 40)
                .mapToObj(index -> sql.replace("@", "other" + index))
                .collect(Collectors.joining());
    }
}
