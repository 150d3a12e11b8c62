package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Advisory locks, LOCK TABLE and exported snapshots, between sessions on different nodes. */
class LockTest extends AccessTestBase {
    private static final String TRY_LOCK = "SELECT pg_try_advisory_xact_lock(1)::int";

    @Test
    void sessionLockLastsUntilItsLastReleaseOrTheEndOfTheSession() {
        local.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(1)");
        local.execute("SELECT pg_advisory_unlock(1)");
        assertThat(remote.queryValue(TRY_LOCK)).isEqualTo("0");
        assertThat(remote.queryValue("SELECT pg_try_advisory_lock(0, 1)::int")).isEqualTo("1");
        local.close();
        assertThat(remote.queryValue(TRY_LOCK)).isEqualTo("1");
    }

    @Test
    void rollbackToSavepointReleasesLaterTransactionLocks() {
        local.execute("BEGIN; SELECT pg_advisory_xact_lock_shared(1); SAVEPOINT s; SELECT pg_advisory_xact_lock(1)");
        assertThat(remote.queryValue("SELECT pg_try_advisory_lock_shared(1)::int"))
                .isEqualTo("0");
        local.execute("ROLLBACK TO s");
        assertThat(remote.queryValue("SELECT pg_try_advisory_lock_shared(1)::int"))
                .isEqualTo("1");
        assertThat(remote.queryValue(TRY_LOCK)).isEqualTo("0");
    }

    @Test
    void errorReleasesTransactionLocksUnlessASavepointFollowsThem() {
        local.execute("BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT s");
        local.expectError("SELECT 1 / 0", "22012");
        assertThat(remote.queryValue(TRY_LOCK)).isEqualTo("0");
        local.execute("ROLLBACK TO s; RELEASE s");
        local.expectError("SELECT 1 / 0", "22012");
        assertThat(remote.queryValue(TRY_LOCK)).isEqualTo("1");
    }

    @Test
    void rowsAfterALimitTakeNoLocks() {
        String sql = "SELECT slot FROM generate_series(1, 10) slot WHERE pg_try_advisory_lock(slot) LIMIT 1";
        assertThat(local.query(sql)).containsExactly("1");
        assertThat(remote.query(sql)).containsExactly("2");
    }

    @Test
    void holderSeesTheCommitsOfEarlierHolders() throws Exception {
        runConcurrently(4, index -> {
            TestSession session = openSession(index % 2);
            session.execute("SET enable_local_executor = " + (index < 2));
            for (int round = 0; round < 10; round++) {
                session.execute("BEGIN; SELECT pg_advisory_xact_lock(1)");
                String balance = session.queryValue("SELECT balance FROM accounts WHERE id = 1");
                session.execute("UPDATE accounts SET balance = " + balance + " + 1 WHERE id = 1; COMMIT");
            }
        });
        assertThat(local.queryValue("SELECT balance FROM accounts WHERE id = 1"))
                .isEqualTo("140");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitEndsAtATimeoutOrADeadlock(boolean usesLocalExecutor) throws Exception {
        local.execute("SELECT pg_advisory_lock(1)");
        remote.execute("SELECT pg_advisory_lock(2); SET enable_local_executor = " + usesLocalExecutor);
        remote.expectError("SET lock_timeout = 50; SELECT pg_advisory_lock(1)", "55P03");
        remote.expectError("SET statement_timeout = 300; SELECT pg_advisory_lock(1)", "57014");
        awaitWaiterCount("0");

        CompletableFuture<?> waiter = CompletableFuture.runAsync(
                () -> local.execute("SELECT pg_advisory_lock(2)"), Thread::startVirtualThread);
        awaitWaiterCount("1");
        remote.expectError("SELECT pg_advisory_lock(1)", "40P01");
        remote.execute("DISCARD ALL");
        waiter.get(1, TimeUnit.MINUTES);
    }

    @Test
    void releaseDuringAStorageOutageTakesEffectAfterIt() {
        local.execute("BEGIN; SELECT pg_advisory_xact_lock(1)");
        cluster.setStorageAvailable(false);
        try {
            local.execute("ROLLBACK");
        } finally {
            cluster.setStorageAvailable(true);
        }
        await().until(() -> remote.queryValue(TRY_LOCK).equals("1"));
    }

    @Test
    void tableLockBlocksOtherLocksAndDetectsWrites() {
        remote.execute("BEGIN; LOCK accounts IN SHARE MODE; INSERT INTO accounts VALUES (3, 0)");
        local.expectError("BEGIN; LOCK accounts IN ROW EXCLUSIVE MODE NOWAIT", "55P03");
        local.execute("ROLLBACK; INSERT INTO accounts VALUES (4, 0)");
        remote.expectError("COMMIT", "40001");

        remote.execute("BEGIN ISOLATION LEVEL READ COMMITTED; LOCK accounts");
        local.execute("DELETE FROM accounts WHERE id = 4");
        remote.expectError("TABLE accounts", "40001");

        remote.execute("ROLLBACK; BEGIN ISOLATION LEVEL READ COMMITTED; LOCK accounts IN ACCESS SHARE MODE");
        local.execute("ALTER TABLE accounts DROP balance");
        remote.expectError("TABLE accounts", "40001");
    }

    @Test
    void tableLockNeedsAPrivilegeForItsMode() {
        first.expectError("BEGIN; LOCK accounts IN ACCESS SHARE MODE", "42501");
        local.execute(expandNames("GRANT SELECT ON accounts TO :first"));
        first.execute("ROLLBACK; BEGIN; LOCK accounts IN ACCESS SHARE MODE");
        first.expectError("LOCK accounts IN ROW EXCLUSIVE MODE", "42501");
    }

    /** Another session reads the snapshot, as {@code pg_dump --snapshot} does before a job deletes what it has archived. */
    @Test
    void transactionThatExportedItsSnapshotDoesNotCatchUp() {
        local.execute("BEGIN");
        local.execute("SELECT pg_export_snapshot()");
        remote.execute("UPDATE accounts SET balance = 7 WHERE id = 1");

        local.expectError("DELETE FROM accounts WHERE id < 100; COMMIT", "40001");

        assertThat(remote.queryValue("SELECT balance FROM accounts WHERE id = 1"))
                .isEqualTo("7");
    }

    @Test
    void exportedSnapshotIsImportableUntilItsTransactionEnds() {
        local.execute("BEGIN");
        String importSql =
                "BEGIN READ ONLY; SET TRANSACTION SNAPSHOT '" + local.queryValue("SELECT pg_export_snapshot()") + "'";
        remote.execute("TRUNCATE accounts");
        remote.execute(importSql);
        first.execute(importSql);
        local.execute("COMMIT");

        assertThat(remote.queryValue("SELECT count(*) FROM accounts")).isEqualTo("2");
        first.expectError("TABLE accounts", "42501");
        local.expectError(importSql, "42704");
    }

    private void awaitWaiterCount(String expectedCount) {
        await().until(() -> first.queryValue("SELECT count(*) FROM pg_locks WHERE NOT granted")
                .equals(expectedCount));
    }

    @Test
    void waiterLocksTheTableThatHasTheNameAfterItsWait() throws Exception {
        local.execute("CREATE TABLE copies (LIKE accounts)");
        local.execute("BEGIN; LOCK TABLE accounts");
        TestSession observer = openSession(0);
        runConcurrently(2, index -> {
            if (index == 0) {
                remote.execute("BEGIN; LOCK TABLE accounts");
                return;
            }
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> !observer.query("SELECT 1 FROM pg_locks WHERE NOT granted")
                            .isEmpty());
            local.execute("ALTER TABLE accounts RENAME TO old_accounts; ALTER TABLE copies RENAME TO accounts; COMMIT");
        });
        local.expectError("BEGIN; LOCK TABLE accounts NOWAIT", "55P03");
    }

    @Test
    void commitFailsIfTheTableThatAFixedSnapshotLockedWasReplaced() {
        local.execute("CREATE TABLE copies (LIKE accounts); CREATE TABLE notes (id int)");
        remote.execute("BEGIN; TABLE notes");
        local.execute("ALTER TABLE accounts RENAME TO old_accounts; ALTER TABLE copies RENAME TO accounts");
        remote.expectError("LOCK TABLE accounts; INSERT INTO notes VALUES (1); COMMIT", "40001");
    }

    @Test
    void advisoryLockAfterUnchangedReadsRenewsTheSnapshot() {
        remote.execute("BEGIN; SELECT balance FROM accounts WHERE id = 2");
        local.execute("BEGIN; SELECT pg_advisory_xact_lock(1); UPDATE accounts SET balance = 0 WHERE id = 1; COMMIT");
        remote.execute("SELECT pg_advisory_xact_lock(1)");
        assertThat(remote.queryValue("SELECT balance FROM accounts WHERE id = 1"))
                .isEqualTo("0");
        remote.execute("UPDATE accounts SET balance = 1 WHERE id = 1; COMMIT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE accounts", "INSERT INTO notes VALUES (1)"})
    void readAfterAnAdvisoryLockFailsIfItWouldMissTheEarlierHolder(String firstSql) {
        local.execute("CREATE TABLE notes (id int)");
        for (String laterSql : List.of(
                "TABLE accounts", "INSERT INTO notes SELECT count(*) FROM accounts", "TABLE accounts FOR UPDATE")) {
            remote.execute("BEGIN;" + firstSql);
            local.execute("BEGIN; SELECT pg_advisory_xact_lock(1); UPDATE accounts SET balance = balance + 1; COMMIT");
            remote.execute("SELECT pg_advisory_xact_lock(1); TABLE notes");
            remote.expectError(laterSql, "40001");
            remote.execute("ROLLBACK");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM pg_tables WHERE tablename = 'notes'",
                "SELECT count(*) FROM information_schema.columns WHERE table_name = 'notes'",
                "SELECT to_regclass('notes')"
            })
    void catalogReadAfterAdvisoryLockFailsIfItWouldMissEarlierHolder(String catalogSql) {
        remote.execute("BEGIN; INSERT INTO accounts VALUES (3, 0)");
        local.execute("CREATE TEMPORARY TABLE staging (id int)");
        remote.execute("SELECT pg_advisory_xact_lock(1)");
        remote.execute(catalogSql);

        local.execute("BEGIN; SELECT pg_advisory_xact_lock(2); CREATE TABLE notes (id int); COMMIT");
        remote.execute("SELECT pg_advisory_xact_lock(2)");
        remote.execute("TABLE accounts; TABLE pg_locks; TABLE pg_settings");
        remote.expectError(catalogSql, "40001");
    }
}
