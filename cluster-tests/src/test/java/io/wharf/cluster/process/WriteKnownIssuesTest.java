package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes whose outcome differs from PostgreSQL's, which applies their rows one at a time. */
class WriteKnownIssuesTest {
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
    @KnownIssue(failurePattern = "cannot affect row a second time")
    void upsertInsertsAKeyThatAnEarlierSourceRowHasChanged() throws SQLException {
        cluster.executeSql("ingest-0", """
                CREATE TABLE slots (id int PRIMARY KEY); INSERT INTO slots VALUES (1);
                INSERT INTO slots VALUES (1), (1) ON CONFLICT (id) DO UPDATE SET id = 2""");
    }

    @Test
    @KnownIssue(failurePattern = "Expecting code to raise a throwable")
    void deferredNotValidKeyRefusesANewOrphanThatReplacesAnOldOne() throws SQLException {
        cluster.executeSql("ingest-0", """
                CREATE TABLE regions (id int PRIMARY KEY); CREATE TABLE stops (id int, region_id int); INSERT INTO stops VALUES (1, 99);
                ALTER TABLE stops ADD FOREIGN KEY (region_id) REFERENCES regions INITIALLY DEFERRED NOT VALID""");
        assertThatThrownBy(() -> cluster.executeSql(
                        "ingest-0", "BEGIN; DELETE FROM stops; INSERT INTO stops VALUES (2, 99); COMMIT"))
                .hasMessageContaining("violates foreign key constraint");
    }
}
