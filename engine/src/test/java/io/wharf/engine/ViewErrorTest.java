package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.wharf.common.WharfException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The view {@code visible} computes a failing expression for a row that it then removes. */
@Tag("slow")
class ViewErrorTest extends EngineTestBase {
    private static final List<String> STATEMENTS = List.of(
            "SELECT * FROM visible",
            "EXPLAIN ANALYZE SELECT * FROM visible",
            "CREATE TEMP TABLE copied AS SELECT * FROM visible",
            "CREATE TEMP VIEW own AS SELECT * FROM visible; SELECT * FROM own",
            "DECLARE held CURSOR WITH HOLD FOR SELECT * FROM visible",
            "UPDATE accounts SET balance = (SELECT count(value) FROM visible) WHERE id = 1",
            "SELECT NULL FROM generate_series(1, 300000) UNION ALL SELECT value::text FROM visible");

    @ParameterizedTest
    @ValueSource(strings = {"content::int", "content::jsonb", "current_setting(content)", "date_trunc(content, now())"})
    void errorShowsValueOnlyToReaderOfTable(String expression) {
        String readerName = "reader_of_" + databaseName;
        local.execute("CREATE USER " + readerName);
        local.execute("""
                CREATE TABLE facts AS SELECT 1 AS id, 'secret' AS content;
                CREATE VIEW visible AS SELECT %s AS value FROM facts GROUP BY 1 HAVING min(id) > 1;
                GRANT ALL ON visible, accounts TO %s""".formatted(expression, readerName));
        TestSession reader = openSession(0, readerName);
        for (String setting : List.of("on", "off")) {
            reader.execute("SET enable_local_executor = " + setting);
            for (String sql : STATEMENTS) {
                WharfException error = catchError(reader, sql);
                assertThat(error.getSqlState())
                        .as(sql)
                        .isEqualTo(catchError(local, STATEMENTS.getFirst()).getSqlState());
                assertThat(formatError(error)).as(sql).doesNotContain("secret");
            }
        }
        local.execute("GRANT SELECT ON facts TO " + readerName);
        assertThat(formatError(catchError(reader, STATEMENTS.getFirst()))).contains("secret");
    }

    private static WharfException catchError(TestSession session, String sql) {
        return catchThrowableOfType(WharfException.class, () -> session.execute(sql));
    }

    private static String formatError(WharfException error) {
        return String.join("\n", error.getMessage(), error.getDetail(), error.getHint(), error.getContext());
    }
}
