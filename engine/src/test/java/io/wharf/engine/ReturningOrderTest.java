package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that RETURNING has the order of the source rows, by which clients pair generated keys with their objects. */
@Tag("slow")
class ReturningOrderTest extends EngineTestBase {
    /** Distinct keys in no order, of which the target has half. */
    private static final String KEYS = "SELECT n * 7919 % 300007 AS id FROM generate_series(1::bigint, 30000) n";

    private static final String UPSERT =
            "INSERT INTO target SELECT id, id, 1 FROM (:source) s ON CONFLICT (id) DO UPDATE SET v = target.v + 1 RETURNING id";
    private static final String MERGE =
            "MERGE INTO target t USING (:source) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = 1"
                    + " WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.id, 1) RETURNING t.id";

    @BeforeEach
    void loadTarget() {
        local.execute("CREATE TABLE target (id bigint PRIMARY KEY, code bigint UNIQUE NULLS NOT DISTINCT, v bigint);"
                + "INSERT INTO target SELECT n, n, 0 FROM generate_series(1, 150000) n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                UPSERT,
                MERGE,
                "INSERT INTO target SELECT id, id, 1 FROM (:source) s ON CONFLICT (code) DO UPDATE SET v = 1 RETURNING id",
                "INSERT INTO target SELECT -id, -id, 1 FROM (:source) s RETURNING -id + (SELECT count(*) * 0 FROM target t WHERE t.code = -target.id)",
                "WITH s AS (:source) INSERT INTO target SELECT id, id, 1 FROM s ON CONFLICT (id) DO UPDATE SET v = 1 RETURNING id",
                "WITH written AS (" + UPSERT + ") TABLE written"
            })
    void returnsRowsInSourceOrder(String template) {
        local.execute("CREATE TABLE staging AS " + KEYS);
        for (String source : List.of(KEYS, "SELECT id FROM staging ORDER BY md5(id::text)")) {
            List<String> expected = local.query(source);
            for (String setting : List.of("on", "off")) {
                local.execute("BEGIN; SET LOCAL enable_local_executor = " + setting);
                assertThat(local.query(template.replace(":source", source)).equals(expected))
                        .as("the order of %s with enable_local_executor = %s", source, setting)
                        .isTrue();
                local.execute("ROLLBACK");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {UPSERT, MERGE})
    void returnsRowsInOrderOfLateralFunction(String template) {
        for (String from : List.of(
                "generate_series(151, 149, -1) n, generate_series(n * 1000 + 499, n * 1000 - 500, -1) id",
                "(VALUES (ARRAY[150002, 9, 8, 7, 6]), (ARRAY[150001, 5, 4, 3, 2])) v (ids), unnest(ids) id",
                "generate_series(3000, 1, -1) n JOIN (SELECT code FROM target) known ON code = n, unnest(ARRAY[2 * n, 2 * n - 1]) id",
                "generate_series(3, 1, -1) n, generate_series(n * 10 + 9, n * 10, -1) m, unnest(ARRAY[2 * m, 2 * m - 1]) id",
                "(SELECT code FROM target WHERE code < 3000 ORDER BY code DESC) known, unnest(ARRAY[2 * code, 2 * code - 1]) id",
                "generate_series(3, 1, -1) n LEFT JOIN generate_series(n * 1000 + 99, n * 1000, -1) id ON true")) {
            String source = "SELECT id FROM " + from;
            List<String> expected =
                    local.query(source + " ORDER BY " + (from.contains("VALUES") ? "ids DESC, " : "") + "id DESC");
            for (String setting : List.of("on", "off")) {
                local.execute("BEGIN; SET LOCAL enable_local_executor = " + setting);
                assertThat(local.query(template.replace(":source", source)).equals(expected))
                        .as("the order of %s with enable_local_executor = %s", source, setting)
                        .isTrue();
                local.execute("ROLLBACK");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {UPSERT, MERGE})
    void returnsRowsInOrderOfArrayInTable(String template) {
        local.execute(
                "CREATE TABLE batches AS SELECT 1 AS n, array_to_json(ARRAY(" + KEYS + ")) AS list, ARRAY(" + KEYS
                        + ") AS ids;"
                        + "INSERT INTO batches VALUES (2, '{}', '{1}'); CREATE TABLE known AS SELECT generate_series(0, 300007) AS code");
        List<String> expected = local.query(KEYS);
        for (String source : List.of(
                "SELECT id FROM batches, unnest(ids) id WHERE n = 1",
                "SELECT id FROM (SELECT n, unnest(ids) AS id FROM batches) items WHERE n = 1",
                "SELECT id FROM batches, LATERAL (SELECT id + 0 AS id FROM unnest(ids) id) items WHERE n = 1",
                "SELECT id FROM known JOIN unnest((SELECT ids FROM batches WHERE n = 1)) id ON code = id",
                "SELECT code AS id FROM batches CROSS JOIN json_array_elements_text(list) item JOIN known ON code = item::int WHERE json_typeof(list) = 'array'")) {
            for (String setting : List.of("on", "off")) {
                local.execute("BEGIN; SET LOCAL enable_local_executor = " + setting);
                assertThat(local.query(template.replace(":source", source)).equals(expected))
                        .as("the order of %s with enable_local_executor = %s", source, setting)
                        .isTrue();
                local.execute("ROLLBACK");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"(id)", "(code)"})
    void firstElementOfJoinedArrayWinsItsKey(String arbiter) {
        local.execute("CREATE TABLE batches AS SELECT ARRAY(" + KEYS
                + ") AS ids; CREATE TABLE known AS SELECT generate_series(0, 300007) AS code");
        List<String> expected = local.query(
                "SELECT DISTINCT ON (id / 1000) id FROM batches, unnest(ids) WITH ORDINALITY u (id, n) ORDER BY id / 1000, n");
        for (String setting : List.of("on", "off")) {
            local.execute("BEGIN; SET LOCAL enable_local_executor = " + setting);
            local.execute(
                    "INSERT INTO target SELECT -id / 1000, -id / 1000, id FROM batches, unnest(ids) id JOIN known ON code = id ON CONFLICT "
                            + arbiter + " DO NOTHING");
            assertThat(local.query("SELECT v FROM target WHERE id <= 0 ORDER BY id DESC"))
                    .isEqualTo(expected);
            local.execute("ROLLBACK");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {UPSERT, MERGE})
    void keepsTheOrderInACatchUp(String template) {
        remote.execute("BEGIN");
        Supplier<TestSession.Result> result = remote.executeWithheld(template.replace(":source", KEYS));
        local.execute("UPDATE target SET v = 5 WHERE id % 100 = 19; INSERT INTO target VALUES (158380, 158380, 0)");
        remote.execute("COMMIT");
        assertThat(result.get().rows().equals(local.query(KEYS))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM staging JOIN (VALUES (0), (1)) kinds (kind) ON kind = id % 2",
                "SELECT id FROM staging JOIN (SELECT DISTINCT ON (id) * FROM prices ORDER BY id, version) p USING (id)",
                "SELECT id FROM staging WHERE score <= 3 ORDER BY score"
            })
    void ingestIntoTheSourceCausesNoCompleteRerun(String source) {
        local.execute("""
                CREATE TABLE staging (id bigint PRIMARY KEY, score int); INSERT INTO staging VALUES (1, 1), (2, 2), (3, 3);
                CREATE TABLE prices AS SELECT id, 1 AS version FROM staging""");
        remote.execute("BEGIN");
        Supplier<TestSession.Result> result = remote.executeWithheld(
                UPSERT.replace("target.v + 1", "(random() * 1e15)::bigint").replace(":source", source));
        // A complete second run would change this result, which is error 40001.
        remote.execute("SELECT v FROM target WHERE id = 3");
        local.execute("UPDATE staging SET score = 0 WHERE id = 1; UPDATE target SET v = 5 WHERE id = 2");
        remote.execute("COMMIT");
        assertThat(result.get().rows()).containsExactlyInAnyOrder("1", "2", "3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM staging ORDER BY id DESC",
                "SELECT DISTINCT ON (id) * FROM staging ORDER BY id DESC, score",
                "SELECT n AS id FROM generate_series(3::bigint, 1, -1) n JOIN staging ON id = n"
            })
    void catchUpComputesOnlyTheChangedKeysIfTheirOrderIsFixed(String source) {
        local.execute("CREATE TABLE staging (id bigint, score int); INSERT INTO staging VALUES (1, 1), (2, 2), (3, 3)");
        for (String template :
                List.of(UPSERT.replace("target.v + 1", ":value"), MERGE.replace("v = 1", "v = :value"))) {
            remote.execute("BEGIN");
            Supplier<TestSession.Result> result = remote.executeWithheld(
                    template.replace(":source", source).replace(":value", "(random() * 1e15)::bigint"));
            // A complete second run would change this result, which is error 40001.
            remote.execute("SELECT v FROM target WHERE id = 3");
            local.execute("UPDATE staging SET score = score + 5 WHERE id = 1; UPDATE target SET v = 5 WHERE id = 2");
            remote.execute("COMMIT");
            assertThat(result.get().rows()).containsExactly("3", "2", "1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"NOTHING", "UPDATE SET v = 1 WHERE target.v > 0"})
    void placesARowThatACatchUpAdds(String action) {
        remote.execute("BEGIN");
        Supplier<TestSession.Result> result = remote.executeWithheld("INSERT INTO target SELECT id, id, 1 FROM (" + KEYS
                + ") s ON CONFLICT (id) DO " + action + " RETURNING id");
        local.execute("DELETE FROM target WHERE id = 7919; INSERT INTO target VALUES (158380, 158380, 0)");
        remote.execute("COMMIT");
        assertThat(result.get().rows().getFirst()).isEqualTo("7919");
    }
}
