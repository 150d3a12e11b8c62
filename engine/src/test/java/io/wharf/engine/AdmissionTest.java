package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.WharfException;
import io.wharf.engine.admission.WriteLimits;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AdmissionTest extends EngineTestBase {
    private static final String INSERT_3_MEGABYTES =
            "INSERT INTO notes SELECT repeat('x', 1000) FROM generate_series(1, 3000)";

    @Override
    WriteLimits getWriteLimits() {
        return new WriteLimits(1, Duration.ofMillis(50), 10 << 20);
    }

    @Test
    void refusesBulkStatementBeyondLimitButAdmitsSmallWrite() {
        TestSession other = openSession(0);
        local.copyRows("accounts", streamAccounts(10, 60, 10_000, () -> {
            WharfException refusal = TestSession.expectError(
                    () -> other.copyRows("accounts", streamAccounts(1_000_000, 40, 10_000, () -> {})), "53000");
            assertThat(refusal.getHint()).startsWith("retry_after_ms=");
            other.execute("INSERT INTO accounts VALUES (3, 0)");
        }));
        other.copyRows("accounts", streamAccounts(1_000_000, 40, 10_000, () -> {}));
        assertThat(local.queryValue("SELECT count(*) FROM accounts")).isEqualTo("1000003");
    }

    @Test
    void boundsUncommittedBytesAndReleasesThemAtRollback() {
        local.execute("CREATE TABLE notes (body text)");
        TestSession other = openSession(0);
        other.execute("BEGIN; " + (INSERT_3_MEGABYTES + ";").repeat(3));
        local.expectError("BEGIN; " + INSERT_3_MEGABYTES, "53000");
        other.execute("ROLLBACK");
        local.execute("ROLLBACK; BEGIN; " + INSERT_3_MEGABYTES);
    }
}
