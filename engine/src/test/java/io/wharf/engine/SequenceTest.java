package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequences across nodes, and their privileges. */
class SequenceTest extends AccessTestBase {
    private static final String INSERT = "INSERT INTO items DEFAULT VALUES RETURNING id";

    @Test
    void setvalDiscardsTheValuesThatAnotherNodeHasReserved() {
        remote.execute("CREATE TABLE items (id serial PRIMARY KEY)");
        assertThat(remote.queryValue(INSERT)).isEqualTo("1");
        local.execute("SELECT setval('items_id_seq', 1000)");
        assertThat(remote.queryValue(INSERT)).isEqualTo("1001");
        local.execute("SELECT setval('items_id_seq', 5, false)");
        assertThat(remote.queryValue(INSERT)).isEqualTo("5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"MAXVALUE 10", "INCREMENT -5 MINVALUE -46"})
    void nodesShareAllValuesOfASmallSequence(String options) {
        local.execute("CREATE SEQUENCE ids " + options);
        for (int index = 0; index < 10; index++) {
            String value = (index % 2 == 0 ? local : remote).queryValue("SELECT nextval('ids')");
            assertThat(local.queryValue("SELECT last_value FROM ids")).isEqualTo(value);
        }
        local.expectError("SELECT nextval('ids')", "2200H");
    }

    @Test
    void nodesNeverYieldTheSameValue() throws Exception {
        local.execute("CREATE SEQUENCE ids INCREMENT -3; CREATE TABLE items (id bigint DEFAULT nextval('ids'), n int)");
        local.execute("SELECT setval('ids', -10)");
        runConcurrently(
                4, index -> openSession(index % 2).execute("INSERT INTO items (n) SELECT generate_series(1, 20000)"));
        assertThat(local.queryValue("SELECT count(DISTINCT id) FROM items WHERE id % 3 = -1 AND id < -10"))
                .isEqualTo("80000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(id, copy) SELECT nextval('items_id_seq'), currval('items_id_seq') FROM generate_series(1, 3)",
                "(copy) SELECT lastval() FROM generate_series(1, 3)",
                "(n) VALUES (1), (2), (3)",
                "(n) VALUES (1), (2), (3) ON CONFLICT DO NOTHING",
                "(n) SELECT generate_series(1, 3)"
            })
    void currvalReturnsTheValueOfItsOwnRow(String sourceSql) {
        local.execute("CREATE TABLE items (id serial PRIMARY KEY, copy bigint, n int)");
        local.execute("ALTER TABLE items ALTER copy SET DEFAULT currval('items_id_seq')");
        local.execute("INSERT INTO items " + sourceSql);
        assertThat(local.query("SELECT copy FROM items ORDER BY id")).containsExactly("1", "2", "3");
    }

    @Test
    void insertFromBeforeARestartConflicts() {
        local.execute("CREATE SEQUENCE ids; CREATE TABLE items (id bigint DEFAULT nextval('ids'))");
        remote.execute("BEGIN; " + INSERT);
        local.execute("ALTER SEQUENCE ids RESTART 100");
        remote.expectError("COMMIT", "40001");
    }

    @Test
    void setvalOfACloneDoesNotResetItsSource() {
        local.execute("CREATE TABLE items (id serial); INSERT INTO items DEFAULT VALUES");
        local.execute("CREATE TABLE copies CLONE items");
        local.expectError("SELECT setval('copies_id_seq', 1, false)", "0A000");
        local.execute("ALTER SEQUENCE copies_id_seq RESTART; SELECT setval('copies_id_seq', 50)");
        assertThat(local.queryValue(INSERT)).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE SEQUENCE items_id_seq", "CREATE TABLE items (id serial)"})
    void eachUseNeedsItsPrivilege(String createSql) {
        local.execute(createSql);
        List<String> ownerStatements = List.of(
                "SELECT setval('items_id_seq', 1)",
                "TABLE items_id_seq",
                "ALTER SEQUENCE items_id_seq RESTART",
                "DROP SEQUENCE items_id_seq CASCADE",
                "GRANT ALL ON SEQUENCE items_id_seq TO PUBLIC",
                "CREATE SEQUENCE public.forbidden");
        first.expectError("SELECT nextval('items_id_seq')", "42501");
        first.execute("CREATE TEMP TABLE own (id int DEFAULT nextval('items_id_seq'))");
        first.expectError("INSERT INTO own DEFAULT VALUES", "42501");

        local.execute(expandNames("GRANT USAGE ON SEQUENCE items_id_seq TO :first"));
        first.execute("INSERT INTO own DEFAULT VALUES");
        ownerStatements.forEach(sql -> first.expectError(sql, "42501"));
        assertThat(first.queryValue("SELECT count(last_value) FROM pg_sequences"))
                .isEqualTo("1");
        assertThat(second.queryValue("SELECT count(last_value) FROM pg_sequences"))
                .isEqualTo("0");

        local.execute(expandNames("REVOKE ALL ON ALL SEQUENCES IN SCHEMA public FROM :first"));
        awaitDenial(first, "INSERT INTO own DEFAULT VALUES");
    }

    @Test
    void ownedSequencesFollowTheirTableAndGetDefaultPrivileges() {
        local.execute(expandNames("ALTER DEFAULT PRIVILEGES GRANT USAGE ON SEQUENCES TO :second"));
        local.execute("CREATE TABLE items (id serial, code int); CREATE SEQUENCE codes OWNED BY items.code");
        second.execute("SELECT nextval('items_id_seq'), nextval('codes')");
        local.execute(expandNames("CREATE SCHEMA moved AUTHORIZATION :first; ALTER TABLE items OWNER TO :first"));
        first.execute("ALTER TABLE items SET SCHEMA moved");
        first.execute("SELECT setval('moved.items_id_seq', 5), setval('moved.codes', 5)");
        first.execute("DROP SCHEMA moved CASCADE");
        assertThat(local.query("SELECT * FROM pg_sequence")).isEmpty();
    }

    @Test
    void formerSerialColumnKeepsItsSequenceBesideAnIdentityUntilARestore() {
        local.execute("CREATE TABLE items (id serial)");
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("ALTER TABLE items ALTER id DROP DEFAULT, ALTER id ADD GENERATED ALWAYS AS IDENTITY (START 50)");
        assertThat(local.query("SELECT nextval(seqrelid) FROM pg_sequence ORDER BY seqstart"))
                .containsExactly("1", "50");

        local.execute("RESTORE TABLE items TO VERSION AS OF " + version);
        assertThat(local.query("SELECT sequencename FROM pg_sequences")).containsExactly("items_id_seq");
        assertThat(local.queryValue(INSERT)).isEqualTo("2");
    }

    @Test
    void sequenceOfASharedCounterOutlastsItsDefault() {
        local.execute("CREATE TABLE items (id serial); CREATE TABLE copied (LIKE items INCLUDING DEFAULTS)");
        local.execute("ALTER TABLE copied ALTER id DROP DEFAULT");
        assertThat(local.queryValue("SELECT nextval('copied_id_seq')")).isEqualTo("1");
        assertThat(local.queryValue(INSERT)).isEqualTo("2");
        local.expectError("SELECT setval('copied_id_seq', 1)", "0A000");
        local.execute("SELECT setval('items_id_seq', 100)");

        local.execute("ALTER TABLE copied ALTER id SET DEFAULT nextval('copied_id_seq')");
        local.expectError("SELECT setval('items_id_seq', 1)", "0A000");
        local.execute("ALTER TABLE items ALTER id SET DEFAULT nextval('items_id_seq')");
        local.expectError("SELECT setval('items_id_seq', 1)", "0A000");
        local.expectError("SELECT setval('copied_id_seq', 1)", "0A000");
        assertThat(local.query("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef"))
                .containsExactlyInAnyOrder("nextval('items_id_seq'::regclass)", "nextval('copied_id_seq'::regclass)");
        assertThat(local.queryValue(INSERT)).isEqualTo("101");
    }

    @Test
    void setvalOfACopyDoesNotResetTheOriginal() {
        local.execute("""
                CREATE TABLE items (id serial); CREATE TABLE copied (LIKE items INCLUDING ALL); ALTER TABLE items ALTER id DROP DEFAULT;
                ALTER TABLE copied ALTER id SET DEFAULT nextval('copied_id_seq') + 1000000; SELECT nextval('items_id_seq')""");
        local.expectError("SELECT setval('copied_id_seq', 1, false)", "0A000");
        assertThat(local.queryValue("SELECT nextval('items_id_seq') > 1")).isEqualTo("true");
    }

    @ParameterizedTest
    @ValueSource(strings = {"items", "copied"})
    void sequenceThatIsSharedByAGrantIsDroppedWithItsDefault(String tableName) {
        local.execute(
                expandNames(
                        "CREATE TABLE items (id serial); GRANT SELECT, INSERT ON items TO :first; GRANT CREATE ON SCHEMA public TO :first"));
        first.execute("CREATE TABLE copied (LIKE items INCLUDING DEFAULTS)");
        // A sequence with a new counter would repeat the ids of the inserts that precede the commit.
        local.expectError("ALTER TABLE %1$s ALTER id SET DEFAULT nextval('%1$s_id_seq')".formatted(tableName), "2BP01");

        local.execute("ALTER TABLE %s ALTER id DROP DEFAULT".formatted(tableName));
        local.expectError("SELECT nextval('%s_id_seq')".formatted(tableName), "42P01");
    }

    @Test
    void nextvalOnAStaleNodeFollowsARestart() {
        local.execute("CREATE SEQUENCE ids");
        TestSession staleSession = openSession(1);
        assertThat(staleSession.queryValue("SELECT nextval('ids')")).isEqualTo("1");
        cluster.setPushesEnabled(false);
        try {
            local.execute("ALTER SEQUENCE ids RESTART 1000");
            assertThat(staleSession.queryValue("SELECT nextval('ids'), currval('ids')"))
                    .isEqualTo("1000|1000");
        } finally {
            cluster.setPushesEnabled(true);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE items", "ALTER TABLE items DROP id", "DROP TABLE items; CREATE SEQUENCE ids"})
    void restoreIncludesAnOwnedSequence(String dropSql) {
        local.execute("CREATE SEQUENCE ids; CREATE TABLE items (id int DEFAULT nextval('ids'), n int)");
        local.execute("ALTER SEQUENCE ids OWNED BY items.id; " + INSERT);
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute(dropSql);
        local.execute("RESTORE TABLE items TO VERSION AS OF " + version);
        assertThat(local.queryValue(INSERT)).isEqualTo("2");
        assertThat(local.queryValue("SELECT nextval(pg_get_serial_sequence('items', 'id'))"))
                .isEqualTo("3");
    }

    @Test
    void defaultMayNameTheSequenceOfItsNewTable() {
        local.execute("CREATE TABLE items (id serial, copy int DEFAULT currval('public.items_id_seq'))");
        assertThat(local.queryValue(INSERT + ", copy")).isEqualTo("1|1");
    }
}
