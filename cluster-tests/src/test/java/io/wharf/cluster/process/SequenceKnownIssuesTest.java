package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses of sequences whose results differ from PostgreSQL's. */
class SequenceKnownIssuesTest {
    private static final String NODE_ID = "ingest-0";

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.start(directory, "ingest");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    @KnownIssue(failurePattern = "rows whose value is out of order")
    void nextvalInACorrelatedSubqueryFollowsTheOuterOrder() throws SQLException {
        cluster.executeSql(NODE_ID, """
                CREATE SEQUENCE numbers; CREATE TABLE items AS SELECT generate_series(1, 30) AS id;
                CREATE TABLE numbered AS SELECT id, (SELECT nextval('numbers') FROM items other WHERE other.id = items.id ORDER BY -id LIMIT 1)
                FROM items ORDER BY id""");

        assertThat(cluster.queryLong(NODE_ID, "SELECT count(*) FROM numbered WHERE nextval <> id"))
                .as("rows whose value is out of order")
                .isZero();
    }

    @Test
    @KnownIssue(failurePattern = "repeated ids of the clone")
    void pastCloneOfAReaderSkipsTheBlocksThatNodesReservedAfterAReset() throws SQLException {
        cluster.executeSql(NODE_ID, "CREATE ROLE reader");
        cluster.executeSql(NODE_ID, """
                CREATE SEQUENCE ids; CREATE TABLE parcels (id int DEFAULT nextval('ids'));
                INSERT INTO parcels SELECT FROM generate_series(1, 20); GRANT SELECT ON parcels TO reader""");
        long version = cluster.queryLong(NODE_ID, "SELECT current_version FROM wharf_history");
        cluster.executeSql(
                NODE_ID, "TRUNCATE parcels; SELECT setval('ids', 1, false); INSERT INTO parcels DEFAULT VALUES");
        try (Connection reader = cluster.openConnection(NODE_ID)) {
            TestCluster.executeSql(reader, "SET ROLE reader");
            TestCluster.executeSql(reader, "CREATE TEMP TABLE copied CLONE parcels FOR VERSION AS OF " + version);
            cluster.executeSql(NODE_ID, "GRANT USAGE ON SEQUENCE ids TO reader");
            TestCluster.executeSql(reader, "INSERT INTO copied DEFAULT VALUES");

            assertThat(TestCluster.queryLong(reader, "SELECT count(*) - count(DISTINCT id) FROM copied"))
                    .as("repeated ids of the clone")
                    .isZero();
        }
    }

    @Test
    void lastvalIsThatOfAStoredRowAfterACatchUpTurnsAnInsertIntoAnUpdate() throws SQLException {
        cluster.executeSql(NODE_ID, """
                CREATE TABLE tickets (code int PRIMARY KEY, id serial, is_repeated boolean);
                CREATE TABLE requests (code int PRIMARY KEY); INSERT INTO requests VALUES (1), (2)""");
        try (Connection job = cluster.openConnection(NODE_ID)) {
            TestCluster.executeSql(job, "BEGIN");
            TestCluster.executeSql(job, """
                    MERGE INTO tickets t USING (TABLE requests ORDER BY code) r ON t.code = r.code
                    WHEN MATCHED THEN UPDATE SET is_repeated = true WHEN NOT MATCHED THEN INSERT (code) VALUES (r.code)""");
            cluster.executeSql(NODE_ID, "INSERT INTO tickets VALUES (2, 100)");
            TestCluster.executeSql(job, "COMMIT");
            TestCluster.executeSql(job, "CREATE TABLE last_ticket AS SELECT lastval() AS id");
        }

        assertThat(cluster.queryLong(NODE_ID, "SELECT count(*) FROM tickets JOIN last_ticket USING (id)"))
                .as("rows whose id is lastval")
                .isOne();
    }

    @Test
    @KnownIssue(failurePattern = "rows whose position is out of order")
    void serialValuesOfALargeUpsertFollowItsOrderAfterACatchUp() throws SQLException {
        cluster.executeSql(NODE_ID, """
                CREATE TABLE scores (player int PRIMARY KEY, score int); INSERT INTO scores SELECT id, id FROM generate_series(1, 12000) id;
                CREATE TABLE ranking (position serial, player int PRIMARY KEY, score int); CREATE TABLE runs (id int PRIMARY KEY, total int)""");
        String countSql = "INSERT INTO runs VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET total = runs.total + 1";
        try (Connection job = cluster.openConnection(NODE_ID)) {
            TestCluster.executeSql(job, "BEGIN");
            TestCluster.executeSql(
                    job,
                    "INSERT INTO ranking (player, score) SELECT * FROM scores ORDER BY score ON CONFLICT DO NOTHING");
            TestCluster.executeSql(job, countSql);
            cluster.executeSql(NODE_ID, "UPDATE scores SET score = 0 WHERE player = 1;" + countSql);
            TestCluster.executeSql(job, "COMMIT");
        }

        assertThat(cluster.queryLong(
                        NODE_ID,
                        "SELECT count(*) FROM ranking a JOIN ranking b ON a.player = 1 AND b.position < a.position"))
                .as("rows whose position is out of order")
                .isZero();
    }

    @Test
    @KnownIssue(failurePattern = "whose values a copy or the source of its table shares")
    void setsASequenceThatOnlyAFormerCopyShares() throws SQLException {
        cluster.executeSql(NODE_ID, """
                CREATE TABLE orders (id serial); CREATE TABLE staged (LIKE orders INCLUDING ALL); ALTER TABLE staged ALTER id DROP DEFAULT;
                ALTER TABLE orders ALTER id SET DEFAULT nextval('orders_id_seq')""");

        assertThat(cluster.queryLong(NODE_ID, "SELECT setval('orders_id_seq', 100)"))
                .isEqualTo(100);
    }
}
