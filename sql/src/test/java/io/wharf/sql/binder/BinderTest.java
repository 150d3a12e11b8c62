package io.wharf.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The properties of bound statements that executors rely on. The differential test covers their meaning. */
class BinderTest {
    private final TestCatalog catalog = new TestCatalog("""
            CREATE TABLE t (k bigint PRIMARY KEY, v numeric(8,2), label varchar(4) DEFAULT 'none');
            CREATE TABLE s (k int, v numeric);
            CREATE VIEW recent AS SELECT k FROM t WHERE k > 10""");

    private static String describeShape(Plan plan) {
        String name = plan instanceof Plan.Join join
                ? join.kind().name()
                : plan.getClass().getSimpleName();
        List<Plan> inputs = Plans.getInputs(plan);
        return inputs.isEmpty()
                ? name
                : inputs.stream().map(BinderTest::describeShape).collect(Collectors.joining(" ", name + "(", ")"));
    }

    private Plan bindPlan(String sql) {
        return getPlan(catalog.bindStatement(sql).command());
    }

    private static Plan getPlan(Command command) {
        return command instanceof Write write ? write.changes() : ((Command.Query) command).plan();
    }

    @Test
    void storedViewKeepsUntypedNationalLiteralOnlyIfItNeedsOne() {
        catalog.storeView("untyped", "SELECT N'1' + 1");
        catalog.storeView("typed", "SELECT N'a'");
        assertThat(bindPlan("SELECT *, N'b' FROM public.untyped, public.typed").getOutputTypes())
                .extracting(type -> type.kind().getCatalogName())
                .containsExactly("int4", "bpchar", "bpchar");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE stored_view", "INSERT INTO stored DEFAULT VALUES", "UPDATE stored SET z = z"})
    void storedLiteralWithoutOffsetIsUtc(String sql) {
        ZoneOffset sessionZone = ZoneOffset.ofHours(9);
        storeDefinitions("'2024-01-01 00:00+00'");
        Command expected = catalog.bindStatement(sql, sessionZone).command();
        storeDefinitions("'2024-01-01'");
        assertThat(catalog.bindStatement(sql, sessionZone).command())
                .extracting(BinderTest::listConstants)
                .isEqualTo(listConstants(expected));
    }

    private static List<Expression> listConstants(Command command) {
        List<Expression> constants = new ArrayList<>();
        Plans.rewriteExpressions(getPlan(command), node -> {
            if (node instanceof Expression.Constant && node.type().kind() == TypeKind.TIMESTAMPTZ) {
                constants.add(node);
            }
            return node;
        });
        assertThat(constants).isNotEmpty();
        return constants;
    }

    /** Stores {@code literal} unchanged in a default, a check and a view. */
    private void storeDefinitions(String literal) {
        List<ColumnDefinition> columns =
                List.of(new ColumnDefinition(1, "z", SqlType.of(TypeKind.TIMESTAMPTZ), false, literal, null));
        List<CheckConstraint> checks = List.of(new CheckConstraint("c", "z >= " + literal, List.of(1)));
        catalog.putRelation(new TableDefinition(
                1, "public", "stored", columns, List.of(), 2, checks, List.of(), null, List.of(), Map.of(), List.of()));
        catalog.putRelation(
                new ViewDefinition(2, "public", "stored_view", columns, "SELECT timestamptz " + literal, List.of()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT * FROM t | TableScan
            SELECT v FROM t WHERE k = $1 | Project(Filter(TableScan))
            SELECT label, sum(v) FROM t GROUP BY 1 ORDER BY 2 LIMIT 5 | Limit(Sort(Aggregate(TableScan)))
            WITH once AS (SELECT * FROM t) SELECT * FROM once | Project(TableScan)
            WITH twice AS (SELECT * FROM t) SELECT * FROM twice a, twice b | With(TableScan INNER(CommonTableScan CommonTableScan))
            INSERT INTO t (k) VALUES (1), (2) | Project(Values)
            INSERT INTO t VALUES (1, 2) ON CONFLICT (k) DO UPDATE SET v = excluded.v | Project(LEFT(Values TableScan))
            MERGE INTO t USING s ON t.k = s.k WHEN MATCHED THEN DELETE | Project(INNER(TableScan TableScan))
            MERGE INTO t USING s ON t.k = s.k WHEN MATCHED THEN UPDATE SET v = s.v WHEN NOT MATCHED THEN INSERT VALUES (s.k) | Project(LEFT(TableScan TableScan))
            """)
    void plansHaveNoNeedlessNodes(String sql, String expectedShape) {
        Plan plan = bindPlan(sql);
        assertThat(describeShape(plan)).isEqualTo(expectedShape);
        assertThat(Plans.getFreeSymbols(plan)).isEmpty();
        assertThat(bindPlan(sql)).isEqualTo(plan);
    }

    @Test
    void insertedLiteralsBecomeConstantsOfTheColumnTypes() {
        Plan.Values values = (Plan.Values) Plans.getInputs(bindPlan("INSERT INTO t (v, k) VALUES ('1.005', 7)"))
                .getFirst();
        assertThat(values.rows())
                .containsExactly(List.of(
                        new Expression.Constant(SqlType.BIGINT, 7L),
                        new Expression.Constant(SqlType.createNumeric(8, 2), new BigDecimal("1.01")),
                        new Expression.Constant(SqlType.of(TypeKind.VARCHAR, 4), "none")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | UPDATE t SET v = v + 1
            true  | DELETE FROM t USING s WHERE s.k = t.k
            true  | INSERT INTO t SELECT k, v FROM s ON CONFLICT (k) DO UPDATE SET k = excluded.k, v = t.v + 1
            true  | INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING
            true  | MERGE INTO t USING s ON s.k = t.k AND t.v > 0 WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.k)
            false | INSERT INTO t SELECT count(*) FROM s
            false | UPDATE s SET v = 1
            false | UPDATE t SET k = k + 1
            true  | DELETE FROM t WHERE v < random()
            true  | UPDATE t SET v = (SELECT max(v) FROM t)
            true  | DELETE FROM t WHERE k IN (SELECT k FROM recent)
            true  | DELETE FROM t WHERE k + 1 IN (SELECT k FROM recent)
            false | DELETE FROM t WHERE k IN (SELECT k FROM s LIMIT 1)
            true  | MERGE INTO t USING s ON t.v = s.v WHEN MATCHED THEN DELETE
            true  | MERGE INTO t USING s ON t.k = s.k WHEN NOT MATCHED THEN INSERT VALUES (s.k + 1)
            true  | MERGE INTO t USING s ON t.k = s.k WHEN NOT MATCHED BY SOURCE THEN DELETE
            """)
    void partitionsChangesUnlessKeysShareAChoice(boolean expected, String sql) {
        Write write = (Write) catalog.bindStatement(sql).command();
        assertThat(KeyAnalysis.analyzeWrite(write) != null).isEqualTo(expected);
    }

    @Test
    void reportsWhatAStatementReads() {
        BoundStatement statement = catalog.bindStatement("SELECT 1 FROM recent, pg_tables");
        assertThat(statement.cacheable()).isTrue();
        assertThat(statement.scannedRelations())
                .extracting(RelationDefinition::name)
                .containsExactly("recent");
        assertThat(statement.readTableIds())
                .containsExactly(
                        catalog.findRelation("public", "t").orElseThrow().id());
        assertThat(statement.inputRelationNames()).contains("pg_catalog.pg_class", "pg_catalog.pg_namespace");
        assertThat(catalog.bindStatement("CREATE TABLE u (a int)").cacheable()).isFalse();
    }

    @Test
    void parameterTakesItsTypeFromAnyUse() {
        assertThat(catalog.bindStatement(
                                "SELECT 1 FROM t WHERE ($1 IS NULL OR k = $1) AND v > $2",
                                SqlType.UNKNOWN,
                                SqlType.INTEGER)
                        .parameterTypes())
                .containsExactly(SqlType.BIGINT, SqlType.INTEGER);
    }
}
