package io.wharf.cluster.process;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs of domains. */
class UserObjectKnownIssuesTest {
    private static final String NODE_ID = "ingest-0";
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException, SQLException {
        cluster = TestCluster.start(directory, "ingest");
        cluster.executeSql(NODE_ID, "CREATE DOMAIN label AS text NOT NULL; CREATE TABLE labels (id int, name label)");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(1, (SELECT name FROM labels WHERE id = 9)), (2, 'z')",
                "(3, (SELECT name FROM labels WHERE id = 9)::label)"
            })
    @KnownIssue(failurePattern = "does not allow null")
    void insertsANullThatHasTheDomainAsItsType(String rows) throws SQLException {
        cluster.executeSql(NODE_ID, "INSERT INTO labels VALUES " + rows);
    }
}
