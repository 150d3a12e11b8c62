package io.wharf.executor.general;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.wharf.common.WharfException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Runs the script {@code postgres-answers.sql}, in which each query is followed by the answer that PostgreSQL gave. */
@Tag("slow")
class PostgresAnswersTest {
    private static final String ANSWER_PREFIX = "--> ";
    private static final String TIME_ZONE_PREFIX = "set time zone ";

    private TestDatabase database;

    @BeforeEach
    void openDatabase(@TempDir Path directory) {
        database = new TestDatabase(directory, settings -> settings);
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @TestFactory
    List<DynamicTest> matchesRecordedAnswers() throws IOException {
        List<String> lines = Resources.readLines(Resources.getResource("postgres-answers.sql"), StandardCharsets.UTF_8);
        List<DynamicTest> tests = new ArrayList<>();
        for (int index = 0; index < lines.size(); index++) {
            String sql = lines.get(index);
            if (sql.startsWith("--")) {
                continue;
            }
            String nextLine = lines.get(index + 1);
            tests.add(DynamicTest.dynamicTest(sql, () -> {
                if (nextLine.startsWith(ANSWER_PREFIX)) {
                    assertThat(ANSWER_PREFIX + "[" + runQuery(sql).replace("\n", "\\n") + "]")
                            .as(sql)
                            .isEqualTo(nextLine);
                } else if (sql.startsWith(TIME_ZONE_PREFIX)) {
                    database.setTimeZone(
                            sql.substring(TIME_ZONE_PREFIX.length()).replace("'", ""));
                } else {
                    database.executeStatement(sql);
                }
            }));
        }
        return tests;
    }

    private String runQuery(String sql) {
        try {
            return database.runQuery(sql);
        } catch (WharfException failure) {
            return "ERROR " + failure.getSqlState().getCode();
        }
    }
}
