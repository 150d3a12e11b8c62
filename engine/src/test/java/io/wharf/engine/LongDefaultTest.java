package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Unflushed rows with an added column whose default, repeated for each of them, exceeds the size of a Java array. */
class LongDefaultTest extends EngineTestBase {
    @Test
    void readsAndWritesRowsThatLackTheColumn() {
        local.execute("INSERT INTO accounts SELECT i, i FROM generate_series(3, 8000) i");
        local.execute("ALTER TABLE accounts ADD COLUMN terms text DEFAULT '" + "x".repeat(300_000) + "'");
        local.execute("INSERT INTO accounts VALUES (0, 0, 'short')");
        local.execute("UPDATE accounts SET terms = terms || 'y' WHERE id = 7");
        local.execute("INSERT INTO accounts VALUES (8, 0) ON CONFLICT (id) DO UPDATE SET balance = 9");
        local.execute("DELETE FROM accounts WHERE id = 6");
        for (String setting : List.of("on", "off")) {
            remote.execute("SET enable_local_executor = " + setting);
            assertThat(remote.query(
                            "SELECT id, length(terms), balance FROM accounts WHERE id IN (0, 5, 6, 7, 8) ORDER BY id"))
                    .containsExactly("0|5|0", "5|300000|5", "7|300001|7", "8|300000|9");
            assertThat(remote.query("SELECT id FROM accounts WHERE terms = 'short'"))
                    .containsExactly("0");
            assertThat(remote.queryValue("SELECT count(terms) FROM accounts")).isEqualTo("8000");
        }
    }
}
