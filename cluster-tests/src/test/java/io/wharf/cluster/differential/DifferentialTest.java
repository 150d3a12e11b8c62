package io.wharf.cluster.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Splitter;
import io.wharf.bench.harness.PostgresServer;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Runs the same statements on Wharf and on PostgreSQL, and compares rows, column names, types, row counts and SQLSTATEs. */
class DifferentialTest {
    private static final String NODE = "ingest-0";
    private static final String SCRIPTS =
            "system_catalog,edge_values,guarded_subqueries,exists_extrema,syntax_limits,wide_values,shared_subqueries,disjunctive_joins,"
                    + "queries,writes,literal_rows,schema_changes,column_types,parameters,types,dialect,guards,analytics,etl,"
                    + "join_filters,numeric_sums,row_order,selective_joins,strictness,time_zones,conversions,subquery_comparisons,volatile_order,volatile_conditions,expression_forms,"
                    + "compound_writes,loader_sql,partitions,networks_and_ranges,materialized_views,large_numerics,user_types,domain_types,generated_columns,sql_functions,function_calls,json_paths,row_security,column_privileges,"
                    + "late_projections,setting_calls,sessions,sequences,foreign_keys,upsert_conversions,unique,trailing_spaces,"
                    + "transactions,subquery_shapes,operators,copy,constraints,exactness,quotients,migrations,regex,constants,indexes,duckdb_differences";
    private static final int GENERATED_STATEMENT_COUNT = 300;
    private static final int LARGE_TABLE_STATEMENT_COUNT = 60;
    private static final int NESTED_STATEMENT_COUNT = 100;

    private static TestCluster cluster;
    private static PostgresServer postgres;
    private static Comparison comparison;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException, SQLException {
        postgres = Comparison.startPostgres();
        cluster = TestCluster.start(directory, "ingest");
        comparison = Comparison.create(postgres, cluster, NODE);
        comparison.executeOnServers("CREATE ROLE tenant; CREATE ROLE keeper; CREATE ROLE auditor BYPASSRLS");
    }

    @AfterAll
    static void stopServers() throws IOException {
        postgres.close();
        cluster.close();
    }

    static List<String> listScripts() {
        return Splitter.on(',').splitToList(System.getProperty("wharf.differential.scripts", SCRIPTS));
    }

    @ParameterizedTest
    @MethodSource("listScripts")
    void scriptMatchesPostgres(String scriptName) throws Exception {
        compareVariants(Script.readLines(scriptName));
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("wharf.differential.first_seed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("wharf.differential.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void generatedStatementsMatchPostgres(long seed) throws Exception {
        compareVariants(StatementGenerator.generateScript(seed, GENERATED_STATEMENT_COUNT));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void generatedPatternsMatchPostgres(long seed) throws Exception {
        compareVariants(StatementGenerator.generateStatements("replacements", seed, GENERATED_STATEMENT_COUNT));
        List<String> lines = StatementGenerator.generateStatements("patterns", seed, GENERATED_STATEMENT_COUNT);
        assertThat(comparison.findDifferences(Script.parseSteps(lines, Variant.TAIL_LOCAL), Variant.TAIL_LOCAL))
                .isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void generatedComputedColumnsMatchPostgres(long seed) throws Exception {
        compareVariants(StatementGenerator.generateScript("facts", "computed_columns", seed, NESTED_STATEMENT_COUNT));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void generatedNestedQueriesMatchPostgres(long seed) throws Exception {
        compareVariants(StatementGenerator.generateScript("orders", "nested_queries", seed, NESTED_STATEMENT_COUNT));
    }

    /** Filters that an optimizer pushes into a scan act only on files, and some only on those with several row groups. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void generatedStatementsOnLargeTablesMatchPostgres(long seed) throws Exception {
        List<String> lines =
                StatementGenerator.generateScript("large_tables", "large_tables", seed, LARGE_TABLE_STATEMENT_COUNT);
        compareVariants(lines, Variant::usesFiles);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void everyCombinationOfMergeClausesMatchesPostgres(String constraint) throws Exception {
        compareVariants(MergeScript.generateLines(constraint));
    }

    @Test
    void typesOfExpressionsMatchPostgres() throws Exception {
        assertThat(comparison.findDifferences(ExpressionTypes.createSteps(), Variant.TAIL_LOCAL))
                .isEmpty();
    }

    @Test
    void jdbcMetadataMatchesPostgres() throws IOException, SQLException {
        List<Step> steps = new ArrayList<>(Script.parseSteps(
                List.of(
                        "CREATE TABLE t (a int, b text DEFAULT 'x', c numeric(8,2), d varchar(5)[], e timestamptz NOT NULL, PRIMARY KEY (c, a))",
                        "CREATE VIEW v AS SELECT a, c, c * 2 AS doubled FROM t",
                        "CREATE INDEX ON t (e DESC, b)",
                        "COMMENT ON TABLE t IS 'table comment'",
                        "COMMENT ON COLUMN v.c IS 'column comment'"),
                Variant.TAIL_LOCAL));
        steps.addAll(List.of(
                new Step(
                        "getSchemas",
                        connection -> Probes.readRows(connection.getMetaData().getSchemas(), true)),
                new Step(
                        "getTables",
                        connection ->
                                Probes.readRows(connection.getMetaData().getTables(null, "public", "%", null), true)),
                new Step(
                        "getColumns",
                        connection ->
                                Probes.readRows(connection.getMetaData().getColumns(null, "public", "%", "%"), true)),
                new Step(
                        "getPrimaryKeys",
                        connection ->
                                Probes.readRows(connection.getMetaData().getPrimaryKeys(null, "public", "t"), true)),
                // The last four columns include statistics.
                new Step(
                        "getIndexInfo",
                        connection -> Probes.readRows(
                                        connection.getMetaData().getIndexInfo(null, "public", "t", false, true), true)
                                .stream()
                                .map(row -> row.replaceFirst("( \\| [^|]*){4}$", ""))
                                .toList()),
                new Step(
                        "getImportedKeys",
                        connection ->
                                Probes.readRows(connection.getMetaData().getImportedKeys(null, "public", "t"), true)),
                new Step(
                        "getBestRowIdentifier",
                        connection -> Probes.readRows(
                                connection.getMetaData().getBestRowIdentifier(null, "public", "t", 0, false), true))));
        assertThat(comparison.findDifferences(steps, Variant.TAIL_LOCAL)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"TAIL_LOCAL", "TAIL_GENERAL"})
    void fieldsOfViolationsMatchPostgres(Variant variant) throws IOException, SQLException {
        List<Step> steps = new ArrayList<>(Script.parseSteps(
                List.of(
                        "CREATE DOMAIN quantity AS int CONSTRAINT is_positive CHECK (VALUE > 0)",
                        "CREATE DOMAIN digit AS quantity NOT NULL CHECK (VALUE < 10)",
                        "CREATE TABLE parcels (id int CONSTRAINT is_small CHECK (id < 5), pieces quantity, size digit) PARTITION BY RANGE (id)",
                        "CREATE TABLE first_parcels PARTITION OF parcels FOR VALUES FROM (0) TO (9)",
                        "CREATE TABLE stops (id int CONSTRAINT is_small CHECK (id < 5))",
                        "INSERT INTO parcels VALUES (1, 1, 1)"),
                variant));
        for (String sql : List.of(
                "INSERT INTO parcels VALUES (2, 0, 1)",
                "UPDATE parcels SET size = size - 1",
                "UPDATE parcels SET size = 10",
                "UPDATE parcels SET size = NULL",
                "SELECT (id - 1)::quantity FROM parcels",
                "INSERT INTO parcels VALUES (-1, 1, 1)",
                "INSERT INTO stops SELECT generate_series(1, 9)")) {
            steps.add(new Step(sql, connection -> {
                ServerErrorMessage error = catchThrowableOfType(
                                PSQLException.class, () -> TestCluster.executeSql(connection, sql))
                        .getServerErrorMessage();
                return List.of(Arrays.asList(
                                error.getSQLState(),
                                error.getSchema(),
                                error.getTable(),
                                error.getDatatype(),
                                error.getConstraint())
                        .toString());
            }));
        }
        assertThat(comparison.findDifferences(steps, variant)).isEmpty();
    }

    @Test
    void psqlDescribesObjects() {
        String output = cluster.runPsql(NODE, """
                CREATE TABLE described (id bigint PRIMARY KEY, label varchar(8) DEFAULT 'none');
                CREATE INDEX ON described (label DESC);
                \\l wharf
                \\dn
                \\du
                \\dt
                \\pset tuples_only off
                \\d described
                """);
        assertThat(output)
                .contains(
                        "wharf|admin|UTF8|",
                        "public|admin\n",
                        "admin|Superuser",
                        "public|described|table|admin",
                        "id|bigint||not null|",
                        "label|character varying(8)|||'none'::character varying",
                        "\"described_pkey\" PRIMARY KEY, btree (id)",
                        "\"described_label_idx\" btree (label DESC)");
    }

    @Test
    void regclassFromSubqueryPrintsAsName() {
        String output = cluster.runPsql(NODE, """
                CREATE TABLE identified (id int);
                SELECT r, (SELECT 23::regtype) FROM (SELECT DISTINCT oid::regclass AS r FROM pg_class WHERE relname = 'identified') s;
                """);
        assertThat(output).contains("identified|integer");
    }

    /** Runs, in parallel, the variants that make a difference to the script. */
    private static void compareVariants(List<String> lines) throws InterruptedException, ExecutionException {
        boolean writesFiles = lines.stream().anyMatch(line -> line.contains(Script.BULK_ROWS));
        compareVariants(lines, variant -> writesFiles || !variant.usesFiles());
    }

    private static void compareVariants(List<String> lines, Predicate<Variant> isSelected)
            throws InterruptedException, ExecutionException {
        Map<Variant, Future<List<String>>> runs = new LinkedHashMap<>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Variant variant : Variant.values()) {
                if (isSelected.test(variant)) {
                    runs.put(
                            variant,
                            threads.submit(
                                    () -> comparison.findDifferences(Script.parseSteps(lines, variant), variant)));
                }
            }
        }
        List<String> differences = new ArrayList<>();
        for (Map.Entry<Variant, Future<List<String>>> run : runs.entrySet()) {
            run.getValue().get().forEach(difference -> differences.add(run.getKey() + ": " + difference + "\n"));
        }
        assertThat(differences).isEmpty();
    }
}
