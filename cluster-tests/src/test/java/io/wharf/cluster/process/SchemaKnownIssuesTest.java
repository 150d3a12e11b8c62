package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.pgwire.RawClient;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/** Statements on domains, SQL functions, views and other schema objects whose outcome differs from PostgreSQL's. */
class SchemaKnownIssuesTest {
    private static final String NODE_ID = "ingest-0";

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException, SQLException {
        cluster = TestCluster.start(directory, "ingest");
        cluster.executeSql(NODE_ID, """
                CREATE DOMAIN quantity AS int CONSTRAINT is_positive CHECK (VALUE > 0);
                CREATE TABLE parcels (id int PRIMARY KEY, pieces quantity, network cidr);
                INSERT INTO parcels VALUES (1, 1, '10.0.0.0/8'), (2, 2, NULL);
                CREATE FUNCTION count_if_large(size int) RETURNS bigint LANGUAGE sql STABLE
                    AS 'SELECT count(*) FILTER (WHERE size > 1) FROM parcels';
                CREATE FUNCTION find_pieces(code int) RETURNS int LANGUAGE sql STABLE AS 'SELECT pieces FROM parcels WHERE id = code';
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

    @Test
    @KnownIssue(failurePattern = "Expecting code to raise a throwable")
    void createTableAsKeepsDomain() throws SQLException {
        cluster.executeSql(NODE_ID, "CREATE TABLE archive AS SELECT * FROM parcels");
        assertThatThrownBy(() -> cluster.executeSql(NODE_ID, "INSERT INTO archive (id, pieces) VALUES (9, -1)"))
                .hasFieldOrPropertyWithValue("SQLState", "23514");
    }

    @Test
    @KnownIssue(failurePattern = "constraint name of the error")
    void domainViolationHasConstraintName() {
        PSQLException error = catchThrowableOfType(
                PSQLException.class, () -> cluster.executeSql(NODE_ID, "INSERT INTO parcels VALUES (3, 0)"));
        assertThat(error.getSQLState()).isEqualTo("23514");
        assertThat(Objects.requireNonNull(error.getServerErrorMessage()).getConstraint())
                .as("constraint name of the error")
                .isEqualTo("is_positive");
    }

    @Test
    @KnownIssue(failurePattern = "function describe_value is not unique")
    void resolvesOverloadsOnDomainAndBaseType() throws SQLException {
        cluster.executeSql(NODE_ID, """
                CREATE FUNCTION describe_value(value int) RETURNS text RETURN 'integer';
                CREATE FUNCTION describe_value(value quantity) RETURNS text RETURN 'quantity'""");
        assertThat(queryRows("SELECT describe_value(1)")).containsExactly("integer");
    }

    @Test
    @KnownIssue(failurePattern = "must appear in the GROUP BY|aggregate functions are not allowed")
    void functionAggregatesOnlyItsParameter() throws SQLException {
        assertThat(queryRows("SELECT count_if_large(id) FROM parcels ORDER BY id"))
                .containsExactly("0", "2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT find_pieces(id) FROM parcels GROUP BY find_pieces(id) ORDER BY 1",
                "SELECT DISTINCT find_pieces(id) FROM parcels ORDER BY find_pieces(id)"
            })
    @KnownIssue(failurePattern = "must appear in|ungrouped column")
    void matchesTwoCallsOfFunctionThatReadsTable(String sql) throws SQLException {
        assertThat(queryRows(sql)).containsExactly("1", "2");
    }

    @Test
    @KnownIssue(failurePattern = "generation expression is not immutable")
    void generatedColumnAcceptsDeclaredVolatility() throws SQLException {
        cluster.executeSql(NODE_ID, """
                CREATE FUNCTION format_month(day date) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT to_char(day, 'MM') $$;
                CREATE TABLE days (day date, month text GENERATED ALWAYS AS (format_month(day)) STORED)""");
        assertThat(queryRows("INSERT INTO days VALUES ('2027-01-09') RETURNING month"))
                .containsExactly("01");
    }

    @Test
    @KnownIssue(failurePattern = "COPY constants, line 1, column value")
    void copiesIntoTableWithOnlyGeneratedColumns() throws SQLException, IOException {
        cluster.executeSql(NODE_ID, "CREATE TABLE constants (value int GENERATED ALWAYS AS (7) STORED)");
        try (Connection connection = cluster.openConnection(NODE_ID)) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY constants FROM STDIN", new StringReader("\n\n"));
        }
        assertThat(queryRows("SELECT value FROM constants")).containsExactly("7", "7");
    }

    @Test
    @KnownIssue(failurePattern = "invalid cidr value|invalid input syntax for type cidr")
    void comparesCidrWithHostAddress() throws SQLException {
        assertThat(queryRows("SELECT id FROM parcels WHERE network = '10.1.2.3/8'"))
                .isEmpty();
    }

    @Test
    @KnownIssue(failurePattern = "E 26000")
    void skippedParseKeepsUnnamedStatement() throws IOException {
        Map<String, String> environment = cluster.createClientEnvironment(NODE_ID);
        try (RawClient client = new RawClient(Integer.parseInt(environment.get("PGPORT")))) {
            assertThat(client.logIn("admin", "wharf", environment.get("PGPASSWORD"), ""))
                    .endsWith("Z I");
            assertThat(client.addPortal("", "INSERT INTO parcels (id) VALUES (1)")
                            .addMessage('E', "", 0)
                            .addMessage('P', "", "SELECT 1", (short) 0)
                            .addMessage('S')
                            .exchangeMessages())
                    .endsWith("E 23505", "Z I");
            assertThat(client.addMessage('B', "", "", (short) 0, (short) 0, (short) 0)
                            .addMessage('E', "", 0)
                            .addMessage('S')
                            .exchangeMessages())
                    .containsExactly("2", "E 23505", "Z I");
        }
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
