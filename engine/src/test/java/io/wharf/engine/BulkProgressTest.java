package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a bulk write catches up without another complete run, which would lose to steady concurrent writes. */
@Tag("slow")
class BulkProgressTest extends EngineTestBase {
    @Test
    void updateThatMovesUniqueKeysKeepsItsOtherRows() {
        local.execute("""
                CREATE TABLE ranking (id int PRIMARY KEY, rank int UNIQUE, visit_count int, token uuid);
                INSERT INTO ranking SELECT n, n, 0 FROM generate_series(1, 20000) n""");
        remote.execute("BEGIN");
        Supplier<TestSession.Result> _ =
                remote.executeWithheld("UPDATE ranking SET rank = rank + 1, token = gen_random_uuid()");
        // A complete run would draw another token, so that this result would not repeat.
        remote.execute("SELECT token FROM ranking WHERE id = 1");
        local.execute("UPDATE ranking SET visit_count = 1 WHERE id IN (500, 501, 900)");
        remote.execute("COMMIT");
        assertThat(local.queryValue("SELECT sum(visit_count) FROM ranking WHERE rank = id + 1"))
                .isEqualTo("3");
    }

    @Test
    void jobThatReplacesCurrentRowsKeepsItsOtherRows() {
        local.execute("""
                CREATE TABLE history (id int PRIMARY KEY, customer_id int, is_current bool, visit_count int, token uuid);
                CREATE UNIQUE INDEX ON history (customer_id) WHERE is_current;
                CREATE TABLE updates AS SELECT n AS id FROM generate_series(1, 20000) n;
                INSERT INTO history SELECT id, id, true, 0 FROM updates""");
        remote.execute("""
                BEGIN; UPDATE history SET is_current = false WHERE is_current;
                INSERT INTO history SELECT -id, id, true, 0, gen_random_uuid() FROM updates;
                SELECT token FROM history WHERE id = -1""");
        local.execute("UPDATE history SET visit_count = 1 WHERE id = 500");
        remote.execute("COMMIT");
        assertThat(local.query("SELECT id, visit_count FROM history WHERE customer_id = 500 ORDER BY id"))
                .containsExactly("-500|0", "500|1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"INSERT INTO ranking VALUES (0, 20001, 0)", "UPDATE ranking SET rank = 20001 WHERE id = -1"})
    void catchUpStillFindsAConcurrentDuplicate(String concurrentSql) {
        local.execute("""
                CREATE TABLE ranking (id int PRIMARY KEY, rank int UNIQUE, visit_count int);
                INSERT INTO ranking SELECT n, n, 0 FROM generate_series(-1, 20000) n WHERE n <> 0""");
        remote.execute("BEGIN; UPDATE ranking SET rank = rank + 1 WHERE id > 0");
        local.execute("UPDATE ranking SET visit_count = 1 WHERE id = 500;" + concurrentSql);
        remote.expectError("COMMIT", "40001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id = 0", "id IN (0, 5)"})
    void deleteWithoutAKeyUploadsNothingInItsCatchUp(String condition) {
        local.execute("CREATE TABLE events AS SELECT n AS id, 0 AS visit_count FROM generate_series(0, 1999999) n");
        List<String> uploadedKeys = new CopyOnWriteArrayList<>();
        cluster.beforePut = uploadedKeys::add;
        try {
            remote.execute("BEGIN; UPDATE accounts SET balance = 0; DELETE FROM events WHERE id % 2 = 1");
            local.execute("UPDATE accounts SET balance = 1; UPDATE events SET visit_count = 1 WHERE " + condition);
            remote.execute("COMMIT");
        } finally {
            cluster.beforePut = _ -> {};
        }
        // A complete run would upload its deletes again.
        assertThat(uploadedKeys).filteredOn(key -> key.endsWith(".sets")).hasSize(1);
        assertThat(local.query("SELECT count(*), sum(visit_count) FROM events")).containsExactly("1000000|1");
    }

    @Test
    void rebaseAfterTheDeleteOfAnotherParentDoesNotReadTheChildrenAgain() {
        int childCount = 1_000_000;
        local.execute("""
                INSERT INTO accounts SELECT n, 0 FROM generate_series(3, 2000) n;
                CREATE TABLE orders (account_id bigint REFERENCES accounts)""");
        remote.execute(
                "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO orders SELECT 1 + n %% 1000 FROM generate_series(1, %d) n"
                        .formatted(childCount));
        com.sun.management.ThreadMXBean threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long minBytes = Long.MAX_VALUE;
        for (int id = 1500; id < 1505; id++) {
            local.execute("DELETE FROM accounts WHERE id = " + id);
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            remote.execute("SELECT balance FROM accounts WHERE id = 1");
            minBytes = Math.min(minBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
        }
        assertThat(minBytes).isLessThan((long) childCount * Long.BYTES);
        local.execute("DELETE FROM accounts WHERE id = 777");
        remote.expectError("COMMIT", "40001");
    }
}
