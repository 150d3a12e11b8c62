package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SessionObjectTest extends EngineTestBase {
    @Test
    void discardAllForgetsTheValuesOfSequences() {
        local.execute("CREATE SEQUENCE numbers; CREATE SEQUENCE others; SELECT nextval('others'), nextval('numbers')");

        local.execute("DISCARD ALL");

        local.expectError("SELECT lastval()", "55000");
        local.expectError("SELECT currval('others')", "55000");
    }

    @Test
    void fetchesFromCursorsOwnSnapshot() {
        local.execute("INSERT INTO accounts SELECT g, 0 FROM generate_series(3, 6) g");
        local.execute("BEGIN; DECLARE c CURSOR FOR SELECT id FROM accounts ORDER BY id; DELETE FROM accounts");
        assertThat(local.execute("FETCH 2 FROM c")).isEqualTo(new TestSession.Result("FETCH 2", List.of("1", "2")));
        assertThat(local.execute("MOVE 1 IN c").tag()).isEqualTo("MOVE 1");
        assertThat(local.query("FETCH ALL c")).containsExactly("4", "5", "6");
        assertThat(local.query("FETCH c")).isEmpty();
        local.expectError("COMMIT; FETCH c", "34000");
        local.expectError("DECLARE c CURSOR FOR SELECT 1", "25P01");
    }

    @Test
    void keepsHeldCursorOnlyAfterCommit() {
        local.execute("BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT id FROM accounts ORDER BY id; FETCH c; COMMIT");
        local.execute("BEGIN; DECLARE d CURSOR WITH HOLD FOR SELECT 1; ROLLBACK; TRUNCATE accounts");
        assertThat(local.query("FETCH ALL c")).containsExactly("2");
        local.expectError("FETCH d", "34000");
        local.expectError("CLOSE c; FETCH c", "34000");
    }

    @Test
    void executesNamedStatement() {
        local.execute(
                "PREPARE deposit (bigint) AS UPDATE accounts SET balance = balance + $2 WHERE id = $1 RETURNING balance");
        assertThat(local.execute("EXECUTE deposit ('1', 2 + 3)"))
                .isEqualTo(new TestSession.Result("UPDATE 1", List.of("105")));
        local.expectError("EXECUTE deposit (1)", "42601");
        local.expectError("EXECUTE deposit (1, true)", "42804");
        local.expectError("PREPARE deposit AS SELECT 1", "42P05");
        local.expectError("DEALLOCATE deposit; EXECUTE deposit (1, 1)", "26000");
    }

    @Test
    void scopesTemporaryTableToItsSession() {
        TestSession session = openSession(1);
        session.execute("CREATE TEMP TABLE accounts AS SELECT 7 AS id; CREATE TABLE permanent (a int)");
        assertThat(session.query("SELECT id FROM accounts")).containsExactly("7");
        assertThat(remote.query("SELECT id FROM accounts")).hasSize(2);

        session.execute("DISCARD ALL");
        assertThat(session.query("SELECT id FROM accounts")).hasSize(2);
        session.execute("CREATE TEMP TABLE scratch (a int)");
        session.close();

        assertThat(local.query("SELECT relname FROM pg_class WHERE relname IN ('scratch', 'permanent')"))
                .containsExactly("permanent");
    }

    @Test
    void dropsOnCommitOnlyTheTablesThatAskedForIt() {
        String listTables = "SELECT relname FROM pg_class WHERE relpersistence = 't' ORDER BY 1";
        remote.execute("CREATE TEMP TABLE kept (a int); CREATE TEMP TABLE gone (a int) ON COMMIT DROP");
        remote.execute("CREATE TEMP TABLE gone (a int) ON COMMIT DROP");
        remote.execute("BEGIN; CREATE TEMP TABLE IF NOT EXISTS kept (a int) ON COMMIT DROP");
        remote.execute("SAVEPOINT start; CREATE TEMP TABLE reused (a int) ON COMMIT DROP; ROLLBACK TO start");
        remote.execute("CREATE TEMP TABLE reused (a int)");
        remote.execute("CREATE TEMP TABLE stage ON COMMIT DROP AS SELECT g AS id FROM generate_series(2, 600000) g");
        remote.execute("ALTER TABLE stage RENAME TO \"Stage 2\"; CREATE TEMP VIEW ids AS TABLE \"Stage 2\"");
        remote.execute("DELETE FROM accounts USING ids WHERE accounts.id = ids.id");
        local.execute("UPDATE accounts SET balance = 5 WHERE id = 1");
        assertThat(remote.execute("COMMIT").tag()).isEqualTo("COMMIT");

        assertThat(remote.query(listTables)).containsExactly("kept", "reused");
        assertThat(remote.query("SELECT id, balance FROM accounts")).containsExactly("1|5");
        remote.expectError("CREATE TABLE permanent (a int) ON COMMIT DROP", "42P16");
    }

    @Test
    void dropOfTemporaryTablesAtCloseIsNoUnknownOutcome() {
        TestSession closing = new TestSession(cluster.getEngine(0), TestCluster.ADMIN_NAME, databaseName, Map.of());
        closing.execute("CREATE TEMPORARY TABLE scratch (id int)");
        closing.session.acknowledgeCommit();
        closing.close();
        assertThat(closing.session.mayHaveCommitted()).isFalse();
    }
}
