package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.WharfException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Foreign keys between concurrent transactions on different nodes, and in the statements that PostgreSQL lacks. */
class ForeignKeyTest extends AccessTestBase {
    private static final String COUNT_ORPHANS =
            "SELECT count(*) FROM orders WHERE account_id NOT IN (SELECT id FROM accounts)";
    private static final String SMALL_INSERT = "INSERT INTO orders VALUES (1, 2)";
    private static final String BULK_INSERT = "INSERT INTO orders SELECT g, 2 FROM generate_series(1, 100000) g";

    private void createOrders(String attributes) {
        local.execute("CREATE TABLE orders (id bigint PRIMARY KEY, account_id bigint REFERENCES accounts " + attributes
                + ")");
    }

    static Stream<Arguments> listInserts() {
        return Stream.of("", "INITIALLY DEFERRED")
                .flatMap(attributes -> Stream.of(SMALL_INSERT, BULK_INSERT).map(sql -> Arguments.of(attributes, sql)));
    }

    @ParameterizedTest
    @MethodSource("listInserts")
    void secondOfAnInsertAndTheDeleteOfItsParentFails(String attributes, String insertSql) {
        createOrders(attributes);
        remote.execute("BEGIN; " + insertSql);
        local.execute("DELETE FROM accounts WHERE id = 2");
        assertThatThrownBy(() -> remote.execute("COMMIT")).hasMessageContaining("orders_account_id_fkey");

        local.execute("INSERT INTO accounts VALUES (2, 0)");
        local.execute("BEGIN; DELETE FROM accounts WHERE id = 2");
        remote.execute(insertSql);
        cluster.compactTables(databaseName);
        assertThatThrownBy(() -> local.execute("COMMIT")).hasMessageContaining("orders_account_id_fkey");
        assertThat(local.queryValue(COUNT_ORPHANS)).isEqualTo("0");
    }

    @ParameterizedTest
    @MethodSource("listInserts")
    void changesOfOtherColumnsAndKeysAbortNoInsert(String attributes, String insertSql) {
        createOrders(attributes);
        local.execute("INSERT INTO accounts SELECT g, 0 FROM generate_series(3, 100000) g");
        // After ROLLBACK TO, any conflict is an error.
        remote.execute("BEGIN; SAVEPOINT s; ROLLBACK TO s; " + insertSql);
        local.execute("UPDATE accounts SET balance = 1 WHERE id = 2; DELETE FROM accounts WHERE id = 1");
        local.execute("UPDATE accounts SET balance = 2");
        local.execute("BEGIN; SAVEPOINT s; ROLLBACK TO s; UPDATE accounts SET balance = 3");
        remote.execute("COMMIT");
        assertThat(local.execute("COMMIT").tag()).isEqualTo("COMMIT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id = 2", "balance > 150"})
    void cascadeIncludesAConcurrentChild(String condition) {
        createOrders("ON DELETE CASCADE");
        local.execute("INSERT INTO accounts SELECT g, 200 FROM generate_series(3, 100000) g");
        local.execute("BEGIN; DELETE FROM accounts WHERE " + condition);
        remote.execute("INSERT INTO orders VALUES (1, 2), (2, 1)");
        local.execute("COMMIT");
        assertThat(local.query("TABLE orders")).containsExactly("2|1");
    }

    @Test
    void bulkUpdateChecksItsRecomputedRows() {
        createOrders("");
        local.execute(BULK_INSERT);
        remote.execute("BEGIN; UPDATE orders SET account_id = account_id - 1");
        local.execute("UPDATE orders SET account_id = 1 WHERE id = 7");
        remote.expectError("COMMIT", "40001");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO orders VALUES (2, 9)",
                "DELETE FROM accounts WHERE id = 2",
                "TRUNCATE accounts",
                "DROP TABLE accounts"
            })
    void newConstraintConflictsWithAViolationInEitherOrder(String violationSql) {
        String addSql = "ALTER TABLE orders ADD CONSTRAINT link FOREIGN KEY (account_id) REFERENCES accounts";
        local.execute("CREATE TABLE orders (id bigint, account_id bigint); " + SMALL_INSERT);
        remote.execute("BEGIN; " + violationSql);
        local.execute(addSql);
        remote.expectError("COMMIT", "40001");

        local.execute("ALTER TABLE orders DROP CONSTRAINT link");
        local.execute("BEGIN; " + addSql);
        remote.execute(violationSql);
        local.expectError("COMMIT", "40001");
    }

    @Test
    void newConstraintCommitsBesideValidWrites() {
        local.execute("CREATE TABLE orders (id bigint, account_id bigint)");
        local.execute("BEGIN; ALTER TABLE orders ADD FOREIGN KEY (account_id) REFERENCES accounts");
        remote.execute(SMALL_INSERT + "; DELETE FROM accounts WHERE id = 1");
        local.execute("COMMIT");
        remote.expectError("DELETE FROM accounts", "23503");
    }

    @Test
    void insertOnAStaleNodeSeesTheCurrentParents() {
        createOrders("INITIALLY DEFERRED");
        TestSession staleSession = openSession(1);
        cluster.setPushesEnabled(false);
        try {
            local.execute("INSERT INTO accounts VALUES (3, 0)");
            staleSession.execute("INSERT INTO orders VALUES (3, 3)");
            local.execute("DELETE FROM accounts WHERE id = 2");
            staleSession.expectError(SMALL_INSERT, "23503");
        } finally {
            cluster.setPushesEnabled(true);
        }
    }

    @Test
    void batchAndCopyAreChecked() {
        createOrders("");
        TestSession.expectError(() -> remote.copyRows("orders", streamAccounts(1, 40, 10_000, () -> {})), "23503");
        local.execute("CREATE TABLE tree (id bigint PRIMARY KEY, up bigint REFERENCES tree)");
        TestSession.expectError(
                () -> local.executeBatch(
                        local.prepare("INSERT INTO tree VALUES ($1, $2)"), List.of(List.of(1L, 2L), List.of(2L, 2L))),
                "23503");
    }

    @Test
    void restoreOfEitherTableCreatesNoOrphan() {
        createOrders("ON DELETE CASCADE");
        local.execute(SMALL_INSERT);
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("CREATE TABLE copies CLONE orders");
        local.execute(
                "DELETE FROM accounts WHERE id = 2; INSERT INTO accounts VALUES (3, 0); INSERT INTO orders VALUES (3, 3)");
        assertThat(local.query("TABLE copies")).containsExactly("1|2");
        local.expectError("RESTORE TABLE orders TO VERSION AS OF " + version, "23503");
        local.expectError("RESTORE TABLE accounts TO VERSION AS OF " + version, "23503");
        local.execute("DELETE FROM orders");
        remote.execute("BEGIN; INSERT INTO orders VALUES (3, 3)");
        local.execute("RESTORE TABLE accounts TO VERSION AS OF " + version);
        remote.expectError("COMMIT", "40001");
        local.execute("DROP TABLE orders; RESTORE TABLE orders TO VERSION AS OF " + version);
        local.expectError("INSERT INTO orders VALUES (3, 3)", "23503");
    }

    @Test
    void constraintNeedsOwnershipButItsActionsNeedNoPrivilege() {
        local.execute(
                expandNames("GRANT CREATE ON SCHEMA public TO :first; GRANT SELECT, DELETE ON accounts TO :first"));
        first.expectError("CREATE TABLE notes (account_id bigint REFERENCES accounts)", "42501");
        createOrders("ON DELETE CASCADE");
        local.execute(SMALL_INSERT + "; ALTER TABLE orders ENABLE ROW LEVEL SECURITY");
        first.execute("DELETE FROM accounts WHERE id = 2");
        assertThat(local.query("TABLE orders")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ON DELETE CASCADE ON UPDATE CASCADE", "ON DELETE SET NULL INITIALLY DEFERRED"})
    void randomWritersCommitNoOrphan(String attributes) throws Exception {
        createOrders(attributes);
        List<String> templates = List.of(
                "INSERT INTO accounts VALUES (:a, 0)",
                "DELETE FROM accounts WHERE id = :a",
                "DELETE FROM accounts WHERE id + 0 = :a",
                "UPDATE accounts SET id = :b WHERE id = :a",
                "UPDATE accounts SET balance = :b",
                "INSERT INTO orders VALUES (:a, :b) ON CONFLICT (id) DO UPDATE SET account_id = :b",
                "UPDATE orders SET account_id = :b WHERE account_id = :a",
                "DELETE FROM orders WHERE account_id = :a");
        runConcurrently(6, index -> {
            TestSession session = openSession(index % 2);
            Random random = new Random(index);
            for (int round = 0; round < 80; round++) {
                String sql = random.ints(1 + random.nextInt(2), 0, templates.size())
                        .mapToObj(templates::get)
                        .collect(Collectors.joining("; "))
                        .replace(":a", "" + random.nextInt(5))
                        .replace(":b", "" + random.nextInt(5));
                try {
                    session.execute(sql);
                } catch (WharfException error) {
                    assertThat(error.getSqlState().getCode())
                            .as("%s: %s", sql, error)
                            .isIn("23503", "23505", "40001");
                }
                assertThat(session.queryValue(COUNT_ORPHANS + " AND account_id IS NOT NULL"))
                        .as(sql)
                        .isEqualTo("0");
            }
        });
    }
}
