package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.engine.admission.WriteLimits;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RefusalHistoryTest extends EngineTestBase {
    @Override
    WriteLimits getWriteLimits() {
        return new WriteLimits(1, Duration.ofMillis(50), 1 << 20);
    }

    @Test
    void recordsFailedStatementsButNoRefusedOnes() {
        local.execute("CREATE TABLE notes (body text)");
        TestSession other = openSession(0);
        String insert = "BEGIN; INSERT INTO notes SELECT repeat('x', 1000) FROM generate_series(1, 700)";
        other.execute(insert);
        local.expectError(insert, "53000");
        other.execute("ROLLBACK");
        local.execute("ROLLBACK");
        local.expectError("SELECT 1 / 0", "22012");

        assertThat(
                        local.query(
                                "SELECT error_code FROM wharf_query_history WHERE datname = current_database() AND error_code IS NOT NULL"))
                .containsExactly("22012");
    }
}
