package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.state.ProjectionAccess;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The runs that a bulk write commits, on the local node alone and divided among the workers of the remote one. */
@Tag("slow")
class BulkRunsTest extends StoredIndexTestBase {
    private static final String MERGE = "MERGE INTO parcels t USING source s ON t.id = s.id ";
    private static final String INSERT_CLAUSE =
            " WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.v, timestamp '2027-02-01', 'new', s.v, 'n' || s.id)";

    private final TestWriteGroup group = new TestWriteGroup(38_000);

    @Override
    TestWriteGroup getWriteGroup() {
        return group;
    }

    @BeforeEach
    void loadTables() {
        local.execute("""
                CREATE TABLE parcels (id bigint PRIMARY KEY, customer int, created timestamp, status text, amount numeric(9, 2), code text,
                    scans int DEFAULT 0);
                CREATE INDEX by_customer ON parcels USING projection (customer, created) INCLUDE (id) WITH (groups = 'status', measures = 'sum(amount)');
                CREATE INDEX by_time ON parcels USING projection (created) WITH (groups = 'customer') WHERE status <> 'done';
                CREATE INDEX by_code ON parcels (code);
                INSERT INTO parcels
                SELECT n, nullif(n * n % 41, 40), timestamp '2027-01-01' + (n - n % 97 / 96 * 5000) * interval '1 s',
                    (ARRAY['open', 'done', NULL])[1 + n % 3], n % 900 / 100.0, 'c' || n * 7919 % 30011
                FROM generate_series(1::bigint, 24000) n;
                CREATE TABLE source AS SELECT n::bigint AS id, n % 7 AS v FROM generate_series(2, 30000, 2) n""");
        local.execute("DELETE FROM parcels WHERE id % 11 = 0");
        local.execute("UPDATE parcels SET status = 'late' WHERE id % 1000 = 4");
        group.finishedQueryCount.set(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addsOneRunFromTheRowsOfTheKeyJoin(boolean isDistributed) {
        List<ProjectionAccess.Status> before = describeProjections();
        long readCount = countUploadReads(isDistributed);
        assertThat(countIndexRuns()).isOne();

        selectSession(isDistributed)
                .execute(MERGE + "WHEN MATCHED AND s.v = 1 THEN DELETE WHEN MATCHED AND s.v > 2 THEN"
                        + " UPDATE SET status = 'late', amount = t.amount + s.v" + INSERT_CLAUSE);

        // The workers share the permits of one node, and a part without one reads its deleted rows: 7,792 in all parts.
        assertThat(countUploadReads(isDistributed) - readCount).isLessThan(isDistributed ? 7700 : 1);
        assertThat(describeProjections())
                .extracting(ProjectionAccess.Status::runCount)
                .isEqualTo(before.stream().map(status -> status.runCount() + 1).toList());
        assertThat(countIndexRuns()).isEqualTo(2);
        assertThat(group.finishedQueryCount.get() > 0).isEqualTo(isDistributed);
        assertEqualToScans();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addsNoEntryForUnchangedValues(boolean isDistributed) {
        List<ProjectionAccess.Status> before = describeProjections();

        selectSession(isDistributed).execute(MERGE + "WHEN MATCHED THEN UPDATE SET scans = t.scans + s.v");

        assertThat(describeProjections()).isEqualTo(before);
        assertEqualToScans();
    }

    /** The statements delete and move rows of the earlier ones, and some leave rows that the commit must read. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void equalsScansAfterSeveralStatements(long seed) {
        Random random = new Random(seed);
        TestSession session = selectSession(seed % 2 == 1);
        List<String> statements = List.of(
                MERGE + "WHEN MATCHED THEN UPDATE SET amount = t.amount + s.v" + INSERT_CLAUSE,
                MERGE
                        + "WHEN MATCHED AND t.amount > s.v THEN DELETE WHEN MATCHED AND s.id % 998 = 0 THEN UPDATE SET customer = 1",
                "INSERT INTO parcels (id, customer) SELECT id / 2, v FROM source ON CONFLICT (id) DO UPDATE SET customer = excluded.customer WHERE parcels.amount > 2",
                "UPDATE parcels t SET code = 'u' || s.id, customer = s.v FROM source s WHERE t.id = s.id / 6 * 3",
                "DELETE FROM parcels t USING source s WHERE t.id = s.id + 1 AND s.v = 3",
                "UPDATE parcels SET status = 'small' WHERE id IN (2, 3, 4, 5, 6, 7, 29998)");
        session.execute("BEGIN");
        for (int round = 0; round < 7; round++) {
            cluster.setMinInheritedColumnCount(random.nextInt(3) == 0 ? 1 : 32);
            session.execute(statements.get(random.nextInt(statements.size())));
        }
        session.execute("COMMIT");
        cluster.setMinInheritedColumnCount(32);

        assertEqualToScans();
    }

    /** The commit omits a file without live rows, so the later ones get other ids than the merged run has for them. */
    @Test
    void keepsTheRunsOfFilesIfOneIsDropped() {
        local.execute("""
                INSERT INTO parcels (id, code) SELECT n, 'c' || n % 30011 FROM generate_series(40001, 60000) n;
                DELETE FROM parcels WHERE id BETWEEN 43000 AND 51000""");

        assertThat(countIndexRuns()).isGreaterThan(4);
        assertEqualToScans();
    }

    private int countIndexRuns() {
        return readNewestState(state ->
                findTable(state).getIndexes().indexes().getLast().runs().size());
    }

    private TestSession selectSession(boolean isDistributed) {
        return isDistributed ? remote : local;
    }

    private long countUploadReads(boolean isDistributed) {
        try (PinnedSnapshot pin = cluster.getCommitService(isDistributed ? 1 : 0)
                .openDatabase(databaseName)
                .acquireSnapshot(0, true)) {
            return pin.getState().getStorage().getRemovedRows().getUploadReadCount();
        }
    }

    private List<ProjectionAccess.Status> describeProjections() {
        return readNewestState(state -> {
            TableState table = findTable(state);
            return ProjectionLayout.listLayouts(table.getDefinition()).stream()
                    .map(layout -> ProjectionAccess.describeProjection(table, layout))
                    .toList();
        });
    }

    private static TableState findTable(DatabaseState state) {
        return state.getTableState(state.getCatalog()
                .findRelation("public", "parcels")
                .orElseThrow()
                .id());
    }

    private void assertEqualToScans() {
        assertThat((int) readNewestState(ProjectionContents::assertEqualToScans))
                .isEqualTo(2);
        String sql = IntStream.range(0, 180)
                .mapToObj(index -> "'%s%d'".formatted("cnu".charAt(index % 3), index / 3 * 502))
                .collect(Collectors.joining(", ", "SELECT id, code FROM parcels WHERE code IN (", ") ORDER BY id"));
        assertThat(findSearchedIndexes(sql)).isEqualTo("by_code");
        assertSameAsScan(local, sql);
    }

    private <T> T readNewestState(Function<DatabaseState, T> reader) {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            return reader.apply(pin.getState());
        }
    }
}
