package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.bench.harness.PostgresServer;
import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** pg_dump, pg_restore and psql move a database between PostgreSQL and Wharf. */
class DumpTest {
    private static final Path SCRIPT_DIRECTORY = Path.of("src", "test", "resources", "dump");
    private static final AtomicInteger NEXT_DATABASE_NUMBER = new AtomicInteger();

    @TempDir
    static Path directory;

    private static TestCluster cluster;
    private static PostgresServer postgres;
    private static Target postgresSource;
    private static Target wharfSource;
    private static String expectedDescription;

    /** A database of the server that {@code environment} names. */
    private record Target(Map<String, String> environment, String databaseName) {
        @CanIgnoreReturnValue
        String runClient(String programName, String... arguments) {
            List<String> command =
                    new ArrayList<>(List.of(Programs.getPostgresProgram(programName), "--dbname=" + databaseName));
            command.addAll(List.of(arguments));
            Programs.Result result = Programs.runProgram(command, environment, "");
            assertThat(result.errors()).isEmpty();
            return result.getCheckedOutput();
        }

        @CanIgnoreReturnValue
        String runScript(Path file) {
            return runClient("psql", "-XAq", "--set=ON_ERROR_STOP=1", "--file=" + file);
        }

        String describeDatabase() {
            return runScript(SCRIPT_DIRECTORY.resolve("describe.sql"));
        }

        Target createDatabase() {
            String name = "dump_" + NEXT_DATABASE_NUMBER.incrementAndGet();
            runClient("psql", "-Xc", "CREATE DATABASE " + name);
            return new Target(environment, name);
        }
    }

    @BeforeAll
    static void createSources() throws IOException, SQLException {
        cluster = TestCluster.start(directory, "ingest", "etl");
        postgres = PostgresServer.start(
                Path.of(Programs.getPostgresProgram("")), Map.of("timezone", "UTC", "fsync", "off"));
        String roleSql = "CREATE ROLE dump_owner; CREATE ROLE \"dump reader\"";
        cluster.executeSql("etl-0", roleSql);
        try (Connection connection = postgres.connect("postgres")) {
            TestCluster.executeSql(
                    connection, roleSql + "; CREATE USER admin SUPERUSER PASSWORD '" + postgres.getPassword() + "'");
        }
        postgresSource = new Target(
                        Map.of(
                                "PGHOST",
                                "127.0.0.1",
                                "PGPORT",
                                Integer.toString(postgres.getPort()),
                                "PGUSER",
                                "admin",
                                "PGPASSWORD",
                                postgres.getPassword()),
                        "postgres")
                .createDatabase();
        wharfSource = new Target(cluster.createClientEnvironment("etl-0"), "postgres").createDatabase();
        postgresSource.runScript(SCRIPT_DIRECTORY.resolve("schema.sql"));
        wharfSource.runScript(SCRIPT_DIRECTORY.resolve("schema.sql"));
        expectedDescription = postgresSource.describeDatabase();
    }

    @AfterAll
    static void stopServers() throws IOException {
        postgres.close();
        cluster.close();
    }

    @Test
    void databaseReturnsFromWharfUnchanged() {
        Target wharf = copyDatabase(postgresSource, wharfSource, "directory", "--jobs=3");
        Target returned = copyDatabase(wharf, postgresSource, "plain", "");

        // Wharf has no role pg_database_owner.
        returned.runClient("psql", "-Xc", "ALTER SCHEMA public OWNER TO pg_database_owner");
        assertThat(returned.runClient("pg_dump", "--restrict-key=key"))
                .isEqualTo(postgresSource.runClient("pg_dump", "--restrict-key=key"));
        assertThat(wharf.describeDatabase()).isEqualTo(expectedDescription);
    }

    @ParameterizedTest
    @CsvSource({"plain, ''", "custom, --single-transaction", "directory, --jobs=3"})
    void dumpOfWharfRestoresIntoBothServers(String format, String restoreOption) {
        for (Target server : List.of(postgresSource, wharfSource)) {
            assertThat(copyDatabase(wharfSource, server, format, restoreOption).describeDatabase())
                    .isEqualTo(expectedDescription);
        }
    }

    @Test
    void partitionedTableReturnsFromWharfUnchanged() {
        Target source = postgresSource.createDatabase();
        source.runClient("psql", "-Xc", """
    CREATE TABLE sites (id int PRIMARY KEY);
    CREATE TABLE visits (id bigserial, day date, site_id int REFERENCES sites, code text CHECK (code <> ''),
        PRIMARY KEY (id, day), UNIQUE (code, day)) PARTITION BY RANGE (day);
    CREATE TABLE visits_2024 PARTITION OF visits FOR VALUES FROM ('2024-01-01') TO ('2025-01-01');
    CREATE TABLE other_visits PARTITION OF visits DEFAULT;
    CREATE INDEX ON visits (site_id);
    GRANT SELECT ON visits_2024 TO dump_owner;
    INSERT INTO visits (day) VALUES ('2024-05-01'), ('2023-05-01')""");
        Target wharf =
                copyDatabase(copyDatabase(source, wharfSource, "directory", "--jobs=3"), wharfSource, "plain", "");
        Target returned = copyDatabase(wharf, postgresSource, "plain", "");
        returned.runClient("psql", "-Xc", "ALTER SCHEMA public OWNER TO pg_database_owner");
        assertThat(returned.runClient("pg_dump", "--restrict-key=key").lines().toList())
                .containsExactlyElementsOf(source.runClient("pg_dump", "--restrict-key=key")
                        .lines()
                        .toList());
    }

    @Test
    void partitionsOfATableWithASerialColumnAreAttached() {
        assertRestoredAnswer("""
    CREATE TABLE visits (id serial, site int) PARTITION BY LIST (site);
    CREATE TABLE all_visits PARTITION OF visits DEFAULT;
    INSERT INTO visits (site) VALUES (7)""", "INSERT INTO visits (site) VALUES (8); SELECT count(DISTINCT id) FROM visits", "2");
    }

    @Test
    void functionWithAStandardBodyKeepsItsSearchPath() {
        assertRestoredAnswer("""
    CREATE SCHEMA "East, West";
    CREATE TABLE "East, West".rates AS SELECT 1 AS rate;
    CREATE TABLE public.rates AS SELECT 2 AS rate;
    SET search_path = "East, West", public;
    CREATE FUNCTION public.read_rate() RETURNS int STABLE RETURN (SELECT rate FROM rates);
    CREATE FUNCTION public.read_public_rate() RETURNS int LANGUAGE sql SET search_path = '' AS 'TABLE public.rates'""", "SELECT read_rate(), read_public_rate()", "1|2");
    }

    @Test
    void viewRestoresBeforeTheTablesOfItsFunctions() {
        assertRestoredAnswer("""
    CREATE TABLE rates AS SELECT 3 AS rate;
    CREATE FUNCTION read_rate() RETURNS int STABLE RETURN (SELECT rate FROM rates);
    CREATE FUNCTION list_rates() RETURNS TABLE (rate int) LANGUAGE sql STABLE AS 'TABLE public.rates';
    CREATE VIEW all_rates AS SELECT * FROM list_rates();
    CREATE MATERIALIZED VIEW cached_rates AS SELECT rate, read_rate() FROM all_rates""", "TABLE cached_rates", "3|3");
    }

    @Test
    void callsKeepTheirOverloadsAndDefaultNames() {
        assertRestoredAnswer("""
                CREATE FUNCTION fee(amount numeric) RETURNS numeric IMMUTABLE RETURN amount / 2;
                CREATE FUNCTION list_ids() RETURNS TABLE (id int) LANGUAGE sql AS 'SELECT 1';
                CREATE TYPE mood AS ENUM ('sad');
                CREATE TABLE charges (amount int, charged numeric(8, 2) GENERATED ALWAYS AS (fee(amount)) STORED);
                INSERT INTO charges VALUES (5);
                CREATE VIEW totals AS SELECT fee(amount => fee(public.charges.amount)::int)::float8, list_ids.id, 'sad'::mood FROM public.charges, list_ids();
                CREATE FUNCTION fee(amount int) RETURNS numeric IMMUTABLE RETURN amount / 2;
                ALTER FUNCTION list_ids RENAME TO select_ids;
                ALTER TYPE mood RENAME TO feeling;
                CREATE POLICY positive ON charges USING (public.charges.amount > 0);
                CREATE SCHEMA moved;
                ALTER TABLE charges SET SCHEMA moved""", "SELECT charged, fee, id, mood FROM moved.charges, totals", "2.50|1.5|1|sad");
    }

    @Test
    void domainsKeepTheirSequencesAndFunctions() {
        assertRestoredAnswer("""
                CREATE SEQUENCE numbers;
                CREATE DOMAIN number AS bigint DEFAULT nextval('numbers');
                CREATE FUNCTION normalize_code(code text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT btrim(code)';
                CREATE FUNCTION is_valid(code text) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT length(public.normalize_code(code)) > 0';
                CREATE DOMAIN code AS text CHECK (is_valid(VALUE));
                CREATE TABLE items (id number, code code)""", "INSERT INTO items (code) VALUES ('a') RETURNING id", "1");
    }

    @Test
    void partitionsKeepTheirSerialDefaultsAndConstraints() {
        assertRestoredAnswer("""
                CREATE TABLE shipment_status_events (
                    id serial, tracking_code text, event_type text, created_on date, UNIQUE (tracking_code, event_type, created_on)) PARTITION BY RANGE (created_on);
                CREATE TABLE shipment_status_events_2024_01 PARTITION OF shipment_status_events FOR VALUES FROM ('2024-01-01') TO ('2024-02-01');
                CREATE TABLE shipment_status_events_2024_02 PARTITION OF shipment_status_events FOR VALUES FROM ('2024-02-01') TO ('2024-03-01')""", """
                INSERT INTO shipment_status_events_2024_02 VALUES (DEFAULT, 'a', 'sent', '2024-02-02'), (DEFAULT, 'a', 'sent', '2024-02-02') ON CONFLICT DO NOTHING;
                SELECT count(id) FROM shipment_status_events""", "1");
    }

    @Test
    void insertPrivilegeStillCoversASerialColumn() {
        assertRestoredAnswer(
                "CREATE TABLE notes (id serial, note text); GRANT INSERT ON notes TO dump_owner",
                "SET ROLE dump_owner; INSERT INTO notes (note) VALUES ('a'); RESET ROLE; SELECT id FROM notes",
                "1");
    }

    @Test
    void policiesIgnoreTemporaryTablesAndLaterColumns() {
        assertRestoredAnswer(
                """
                CREATE TABLE members AS SELECT 1 AS tenant_id;
                CREATE FUNCTION is_member(tenant int) RETURNS bool STABLE RETURN EXISTS (SELECT FROM members WHERE tenant_id = tenant);
                CREATE FUNCTION read_with_path() RETURNS int LANGUAGE sql STABLE SET search_path = public, pg_temp AS 'SELECT tenant_id FROM members';
                CREATE FUNCTION read_without_path() RETURNS int LANGUAGE sql STABLE AS 'SELECT tenant_id FROM members';
                CREATE TABLE orders AS SELECT generate_series(1, 2) AS tenant_id;
                ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON orders USING (is_member(tenant_id) OR tenant_id IN (read_with_path(), read_without_path()));
                GRANT SELECT ON orders, members TO dump_owner;
                ALTER TABLE members ADD tenant int DEFAULT 1""", "SET ROLE dump_owner; CREATE TEMPORARY TABLE members AS SELECT 2 AS tenant_id; TABLE orders", "1");
    }

    @Test
    void viewsAndIndirectCallsIgnoreTemporaryTables() {
        assertRestoredAnswer("""
                CREATE TABLE members AS SELECT 1 AS tenant_id;
                CREATE TABLE orders AS SELECT generate_series(1, 2) AS tenant_id;
                CREATE FUNCTION read_for_view() RETURNS int LANGUAGE sql STABLE AS 'SELECT tenant_id FROM members';
                CREATE FUNCTION read_for_caller() RETURNS int LANGUAGE sql STABLE AS 'SELECT tenant_id FROM members';
                CREATE FUNCTION call_reader() RETURNS int LANGUAGE sql STABLE AS 'SELECT public.read_for_caller()';
                CREATE FUNCTION read_for_return() RETURNS int LANGUAGE sql STABLE AS 'SELECT tenant_id FROM members';
                CREATE FUNCTION return_tenant() RETURNS int STABLE RETURN read_for_return();
                CREATE FUNCTION read_directly() RETURNS int LANGUAGE sql STABLE AS 'SELECT tenant_id FROM members';
                CREATE VIEW own_tenants AS SELECT read_for_view() AS id UNION SELECT call_reader();
                ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON orders USING (tenant_id IN (TABLE own_tenants));
                GRANT SELECT ON orders, members, own_tenants TO dump_owner""", """
                SET ROLE dump_owner; CREATE TEMPORARY TABLE members AS SELECT 2 AS tenant_id;
                SELECT tenant_id, return_tenant(), read_directly() FROM orders""", "1|1|2");
    }

    @Test
    void storedExpressionsKeepTheSearchPathsOfTheirFunctions() {
        assertRestoredAnswer(
                """
                CREATE SCHEMA tariff; SET search_path = tariff, public;
                CREATE FUNCTION tariff.price(x int) RETURNS int IMMUTABLE RETURN x * 2;
                CREATE FUNCTION public.price(x int) RETURNS int IMMUTABLE RETURN x * 3;
                CREATE SEQUENCE tariff.numbers START 70; CREATE SEQUENCE public.numbers;
                CREATE FUNCTION public.compute_total(x int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT price(x)';
                CREATE FUNCTION public.take_number() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('numbers')$$;
                CREATE TABLE public.charges (amount int, total int GENERATED ALWAYS AS (compute_total(amount)) STORED, number int DEFAULT take_number());
                INSERT INTO public.charges (amount, number) VALUES (5, 0)""", "INSERT INTO charges (amount) VALUES (1); SELECT sum(total), max(number) FROM charges", "12|70");
    }

    @Test
    void directCallKeepsTheCallersSearchPathInWharf() {
        assertDirectCallUsesCallerPath(wharfSource);
    }

    @Test
    @KnownIssue(failurePattern = "rows of the direct call and of the view")
    void directCallKeepsTheCallersSearchPathInPostgres() {
        assertDirectCallUsesCallerPath(postgresSource);
    }

    private static void assertDirectCallUsesCallerPath(Target server) {
        Target source = wharfSource.createDatabase();
        source.runClient("psql", "-Xc", """
                CREATE TABLE orders AS SELECT 1 AS id; CREATE SCHEMA tenant; CREATE TABLE tenant.orders AS VALUES (7), (8);
                CREATE FUNCTION count_orders() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM orders';
                CREATE FUNCTION count_public() RETURNS bigint LANGUAGE sql STABLE SET search_path = public AS 'SELECT count(*) FROM orders';
                CREATE VIEW summary AS SELECT count_orders() AS total, count_public() AS public_total""");
        Target copy = copyDatabase(copyDatabase(source, wharfSource, "plain", ""), server, "plain", "");
        assertThat(copy.runClient(
                        "psql",
                        "-XAtqc",
                        "SET search_path = tenant, public; SELECT count_orders(), total, count_public() FROM summary"))
                .as("rows of the direct call and of the view")
                .isEqualTo("2|1|1\n");
    }

    @Test
    void objectLiteralsKeepTheirObjects() {
        assertRestoredAnswer(
                """
                CREATE SCHEMA z; SET search_path = z; CREATE TYPE mood AS ENUM ('a', 'b'); CREATE TABLE facts (id int);
                CREATE VIEW public.labels AS SELECT count(*) FROM pg_enum WHERE enumtypid = 'mood'::regtype;
                CREATE FUNCTION public.name_objects() RETURNS text RETURN 'mood[]'::regtype::text || 'facts'::regclass::text;
                CREATE TABLE public.kinds (kind text DEFAULT CAST('mood' AS regtype)::text);
                ALTER TYPE mood RENAME TO "it's"; ALTER TABLE facts RENAME TO events""",
                "INSERT INTO kinds DEFAULT VALUES; SET search_path = z, public; SELECT count, name_objects() LIKE '%it''s_[]%events', kind FROM labels, kinds",
                "2|t|z.\"it's\"");
    }

    @Test
    void wholeRowOfAGroupedViewHasAddedColumns() {
        assertRestoredAnswer(
                """
                CREATE TABLE items (id int PRIMARY KEY, weight int); INSERT INTO items VALUES (1, 2);
                CREATE VIEW grouped AS SELECT items.id, to_jsonb(items) AS item, count(*) FROM items GROUP BY items.id;
                CREATE VIEW starred AS SELECT i.*, to_jsonb(i) AS item FROM items i GROUP BY id;
                ALTER TABLE items ADD size int DEFAULT 3""", "SELECT grouped.item ->> 'size', starred.item ->> 'size' FROM grouped, starred", "3|3");
    }

    @Test
    void wholeRowBesideAStarHasTheCurrentColumns() {
        assertRestoredAnswer("""
                CREATE TABLE items (id int, weight int); INSERT INTO items VALUES (1, 2);
                CREATE VIEW starred AS SELECT *, to_jsonb(items) AS item FROM items;
                ALTER TABLE items ADD size int DEFAULT 3; ALTER TABLE items RENAME weight TO mass""", "SELECT weight, item ->> 'mass', item ->> 'size' FROM starred", "2|2|3");
    }

    @Test
    void regclassLiteralOfADefaultFollowsItsTable() {
        assertRestoredAnswer(
                """
                CREATE TABLE facts (id int); CREATE TABLE changes (table_oid bigint DEFAULT 'facts'::regclass::bigint);
                ALTER TABLE facts RENAME TO events""", "INSERT INTO changes DEFAULT VALUES RETURNING table_oid::oid::regclass::text", "events");
    }

    @Test
    void regclassLiteralOfAParameterDefaultIsRestoredAfterItsTable() {
        assertRestoredAnswer("""
                CREATE TABLE facts (id int);
                CREATE FUNCTION get_oid(table_oid bigint DEFAULT 'facts'::regclass::bigint) RETURNS bigint RETURN table_oid""", "SELECT get_oid()::oid::regclass::text", "facts");
    }

    @Test
    @KnownIssue(failurePattern = "dependency loop")
    void domainCheckNamesATableOfThatDomain() {
        assertRestoredAnswer("""
                CREATE TABLE facts AS SELECT 1 AS id; CREATE DOMAIN other_oid AS bigint CHECK (VALUE <> 'facts'::regclass::bigint);
                ALTER TABLE facts ADD table_oid other_oid""", "SELECT id FROM facts", "1");
    }

    @Test
    @KnownIssue(failurePattern = "function .*get_rate.* does not exist")
    void generatedColumnIsRestoredAfterTheHelperOfItsFunction() {
        assertRestoredAnswer("""
                CREATE FUNCTION get_rate(a int) RETURNS int IMMUTABLE RETURN 2;
                CREATE FUNCTION compute_price(a int) RETURNS int IMMUTABLE LANGUAGE sql SET search_path = public AS 'SELECT get_rate(a)';
                CREATE TABLE items (id int, price int GENERATED ALWAYS AS (compute_price(id)) STORED); INSERT INTO items VALUES (1);
                CREATE FUNCTION count_items() RETURNS bigint RETURN (SELECT count(*) FROM items)""", "TABLE items", "1|2");
    }

    @Test
    void parameterDefaultIsRestoredAfterItsTable() {
        assertRestoredAnswer(
                "CREATE TABLE items (id int); CREATE FUNCTION get_oid(target oid DEFAULT 'items'::regclass) RETURNS oid RETURN target",
                "SELECT get_oid() = 'items'::regclass",
                "t");
    }

    @Test
    void viewDistinguishesTablesOfOneNameAfterAMove() {
        assertRestoredAnswer("""
                CREATE SCHEMA moved; CREATE SCHEMA sibling;
                CREATE TABLE prices AS SELECT 3 AS net; CREATE TABLE sibling.prices AS SELECT 5 AS net;
                CREATE TABLE costs AS SELECT 7 AS cost; CREATE TABLE sibling.costs AS SELECT 9 AS fee;
                CREATE VIEW qualified AS SELECT public.prices.net * 2 AS doubled, sibling.prices.* FROM prices, sibling.prices;
                CREATE VIEW unqualified AS SELECT * FROM costs, sibling.costs;
                ALTER TABLE prices SET SCHEMA moved; ALTER TABLE sibling.costs RENAME TO fees""", "SELECT * FROM qualified, unqualified", "6|5|7|9");
    }

    @Test
    void viewKeepsItsCorrelationAfterSetSchema() {
        assertRestoredAnswer("""
                CREATE SCHEMA moved; CREATE SCHEMA sibling;
                CREATE TABLE prices AS SELECT 3 AS net; CREATE TABLE sibling.prices AS SELECT 5 AS net;
                CREATE VIEW higher AS SELECT prices.net,
                    (SELECT max(sibling.prices.net) FROM sibling.prices WHERE sibling.prices.net > public.prices.net) AS maximum FROM prices;
                ALTER TABLE prices SET SCHEMA moved""", "SELECT coalesce(maximum::text, 'lost correlation') FROM higher", "5");
    }

    @Test
    void virtualColumnFollowsAConcurrentlyReplacedFunction() throws SQLException {
        Target target = wharfSource.createDatabase();
        target.runClient(
                "psql",
                "-Xc",
                "CREATE FUNCTION add_offset(int) RETURNS int IMMUTABLE RETURN $1; CREATE TABLE items AS SELECT 1 AS id");
        Map<String, String> environment = target.environment();
        String url = "jdbc:postgresql://%s:%s/%s"
                .formatted(environment.get("PGHOST"), environment.get("PGPORT"), target.databaseName());
        try (Connection connection =
                DriverManager.getConnection(url, environment.get("PGUSER"), environment.get("PGPASSWORD"))) {
            connection.setAutoCommit(false);
            String replacementSql = "CREATE OR REPLACE FUNCTION add_offset(int) RETURNS int IMMUTABLE RETURN $1 + 10";
            TestCluster.executeSql(connection, replacementSql);
            target.runClient(
                    "psql", "-Xc", "ALTER TABLE items ADD total int GENERATED ALWAYS AS (add_offset(id)) VIRTUAL");
            assertThatThrownBy(connection::commit).hasFieldOrPropertyWithValue("SQLState", "40001");
            TestCluster.executeSql(connection, replacementSql);
            connection.commit();
        }
        assertThat(target.runClient("psql", "-XAtc", "SELECT total, add_offset(id) FROM items"))
                .as("virtual column and direct call")
                .isEqualTo("11|11\n");
    }

    @Test
    void grantedViewThatRemovesRowsRemainsASecurityBarrier() {
        assertRestoredAnswer("""
                CREATE TABLE notes AS VALUES (1, '7'), (2, 'secret');
                CREATE VIEW ungranted AS SELECT * FROM notes WHERE md5(md5(md5(column1::text))) = md5(md5(md5('1')));
                CREATE VIEW granted AS SELECT * FROM ungranted;
                CREATE VIEW granted_column AS SELECT * FROM notes WHERE column1 = 1;
                CREATE VIEW all_notes AS SELECT column1 FROM notes;
                GRANT SELECT ON granted, all_notes TO dump_owner; GRANT SELECT (column2) ON granted_column TO dump_owner""", """
                SET ROLE dump_owner;
                SELECT column1, (SELECT string_agg(relname, ',' ORDER BY relname) FROM pg_class
                    WHERE relnamespace = 'public'::regnamespace AND reloptions IS NOT NULL)
                FROM granted WHERE column2::int = 7""", "1|granted,granted_column");
    }

    @Test
    void copiesOfASerialColumnDoNotDependOnTheirSource() {
        assertRestoredAnswer("""
                CREATE TABLE orders (id serial PRIMARY KEY, x int); INSERT INTO orders (x) SELECT generate_series(1, 50);
                CREATE TABLE returns (LIKE orders INCLUDING ALL); INSERT INTO returns (x) VALUES (1);
                CREATE TABLE archive CLONE orders; GRANT INSERT ON returns TO dump_owner""", """
                TRUNCATE orders RESTART IDENTITY; INSERT INTO archive (x) SELECT generate_series(1, 50); DROP TABLE orders;
                SET ROLE dump_owner; INSERT INTO returns (x) SELECT generate_series(1, 50); RESET ROLE;
                SELECT count(DISTINCT id), (SELECT count(DISTINCT id) FROM returns) FROM archive""", "100|51");
    }

    @Test
    void widenedCloneContinuesBeyondTheTypeOfItsSource() {
        assertRestoredAnswer("""
                CREATE TABLE events (id serial PRIMARY KEY); SELECT setval('events_id_seq', 2147483000);
                CREATE TABLE wide_events CLONE events; ALTER TABLE wide_events ALTER id TYPE bigint;
                INSERT INTO wide_events SELECT FROM generate_series(1, 2000)""", "INSERT INTO wide_events DEFAULT VALUES RETURNING id > 2147485000", "t");
    }

    @Test
    void copyWithADefaultOnTheSequenceOfItsSourceStillSharesItsValues() {
        assertRestoredAnswer("""
                CREATE TABLE orders (id serial); CREATE TABLE archive CLONE orders;
                ALTER TABLE archive ALTER id SET DEFAULT nextval('orders_id_seq')""", """
                INSERT INTO orders DEFAULT VALUES; INSERT INTO archive DEFAULT VALUES;
                SELECT orders.id <> archive.id FROM orders, archive""", "t");
    }

    @ParameterizedTest
    @CsvSource({"serial", "int GENERATED ALWAYS AS IDENTITY"})
    @KnownIssue(failurePattern = "repeated ids")
    void cloneStillSharesTheValuesOfItsSource(String typeSql) {
        assertRestoredAnswer(
                "CREATE TABLE orders (id %s); CREATE TABLE archive CLONE orders".formatted(typeSql), """
                INSERT INTO orders DEFAULT VALUES; INSERT INTO archive DEFAULT VALUES;
                SELECT CASE WHEN orders.id = archive.id THEN 'repeated ids' ELSE 'distinct' END FROM orders, archive""", "distinct");
    }

    @Test
    @KnownIssue(failurePattern = "repeated ids")
    void likeCopyStillSharesTheValuesOfItsSource() {
        assertRestoredAnswer(
                "CREATE TABLE orders (id serial); CREATE TABLE archive (LIKE orders INCLUDING DEFAULTS)",
                """
                INSERT INTO orders DEFAULT VALUES; INSERT INTO archive DEFAULT VALUES;
                SELECT CASE WHEN orders.id = archive.id THEN 'repeated ids' ELSE 'distinct' END FROM orders, archive""",
                "distinct");
    }

    @Test
    void pastCloneOfARestoredTableContinuesAfterASetvalOfItsSource() {
        assertCloneOfARestoredTableContinues(
                "TRUNCATE tickets; SELECT setval('tickets_id_seq', 1); CREATE TABLE old_tickets CLONE tickets FOR VERSION AS OF :version");
    }

    @Test
    @KnownIssue(failurePattern = "old_tickets_pkey")
    void cloneOfARestoredTableContinuesAfterAResetOfItsSource() {
        assertCloneOfARestoredTableContinues(
                "CREATE TABLE old_tickets CLONE tickets; TRUNCATE tickets RESTART IDENTITY");
    }

    private void assertCloneOfARestoredTableContinues(String cloneSql) {
        Target source = wharfSource.createDatabase();
        source.runClient(
                "psql",
                "-Xc",
                "CREATE TABLE tickets (id serial PRIMARY KEY); INSERT INTO tickets SELECT FROM generate_series(1, 10)");
        Target copy = copyDatabase(source, wharfSource, "plain", "");
        String version = copy.runClient("psql", "-XAtc", "SELECT current_version FROM wharf_history")
                .strip();
        copy.runClient("psql", "-Xc", cloneSql.replace(":version", version));

        assertThat(copy.runClient("psql", "-XAtqc", "INSERT INTO old_tickets DEFAULT VALUES RETURNING id > 10"))
                .isEqualTo("t\n");
    }

    @ParameterizedTest
    @CsvSource({"--if-exists", "--exit-on-error"})
    void cleanRestoreReplacesCopiesOfASerialColumn(String restoreOption) {
        Target wharf = wharfSource.createDatabase();
        wharf.runClient("psql", "-Xc", """
                CREATE TABLE orders (id serial PRIMARY KEY, x int); INSERT INTO orders (x) VALUES (1);
                CREATE TABLE returns (LIKE orders INCLUDING ALL); CREATE TABLE archive CLONE returns;
                CREATE TABLE notes (id int DEFAULT nextval('returns_id_seq'))""");
        String file = directory.resolve(wharf.databaseName + ".clean").toString();
        wharf.runClient("pg_dump", "--format=custom", "--file=" + file);

        wharf.runClient("pg_restore", "--clean", restoreOption, "--single-transaction", file);

        assertThat(wharf.runClient("psql", "-XAtqc", """
                INSERT INTO orders (x) VALUES (2); INSERT INTO returns (x) VALUES (3); INSERT INTO archive (x) VALUES (4);
                SELECT count(*) FILTER (WHERE id > 1), count(*) FROM (TABLE orders UNION ALL TABLE returns UNION ALL TABLE archive) AS all_rows""")).isEqualTo("3|4\n");
    }

    @ParameterizedTest
    @CsvSource({"returns, returns", "archive, archive", "returns, archive", "orders, archive"})
    void dumpOfSomeCopiesOfASerialColumnHasTheirGenerator(String firstName, String secondName) {
        Target source = wharfSource.createDatabase();
        source.runClient("psql", "-Xc", """
                CREATE TABLE orders (id serial PRIMARY KEY, x int); INSERT INTO orders (x) VALUES (0);
                CREATE TABLE returns (LIKE orders INCLUDING ALL); CREATE TABLE archive CLONE orders;
                INSERT INTO returns (x) VALUES (0)""");
        Path file = directory.resolve(source.databaseName + ".partial");
        source.runClient("pg_dump", "--table=" + firstName, "--table=" + secondName, "--file=" + file);

        for (Target server : List.of(wharfSource, postgresSource)) {
            Target copy = server.createDatabase();
            copy.runScript(file);
            assertThat(copy.runClient("psql", "-XAtqc", """
                    INSERT INTO %1$s (x) VALUES (1); INSERT INTO %2$s (x) VALUES (1);
                    SELECT count(*) FROM (SELECT '%1$s', * FROM %1$s UNION SELECT '%2$s', * FROM %2$s) AS all_rows WHERE x = 1 AND id > 2""".formatted(firstName, secondName)))
                    .isEqualTo("2\n");
        }
    }

    @Test
    void cleanRestoreReplacesAPartitionThatOwnsASequence() {
        Target source = postgresSource.createDatabase();
        source.runClient("psql", "-Xc", """
                CREATE TABLE old_visits (id serial); INSERT INTO old_visits DEFAULT VALUES;
                CREATE TABLE visits (LIKE old_visits INCLUDING DEFAULTS) PARTITION BY RANGE (id);
                ALTER TABLE visits ATTACH PARTITION old_visits FOR VALUES FROM (1) TO (100)""");
        String file = directory.resolve(source.databaseName + ".clean").toString();
        source.runClient("pg_dump", "--format=custom", "--file=" + file);
        Target copy = wharfSource.createDatabase();
        copy.runClient("pg_restore", file);

        copy.runClient("pg_restore", "--clean", "--if-exists", "--single-transaction", file);

        assertThat(copy.runClient(
                        "psql",
                        "-XAtqc",
                        "INSERT INTO visits DEFAULT VALUES; SELECT count(DISTINCT id), count(*) FROM visits"))
                .isEqualTo("2|2\n");
    }

    @Test
    void returnBodyCallsARenamedFunction() {
        assertRestoredAnswer("""
                CREATE FUNCTION old_name(x int) RETURNS int RETURN x + 1;
                CREATE FUNCTION call_directly() RETURNS int RETURN old_name(1);
                CREATE FUNCTION call_in_subquery(x int) RETURNS int RETURN (SELECT old_name FROM (SELECT old_name(x)) AS result);
                ALTER FUNCTION old_name RENAME TO new_name""", "SELECT call_directly(), call_in_subquery(2)", "2|3");
    }

    @Test
    void functionThatGroupsByAPrimaryKeyFollowsThatKey() {
        assertRestoredAnswer("""
                CREATE TABLE items (id int PRIMARY KEY, weight int); INSERT INTO items VALUES (1, 2);
                CREATE FUNCTION list_weights(minimum int) RETURNS SETOF int LANGUAGE sql STABLE
                    BEGIN ATOMIC SELECT weight FROM items WHERE id >= minimum GROUP BY id; END;
                CREATE FUNCTION read_weight() RETURNS int LANGUAGE sql STABLE AS 'SELECT weight FROM public.items GROUP BY id';
                CREATE FUNCTION sum_weights() RETURNS bigint STABLE RETURN (SELECT sum(w) FROM list_weights(1) AS w);
                CREATE VIEW weights AS SELECT w, read_weight() FROM list_weights(0) AS w;
                CREATE MATERIALIZED VIEW cached_weights AS SELECT sum_weights();
                ALTER TABLE items ADD minimum int""", "SELECT * FROM weights, cached_weights", "2|2|2");
    }

    /** Runs {@code definitionSql} in Wharf, and {@code querySql} in a restore of its dump on each server. */
    private static void assertRestoredAnswer(String definitionSql, String querySql, String expectedRow) {
        Target source = wharfSource.createDatabase();
        source.runClient("psql", "-Xc", definitionSql);
        for (Target server : List.of(wharfSource, postgresSource)) {
            assertThat(copyDatabase(source, server, "plain", "").runClient("psql", "-XAtqc", querySql))
                    .isEqualTo(expectedRow + "\n");
        }
    }

    @Test
    void cleanRestoreReplacesPartitionedTableWithKeys() {
        for (Target server : List.of(postgresSource, wharfSource)) {
            Target source = server.createDatabase();
            source.runClient("psql", "-Xc", """
    CREATE TABLE visits (id int PRIMARY KEY, code text, UNIQUE (code, id)) PARTITION BY LIST (id);
    CREATE TABLE first_visits PARTITION OF visits FOR VALUES IN (1);
    CREATE TABLE visits_rest PARTITION OF visits DEFAULT;
    INSERT INTO visits VALUES (1, 'a'), (2, 'b')""");
            String file = directory.resolve(source.databaseName + ".clean").toString();
            source.runClient("pg_dump", "--format=custom", "--file=" + file);
            Target wharf = wharfSource.createDatabase();
            wharf.runClient("pg_restore", file);
            wharf.runClient("psql", "-Xc", "INSERT INTO visits VALUES (3, 'c')");

            wharf.runClient("pg_restore", "--clean", file);

            assertThat(wharf.runClient("psql", "-XAtqc", """
    SET client_min_messages = warning;
    ALTER TABLE ONLY visits_rest DROP CONSTRAINT visits_rest_pkey;
    INSERT INTO visits VALUES (2, 'c') ON CONFLICT DO NOTHING;
    SELECT string_agg(code, '' ORDER BY id) FROM visits""")).isEqualTo("ab\n");
        }
    }

    @Test
    void restoreReplacesObjectsOrTheWholeDatabase() {
        Target wharf = wharfSource.createDatabase();
        wharf.runScript(SCRIPT_DIRECTORY.resolve("schema.sql"));
        wharf.runClient("psql", "-Xc", "ALTER DATABASE " + wharf.databaseName + " SET lock_timeout = '7s'");
        String file = directory.resolve(wharf.databaseName).toString();
        wharf.runClient("pg_dump", "--format=custom", "--file=" + file);

        wharf.runClient("pg_restore", "--clean", file);
        new Target(wharf.environment, "postgres").runClient("pg_restore", "--clean", "--create", file);

        assertThat(wharf.describeDatabase()).isEqualTo(expectedDescription);
        assertThat(wharf.runClient("psql", "-XAtc", "SHOW lock_timeout")).isEqualTo("7s\n");
    }

    /** Returns a new database on the server of {@code server}, restored from a dump of {@code source}. */
    private static Target copyDatabase(Target source, Target server, String format, String restoreOption) {
        Target copy = server.createDatabase();
        Path file = directory.resolve(copy.databaseName);
        source.runClient(
                "pg_dump", "--format=" + format, "--jobs=" + (format.equals("directory") ? 3 : 1), "--file=" + file);
        if (format.equals("plain")) {
            copy.runScript(file);
        } else {
            copy.runClient("pg_restore", restoreOption, file.toString());
        }
        return copy;
    }
}
