package io.wharf.cluster.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.harness.PostgresServer;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the referential actions of random statements on random graphs of foreign keys with PostgreSQL. */
class ForeignKeyGraphTest {
    private static final int SEED_COUNT = Integer.getInteger("wharf.seedCount", 40);
    private static final int WRITE_COUNT = 8;
    private static final String WRONG_PARENT = "a child has another parent";
    private static final String VIOLATION = "violation";

    @Test
    void appliesTheActionsOfPostgres(@TempDir Path directory) throws IOException, SQLException {
        List<String> differences = new ArrayList<>();
        int successCount = 0;
        try (PostgresServer server = PostgresServer.start(
                        Path.of(Programs.getPostgresProgram("postgres")).getParent(), Map.of("fsync", "off"));
                TestCluster cluster = TestCluster.start(directory, "ingest");
                Connection postgres = server.connect("postgres");
                Connection wharf = cluster.openConnection("ingest-0")) {
            for (int seed = 0; seed < SEED_COUNT; seed++) {
                ForeignKeyGraph graph = new ForeignKeyGraph(new Random(31L * seed * seed + seed));
                for (Connection connection : List.of(postgres, wharf)) {
                    connection.setAutoCommit(true);
                    TestCluster.executeSql(
                            connection, "DROP TABLE IF EXISTS t0, t1, t2, t3, t4; " + graph.formatSetup());
                    connection.setAutoCommit(false);
                }
                for (int index = 0; index < WRITE_COUNT; index++) {
                    ForeignKeyGraph.Write write = graph.generateWrite();
                    String expected = runWrite(postgres, write.postgresSql(), graph);
                    if (write.isPermutation() && expected.equals(VIOLATION)) {
                        continue;
                    }
                    String actual = runWrite(wharf, write.wharfSql(), graph);
                    successCount += expected.equals(VIOLATION) ? 0 : 1;
                    // PostgreSQL checks intermediate rows too, so it refuses some statements whose result is valid.
                    boolean mayDiffer =
                            expected.equals(VIOLATION) && !actual.equals(WRONG_PARENT) && graph.hasSeveralPaths();
                    if (!actual.equals(expected) && !mayDiffer) {
                        differences.add("seed %d:%n%s;%n%s%nexpected %s%nactual   %s%n"
                                .formatted(seed, graph.formatSetup(), write.wharfSql(), expected, actual));
                    }
                }
            }
        }
        assertThat(differences).isEmpty();
        assertThat(successCount).isGreaterThan(SEED_COUNT * WRITE_COUNT / 4);
    }

    /** Returns all rows after {@code sql}, which is rolled back. Which of several violations is reported depends on the order of the rows. */
    private static String runWrite(Connection connection, String sql, ForeignKeyGraph graph) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            Set<String> oldLinks = queryValues(statement, graph.formatLinkQuery());
            statement.execute(sql);
            return graph.hasOnlyCascades() && !oldLinks.containsAll(queryValues(statement, graph.formatLinkQuery()))
                    ? WRONG_PARENT
                    : String.join("", queryValues(statement, graph.formatQuery()));
        } catch (SQLException exception) {
            if (!exception.getSQLState().startsWith("23")) {
                throw exception;
            }
            return VIOLATION;
        } finally {
            connection.rollback();
        }
    }

    private static Set<String> queryValues(Statement statement, String sql) throws SQLException {
        Set<String> values = new HashSet<>();
        try (ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                values.add(String.valueOf(rows.getString(1)));
            }
        }
        return values;
    }
}
