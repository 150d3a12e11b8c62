package io.wharf.cluster.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.harness.PostgresServer;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Compares with PostgreSQL the effect of each missing privilege on each kind of statement. */
class PrivilegeDifferentialTest {
    private static final String SETUP = """
            CREATE SCHEMA mart; CREATE SCHEMA scratch; CREATE SCHEMA owned;
            CREATE TABLE mart.granted (id int PRIMARY KEY, amount int); INSERT INTO mart.granted VALUES (1, 10);
            CREATE VIEW mart.granted_view AS TABLE mart.granted;
            CREATE TABLE mart.own (id int, amount int); INSERT INTO mart.own VALUES (1, 10);
            CREATE INDEX own_index ON mart.own (id);
            CREATE VIEW mart.own_view AS SELECT id FROM mart.own;
            CREATE VIEW scratch.dependent AS TABLE mart.own;
            CREATE TABLE owned.contained (id int); CREATE VIEW scratch.contained_view AS TABLE owned.contained;
            ALTER TABLE mart.own OWNER TO maria; ALTER VIEW mart.own_view OWNER TO maria; ALTER SCHEMA owned OWNER TO maria;
            GRANT ALL ON SCHEMA mart, scratch TO maria;
            GRANT ALL ON mart.granted, mart.granted_view TO readers""";

    private static final List<String> STATEMENTS = """
            TABLE mart.granted
            TABLE mart.granted_view
            TABLE mart.own
            TABLE mart.own_view
            SELECT id FROM mart.granted FOR UPDATE
            DECLARE c CURSOR FOR TABLE mart.granted
            PREPARE p AS TABLE mart.granted; EXECUTE p
            EXPLAIN TABLE mart.granted; SELECT 1
            EXPLAIN ANALYZE DELETE FROM mart.granted WHERE id = 1; SELECT 1
            COPY mart.granted TO STDOUT
            COPY mart.granted FROM STDIN
            INSERT INTO mart.granted VALUES (2, 20)
            INSERT INTO mart.granted VALUES (2, 20) RETURNING amount
            INSERT INTO mart.granted VALUES (1, 20) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount
            UPDATE mart.granted SET amount = 0 WHERE id = 1
            DELETE FROM mart.granted WHERE id = 1
            MERGE INTO mart.granted USING (VALUES (1)) s (k) ON id = k WHEN MATCHED AND k = 2 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = 0 WHEN NOT MATCHED THEN INSERT VALUES (k)
            TRUNCATE mart.granted
            INSERT INTO mart.own VALUES (2, 20)
            UPDATE mart.own SET amount = 0 WHERE id = 1
            DELETE FROM mart.own WHERE id = 1
            TRUNCATE mart.own
            GRANT ALL ON mart.own TO maria; TRUNCATE mart.own
            CREATE SCHEMA created
            CREATE TABLE mart.created (id int)
            CREATE TABLE owned.created (id int)
            CREATE TABLE scratch.created (id int); INSERT INTO scratch.created VALUES (1)
            CREATE TABLE scratch.created (LIKE mart.granted)
            CREATE TABLE mart.created AS TABLE mart.granted
            CREATE TEMPORARY TABLE created (id int)
            CREATE TEMPORARY VIEW created AS SELECT 1
            CREATE VIEW mart.created AS SELECT 1
            CREATE OR REPLACE VIEW mart.own_view AS SELECT 1 AS id
            CREATE INDEX ON mart.own (amount)
            ALTER INDEX mart.own_index RENAME TO renamed
            DROP INDEX mart.own_index
            COMMENT ON TABLE mart.own IS 'comment'
            COMMENT ON COLUMN mart.own.id IS 'comment'
            ALTER TABLE mart.own ADD note text
            ALTER TABLE mart.own ADD PRIMARY KEY (id)
            ALTER TABLE mart.own DROP amount CASCADE
            ALTER TABLE mart.own ADD note text; ALTER TABLE mart.own ALTER note TYPE int USING id
            ALTER TABLE mart.own RENAME TO renamed
            ALTER TABLE mart.own SET SCHEMA scratch
            ALTER TABLE mart.own OWNER TO readers
            ALTER VIEW mart.own_view RENAME TO renamed
            ALTER TABLE mart.granted ADD note text
            DROP TABLE mart.own CASCADE
            DROP TABLE mart.granted CASCADE
            DROP TABLE owned.contained CASCADE
            DROP VIEW mart.own_view
            DROP VIEW mart.own_view, scratch.dependent
            DROP SCHEMA owned CASCADE
            DROP SCHEMA scratch CASCADE
            GRANT SELECT ON mart.own TO PUBLIC
            REVOKE SELECT ON mart.own FROM PUBLIC
            GRANT USAGE ON SCHEMA owned TO PUBLIC
            ALTER DEFAULT PRIVILEGES IN SCHEMA mart GRANT SELECT ON TABLES TO PUBLIC
            DROP OWNED BY readers; TABLE mart.granted
            SELECT has_table_privilege(oid, 'INSERT'), has_schema_privilege('owned', 'CREATE') FROM pg_class WHERE relname = 'own'
            """.lines().toList();

    private interface Server {
        Connection openConnection(String databaseName, Properties properties) throws SQLException;
    }

    private static TestCluster cluster;
    private static PostgresServer postgres;
    private static int databaseCount;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException, SQLException {
        postgres = PostgresServer.start(
                Path.of(Programs.getPostgresProgram("postgres")).getParent(), Map.of("fsync", "off"));
        cluster = TestCluster.start(directory, "ingest");
        for (Server server : List.<Server>of(
                PrivilegeDifferentialTest::connectToPostgres, PrivilegeDifferentialTest::connectToWharf)) {
            try (Connection admin = server.openConnection(null, new Properties())) {
                for (String sql : List.of(
                        "CREATE ROLE readers", "CREATE USER maria PASSWORD 'secret'", "GRANT readers TO maria")) {
                    TestCluster.executeSql(admin, sql);
                }
            }
        }
    }

    @AfterAll
    static void stopServers() throws IOException {
        postgres.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 'nothing is revoked'",
                "REVOKE SELECT ON mart.granted, mart.granted_view FROM readers",
                "REVOKE INSERT ON mart.granted FROM readers",
                "REVOKE UPDATE ON mart.granted FROM readers",
                "REVOKE DELETE ON mart.granted FROM readers",
                "REVOKE TRUNCATE ON mart.granted FROM readers",
                "REVOKE INSERT, DELETE ON mart.own FROM maria",
                "REVOKE ALL ON mart.own FROM maria",
                "REVOKE ALL ON mart.own FROM maria; GRANT INSERT ON mart.own TO readers",
                "REVOKE ALL ON mart.own FROM maria; GRANT SELECT ON mart.own TO readers; ALTER TABLE mart.own OWNER TO readers",
                "REVOKE USAGE ON SCHEMA mart FROM maria",
                "REVOKE CREATE ON SCHEMA mart FROM maria",
                "REVOKE ALL ON SCHEMA scratch FROM maria",
                "REVOKE ALL ON SCHEMA owned FROM maria",
                "REVOKE CREATE ON DATABASE :database FROM maria",
                "REVOKE TEMPORARY ON DATABASE :database FROM PUBLIC",
                "ALTER DEFAULT PRIVILEGES FOR ROLE maria REVOKE INSERT ON TABLES FROM maria",
                "REASSIGN OWNED BY maria TO CURRENT_USER"
            })
    void missingPrivilegeHasTheSameEffect(String revocation) throws Exception {
        String databaseName = "privileges_" + ++databaseCount;
        assertThat(runStatements(PrivilegeDifferentialTest::connectToWharf, databaseName, revocation))
                .containsExactlyElementsOf(
                        runStatements(PrivilegeDifferentialTest::connectToPostgres, databaseName, revocation));
    }

    private static List<String> runStatements(Server server, String databaseName, String revocation)
            throws SQLException, IOException {
        try (Connection admin = server.openConnection(null, new Properties())) {
            TestCluster.executeSql(admin, "CREATE DATABASE " + databaseName);
        }
        Properties credentials = new Properties();
        credentials.putAll(Map.of("user", "maria", "password", "secret"));
        try (Connection admin = server.openConnection(databaseName, new Properties());
                Connection user = server.openConnection(databaseName, credentials)) {
            TestCluster.executeSql(admin, SETUP);
            TestCluster.executeSql(admin, "GRANT CREATE ON DATABASE " + databaseName + " TO maria");
            TestCluster.executeSql(user, "CREATE TEMPORARY TABLE earlier (id int)");
            TestCluster.executeSql(admin, revocation.replace(":database", databaseName));
            user.setAutoCommit(false);
            List<String> outcomes = new ArrayList<>();
            for (String sql : STATEMENTS) {
                outcomes.add(sql + " -> " + runTransaction(user, sql));
            }
            return outcomes;
        }
    }

    /** Returns the rows of the last statement of {@code sql}, or the SQLSTATE of its error. */
    private static String runTransaction(Connection connection, String sql) throws SQLException, IOException {
        CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
        try (Statement statement = connection.createStatement()) {
            Object outcome = null;
            for (String part : sql.split("; ", -1)) {
                if (part.endsWith("STDOUT")) {
                    outcome = copies.copyOut(part, new StringWriter());
                } else if (part.endsWith("STDIN")) {
                    outcome = copies.copyIn(part, new StringReader("2\t20\n"));
                } else {
                    outcome = statement.execute(part) ? Probes.readRows(statement.getResultSet(), true) : "success";
                }
            }
            return String.valueOf(outcome);
        } catch (SQLException error) {
            return error.getSQLState();
        } finally {
            connection.rollback();
        }
    }

    private static Connection connectToPostgres(String databaseName, Properties properties) throws SQLException {
        properties.putIfAbsent("user", PostgresServer.USER);
        properties.putIfAbsent("password", postgres.getPassword());
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/%s"
                        .formatted(postgres.getPort(), databaseName == null ? "postgres" : databaseName),
                properties);
    }

    private static Connection connectToWharf(String databaseName, Properties properties) throws SQLException {
        return cluster.openConnection("ingest-0", databaseName == null ? "wharf" : databaseName, properties);
    }
}
