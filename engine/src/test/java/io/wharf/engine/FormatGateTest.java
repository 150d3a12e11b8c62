package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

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
                for (String sql : List.of(
                        "UPDATE t SET c = 'é'",
                        "INSERT INTO t VALUES ('a', '{a,é}')",
                        "ALTER TABLE t ADD d \"char\" DEFAULT 'é'",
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
