package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.format.BinaryFormat;
import io.wharf.data.format.EncodedValues;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.engine.api.SqlSession.PreparedStatement;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.statement.StatementHandle;
import io.wharf.sql.parser.Parser;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write whose rows are data must behave as one whose rows are expressions. A comment after VALUES selects the latter. */
class WriteTemplateTest extends EngineTestBase {
    /** Types among which many casts exist, with texts that are valid for some of them. */
    private record TypeFamily(List<String> types, List<String> texts) {
        TypeFamily(String types, String texts) {
            this(Splitter.on('|').splitToList(types), Splitter.on('|').splitToList(texts));
        }
    }

    private static final List<TypeFamily> FAMILIES = List.of(
            new TypeFamily("int2|int4|int8|oid", "1|-7|007|300|70000|-2147483648|3000000000|9223372036854775807| 3 "),
            new TypeFamily(
                    "int4|int8|numeric|numeric(6, 2)|numeric(30,1)|float4|double precision",
                    "1|-2|0|2.5|1.005|-0.004|9999.995|1e2|1.5e-3|16777217"),
            new TypeFamily(
                    "text|varchar|character varying(3)|char(3)|bpchar|name", "a||é'|ab  |abcd|a\\|😀|null|12|true"),
            new TypeFamily(
                    "date|timestamp|timestamp(0)|TIMESTAMP WITH TIME ZONE|time",
                    "2024-02-29 10:00:00.5|2024-01-01 00:30:00+02|2024-03-31T02:30:00|infinity"),
            new TypeFamily("boolean|bool|text", "true|FALSE|t|1"),
            new TypeFamily("json|jsonb|jsonb|varchar", "{\"b\":1, \"a\":[2.0]}|null|\"é\"|1|{"),
            new TypeFamily(
                    "uuid|uuid|bytea|text", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|A0EEBC999C0B4EF8BB6D6BB9BD380A11"),
            new TypeFamily("int[]|int8[]|numeric(3,1)[]|varchar(2)[]", "{}|{1,NULL}|{22,333}"),
            new TypeFamily("interval|time|time(1)", "01:02:03.55|23:00"));

    private static final List<String> CLAUSES = List.of(
            "",
            "ON CONFLICT DO NOTHING",
            "ON CONFLICT (id) DO UPDATE SET a = excluded.a, b = coalesce(excluded.b, t.b)",
            "ON CONFLICT (id) DO UPDATE SET a = excluded.a WHERE t.b IS NULL");

    private static final List<String> SUBQUERY_WRITES = List.of(
            "UPDATE t SET d = concat(v.a, pg_typeof(v.a)::text, v.c, pg_typeof(v.c)::text) FROM %s WHERE t.id = v.id %% 5 RETURNING t.id, d, v.b::text",
            "MERGE INTO t USING %s ON t.id = v.id WHEN MATCHED THEN UPDATE SET a = v.a WHEN NOT MATCHED THEN INSERT VALUES (v.id, v.a, v.b) RETURNING t.id, t.a::text, t.b::text",
            "DELETE FROM t USING %s WHERE t.id = v.id AND v.a IS NOT NULL RETURNING t.id, v.b::text, pg_typeof(v.b)::text",
            "INSERT INTO t (id, a, d) SELECT id, a, b FROM %s ORDER BY id DESC ON CONFLICT DO NOTHING RETURNING id, a::text, d");

    private static final class Insert {
        final List<SqlType> declaredTypes = new ArrayList<>();
        final List<String> parameterTexts = new ArrayList<>();
        final BitSet binaryIndexes = new BitSet();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listedRowsEqualBoundRows(boolean inSubquery) {
        Random random = new Random(Long.getLong("wharf.seed", 1));
        local.execute("SET TimeZone = 'Europe/Berlin'");
        int acceptedCount = 0;
        for (int tableIndex = 0; tableIndex < 90; tableIndex++) {
            TypeFamily family = FAMILIES.get(tableIndex % FAMILIES.size());
            local.execute(
                    ("BEGIN; CREATE TABLE t (id int PRIMARY KEY, a %s, b %s, c int DEFAULT 5 CHECK (c <> 300), d text DEFAULT 'd');"
                                    + "INSERT INTO t (id) SELECT generate_series(1, 4); SAVEPOINT filled")
                            .formatted(draw(random, family.types), draw(random, family.types))
                            .replace("bpchar", "char(4)"));
            for (int iteration = 0; iteration < 60; iteration++) {
                Insert insert = new Insert();
                String rows = drawRows(random, family, insert);
                String sql = inSubquery
                        ? draw(random, SUBQUERY_WRITES)
                                .formatted("(VALUES    " + rows.replace("DEFAULT", "NULL") + ") v (id, a, b, c)")
                        : "INSERT INTO t (id, a, b, c) VALUES    %s%s RETURNING id, a::text, b::text, c, d"
                                .formatted(rows, draw(random, CLAUSES));
                List<String> expected = runInsert(sql.replace("VALUES    ", "VALUES/**/"), insert);
                assertThat(runInsert(sql, insert))
                        .as(
                                "%s with %s of %s, binary %s, table %d",
                                sql, insert.parameterTexts, insert.declaredTypes, insert.binaryIndexes, tableIndex)
                        .isEqualTo(expected);
                acceptedCount += expected.getLast().matches("[A-Z]+[ 0-9]+") ? 1 : 0;
            }
            local.execute("ROLLBACK");
        }
        assertThat(acceptedCount).isGreaterThan(1500);
    }

    @Test
    void sharesOnePlanAmongRowCountsTypesAndComments() {
        BoundPlan plan = getPlan("INSERT INTO accounts VALUES ($1, $2)");
        assertThat(
                        List.of(
                                getPlan(
                                        "INSERT INTO accounts VALUES ($1, $2), ($3, $4::int)",
                                        SqlType.UNKNOWN,
                                        SqlType.SMALLINT),
                                getPlan(
                                        "/* a */ INSERT INTO accounts VALUES (1, NULL), (2, E'3'), (('4'::int8), CAST($1 AS int)) -- b")))
                .containsOnly(plan);
        String update = "UPDATE accounts SET balance = b FROM (VALUES %s) v (a, b) WHERE id = a";
        assertThat(getPlan(update.formatted("($1, $2), ($3, 4)"), SqlType.INTEGER))
                .isSameAs(getPlan(update.formatted("(1, 2)")));
    }

    @Test
    void sharesPlanAmongOuterComments() {
        assertThat(getPlan("/* trace 1 */ SELECT * FROM accounts WHERE id = $1"))
                .isSameAs(getPlan("SELECT * FROM accounts WHERE id = $1; -- trace 2"));
        assertThat(local.expectError("/*😀*/ SELECT missing", "42703").getPosition())
                .isEqualTo(14);
    }

    @Test
    void convertsOriginalValuesAfterColumnTypeChanges() {
        local.execute("CREATE TABLE t (a int, b int)");
        PreparedStatement statement =
                prepare("INSERT INTO t VALUES ('007', $1), ('08', $2)", List.of(SqlType.NUMERIC, SqlType.NUMERIC));
        Insert insert = new Insert();
        insert.parameterTexts.addAll(List.of("1.5", "2.25"));
        List<Object> parameters =
                statement.tryDecodeParameters(encodeParameters(insert, statement.getParameterTypes()));
        local.execute("ALTER TABLE t ALTER a TYPE text, ALTER b TYPE numeric");
        local.execute(statement, parameters.toArray());
        assertThat(local.query("TABLE t")).containsExactly("007|1.5", "08|2.25");
        local.execute("DROP TABLE t; CREATE TABLE t (a text, b date)");
        TestSession.expectError(() -> local.execute(statement, parameters.toArray()), "42804");
    }

    @Test
    void doesNotCopyRepeatedParameterForEachRow() {
        PreparedStatement statement = prepare("INSERT INTO accounts VALUES (3, $1), (4, $1)", List.of());
        Insert insert = new Insert();
        insert.parameterTexts.add("7");
        assertThat(statement.tryDecodeParameters(encodeParameters(insert, statement.getParameterTypes())))
                .isNull();
        assertThat(local.execute(statement, 7L).tag()).isEqualTo("INSERT 0 2");
    }

    @Test
    void generatesValuesOnlyForRowsWithDefault() {
        local.execute("CREATE TABLE t (a serial, b serial, c uuid)");
        assertThat(
                        local.query(
                                "INSERT INTO t VALUES (DEFAULT, DEFAULT, gen_random_uuid()), (9, DEFAULT, gen_random_uuid()), (DEFAULT, DEFAULT, gen_random_uuid()) RETURNING a, b"))
                .containsExactly("1|1", "9|2", "2|3");
        assertThat(local.queryValue("SELECT count(DISTINCT c) FROM t")).isEqualTo("3");
    }

    @Test
    void insertsIntoTableNamedValues() {
        local.execute("CREATE TABLE values (a int); INSERT INTO values (a) VALUES (1)");
        assertThat(local.queryValue("SELECT a FROM public.values")).isEqualTo("1");
    }

    private BoundPlan getPlan(String sql, SqlType... declaredTypes) {
        return ((StatementHandle) prepare(sql, List.of(declaredTypes))).getLastPlan();
    }

    private PreparedStatement prepare(String sql, List<SqlType> declaredTypes) {
        return local.session.prepareStatement(local.session.parseStatements(sql).getFirst(), declaredTypes);
    }

    private static String drawRows(Random random, TypeFamily family, Insert insert) {
        return IntStream.rangeClosed(0, random.nextInt(3))
                .mapToObj(_ -> "(%d, %s, %s, %s)"
                        .formatted(
                                random.nextInt(12),
                                drawValue(random, family, insert),
                                drawValue(random, family, insert),
                                random.nextInt(4) == 0 ? drawValue(random, FAMILIES.getFirst(), insert) : "DEFAULT"))
                .collect(Collectors.joining(","));
    }

    private static String drawValue(Random random, TypeFamily columnFamily, Insert insert) {
        TypeFamily family = random.nextInt(30) == 0 ? draw(random, FAMILIES) : columnFamily;
        String text = draw(random, family.texts);
        String quoted = "'" + text.replace("'", "''") + "'";
        String operand = switch (random.nextInt(12)) {
            case 0 -> "NULL";
            case 1 -> "DEFAULT";
            case 2, 3 -> text.matches("(?i)[-0-9.e]+|true|false") ? text : quoted;
            case 4 -> random.nextBoolean() ? quoted : "E" + quoted.replace("\\", "\\\\");
            default -> {
                if (insert.parameterTexts.isEmpty() || random.nextInt(20) > 0) {
                    insert.binaryIndexes.set(insert.parameterTexts.size(), random.nextBoolean());
                    insert.parameterTexts.add(random.nextInt(5) == 0 ? null : text);
                    insert.declaredTypes.add(
                            random.nextBoolean()
                                    ? SqlType.UNKNOWN
                                    : Parser.parseType(draw(random, family.types))
                                            .removeModifiers());
                }
                yield "$" + insert.parameterTexts.size();
            }
        };
        return operand.equals("DEFAULT") || random.nextInt(4) > 0
                ? operand
                : draw(random, List.of("%s::%s", "(%s::%s)", "cast(%s AS %s)"))
                        .formatted(operand, draw(random, family.types));
    }

    private static <T> T draw(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Returns the outcomes of Parse, Bind and Execute, up to the first error. */
    private List<String> runInsert(String sql, Insert insert) {
        List<String> outcomes = new ArrayList<>();
        try {
            PreparedStatement statement = prepare(sql, insert.declaredTypes);
            List<SqlType> types = statement.getParameterTypes();
            outcomes.add(types.toString());
            EncodedValues encoded = encodeParameters(insert, types);
            List<Object> parameters = statement.tryDecodeParameters(encoded);
            if (parameters == null) {
                parameters = IntStream.range(0, types.size())
                        .mapToObj(index -> encoded.parseValue(index, types.get(index)))
                        .toList();
            }
            outcomes.add("bound");
            TestSession.Result result = local.execute(statement, parameters.toArray());
            outcomes.addAll(result.rows());
            outcomes.add(result.tag());
        } catch (WharfException e) {
            outcomes.add("%s at %d: %s".formatted(e.getSqlState().getCode(), e.getPosition(), e.getMessage()));
        } finally {
            local.execute("ROLLBACK TO filled");
        }
        return outcomes;
    }

    private EncodedValues encodeParameters(Insert insert, List<SqlType> types) {
        OutputBuffer output = new OutputBuffer(0);
        int[] offsets = new int[types.size()];
        int[] lengths = new int[types.size()];
        for (int index = 0; index < types.size(); index++) {
            String text = insert.parameterTexts.get(index);
            offsets[index] = output.size();
            if (text != null && !(insert.binaryIndexes.get(index) && tryWriteBinary(text, types.get(index), output))) {
                output.writeText(text);
            }
            lengths[index] = text == null ? -1 : output.size() - offsets[index];
        }
        return new EncodedValues(
                output.toByteArray(), offsets, lengths, insert.binaryIndexes::get, local.session.getTimeZone());
    }

    private static boolean tryWriteBinary(String text, SqlType type, OutputBuffer output) {
        try {
            BinaryFormat.writeValue(
                    ColumnVector.of(type, List.of(TextFormat.parseValue(text, type, ZoneOffset.UTC))), 0, output);
            return true;
        } catch (WharfException _) {
            return false;
        }
    }
}
