package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsTest extends EngineTestBase {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "statement_timeout | 90000 | 90s",
                "statement_timeout | '1.5 min' | 90s",
                "TimeZone | 'europe/berlin' | Europe/Berlin",
                "TimeZone | -7 | <-07>+07",
                "DateStyle | iso, mdy | ISO, MDY",
                "search_path | \"My Schema\", public | \"My Schema\", public",
                "client_encoding | 'utf-8' | UTF8",
                "application.tenant | 7 | 7"
            })
    void normalizesValue(String name, String value, String expectedValue) {
        local.execute("SET %s = %s".formatted(name, value));
        assertThat(local.queryValue("SHOW " + name)).isEqualTo(expectedValue);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "no_such_parameter = 1 | 42704",
                "server_version = '9' | 55P02",
                "TimeZone = 'Mars/Olympus' | 22023",
                "statement_timeout = 'soon' | 22023",
                "DateStyle = 'German' | 0A000",
                "client_encoding = 'LATIN1' | 0A000",
                "standard_conforming_strings = off | 0A000",
                "extra_float_digits = 0 | 0A000"
            })
    void refusesValue(String assignment, String sqlStateCode) {
        local.expectError("SET " + assignment, sqlStateCode);
    }

    @Test
    void scopesChangesToTransactions() {
        local.execute("BEGIN; SET application_name = 'a'; SET LOCAL application_name = 'b'");
        local.execute("SAVEPOINT s; SET application_name = 'c'; ROLLBACK TO s");
        assertThat(local.reportedSettings).containsEntry("application_name", "b");
        local.execute("COMMIT");
        assertThat(local.reportedSettings).containsEntry("application_name", "a");
        local.expectError("SET application_name = 'd'; SELECT 1 / 0", "22012");
        assertThat(local.reportedSettings).containsEntry("application_name", "a");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET a.b = 1; RESET ALL",
                "SET a.b = 1; DISCARD ALL",
                "BEGIN; SET LOCAL a.b = 1; COMMIT",
                "BEGIN; SET a.b = 1; ROLLBACK"
            })
    void customParameterStaysDefined(String sql) {
        local.execute(sql);
        assertThat(local.queryValue("SELECT current_setting('a.b')")).isEmpty();
    }

    @Test
    void resetsToStartupValue() {
        try (TestSession session = new TestSession(
                cluster.getEngine(0), TestCluster.ADMIN_NAME, databaseName, Map.of("timezone", "Asia/Tokyo"))) {
            session.execute("SELECT set_config('TimeZone', 'UTC', false)");
            assertThat(session.reportedSettings).containsEntry("TimeZone", "UTC");
            session.execute("DISCARD ALL");
            assertThat(session.queryValue("SELECT current_setting('TimeZone')")).isEqualTo("Asia/Tokyo");
        }
    }

    @Test
    void resolvesNamesThroughEachSessionsSearchPath() {
        local.execute("CREATE SCHEMA archive; CREATE TABLE archive.accounts (id bigint)");
        TestSession other = openSession(0);
        other.execute("SET search_path = archive, public");
        assertThat(local.queryValue("SELECT count(*) FROM accounts")).isEqualTo("2");
        assertThat(other.queryValue("SELECT count(*) FROM accounts")).isEqualTo("0");
    }

    @Test
    void cancelsStatementAtTimeout() {
        local.execute("SET statement_timeout = 100");
        assertThat(local.expectError(
                        "SELECT count(*) FROM generate_series(1, 100000000000) g WHERE g % 7 = 8", "57014"))
                .hasMessageContaining("statement timeout");
        local.execute("RESET statement_timeout");
        assertThat(readAccounts()).hasSize(2);
    }

    @Test
    void appliesStatementTimeoutToParsing() {
        local.execute("SET statement_timeout = 1");
        local.expectError("SELECT 1 IN (" + "1 + 1, ".repeat(1_000_000) + "a syntax error", "57014");
    }
}
