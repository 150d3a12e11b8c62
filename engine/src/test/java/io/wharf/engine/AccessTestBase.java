package io.wharf.engine;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;

/** Adds two users who may create schemas, each with a session on the node that does not own the database. */
abstract class AccessTestBase extends EngineTestBase {
    TestSession first;
    TestSession second;

    @BeforeEach
    void createUsers() {
        local.execute(expandNames(
                "CREATE USER :first; CREATE USER :second; GRANT CREATE ON DATABASE :database TO :first, :second"));
        first = openSession(1, expandNames(":first"));
        second = openSession(1, expandNames(":second"));
        first.execute("SET read_consistency = strong");
        second.execute("SET read_consistency = strong");
    }

    /** Replaces the placeholders in {@code sql} with names that are unique to the test. */
    String expandNames(String sql) {
        return sql.replace(":database", databaseName).replaceAll(":(first|second|third)", "$1_" + databaseName);
    }

    static void awaitDenial(TestSession session, String sql) {
        await().atMost(Duration.ofSeconds(5)).untilAsserted(() -> session.expectError(sql, "42501"));
    }
}
