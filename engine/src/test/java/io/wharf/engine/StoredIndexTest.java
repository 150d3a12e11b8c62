package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.memory.MemoryPool;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredIndexTest extends StoredIndexTestBase {
    @BeforeEach
    void createTable() {
        remote.execute(
                "CREATE TABLE parcels (id bigint PRIMARY KEY, code text, customer int, status text, attributes jsonb)");
        remote.execute("""
                INSERT INTO parcels
                SELECT n, upper(md5(n::text)), n % 100, CASE WHEN n % 7 = 0 THEN 'open' ELSE 'done' END, jsonb_build_object('a', n, 'b', -n)
                FROM generate_series(1, 20000) n""");
    }

    @AfterEach
    void removeHooks() {
        cluster.beforeRead = _ -> {};
        cluster.beforePut = _ -> {};
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (code) | SELECT * FROM parcels WHERE code = upper(md5('77')) | 1
            (code) | UPDATE parcels SET status = 'lost' WHERE code = upper(md5('77')) | 1
            (code) | SELECT p.status FROM accounts a JOIN parcels p ON p.code = upper(md5(a.id::text)) WHERE a.balance = 100 | 1
            (customer, id) | SELECT * FROM parcels WHERE customer = 5 ORDER BY id DESC LIMIT 3 | 1
            (customer) INCLUDE (status) | SELECT status, count(*) FROM parcels WHERE customer = 5 GROUP BY 1 | 0
            """)
    void readsOnlyTheFilesOfItsRows(String keys, String sql, int expectedFileCount) {
        remote.execute("CREATE INDEX ON parcels " + keys);

        assertThat(listReadFiles(sql)).hasSize(expectedFileCount);
    }

    /** The expressions of an index refuse a value above a 256th of the heap. */
    @Test
    void acceptsARowThatIsTooLargeForItsExpression() {
        long length = MemoryPool.HEAP.getHeapBytes() / 200;
        String insert = "INSERT INTO parcels (id, code) VALUES (%d, repeat('x', " + length + "))";
        remote.execute(insert.formatted(-1));
        remote.execute("CREATE INDEX ON parcels (length(code))");
        remote.execute(insert.formatted(-2));

        assertThat(remote.query("SELECT unindexed_files FROM wharf_index_storage"))
                .containsOnly("0");
        assertThat(remote.query("SELECT id FROM parcels WHERE length(code) = " + length + " ORDER BY id"))
                .containsExactly("-2", "-1");
    }

    @Test
    void findsTheConflictOfAnUpsertThroughItsArbiter() {
        remote.execute("CREATE UNIQUE INDEX ON parcels (lower(code)) WHERE status <> 'open'");

        assertThat(listReadFiles("""
                INSERT INTO parcels VALUES (0, md5('78'), 0, 'lost')
                ON CONFLICT (lower(code)) WHERE status <> 'open' DO UPDATE SET status = excluded.status""")).hasSize(1);
        assertThat(local.query("SELECT id FROM parcels WHERE status = 'lost'")).containsExactly("78");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT code, status FROM parcels WHERE customer = 5 AND status = 'open' ORDER BY id DESC LIMIT 3
            SELECT max(code), min(status), count(*) FROM parcels WHERE customer = 5 AND status = 'open'
            """)
    void prefersACoveringPartialIndexToAFullOne(String sql) {
        remote.execute("CREATE INDEX all_parcels ON parcels (customer, id)");
        remote.execute("CREATE INDEX open_parcels ON parcels (customer, id) INCLUDE (code) WHERE status = 'open'");

        assertThat(listReadFiles(sql)).isEmpty();
        assertThat(findSearchedIndexes(sql)).isEqualTo("open_parcels");
        assertSameAsScan(local, sql);
    }

    @Test
    void matchesParametersWithTheConstantsOfAnIndex() {
        remote.execute("CREATE INDEX by_a ON parcels ((attributes ->> 'a')) WHERE status <> 'done'");
        String sql = "SELECT id FROM parcels WHERE attributes ->> $1 = $2 AND status <> $3";
        Map<List<String>, String> idsByParameters = Map.of(
                List.of("a", "7", "done"), "7", List.of("b", "-14", "done"), "14", List.of("a", "8", "open"), "8");

        idsByParameters.forEach((parameters, id) -> assertThat(
                        local.execute(local.prepare(sql), parameters.toArray()).rows())
                .containsExactly(id));
        assertThat(local.execute(local.prepare("EXPLAIN " + sql), "a", "7", "done")
                        .rows())
                .contains("Stored indexes: by_a");
    }

    @Test
    void keepsTheIndexIfItsBuildTimesOut() {
        CompletableFuture<Void> uploadRelease = new CompletableFuture<>();
        cluster.beforePut = key -> {
            if (key.endsWith(".index")) {
                uploadRelease.join();
            }
        };
        remote.execute("SET statement_timeout = '2s'");

        remote.execute("CREATE INDEX by_code ON parcels (code)");

        assertThat(remote.notices).containsExactly("NOTICE 00000");
        uploadRelease.complete(null);
        advanceIndexes("parcels", Integer.MAX_VALUE);
        assertThat(findSearchedIndexes("SELECT * FROM parcels WHERE code = 'B'"))
                .isEqualTo("by_code");
    }

    @Test
    void reportsTheSizeOfAnIndex() {
        local.execute("CREATE INDEX by_code ON parcels (code)");

        assertThat(local.queryValue("""
                SELECT count(*) FROM wharf_index_storage
                WHERE entry_count = 20000 AND size_bytes > 0 AND size_bytes = ALL (ARRAY[pg_relation_size('by_code'), pg_indexes_size('parcels'),
                    pg_total_relation_size('parcels') - pg_table_size('parcels')])""")).isEqualTo("1");
    }

    private Set<String> listReadFiles(String sql) {
        Set<String> keys = ConcurrentHashMap.newKeySet();
        cluster.beforeRead = keys::add;
        local.execute(sql);
        return keys.stream().filter(key -> key.endsWith(".parquet")).collect(Collectors.toSet());
    }
}
