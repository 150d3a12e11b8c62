package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.engine.api.SqlSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An enum is stored as text, but no check, derived column or parameter may take one for the other. */
@Tag("slow")
class EnumTypeTest extends AccessTestBase {
    @BeforeEach
    void createTypes() {
        local.execute("""
                CREATE TYPE level AS ENUM ('public', 'internal', 'confidential');
                CREATE TYPE reversed AS ENUM ('confidential', 'internal', 'public');
                CREATE TABLE documents (id int, level level);
                INSERT INTO documents VALUES (1, 'public'), (2, 'internal'), (3, 'confidential')""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "reversed"})
    void policyRefusesAnotherTypeOfItsColumn(String typeName) {
        String alterSql = "ALTER TABLE documents ALTER level TYPE %1$s USING level::text::%1$s";
        local.execute(alterSql.formatted(typeName));
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute(alterSql.formatted("level"));
        local.execute("""
                ALTER TABLE documents ENABLE ROW LEVEL SECURITY; GRANT SELECT ON documents TO PUBLIC;
                CREATE POLICY clearance ON documents USING (level <= 'internal')""");

        first.expectError("SELECT id FROM documents FOR VERSION AS OF " + version, "42501");
        local.expectError("RESTORE TABLE documents TO VERSION AS OF " + version, "2BP01");
        assertThat(tryExecute(alterSql.formatted(typeName))).isIn("2BP01", "0A000");
        assertThat(first.query("SELECT id FROM documents ORDER BY id")).containsExactly("1", "2");
    }

    @Test
    void checkRefusesChangeToText() {
        local.execute(
                "CREATE TABLE notes (level level CHECK (level <= 'internal')); INSERT INTO notes VALUES ('public')");
        local.expectError("ALTER TABLE notes ALTER level TYPE text", "42883");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "level::text::level",
                "max(level)",
                "min(level)",
                "greatest(level, 'public')",
                "least(level, level)",
                "coalesce(max(level), 'public')",
                "(ARRAY[level::text]::level[])[1]",
                "(SELECT max(level) FROM documents d WHERE d.id = documents.id)",
                "(array_sort(ARRAY[level]))[1]",
                "CASE WHEN id > 0 THEN level::text::level END",
                "max(level) OVER (PARTITION BY id)"
            })
    void derivedColumnKeepsItsEnum(String valueSql) {
        for (String kind : List.of("TABLE", "MATERIALIZED VIEW", "VIEW")) {
            local.execute("CREATE %s derived AS SELECT id, %s AS value FROM documents GROUP BY id, level"
                    .formatted(kind, valueSql));
            assertThat(
                            local.queryValue(
                                    "SELECT format_type(atttypid, NULL) FROM pg_attribute WHERE attrelid = 'derived'::regclass AND attnum = 2"))
                    .isEqualTo("level");
            assertThat(local.query("SELECT id FROM derived ORDER BY value")).containsExactly("1", "2", "3");
            local.execute("DROP %s derived".formatted(kind));
        }
    }

    @Test
    void derivedTextLosesItsEnum() {
        local.execute(
                "CREATE TABLE derived AS SELECT id, level::text AS value, ARRAY[level]::text[] AS list FROM documents");
        assertThat(local.query("SELECT id FROM derived ORDER BY value")).containsExactly("3", "2", "1");
        assertThat(local.query("SELECT id FROM derived ORDER BY list")).containsExactly("3", "2", "1");
    }

    @Test
    void parameterHasItsDeclaredType() {
        local.execute("CREATE DOMAIN positive AS int CHECK (VALUE > 0)");
        String comparisonSql = "SELECT $1 < $2";
        assertThat(local.execute(prepareWithTypes(comparisonSql, "level", "level"), "public", "internal")
                        .rows())
                .containsExactly("true");
        assertThat(local.execute(prepareWithTypes(comparisonSql, "reversed", "reversed"), "public", "internal")
                        .rows())
                .containsExactly("false");
        TestSession.expectError(
                () -> local.execute(prepareWithTypes(comparisonSql, "level", "level"), "public", "absent"), "22P02");
        assertThat(local.execute(prepareWithTypes(comparisonSql, "positive", "positive"), 9L, 10L)
                        .rows())
                .containsExactly("true");
        TestSession.expectError(
                () -> local.execute(prepareWithTypes(comparisonSql, "positive", "positive"), 0L, 1L), "23514");
        assertThat(local.execute(prepareWithTypes("SELECT max(value) FROM unnest($1) value", "level[]"), (Object)
                                List.of("public", "internal"))
                        .rows())
                .containsExactly("internal");

        local.execute(
                prepareWithTypes("INSERT INTO documents VALUES (4, $1), (5, $2)", "level", "level"),
                "public",
                "internal");
        local.execute(
                prepareWithTypes(
                        "UPDATE documents SET level = v.level FROM (VALUES (4, $1), (5, $2)) v (id, level) WHERE documents.id = v.id",
                        "level",
                        "level"),
                "confidential",
                "public");
        assertThat(local.query("SELECT level FROM documents WHERE id > 3 ORDER BY id"))
                .containsExactly("confidential", "public");
    }

    private SqlSession.PreparedStatement prepareWithTypes(String sql, String... typeNames) {
        List<SqlType> types = Stream.of(typeNames)
                .map(name -> SqlType.createDeclared(
                        Integer.parseInt(local.queryValue("SELECT '%s'::regtype::oid".formatted(name)))))
                .toList();
        return local.session.prepareStatement(local.session.parseStatements(sql).getFirst(), types);
    }

    /** A check that compares types must treat a change between text and an enum like one between text and varchar. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void refusesTheSameStepsAsForVarchar(long seed) {
        assertThat(runScript(seed, "enums", "public.level")).isEqualTo(runScript(seed, "strings", "varchar(20)"));
    }

    private List<String> runScript(long seed, String schemaName, String typeName) {
        local.execute("""
                CREATE SCHEMA %1$s; SET search_path = %1$s; CREATE TABLE plain (id int, value text); INSERT INTO plain VALUES (1, 'public');
                CREATE TABLE parent (id int, value text) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parent FOR VALUES IN (1)""".formatted(schemaName));
        Random random = new Random(seed);
        List<String> versions = new ArrayList<>();
        List<String> outcomes = new ArrayList<>();
        for (int stepIndex = 0; stepIndex < 60; stepIndex++) {
            versions.add(local.queryValue("SELECT current_version FROM wharf_history"));
            String relationName = random.nextBoolean() ? "plain" : "part";
            String template = switch (random.nextInt(8)) {
                case 0, 1, 2 ->
                    "ALTER TABLE %1$s ALTER value TYPE %2$s USING value::text::%2$s"
                            .formatted(relationName.replace("part", "parent"), random.nextBoolean() ? "text" : ":type");
                case 3 ->
                    random.nextBoolean()
                            ? "CREATE VIEW reader AS SELECT value FROM " + relationName
                            : "DROP VIEW reader";
                case 4 -> "CREATE POLICY rule ON %s USING (value <= 'internal')".formatted(relationName);
                case 5 -> "DROP POLICY rule ON " + relationName;
                default -> "RESTORE TABLE plain TO VERSION AS OF :version";
            };
            String outcome = tryExecute(template.replace(":type", typeName)
                    .replace(":version", versions.get(random.nextInt(versions.size()))));
            outcomes.add(
                    template + " " + outcome + " "
                            + local.query(
                                    "SELECT atttypid = 25 FROM pg_attribute WHERE attrelid IN ('plain'::regclass, 'part'::regclass) AND attname = 'value' ORDER BY attrelid = 'part'::regclass"));
        }
        return outcomes;
    }

    private String tryExecute(String sql) {
        try {
            return local.execute(sql).tag();
        } catch (WharfException error) {
            return error.getSqlState().getCode();
        }
    }
}
