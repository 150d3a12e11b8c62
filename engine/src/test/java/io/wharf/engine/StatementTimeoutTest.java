package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** statement_timeout is one bound on all phases and waits of a statement. */
class StatementTimeoutTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE accounts",
                "TABLE missing",
                "PREPARE p AS TABLE missing",
                "DELETE FROM accounts",
                "INSERT INTO accounts VALUES (3, 3)",
                "CREATE ROLE timed_out",
                "VACUUM FULL"
            })
    void endsWaitForStorage(String sql) {
        remote.execute("SET statement_timeout = '300ms'");
        cluster.readRelease = new CompletableFuture<Void>().completeOnTimeout(null, 10, TimeUnit.SECONDS);
        try {
            remote.expectError(sql, "57014");
            assertThat(cluster.readRelease).isNotDone();
        } finally {
            cluster.readRelease.complete(null);
        }
        assertThat(readAccounts()).hasSize(2);
    }

    @Test
    void endsCatchUpOfCommit() {
        remote.execute(
                "BEGIN; UPDATE accounts SET balance = (SELECT count(*) FROM generate_series(1, (SELECT max(balance) FROM accounts)) g WHERE md5(g::text) = '')");
        local.execute("UPDATE accounts SET balance = 20000000");
        remote.expectError("SET LOCAL statement_timeout = '200ms'; COMMIT", "57014");
        assertThat(readAccounts()).containsExactly("1|20000000", "2|20000000");
    }

    @Test
    void countsWaitForCore() {
        local.execute("SET statement_timeout = '1min'");
        local.session.addQueueDelay(Duration.ofMinutes(1).toNanos());
        local.expectError("SELECT pg_sleep(10)", "57014");
    }
}
