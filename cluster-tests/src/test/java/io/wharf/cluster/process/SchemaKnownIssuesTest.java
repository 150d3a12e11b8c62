package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements on domains, SQL functions, views and other schema objects whose outcome differs from PostgreSQL's. */
class SchemaKnownIssuesTest {
    private static final String NODE_ID = "ingest-0";

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException, SQLException {
        cluster = TestCluster.start(directory, "ingest");
        cluster.executeSql(NODE_ID, """
                CREATE TABLE parcels (id int PRIMARY KEY);
                INSERT INTO parcels VALUES (1), (2);
                CREATE TABLE raw_lines (id int, weight_text text, quantity int, amount int);
                INSERT INTO raw_lines VALUES (1, '5', 2, 100), (2, 'n/a', 0, 50), (3, '7', 5, 100);
                CREATE TABLE limits (weight int);
                INSERT INTO limits VALUES (1), (6), (30);
                CREATE VIEW lines AS SELECT id, weight_text, quantity, weight_text::int AS weight, amount / quantity AS price FROM raw_lines;
                CREATE VIEW rated_lines AS
                    SELECT id, weight_text, quantity,
                        (SELECT count(*) FROM limits WHERE limits.weight < lines.weight) AS weight_class,
                        (SELECT count(*) FROM limits WHERE limits.weight = lines.price) AS price_matches
                    FROM lines""");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "weight_text ~ '^[0-9]+$' AND weight_class > 0",
                "CASE WHEN quantity <> 0 THEN price_matches = 0 END"
            })
    @KnownIssue(failurePattern = "invalid input syntax for type integer|division by zero")
    void guardsViewColumnInCorrelatedSubquery(String condition) throws SQLException {
        try (Connection connection = cluster.openConnection(NODE_ID)) {
            TestCluster.executeSql(connection, "SET enable_local_executor = off");
            assertThat(TestCluster.queryRows(connection, "SELECT id FROM rated_lines WHERE " + condition))
                    .containsExactlyInAnyOrder("1", "3");
        }
    }

    @Test
    @KnownIssue(failurePattern = "division by zero")
    void guardsViewColumnInUnionWithConstant() throws SQLException {
        assertThat(queryRows("""
                SELECT id FROM (SELECT id, quantity, price FROM lines UNION ALL SELECT 0, 1, 5) AS all_lines
                WHERE quantity = 0 OR price > 20""")).containsExactlyInAnyOrder("1", "2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id * 2147483647 BETWEEN NULL AND 5", "NOT id * 2147483647 NOT BETWEEN NULL AND id"})
    @KnownIssue(failurePattern = "integer out of range")
    void skipsOperandOfBetweenWithNullBound(String condition) throws SQLException {
        assertThat(queryRows("SELECT id FROM parcels WHERE " + condition)).isEmpty();
    }

    private static List<String> queryRows(String sql) throws SQLException {
        try (Connection connection = cluster.openConnection(NODE_ID)) {
            return TestCluster.queryRows(connection, sql);
        }
    }
}
