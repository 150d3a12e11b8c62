package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Index entries have one meaning of a zone abbreviation, which a session's own zone can override. */
class ZoneAbbreviationIndexTest extends StoredIndexTestBase {
    private static final String LOCAL_DAY = "(created_at AT TIME ZONE 'CST')::date";

    @Test
    void searchEqualsScanInEveryZone() {
        local.execute("""
        CREATE TABLE events AS SELECT g AS id, timestamptz '2024-01-01 00:00+00' + g * 7919 % 20000 * interval '10 minutes' AS created_at,
            'CST' AS zone FROM generate_series(1, 20000) g;
        CREATE INDEX by_day ON events (((created_at AT TIME ZONE 'CST')::date));
        CREATE INDEX by_start ON events (date_trunc('day', created_at, 'IST'));
        CREATE INDEX by_column ON events (((created_at AT TIME ZONE zone)::date));
        CREATE INDEX by_predicate ON events (id) WHERE (created_at AT TIME ZONE 'CST')::date < '2024-01-03'""");
        advanceIndexes("events", 100);
        List<String> conditions = List.of(
                LOCAL_DAY + " = '2024-03-05'",
                "date_trunc('day', created_at, 'IST') = date_trunc('day', timestamptz '2024-03-05 12:00+00', 'IST')",
                "(created_at AT TIME ZONE zone)::date = '2024-03-05'",
                LOCAL_DAY + " < '2024-01-03' AND id > 0");
        for (String zone : List.of("Asia/Shanghai", "UTC", "Asia/Kolkata", "America/Havana", "America/Chicago")) {
            local.execute("SET TimeZone = '%s'".formatted(zone));
            conditions.forEach(condition ->
                    assertSameAsScan(local, "SELECT id FROM events WHERE %s ORDER BY id".formatted(condition)));
        }
        assertThat(findSearchedIndexes("SELECT id FROM events WHERE " + conditions.getFirst()))
                .contains("by_day");
    }

    @Test
    void uniqueIndexKeepsTheMeaningOfItsCreator() {
        local.execute("SET TimeZone = 'Asia/Shanghai'; CREATE TABLE check_ins (id int, created_at timestamptz)");
        local.execute("CREATE UNIQUE INDEX ON check_ins ((%s))".formatted(LOCAL_DAY));
        local.execute("INSERT INTO check_ins VALUES (1, '2024-03-05 18:00'), (2, '2024-03-06 09:00')");
        local.expectError("INSERT INTO check_ins VALUES (3, '2024-03-05 09:00')", "23505");
        remote.expectError("INSERT INTO check_ins VALUES (3, '2024-03-05 09:00+08')", "23505");
        local.execute("INSERT INTO check_ins VALUES (4, '2024-03-05 09:00') ON CONFLICT ((%s)) DO UPDATE SET id = 4"
                .formatted(LOCAL_DAY));
        assertThat(local.query("SELECT id FROM check_ins ORDER BY created_at")).containsExactly("4", "2");
    }

    @Test
    void uniqueIndexRefusesAWriterForWhomItsAbbreviationDiffers() {
        local.execute("CREATE TABLE check_ins (created_at timestamptz)");
        local.execute("CREATE UNIQUE INDEX ON check_ins ((%s))".formatted(LOCAL_DAY));
        String insertSql = "INSERT INTO check_ins VALUES ('2024-03-05 09:00')";
        local.execute("SET TimeZone = 'America/Chicago'; " + insertSql);
        local.execute("SET TimeZone = 'Asia/Shanghai'");
        local.expectError(insertSql, "55000");
        assertThat(local.execute("DELETE FROM check_ins").tag()).isEqualTo("DELETE 1");
    }

    @Test
    void uniqueIndexRefusesARowWhoseAbbreviationDiffersForTheWriter() {
        local.execute("""
        SET TimeZone = 'Asia/Shanghai'; CREATE TABLE check_ins (created_at timestamptz, zone text);
        CREATE UNIQUE INDEX ON check_ins (((created_at AT TIME ZONE zone)::date));
        INSERT INTO check_ins VALUES ('2024-03-05 09:00', 'Asia/Shanghai'), ('2024-04-05 09:00', 'UTC'), (NULL, NULL)""");
        local.expectError("INSERT INTO check_ins VALUES ('2024-05-05 09:00', 'CST')", "55000");
        local.expectError("UPDATE check_ins SET zone = 'CST'", "55000");
    }
}
