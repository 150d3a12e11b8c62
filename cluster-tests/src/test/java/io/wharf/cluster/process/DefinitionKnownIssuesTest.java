package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of stored definitions. */
class DefinitionKnownIssuesTest {
    private static final String NODE_ID = "ingest-0";
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, "ingest");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    /** A view of the first release with this text is bound in the same way. */
    @Test
    @KnownIssue(failurePattern = "regclass.*not supported")
    void returnsRegclassArrayAsTheFirstReleaseDid() throws Exception {
        cluster.executeSql(NODE_ID, "CREATE VIEW names AS SELECT ARRAY['pg_class'::regclass] AS relations");
        assertThat(cluster.runPsql(NODE_ID, "TABLE names")).isEqualTo("{pg_class}\n");
    }

    @Test
    @KnownIssue(failurePattern = "the first id of the private copy")
    void copyOfDroppedTableLeavesGeneratorOfAnotherCopy() throws Exception {
        cluster.executeSql(NODE_ID, "CREATE USER loader PASSWORD 'secret'");
        cluster.executeSql(NODE_ID, """
                CREATE TABLE source (id serial); CREATE TABLE private_copy CLONE source;
                GRANT SELECT, INSERT ON source TO loader; GRANT CREATE ON SCHEMA public TO loader""");
        Properties login = new Properties();
        login.setProperty("user", "loader");
        login.setProperty("password", "secret");
        try (Connection loader = cluster.openConnection(NODE_ID, "wharf", login)) {
            TestCluster.executeSql(loader, "CREATE TABLE own_copy CLONE source");
            cluster.executeSql(NODE_ID, "DROP TABLE source");
            // Both a refusal and a separate generator are correct.
            var _ = catchThrowable(() -> TestCluster.executeSql(loader, "INSERT INTO own_copy DEFAULT VALUES"));
        }
        assertThat(cluster.queryLong(NODE_ID, "INSERT INTO private_copy DEFAULT VALUES RETURNING id"))
                .as("the first id of the private copy")
                .isOne();
    }
}
