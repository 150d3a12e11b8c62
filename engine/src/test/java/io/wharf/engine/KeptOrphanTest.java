package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which rows a deferred NOT VALID foreign key exempts, in narrow tables and in those with partial rows. */
class KeptOrphanTest extends EngineTestBase {
    private static final int WIDE_COLUMN_COUNT = 70;

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            false # INSERT INTO stops VALUES (0, 99, 0); UPDATE stops SET id = id - 1; DELETE FROM stops WHERE id > -1
            true # INSERT INTO stops VALUES (0, 99, 0); UPDATE stops SET note = note + 1; DELETE FROM stops WHERE id = 0
            true # UPDATE stops SET note = 1; INSERT INTO stops VALUES (0, 99, 0); ALTER TABLE stops RENAME note TO code; DELETE FROM stops WHERE id = 0
            false # UPDATE stops SET note = 1; INSERT INTO stops VALUES (0, 99, 0); ALTER TABLE stops RENAME note TO code; DELETE FROM stops WHERE id > 0
            true # UPDATE stops SET note = 1; INSERT INTO stops VALUES (0, 99, 0); ALTER TABLE stops ADD code int DEFAULT 5; DELETE FROM stops WHERE id = 0
            true # UPDATE stops SET note = 1; INSERT INTO stops VALUES (0, 99, 0); ALTER TABLE stops DROP note; DELETE FROM stops WHERE id = 0
            true # UPDATE stops SET note = 1; WITH gone AS (DELETE FROM stops WHERE id = 1 RETURNING *) INSERT INTO stops TABLE gone; DELETE FROM stops WHERE id < 3
            false # UPDATE stops SET note = 1; WITH gone AS (DELETE FROM stops WHERE id = 1 RETURNING *) INSERT INTO stops TABLE gone; DELETE FROM stops WHERE id > 1
            false # WITH added AS (INSERT INTO stops VALUES (0, 99, 0) ON CONFLICT DO NOTHING) DELETE FROM stops WHERE id = 1
            true # UPDATE stops SET note = 1 WHERE id = 1; ALTER TABLE stops ALTER note TYPE int USING note + 1; UPDATE stops SET id = id + 10
            true # UPDATE stops SET note = 1 WHERE id = 1; ALTER TABLE stops ADD number serial; UPDATE stops SET id = id + 10
            true # UPDATE stops SET note = 1 WHERE id = 1; ALTER TABLE stops ADD UNIQUE (id); INSERT INTO stops VALUES (1, 99, 0) ON CONFLICT (id) DO UPDATE SET note = 2
            true # UPDATE notes SET id = 5; UPDATE notes SET id = 6
            true # WITH changed AS (UPDATE stops SET id = id + 10) DELETE FROM notes
            true # INSERT INTO stops VALUES (0, 99, 0); UPDATE notes SET id = 5; DELETE FROM stops WHERE id = 0
            false # INSERT INTO stops VALUES (0, 99, 0); UPDATE notes SET id = 5; DELETE FROM stops WHERE id = 1
            """)
    void commitAcceptsOnlyOldOrphans(boolean isAccepted, String sql) {
        for (int columnCount : List.of(0, WIDE_COLUMN_COUNT)) {
            for (String key : List.of("", "PRIMARY KEY")) {
                createStops(key, columnCount);
                if (sql.contains("notes")) {
                    local.execute("""
                            CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (0);
                            ALTER TABLE stops ADD FOREIGN KEY (note) REFERENCES notes ON UPDATE CASCADE ON DELETE SET NULL""");
                }
                local.execute("BEGIN;" + sql);
                if (isAccepted) {
                    local.execute("COMMIT");
                } else {
                    local.expectError("COMMIT", "23503");
                }
                local.execute("DROP TABLE IF EXISTS stops, notes");
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            false # DELETE FROM parents; :add INITIALLY DEFERRED NOT VALID; INSERT INTO parents VALUES (1), (2); DELETE FROM parents WHERE id = 1
            false # TRUNCATE parents; :add INITIALLY DEFERRED NOT VALID; INSERT INTO parents VALUES (1), (2); UPDATE parents SET id = 10 WHERE id = 1
            false # DELETE FROM parents WHERE id = 1; :add INITIALLY DEFERRED NOT VALID; INSERT INTO children VALUES (1)
            false # DELETE FROM parents WHERE id = 1; :add INITIALLY DEFERRED NOT VALID; DELETE FROM parents WHERE id = 2
            false # SAVEPOINT s; DELETE FROM parents; :add INITIALLY DEFERRED NOT VALID; ROLLBACK TO s; :add INITIALLY DEFERRED NOT VALID; DELETE FROM parents
            false # :add INITIALLY DEFERRED NOT VALID; DELETE FROM parents; :alter NOT DEFERRABLE; :alter DEFERRABLE
            true # :add INITIALLY DEFERRED; INSERT INTO children VALUES (2); SET CONSTRAINTS ALL IMMEDIATE; :drop; INSERT INTO children VALUES (77); :add NOT VALID
            false # :add INITIALLY DEFERRED NOT VALID; INSERT INTO children VALUES (77); :alter NOT DEFERRABLE
            false # :add INITIALLY DEFERRED NOT VALID; INSERT INTO children VALUES (77); SAVEPOINT s; :drop; :add NOT VALID; ROLLBACK TO s
            false # :add; :drop; :add NOT VALID; SET LOCAL session_replication_role = replica; INSERT INTO children VALUES (77); SET LOCAL session_replication_role = origin
            """)
    void newConstraintExemptsOnlyEarlierChanges(boolean isAccepted, String sql) {
        local.execute("""
                CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (2);
                CREATE TABLE children AS TABLE parents""");
        local.execute("BEGIN;"
                + sql.replace(
                                ":add",
                                "ALTER TABLE children ADD CONSTRAINT parent_key FOREIGN KEY (id) REFERENCES parents")
                        .replace(":alter", "ALTER TABLE children ALTER CONSTRAINT parent_key")
                        .replace(":drop", "ALTER TABLE children DROP CONSTRAINT parent_key"));
        if (isAccepted) {
            local.execute("COMMIT");
        } else {
            local.expectError("COMMIT", "23503");
        }
    }

    @ParameterizedTest
    @CsvSource({"'', 0", "PRIMARY KEY, 0", "''," + WIDE_COLUMN_COUNT, "PRIMARY KEY," + WIDE_COLUMN_COUNT})
    void randomBlocksMatchAModel(String key, int columnCount) {
        createStops(key, columnCount);
        for (int seed = 0; seed < Integer.getInteger("wharf.orphanSeedCount", 100); seed++) {
            Random random = new Random(seed);
            List<ModelRow> rows = new ArrayList<>(
                    List.of(new ModelRow(1, 99, true), new ModelRow(2, 1, true), new ModelRow(3, 99, true)));
            String sql = IntStream.range(0, random.nextInt(2, 8))
                    .mapToObj(index -> generateStatement(random, index, rows))
                    .collect(Collectors.joining("; "));
            boolean isValid = rows.stream().allMatch(row -> row.accountId == 1 || row.isOld);
            assertThat(sql).satisfies(_ -> {
                local.execute("BEGIN;" + sql);
                if (isValid) {
                    local.execute("SET CONSTRAINTS ALL IMMEDIATE");
                } else {
                    local.expectError("SET CONSTRAINTS ALL IMMEDIATE", "23503");
                }
            });
            local.execute("ROLLBACK");
        }
    }

    /** {@code isOld} is whether the row has had its {@code accountId} since before the transaction. */
    private record ModelRow(int id, int accountId, boolean isOld) {
        ModelRow withId(int newId) {
            return new ModelRow(newId, accountId, isOld);
        }
    }

    /** Returns a random statement, and applies it to {@code rows}. {@code index} makes the names of new columns unique. */
    private static String generateStatement(Random random, int index, List<ModelRow> rows) {
        int id = rows.isEmpty() ? 0 : rows.get(random.nextInt(rows.size())).id;
        return switch (random.nextInt(10)) {
            case 0 -> {
                int newId = rows.stream().mapToInt(ModelRow::id).max().orElse(0) + 1;
                rows.add(new ModelRow(newId, 99, false));
                yield "INSERT INTO stops VALUES (%d, 99, 0)".formatted(newId);
            }
            case 1, 2 -> {
                rows.removeIf(row -> row.id == id);
                yield "DELETE FROM stops WHERE id = " + id;
            }
            case 3 -> {
                int offset = random.nextBoolean() ? 1 : -1;
                rows.replaceAll(row -> row.withId(row.id + offset));
                yield "UPDATE stops SET id = id + " + offset;
            }
            case 4 -> "UPDATE stops SET note = CASE WHEN id > %d THEN note ELSE 1 - note END".formatted(id);
            case 5 -> {
                int accountId = random.nextBoolean() ? 1 : 99;
                rows.replaceAll(
                        row -> row.id == id && row.accountId != accountId ? new ModelRow(id, accountId, false) : row);
                yield "UPDATE stops SET account_id = %d WHERE id = %d".formatted(accountId, id);
            }
            case 6 -> {
                rows.removeIf(row -> row.id == id);
                rows.replaceAll(row -> row.withId(5 - row.id));
                yield "MERGE INTO stops USING (SELECT) s ON true WHEN MATCHED AND id = %d THEN DELETE WHEN MATCHED THEN UPDATE SET id = 5 - id"
                        .formatted(id);
            }
            case 7 -> {
                rows.replaceAll(row -> row.id == id ? new ModelRow(id, row.accountId, false) : row);
                yield "WITH gone AS (DELETE FROM stops WHERE id = %d RETURNING *) INSERT INTO stops TABLE gone"
                        .formatted(id);
            }
            case 8 -> "SELECT FROM stops WHERE id >= %d FOR UPDATE".formatted(id);
            default ->
                List.of(
                                "ALTER TABLE stops ADD code%1$d int DEFAULT 7",
                                "ALTER TABLE stops ADD code%1$d int; ALTER TABLE stops RENAME code%1$d TO label%1$d",
                                "ALTER TABLE stops DROP IF EXISTS filler0",
                                "ALTER TABLE stops ALTER note SET DEFAULT %1$d")
                        .get(random.nextInt(4))
                        .formatted(index);
        };
    }

    /** The rows with the ids 1 and 3 are old orphans. The table has {@code columnCount} further columns. */
    private void createStops(String key, int columnCount) {
        String columns = IntStream.range(0, columnCount)
                .mapToObj(index -> ", filler%d text DEFAULT 'a default value of column %1$d'".formatted(index))
                .collect(Collectors.joining());
        local.execute("CREATE TABLE stops (id int %s, account_id int, note int%s);".formatted(key, columns)
                + "INSERT INTO stops VALUES (1, 99, 0), (2, 1, 0), (3, 99, 0)");
        local.execute(
                "ALTER TABLE stops ADD FOREIGN KEY (account_id) REFERENCES accounts INITIALLY DEFERRED NOT VALID");
    }
}
