package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.ClusterFormat;
import io.wharf.common.FormatFeature;
import io.wharf.engine.admission.SessionMemory;
import io.wharf.engine.admission.WriteLimits;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Until an upgrade is finalized, no statement stores what an earlier release would misread. */
class FormatGateTest {
    @Test
    void refusesNewFormatsAtTheInitialVersion(@TempDir Path directory) {
        try (TestCluster cluster = new TestCluster(
                directory,
                WriteLimits.createDefault(),
                SessionMemory.Limits.createDefault(),
                null,
                true,
                ClusterFormat.INITIAL_VERSION)) {
            cluster.createDatabase("gated");
            try (TestSession session =
                    new TestSession(cluster.getEngine(0), TestCluster.ADMIN_NAME, "gated", Map.of())) {
                session.execute(
                        "CREATE TABLE t (c \"char\", cs \"char\"[]); INSERT INTO t VALUES ('a', '{b,NULL}'), (NULL, NULL)");
                session.execute("CREATE TABLE numbered (id serial, other int GENERATED ALWAYS AS IDENTITY)");
                for (String sql : List.of(
                        "CREATE VIEW ranges AS SELECT isempty(int4range(1, 2))",
                        "UPDATE t SET c = 'é'",
                        "INSERT INTO t VALUES ('a', '{a,é}')",
                        "ALTER TABLE t ADD d \"char\" DEFAULT 'é'",
                        "ALTER TABLE t ADD n numeric DEFAULT 1e20",
                        "ALTER TABLE t ADD ns numeric[] DEFAULT '{1,-1e20}'",
                        "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
                        "CREATE POLICY p ON t USING (true)",
                        "GRANT SELECT (c) ON t TO PUBLIC",
                        "CREATE VIEW v WITH (security_invoker) AS TABLE t",
                        "CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree)",
                        "CREATE TYPE mood AS ENUM ()",
                        "CREATE DOMAIN amount int",
                        "CREATE TABLE hosts (a inet[])",
                        "CREATE MATERIALIZED VIEW m AS SELECT 1",
                        "CREATE FUNCTION f() RETURNS int RETURN 1",
                        "CREATE TABLE g (a int GENERATED ALWAYS AS (1) STORED)",
                        "CREATE TABLE n AS SELECT 1e18::numeric / 1",
                        "CREATE ROLE auditor BYPASSRLS")) {
                    assertThat(session.expectError(sql, "55000")).hasMessageContaining("finalize-upgrade");
                }
                assertThat(session.queryValue("SELECT count(*) FROM t WHERE c < 'é'"))
                        .isEqualTo("1");
            }
        }
    }

    @Test
    void refusesStoredCallsOfFunctionsThatAnEarlierReleaseLacks(@TempDir Path directory) {
        try (TestCluster cluster = new TestCluster(
                directory,
                WriteLimits.createDefault(),
                SessionMemory.Limits.createDefault(),
                null,
                true,
                FormatFeature.USER_OBJECTS.getFormatVersion())) {
            cluster.createDatabase("gated");
            try (TestSession session =
                    new TestSession(cluster.getEngine(0), TestCluster.ADMIN_NAME, "gated", Map.of())) {
                session.execute("CREATE TABLE t (b bytea, crc32 text DEFAULT 'crc32(b)')");
                session.execute("CREATE VIEW earlier AS SELECT crc32, isempty(int4range(1, 2)) FROM t");
                session.execute("SELECT crc32(b) FROM t");
                List<String> statements = List.of(
                        "CREATE VIEW v AS SELECT pg_catalog.CRC32 (b) FROM t",
                        "CREATE MATERIALIZED VIEW m AS SELECT approx_count_distinct(b) FROM t",
                        "ALTER TABLE t ADD d bigint DEFAULT crc32('a'::bytea)",
                        "ALTER TABLE t ADD CHECK (crc32(b) > 0)",
                        "CREATE TABLE g (b bytea, c bigint GENERATED ALWAYS AS (crc32(b)) STORED)",
                        "CREATE INDEX ON t (crc32(b))",
                        "CREATE INDEX ON t (b) WHERE crc32(b) > 0",
                        "CREATE POLICY p ON t USING (crc32(b) > 0)",
                        "CREATE DOMAIN checked bytea CHECK (crc32(VALUE) > 0)",
                        "CREATE FUNCTION f(b bytea) RETURNS bigint RETURN crc32(b)");
                for (String sql : statements) {
                    assertThat(session.expectError(sql, "55000")).hasMessageContaining("finalize-upgrade");
                }

                cluster.getCatalog()
                        .updateTopology(topology -> topology.withFormatVersion(ClusterFormat.LATEST_VERSION));
                statements.forEach(session::execute);
            }
        }
    }

    @Test
    void refusesStoredSignaturesAndLiteralsThatAnEarlierReleaseLacks(@TempDir Path directory) {
        List<String> versionFiveStatements = List.of(
                "ALTER TABLE t ADD a int GENERATED ALWAYS AS (regexp_instr(s, 'b', 3)) STORED",
                "ALTER TABLE t ADD CHECK (gcd(n, 2.0) > 0)",
                "ALTER TABLE t ADD b cidr DEFAULT '10.1.2'",
                "ALTER TABLE t ADD bs cidr[] DEFAULT '{10/8,NULL,10/24}'",
                "CREATE VIEW casts AS SELECT '10.1'::text::cidr",
                "CREATE VIEW presences AS SELECT t IS DISTINCT FROM NULL FROM t",
                "CREATE VIEW numbers AS SELECT j @? '$[*] ? (@ > .5)' FROM t",
                "CREATE VIEW escapes AS SELECT item FROM t, jsonb_path_query(j, '$.\"\\x41\"') item",
                "CREATE INDEX ON t (regexp_substr(s, 'b', 1, 1, '', 1))",
                "CREATE POLICY p ON t USING (j @@ '$.a /* first */ == 1')",
                "CREATE DOMAIN even numeric CHECK (lcm(VALUE, 2) = VALUE)",
                "CREATE FUNCTION find_b(s text) RETURNS int LANGUAGE sql AS 'SELECT regexp_instr(s, ''b'', 2)'");
        List<String> versionSixStatements = List.of(
                "ALTER TABLE t ADD CHECK (c <> '10.1.2.3/8')",
                "CREATE MATERIALIZED VIEW joined AS SELECT a FROM (SELECT 1) one LEFT JOIN (SELECT 1::amount AS a) other ON false",
                "CREATE MATERIALIZED VIEW right_joined AS SELECT max(amount)::amount FROM amounts RIGHT JOIN (SELECT 1) one ON true",
                "CREATE MATERIALIZED VIEW full_joined AS SELECT amount FROM amounts FULL JOIN t ON false",
                "CREATE MATERIALIZED VIEW united AS TABLE amounts UNION SELECT amount FROM t LEFT JOIN amounts ON false",
                "CREATE MATERIALIZED VIEW nested AS SELECT (SELECT amount FROM t LEFT JOIN amounts ON false)",
                "CREATE MATERIALIZED VIEW common AS WITH w AS (SELECT amount FROM t LEFT JOIN amounts ON false) TABLE w UNION TABLE w",
                "CREATE MATERIALIZED VIEW passed AS SELECT item.a FROM t LEFT JOIN amounts ON false, LATERAL (SELECT amount AS a) item",
                "CREATE MATERIALIZED VIEW absent AS SELECT amount FROM t LEFT JOIN amounts ON false WHERE n > 0 AND (amount > 0 OR amount IS NULL)",
                "CREATE MATERIALIZED VIEW one_side AS SELECT amount FROM amounts FULL JOIN t ON false WHERE n IS NOT NULL",
                "CREATE MATERIALIZED VIEW inner_nulls AS SELECT amount FROM t outer_row LEFT JOIN (t LEFT JOIN amounts ON false) ON true WHERE t.n > 0",
                "CREATE VIEW grouped AS SELECT count_rows(n) FROM t GROUP BY count_rows(n)",
                "CREATE VIEW shifted AS SELECT count_rows(n + 1) FROM t GROUP BY n + 1",
                "CREATE VIEW sorted AS SELECT DISTINCT count_rows(n) + 1 FROM t ORDER BY count_rows(n) + 1",
                "CREATE VIEW firsts AS SELECT DISTINCT ON (count_rows(n)) s FROM t ORDER BY count_rows(n), s",
                "CREATE VIEW maxima AS SELECT DISTINCT max(count_rows(n)) FROM t ORDER BY max(count_rows(n))",
                "CREATE VIEW listed AS SELECT array_agg(DISTINCT count_rows(n) ORDER BY count_rows(n)) FROM t",
                "CREATE VIEW summed AS SELECT sum_value(n) FROM t",
                "CREATE FUNCTION describe_one() RETURNS text RETURN describe_value(1)");
        try (TestCluster cluster = new TestCluster(
                directory,
                WriteLimits.createDefault(),
                SessionMemory.Limits.createDefault(),
                null,
                true,
                FormatFeature.BASE_FENCE.getFormatVersion())) {
            cluster.createDatabase("gated");
            try (TestSession session =
                    new TestSession(cluster.getEngine(0), TestCluster.ADMIN_NAME, "gated", Map.of())) {
                session.execute("""
                        CREATE TABLE t (s text CHECK (regexp_instr(s, 'b') > gcd(1, 2)), n numeric, j jsonb, c cidr DEFAULT '10.1/16' CHECK (c <> '::/0'));
                        CREATE VIEW paths AS SELECT j @? 'strict $.a_1[0 to last].** ? (@."b\\n" >= 1.5e3 && @ != $x)' FROM t;
                        CREATE TABLE computed AS SELECT gcd(4.0, 2), '10.1.2'::cidr; CREATE DOMAIN amount int NOT NULL;
                        CREATE TABLE amounts AS SELECT 1::amount;
                        CREATE TABLE preserved AS SELECT amount, s FROM amounts LEFT JOIN t ON false;
                        CREATE MATERIALIZED VIEW totals AS SELECT amount, sum(n), count(*)::amount AS row_count FROM t RIGHT JOIN amounts ON false GROUP BY 1;
                        CREATE MATERIALIZED VIEW positive AS SELECT amount FROM t LEFT JOIN amounts ON amount = n WHERE n > 0 AND (amount > 0 OR amount IN (-1, -2));
                        CREATE MATERIALIZED VIEW present AS SELECT amount FROM amounts FULL JOIN t ON amount = n WHERE amount IS NOT NULL;
                        CREATE MATERIALIZED VIEW matched AS SELECT amount FROM t LEFT JOIN amounts ON amount = t.n JOIN t other ON other.n = amount;
                        CREATE TABLE repeated AS WITH w AS (SELECT amount, s FROM amounts LEFT JOIN t ON false) TABLE w UNION ALL TABLE w;
                        CREATE FUNCTION count_rows(minimum numeric) RETURNS bigint STABLE RETURN (SELECT count(*) FROM t WHERE n > minimum);
                        CREATE VIEW counted AS SELECT count_rows(n) AS of_key, count_rows(max(n)) AS of_aggregate FROM t GROUP BY n;
                        CREATE VIEW ordered AS SELECT count_rows(n) FROM t ORDER BY count_rows(n);
                        CREATE VIEW numbered AS SELECT DISTINCT count_rows(n) FROM t ORDER BY 1;
                        CREATE VIEW smallest AS SELECT DISTINCT ON (s) count_rows(n) FROM t ORDER BY s, count_rows(n);
                        CREATE FUNCTION sum_value(value numeric) RETURNS numeric LANGUAGE sql STABLE AS 'SELECT sum(value) FROM t';
                        CREATE FUNCTION describe_value(int) RETURNS text RETURN 'int';
                        CREATE FUNCTION describe_value(amount) RETURNS text RETURN 'amount'""");
                for (int version : List.of(5, 6)) {
                    List<String> statements = version == 5 ? versionFiveStatements : versionSixStatements;
                    for (String sql : statements) {
                        assertThatThrownBy(() -> session.execute(sql), "%s", sql)
                                .hasMessageContaining("needs cluster format version " + version);
                    }
                    cluster.getCatalog().updateTopology(topology -> topology.withFormatVersion(version));
                    statements.forEach(session::execute);
                }
            }
        }
    }

    @Test
    void refusesAStoredNullInANotNullDomain(@TempDir Path directory) {
        List<String> statements = List.of(
                "CREATE TABLE joined AS SELECT code FROM generate_series(1, 3) id LEFT JOIN parcels USING (id)",
                "CREATE TABLE lagged AS SELECT lag(code) OVER (ORDER BY id) FROM parcels",
                "CREATE TABLE rolled_up AS SELECT code FROM parcels GROUP BY ROLLUP (code)",
                "CREATE TABLE absent AS SELECT (SELECT 1::inherited_code WHERE false)",
                "CREATE TABLE bulk AS SELECT lag(code) OVER (ORDER BY i) FROM parcels, generate_series(1, 200000) i",
                "CREATE MATERIALIZED VIEW previous AS SELECT lag(code) OVER (ORDER BY id) FROM parcels",
                "INSERT INTO parcels VALUES (3, (SELECT code FROM parcels WHERE false)), (4, 4)",
                "UPDATE parcels SET code = (SELECT code FROM parcels WHERE false) WHERE id = 1");
        try (TestCluster cluster = new TestCluster(
                directory,
                WriteLimits.createDefault(),
                SessionMemory.Limits.createDefault(),
                null,
                true,
                FormatFeature.NULL_IN_DOMAIN.getFormatVersion() - 1)) {
            cluster.createDatabase("gated");
            try (TestSession session =
                    new TestSession(cluster.getEngine(0), TestCluster.ADMIN_NAME, "gated", Map.of())) {
                session.execute("""
                        CREATE DOMAIN code int NOT NULL; CREATE DOMAIN inherited_code code;
                        CREATE TABLE parcels (id int PRIMARY KEY, code code, note text); INSERT INTO parcels VALUES (1, 1), (2, 2)""");
                session.execute("UPDATE parcels SET note = 'seen'");
                session.execute("""
                        CREATE TABLE matched AS SELECT code FROM generate_series(1, 3) id LEFT JOIN parcels USING (id) WHERE code > 0""");
                for (String sql : statements) {
                    assertThat(session.expectError(sql, "55000")).hasMessageContaining("NOT NULL domain");
                }

                cluster.getCatalog()
                        .updateTopology(topology -> topology.withFormatVersion(ClusterFormat.LATEST_VERSION));
                cluster.getCommitService(0).requireFeature(FormatFeature.NULL_IN_DOMAIN);
                statements.forEach(session::execute);
            }
        }
    }

    @Test
    void refusesLocksWithoutTheirFence(@TempDir Path directory) {
        try (TestCluster cluster = new TestCluster(
                directory,
                WriteLimits.createDefault(),
                SessionMemory.Limits.createDefault(),
                null,
                true,
                FormatFeature.LOCKS.getFormatVersion())) {
            cluster.createDatabase("gated");
            try (TestSession local = new TestSession(cluster.getEngine(0), TestCluster.ADMIN_NAME, "gated", Map.of())) {
                local.expectError("SELECT pg_advisory_lock(1)", "55000");
                local.execute("BEGIN; SELECT pg_export_snapshot(); COMMIT");

                cluster.getCatalog()
                        .updateTopology(topology -> topology.withFormatVersion(ClusterFormat.LATEST_VERSION));
                local.execute("SELECT pg_advisory_lock(1)");
            }
        }
    }
}
