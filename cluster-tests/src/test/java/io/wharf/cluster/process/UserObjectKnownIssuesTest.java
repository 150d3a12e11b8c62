package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs of views and domains. */
class UserObjectKnownIssuesTest {
    private static final String NODE_ID = "ingest-0";
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException, SQLException {
        cluster = TestCluster.start(directory, "ingest");
        cluster.executeSql(NODE_ID, "CREATE ROLE prober");
        cluster.executeSql(NODE_ID, """
                CREATE TABLE staff (salary int, valid_to date, amount numeric(38, 0));
                INSERT INTO staff VALUES (777, 'infinity', 9e37), (777, 'infinity', 9e37), (1, '2020-01-01', 1);
                CREATE VIEW by_year AS SELECT salary FROM staff WHERE extract(year FROM valid_to) = 2020;
                CREATE VIEW by_sum AS SELECT salary FROM staff GROUP BY salary HAVING sum(amount) < 5;
                GRANT SELECT ON by_year, by_sum TO prober;
                CREATE DOMAIN label AS text NOT NULL; CREATE TABLE labels (id int, name label)""");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"by_year", "by_sum"})
    @KnownIssue(failurePattern = "the error identifies the hidden row")
    void errorOfAViewDoesNotDependOnTheReadersCondition(String viewName) throws SQLException {
        try (Connection connection = cluster.openConnection(NODE_ID);
                Statement statement = connection.createStatement()) {
            statement.execute("SET ROLE prober; SET enable_local_executor = off");
            assertThat(findSqlState(statement, "SELECT * FROM " + viewName + " WHERE salary = 777"))
                    .as("the error identifies the hidden row")
                    .isEqualTo(findSqlState(statement, "SELECT * FROM " + viewName + " WHERE salary = 778"));
        }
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

    private static String findSqlState(Statement statement, String sql) {
        try {
            statement.execute(sql);
            return "00000";
        } catch (SQLException exception) {
            return exception.getSQLState();
        }
    }
}
