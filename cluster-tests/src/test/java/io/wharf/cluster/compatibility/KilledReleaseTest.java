package io.wharf.cluster.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the clusters that {@code releases/create-killed-fixture} archived. Their flushes follow the last checkpoint, so this build
 * must replay them. The archive {@code 9e5e6f6-b6e398dd} was written by the first release and continued by the second.
 */
class KilledReleaseTest {
    private static final String NODE_ID = "ingest-0";

    @ParameterizedTest
    @ValueSource(strings = {"72a5b8e", "9e5e6f6", "b6e398dd", "9e5e6f6-b6e398dd", "9d61dbd5"})
    void replaysTheLogOfAKilledRelease(String release, @TempDir Path directory) throws Exception {
        ReleasedDataTest.unpackFixture(release + "-killed", Files.createDirectory(directory.resolve("cluster")));
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            checkDatabases(cluster);
            if (release.startsWith("72a5b8e") || release.startsWith("9e5e6f6")) {
                // The checkpoint of b6e398dd no longer tells which release created a definition, so N'..' means what it
                // did there.
                checkDefinitions(cluster, !release.endsWith("b6e398dd"));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"b6e398dd", "9d61dbd5"})
    void restoresTheBackupOfARelease(String release, @TempDir Path directory) throws Exception {
        Path fixtureDirectory = Files.createDirectory(directory.resolve("fixture"));
        ReleasedDataTest.unpackFixture(release + "-killed", fixtureDirectory);
        try (TestCluster cluster = TestCluster.restoreBackup(
                directory, List.of(fixtureDirectory.resolve("backup").toString()), "ingest")) {
            checkDatabases(cluster);
        }
    }

    private static void checkDatabases(TestCluster cluster) throws IOException, SQLException {
        checkReadings(cluster, "updated", "-1, -900");
        List<String> actualRows = ReleasedDataTest.readAllRows(cluster, "replayed");
        checkReadings(cluster, "replayed", "0");
        cluster.executeSql(NODE_ID, "CREATE DATABASE expected");
        for (String fileName : List.of("arrays.sql", "checkpointed.sql", "unflushed.sql")) {
            ReleasedDataTest.runScript(cluster, "expected", fileName);
        }
        ReleasedDataTest.checkRows(cluster, actualRows);
        cluster.runWharf("verify");
    }

    /** Each row's status is its id, or the negated id if that is among {@code negatedIds}. */
    private static void checkReadings(TestCluster cluster, String databaseName, String negatedIds) throws SQLException {
        String query =
                "SELECT count(DISTINCT id) FROM readings WHERE cardinality(samples) = 1000 AND samples[1000] = (id - 1) / 80"
                        + " AND status = CASE WHEN -id IN (%s) THEN -id ELSE id END".formatted(negatedIds);
        try (Connection connection = cluster.openConnection(NODE_ID, databaseName)) {
            for (String statement : List.of(
                    "SELECT 1", "UPDATE readings SET status = status WHERE id IN (2, 901)", "VACUUM FULL readings")) {
                TestCluster.executeSql(connection, statement);
                assertThat(TestCluster.queryLong(connection, query)).isEqualTo(960);
                assertThat(TestCluster.queryLong(connection, "SELECT count(*) FROM readings"))
                        .isEqualTo(960);
            }
        }
    }

    private static void checkDefinitions(TestCluster cluster, boolean keepsTrailingSpaces) {
        assertThat(cluster.runPsql(NODE_ID, "TABLE spellings")).isEqualTo("t|f|x d|bc|t|2|1|\\x61|{2023-12-05}|2\n");
        assertThat(cluster.runPsql(NODE_ID, "INSERT INTO contracts (email) VALUES ('a-b@c.d') RETURNING *"))
                .isEqualTo(
                        "a-b@c.d|2023-12-05|-12:00:00|%s|2023-03-12 10:00:00|N'x\nINSERT 0 1\n",
                        keepsTrailingSpaces ? "Re: " : "Re:");
        assertThatThrownBy(() -> cluster.executeSql(NODE_ID, "INSERT INTO contracts (email) VALUES ('a b@c')"))
                .hasMessageContaining("violates check constraint");
        assertThatThrownBy(() -> cluster.executeSql(NODE_ID, "CREATE VIEW invalid AS SELECT 'a' ~ '[\\w-.]'"))
                .hasMessageContaining("invalid regular expression");
    }
}
