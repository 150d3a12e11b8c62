package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The entry that a delete computes from a file must equal the one that the insertion computed from the client's values. */
class ProjectionWriteTest extends EngineTestBase {
    @Override
    TestWriteGroup getWriteGroup() {
        return new TestWriteGroup();
    }

    @Test
    void cancelsTheEntriesOfAllTypes() {
        local.execute("""
                CREATE TYPE mood AS ENUM ('low', 'high');
                CREATE TABLE samples (id int PRIMARY KEY, at timestamptz, free numeric, small numeric, wide numeric(30, 4), f8 float8, f4 float4,
                    span interval, code char(4), body text, token uuid, raw bytea, tags numeric[], doc jsonb, net inet, m mood, day date);
                CREATE INDEX ON samples USING projection (m, at) INCLUDE (free, small, wide, f8, f4, span, code, body, token, raw, tags, doc, net, day)
                    WITH (measures = 'sum(free), max(f8), min(span)')""");
        for (int rowCount : List.of(60, 900)) {
            local.execute("""
                    INSERT INTO samples
                    SELECT n, (ARRAY['infinity', '-infinity', '2027-03-28 01:30+01', NULL])[1 + n %% 4]::timestamptz,
                        (ARRAY['1.0', '1.00', '0.000', '-1e25', '0.1234567890123456789012345', NULL])[1 + n %% 6]::numeric,
                        (ARRAY['2', '2.50', '2.5'])[1 + n %% 3]::numeric, n * 1e18 / 7,
                        (ARRAY['NaN', '-0', '0', '-Infinity', NULL])[1 + n %% 5]::float8, (ARRAY['NaN', '-0', '0.1'])[1 + n %% 3]::float4,
                        (ARRAY['1 month', '30 days', '720 hours', NULL])[1 + n %% 4]::interval, (ARRAY['a', 'a  ', ''])[1 + n %% 3],
                        repeat('x', CASE WHEN n %% 50 = 0 THEN 100000 ELSE n %% 2 END), md5((n %% 3)::text)::uuid, decode(repeat('00', n %% 3), 'hex'),
                        CASE WHEN n %% 7 > 0 THEN ARRAY[1.50, NULL, n %% 2] END, (ARRAY['{"a": 1.0}', '{"a": 1}', 'null'])[1 + n %% 3]::jsonb,
                        (ARRAY['10.0.0.1/8', '::1'])[1 + n %% 2]::inet, (ARRAY['low', 'high', NULL])[1 + n %% 3]::mood, date '2027-01-01' + n %% 2
                    FROM generate_series(1, %d) n""".formatted(rowCount));
            assertEqualToScan();
            cluster.compactTables(databaseName);
            local.execute("UPDATE samples SET day = day + 1 WHERE id IN (1, 2, 3, 4, 5, 6, 7, 50)");
            assertEqualToScan();
            local.execute("DELETE FROM samples WHERE id % 7 < 5");
            assertEqualToScan();
            local.execute("DELETE FROM samples");
            assertEqualToScan();
        }
    }

    @Test
    void subtractsTheDefaultOfAnAddedColumn() {
        local.execute("""
                INSERT INTO accounts SELECT n, n FROM generate_series(3, 3000) n;
                ALTER TABLE accounts ADD region text DEFAULT 'north';
                ALTER TABLE accounts ALTER region SET DEFAULT 'south'""");
        local.execute("CREATE INDEX ON accounts USING projection (region, balance)");

        local.execute("DELETE FROM accounts WHERE id IN (1, 700)");
        local.execute("UPDATE accounts SET region = DEFAULT WHERE id % 3 = 0");
        assertEqualToScan();
        local.execute("VACUUM FULL accounts");
        local.execute("DELETE FROM accounts WHERE id % 2 = 0");
        assertEqualToScan();
    }

    @Test
    void followsCascadesAndPartitions() {
        local.execute("""
                CREATE TABLE entries (id int, day date, account bigint REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE, PRIMARY KEY (id, day))
                    PARTITION BY RANGE (day);
                CREATE TABLE early PARTITION OF entries FOR VALUES FROM ('2027-01-01') TO ('2027-02-01');
                CREATE TABLE late PARTITION OF entries FOR VALUES FROM ('2027-02-01') TO ('2027-04-01');
                CREATE INDEX ON entries USING projection (account, day);
                INSERT INTO entries SELECT n, date '2027-01-01' + n % 60, 1 + n % 2 FROM generate_series(1, 3000) n""");

        for (String sql : List.of(
                "UPDATE accounts SET id = 9 WHERE id = 1",
                "UPDATE entries SET day = day + 20 WHERE id % 5 = 0",
                "DELETE FROM accounts WHERE id = 2",
                "TRUNCATE early",
                "DROP TABLE late")) {
            local.execute(sql);
            assertEqualToScan();
        }
    }

    @Test
    void clonesRunsAndPendingRowsWithoutABuild() {
        local.execute("INSERT INTO accounts SELECT n, n FROM generate_series(3, 6000) n");
        local.execute("CREATE INDEX ON accounts USING projection (balance) INCLUDE (id)");
        local.execute("UPDATE accounts SET balance = -1 WHERE id IN (1, 700, 5000)");

        local.execute("CREATE TABLE copy CLONE accounts");
        local.execute("DROP TABLE accounts");

        assertEqualToScan();
    }

    private void assertEqualToScan() {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            assertThat(ProjectionContents.assertEqualToScans(pin.getState())).isOne();
        }
    }
}
