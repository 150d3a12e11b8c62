package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RoleLimitTest extends AccessTestBase {
    private void awaitSetting(TestSession session, String name, String expectedValue) {
        await().atMost(Duration.ofSeconds(20))
                .untilAsserted(() -> assertThat(session.queryValue("SELECT current_setting('" + name + "')"))
                        .isEqualTo(expectedValue));
    }

    @Test
    void limitsStatementTimeOfOpenSession() {
        local.execute(expandNames("GRANT :second TO :first; ALTER ROLE :first SET max_statement_time = 700"));
        awaitSetting(first, "max_statement_time", "700ms");
        first.execute(expandNames("SET statement_timeout = '1h'; SET ROLE :second"));
        first.expectError("SELECT pg_sleep(60)", "57014");
        first.execute("RESET ALL; SET statement_timeout = 0");
        first.expectError("SELECT pg_sleep(60)", "57014");
        second.execute("SELECT pg_sleep(0.8)");

        local.execute(expandNames("ALTER ROLE :first RESET max_statement_time"));
        awaitSetting(first, "max_statement_time", "0");
        first.execute("SELECT pg_sleep(0.8)");
    }

    @Test
    void refusesEveryWayToLiftLimit() {
        local.execute(expandNames("ALTER ROLE :first SET temp_file_limit = '1024MB'"));
        local.execute(expandNames("ALTER DATABASE :database OWNER TO :first"));
        awaitSetting(first, "temp_file_limit", "1GB");
        for (String sql : new String[] {
            "SET temp_file_limit = -1",
            "RESET temp_file_limit",
            "SELECT set_config('temp_file_limit', '-1', true)",
            "ALTER ROLE :first SET temp_file_limit = -1",
            "ALTER ROLE :first RESET temp_file_limit",
            "ALTER ROLE :first IN DATABASE :database SET max_large_queries = 9",
            "ALTER DATABASE :database SET max_statement_time = 0",
            "ALTER ROLE :first CONNECTION LIMIT -1"
        }) {
            first.expectError(expandNames(sql), "42501");
        }
        first.execute(expandNames("ALTER ROLE :first RESET ALL"));
        assertThat(first.queryValue("SHOW temp_file_limit")).isEqualTo("1GB");
        local.expectError(expandNames("ALTER ROLE :first SET temp_file_limit = '1 parsec'"), "22023");
        local.expectError(expandNames("ALTER ROLE :first SET max_large_queries = 0"), "22023");
    }

    @Test
    void exemptsSuperuser() {
        local.execute(expandNames("ALTER DATABASE :database SET max_statement_time = '1h'"));
        awaitSetting(first, "max_statement_time", "1h");
        assertThat(local.queryValue("SHOW max_statement_time")).isEqualTo("0");
    }

    @Test
    void limitsConnections() {
        String name = expandNames(":third");
        local.execute("CREATE USER " + name + " CONNECTION LIMIT 2");
        assertThat(local.queryValue("SELECT rolconnlimit FROM pg_roles WHERE rolname = '" + name + "'"))
                .isEqualTo("2");
        TestSession closed = openSession(0, name);
        openSession(0, name);
        TestSession.expectError(() -> openSession(0, name), "53300");
        closed.close();
        openSession(0, name);
        local.execute("ALTER ROLE " + name + " PASSWORD 'secret'");
        TestSession.expectError(() -> openSession(0, name), "53300");
        local.execute("ALTER ROLE " + name + " CONNECTION LIMIT -1");
        openSession(0, name);
        local.expectError("ALTER ROLE " + name + " CONNECTION LIMIT -2", "22023");
    }
}
