package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.engine.statement.StatementHandle;
import io.wharf.sql.binder.KeyAnalysis;
import io.wharf.sql.command.Write;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which bulk statements may compute only the conflicting keys again. */
class RecomputationTest extends EngineTestBase {
    private static final String MERGE =
            "MERGE INTO accounts a USING (%s) s (id, amount) ON a.id = s.id WHEN MATCHED THEN UPDATE SET balance = amount";

    @BeforeEach
    void createSource() {
        local.execute("CREATE TABLE events (id int, amount bigint, sequence_number int)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT ON (id) id, amount FROM events ORDER BY id, sequence_number DESC",
                "SELECT id, amount FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY sequence_number) AS position"
                        + " FROM events) e WHERE e.position = 1",
                "SELECT id, rank() OVER (ORDER BY amount) FROM events",
                "SELECT id, amount FROM events e WHERE NOT EXISTS (SELECT FROM accounts b WHERE b.id = e.id AND b.balance > amount)",
                "SELECT e.id, sum(amount - b.balance) FROM events e LEFT JOIN accounts b ON b.id = e.id GROUP BY e.id",
                "SELECT id, amount FROM events WHERE id NOT IN (SELECT id FROM accounts WHERE balance < 0)",
                "SELECT id, balance * 2 FROM accounts"
            })
    void acceptsSourceWhoseChoicesAffectOneKey(String sourceSql) {
        assertThat(isRecomputable(MERGE.formatted(sourceSql))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT ON (amount) id, amount FROM events",
                "SELECT id, row_number() OVER (ORDER BY amount) FROM events",
                "SELECT id, amount FROM events LIMIT 5",
                "SELECT (random() * 9)::int, amount FROM events",
                "SELECT id, amount FROM events WHERE amount > (SELECT random() * 9)",
                "SELECT e.id, r.amount FROM events e JOIN (SELECT id, random() AS amount FROM events) r ON r.id = e.sequence_number"
            })
    void rejectsSourceWhoseChoicesAffectSeveralKeys(String sourceSql) {
        assertThat(isRecomputable(MERGE.formatted(sourceSql))).isFalse();
    }

    @Test
    void acceptsVolatileCallOnlyInNewRow() {
        assertThat(isRecomputable("UPDATE accounts SET balance = random() * 10"))
                .isTrue();
        assertThat(isRecomputable("UPDATE accounts SET balance = (SELECT random() * 10)"))
                .isFalse();
        assertThat(isRecomputable("UPDATE accounts SET id = id + 10")).isFalse();
    }

    private boolean isRecomputable(String sql) {
        return KeyAnalysis.analyzeWrite((Write)
                        ((StatementHandle) local.prepare(sql)).getLastPlan().getCommand())
                != null;
    }
}
