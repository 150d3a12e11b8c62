package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After VACUUM FULL, no restore and no definition keeps an erased value. */
@Tag("slow")
class ErasureTest extends EngineTestBase {
    private static final String TOTALS_SQL = "SELECT count(*), sum(id), sum(score), sum(code), count(note) FROM people";

    @BeforeEach
    void createTable() {
        cluster.setMinInheritedColumnCount(2);
        local.execute("CREATE TABLE people (id int PRIMARY KEY, code int UNIQUE, score int, note text)");
        local.execute("INSERT INTO people SELECT i, i, 0, 'note' FROM generate_series(1, 30000) i");
    }

    @AfterEach
    void resetPartialRows() {
        cluster.setMinInheritedColumnCount(Integer.MAX_VALUE);
    }

    @ParameterizedTest
    @CsvSource({
        "0, DELETE FROM people",
        "3, TRUNCATE people",
        "30000, DELETE FROM people WHERE id < 100",
        "30000, DROP TABLE people"
    })
    void restoreKeepsErasedFilesOut(int updatedRowCount, String mistakeSql) {
        Set<String> erasedKeys = listObjectKeys();
        local.execute("INSERT INTO people SELECT i, i, 0, 'note' FROM generate_series(30001, 60000) i");
        local.execute("UPDATE people SET score = id WHERE id <= " + updatedRowCount);
        local.execute("DELETE FROM people WHERE id = 1");
        String totals = local.queryValue(TOTALS_SQL);
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("VACUUM FULL people");
        local.execute(mistakeSql);

        remote.execute("RESTORE TABLE people TO VERSION AS OF " + version);

        assertThat(local.queryValue(TOTALS_SQL)).isEqualTo(totals);
        assertThat(listObjectKeys()).doesNotContainAnyElementsOf(erasedKeys);
        for (int key : List.of(2, 29_000, 59_000)) {
            local.expectError("INSERT INTO people VALUES (-1, %d)".formatted(key), "23505");
            local.expectError("INSERT INTO people VALUES (%d, -1)".formatted(key), "23505");
            assertThat(local.queryValue("SELECT id FROM people WHERE code = " + key))
                    .isEqualTo(Integer.toString(key));
        }
    }

    @Test
    void restoreThatSpansVacuumKeepsErasedFilesOut() {
        Set<String> erasedKeys = listObjectKeys();
        local.execute("DELETE FROM people WHERE id = 1");
        remote.execute("BEGIN; RESTORE TABLE people TO VERSION AS OF "
                + local.queryValue("SELECT current_version FROM wharf_history"));
        local.execute("VACUUM FULL people");
        try {
            remote.execute("COMMIT");
        } catch (WharfException error) {
            assertThat(error.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
        }

        assertThat(listObjectKeys()).doesNotContainAnyElementsOf(erasedKeys);
    }

    @Test
    void restoreSharesNoIndexRunWithTheKeysOfAnErasedFile() {
        local.execute("CREATE INDEX by_note ON people (note)");
        local.execute("VACUUM FULL people");
        local.execute("INSERT INTO people VALUES (30001, 30001, 0, 'erased')");
        local.execute("VACUUM FULL people");
        local.execute("DELETE FROM people WHERE id > 30000");
        cluster.compactTables(databaseName);
        Set<String> erasedKeys = new HashSet<>(listObjectKeys());
        long firstVersion = Long.parseLong(local.queryValue("SELECT current_version FROM wharf_history"));
        local.execute("VACUUM FULL people");
        long lastVersion = Long.parseLong(local.queryValue("SELECT current_version FROM wharf_history"));
        erasedKeys.removeAll(listObjectKeys());

        for (long version = firstVersion; version <= lastVersion; version++) {
            remote.execute("RESTORE TABLE people TO VERSION AS OF " + version);

            assertThat(listObjectKeys()).as("version %d", version).doesNotContainAnyElementsOf(erasedKeys);
        }
        assertThat(remote.queryValue("SELECT count(*) FROM people WHERE note = 'note'"))
                .isEqualTo("30000");
    }

    @ParameterizedTest
    @CsvSource({"DELETE FROM people", "DROP TABLE people"})
    void restoreKeepsAFormerDefaultOutOfTheDefinition(String mistakeSql) {
        local.execute("INSERT INTO people VALUES (0, 0, 0, 'unflushed')");
        local.execute(
                "ALTER TABLE people ADD token text DEFAULT 'secret'; ALTER TABLE people ALTER token DROP DEFAULT");
        local.execute("INSERT INTO people (id) VALUES (-1)");
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("VACUUM FULL people");
        local.execute(mistakeSql);

        remote.execute("RESTORE TABLE people TO VERSION AS OF " + version);

        assertThat(local.queryValue("SELECT count(*), count(*) FILTER (WHERE token = 'secret') FROM people"))
                .isEqualTo(local.queryValue("SELECT 30002, 30001"));
        assertThat(formatDefinition()).doesNotContain("secret");
    }

    @Test
    void vacuumRemovesTheFormerDefaultOfAnAddedColumn() {
        local.execute("INSERT INTO people VALUES (0, 0, 0, 'unflushed')");
        local.execute(
                "ALTER TABLE people ADD token text DEFAULT 'secret'; ALTER TABLE people ALTER token DROP DEFAULT");
        local.execute("UPDATE people SET score = 1 WHERE id < 3");

        local.execute("VACUUM FULL people");

        assertThat(remote.queryValue("SELECT count(*) FROM people WHERE token = 'secret'"))
                .isEqualTo("30001");
        assertThat(formatDefinition()).doesNotContain("secret");
    }

    private String formatDefinition() {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            return pin.getState()
                    .getCatalog()
                    .findRelation("public", "people")
                    .orElseThrow()
                    .toString();
        }
    }

    private Set<String> listObjectKeys() {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            return pin.getState().listObjects().stream()
                    .map(object -> object.getKey())
                    .collect(Collectors.toSet());
        }
    }
}
