package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.table.RowIdSpace;
import io.wharf.table.index.IndexMaintenance;
import io.wharf.table.index.StoredIndex;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No search uses the entries that a release computed in which the index's expressions had other results. */
class OutdatedIndexTest extends StoredIndexTestBase {
    private static final String PATH_PREDICATE = "doc @? '$.weights[*].double()'";

    private static void createTable(TestSession session) {
        session.execute("""
                CREATE TABLE parcels AS SELECT n * 7919 % 20000 AS code, '{"weights": ["1.5", "n/a"]}'::jsonb AS doc, '10.1'::text AS network
                FROM generate_series(1, 20000) n""");
    }

    private static long getTableId(DatabaseState state) {
        return state.getCatalog()
                .findRelation("public", "parcels")
                .orElseThrow()
                .id();
    }

    private static StoredIndex readIndex(Database database) {
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            return pin.getState()
                    .getTableState(getTableId(pin.getState()))
                    .getIndexes()
                    .indexes()
                    .getFirst();
        }
    }

    /** Stores the content of an earlier release for which no row satisfied the predicate. */
    private static void storeEarlierContent(Database database) {
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            TransactionChanges.Builder changes = new IndexMaintenance(pin.getState(), getTableId(pin.getState()))
                    .rebuildIndex(readIndex(database).layout().getId()).apply(pin.getState()).toBuilder();
            changes.getIndexEditsBuilder(0)
                    .getAdditionsBuilder()
                    .clearRuns()
                    .clearEvaluatorVersion()
                    .addCoveredIdBounds(RowIdSpace.BULK.firstId)
                    .addCoveredIdBounds(RowIdSpace.BULK.firstId + 20_000);
            var _ = database.commitRewrite(changes.build());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                PATH_PREDICATE,
                "jsonb_path_query_first(doc, '$.weights[0]') IS NOT NULL",
                "masklen(network::cidr) = 16"
            })
    void ignoresAndRebuildsTheContentOfAnEarlierRelease(String predicate) {
        createTable(local);
        local.execute("CREATE UNIQUE INDEX codes ON parcels (code) WHERE " + predicate);
        storeEarlierContent(cluster.openDatabase(databaseName));
        // Current entries beside the earlier ones must not make those usable.
        local.execute(
                "INSERT INTO parcels SELECT code + 20000, doc, network FROM parcels; CREATE TABLE copied CLONE parcels");
        String querySql = "SELECT code FROM %s WHERE code = 77 AND " + predicate;
        String insertSql = "INSERT INTO %1$s SELECT * FROM %1$s WHERE code + 0 = 77";

        for (boolean isRebuilt : new boolean[] {false, true}) {
            for (String tableName : new String[] {"parcels", "copied"}) {
                assertThat(local.query(querySql.formatted(tableName))).containsExactly("77");
                local.expectError(insertSql.formatted(tableName), "23505");
                local.execute(insertSql.formatted(tableName) + " ON CONFLICT DO NOTHING");
                assertThat(local.queryValue("SELECT count(*) FROM " + tableName))
                        .isEqualTo("40000");
            }
            assertThat(findSearchedIndexes(querySql.formatted("parcels"))).isEqualTo(isRebuilt ? "codes" : "");
            advanceIndexes("parcels", 100);
        }
    }
}
