package io.wharf.cluster.process;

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
}
