package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.ProjectionLayout;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** CREATE INDEX ... USING projection, and the layouts that follow from it. */
class ProjectionDefinitionTest extends StoredIndexTestBase {
    private static final String CLAUSES = "USING projection (customer_id, created_at) INCLUDE (id) "
            + "WITH (groups='status; lower(city), status', "
            + "measures='count(*), avg(charge), sum(weight / pieces) FILTER (WHERE status = ''late'')')";

    @BeforeEach
    void createTable() {
        local.execute("""
                CREATE TABLE shipments (id bigint PRIMARY KEY, customer_id int, created_at timestamptz, city text,
                    status text CHECK (status IN ('new', 'late')), charge numeric(10, 2), weight int, pieces int,
                    score float8, is_paid boolean, doc jsonb)""");
    }

    private List<ProjectionLayout> listLayouts(String tableName) {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            return ProjectionLayout.listLayouts((TableDefinition) pin.getState()
                    .getCatalog()
                    .findRelation("public", tableName)
                    .orElseThrow());
        }
    }

    private String printIndex(String name) {
        return local.queryValue("SELECT pg_get_indexdef('" + name + "'::regclass)");
    }

    @Test
    void printsADefinitionThatCreatesTheSameLayout() {
        local.execute("CREATE INDEX first ON shipments " + CLAUSES);
        assertThat(printIndex("first")).isEqualTo("CREATE INDEX first ON public.shipments " + CLAUSES);
        local.execute(printIndex("first").replace("first", "second"));
        assertThat(listLayouts("shipments")).hasSize(1);
        local.execute("CREATE INDEX third ON shipments " + CLAUSES.replace("weight / pieces", "pieces / weight"));
        assertThat(listLayouts("shipments")).hasSize(2);
    }

    @Test
    void choosesGroupsAndMeasuresWithoutOptions() {
        local.execute("CREATE INDEX p ON shipments USING projection (created_at) "
                + "INCLUDE (id, customer_id, city, status, charge, score, is_paid)");
        assertThat(printIndex("p"))
                .endsWith(
                        "WITH (groups='status; is_paid', measures='count(*), min(created_at), max(created_at), sum(charge), sum(score)')");
    }

    @Test
    void followsChangesOfItsTable() {
        local.execute("CREATE INDEX p ON shipments " + CLAUSES);
        long layoutId = listLayouts("shipments").getFirst().getId();
        local.execute("""
                ALTER TABLE shipments RENAME pieces TO "Piece's count"; ALTER TABLE shipments RENAME status TO state;
                ALTER TABLE shipments DROP COLUMN score; ALTER INDEX p RENAME TO q; ALTER TABLE shipments RENAME TO moved""");
        assertThat(listLayouts("moved").getFirst().getId()).isEqualTo(layoutId);
        assertThat(printIndex("q")).contains("sum(weight / \"Piece''s count\") FILTER (WHERE state = ''late'')");

        local.execute("CREATE TABLE copied (extra int, LIKE moved INCLUDING ALL)");
        assertThat(listLayouts("copied").getFirst().getShape())
                .isEqualTo(listLayouts("moved").getFirst().getShape());

        local.expectError("ALTER TABLE moved ALTER charge TYPE date USING NULL", "42P17");
        local.expectError("ALTER TABLE moved ALTER created_at TYPE text", "42P17");
        local.expectError("ALTER TABLE moved ALTER city TYPE int USING 1", "42883");
        local.execute("ALTER TABLE moved ALTER weight TYPE bigint");
        assertThat(listLayouts("moved").getFirst().getId()).isNotEqualTo(layoutId);
        local.execute("ALTER TABLE moved DROP COLUMN city");
        assertThat(listLayouts("moved")).isEmpty();
    }

    @Test
    void belongsToThePartitionedTable() {
        local.execute("""
                CREATE TABLE events (kind int, day date) PARTITION BY RANGE (day);
                CREATE TABLE early PARTITION OF events FOR VALUES FROM ('2020-01-01') TO ('2021-01-01')""");
        local.expectError("CREATE INDEX ON early USING projection (kind, day)", "0A000");
        local.execute("CREATE INDEX ON events USING projection (kind, day)");
        local.execute("CREATE INDEX ON early USING projection (kind, day)");
        assertThat(listLayouts("events")).hasSize(1);
    }

    @Test
    void marksTheEntryOfARowOnWhichAnExpressionFails() {
        local.execute("CREATE INDEX ON shipments USING projection (weight) WITH (measures = 'sum(weight / pieces)') "
                + "WHERE weight > 0");
        ProjectionLayout layout = listLayouts("shipments").getFirst();
        RowBatch entries = layout.computeEntries(RowBatch.of(
                layout.getShape().columnTypes().subList(0, 2),
                List.of(List.of(6L, 2L), List.of(0L, 0L), List.of(7L, 0L), List.of(8L, 8L))));
        assertThat(entries.rowCount()).isEqualTo(3);
        assertThat(entries.getRow(0)).isEqualTo(Arrays.asList(6L, 2L, 3L, null));
        assertThat(entries.getRow(1)).isEqualTo(Arrays.asList(7L, 0L, null, true));
        assertThat(entries.getRow(2)).isEqualTo(Arrays.asList(8L, 8L, 1L, null));
        assertThat(layout.getFailureColumnIndex()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            projection (created_at, city)                                             | 42P17
            projection (score, created_at)                                            | 42P17
            projection ((weight + 1))                                                 | 42P17
            projection ((weight / pieces), created_at)                                | 42P17
            projection (created_at) WHERE weight / pieces > 1                         | 42P17
            projection (created_at) WITH (groups = 'created_at')                      | 42P17
            projection (created_at) WITH (groups = 'doc')                             | 42P17
            projection (created_at) WITH (groups = 'created_at::date')                | 42P17
            projection (created_at) WITH (groups = 'nosuch')                          | 42703
            projection (created_at) WITH (groups = 'status city')                     | 22023
            projection (created_at) WITH (groups = 'status', groups = 'city')         | 22023
            projection (created_at) WITH (resolution = '1 minute')                    | 22023
            projection (created_at) WITH (measures = 'sum(random())')                 | 42P17
            projection (created_at) WITH (measures = 'sum(sum(weight))')              | 42803
            projection (created_at) WITH (measures = 'stddev(weight)')                | 22023
            projection (created_at) WITH (measures = 'count(DISTINCT city)')          | 22023
            projection (created_at) WITH (measures = 'count(*) FILTER (WHERE city)')  | 42804
            gin (doc)                                                                 | 0A000
            brin (created_at)                                                         | 0A000
            btree (city nosuch_ops)                                                   | 42704
            btree (weight text_pattern_ops)                                           | 42804
            """)
    void refusesAnIndexThatCannotBeBuilt(String clauses, String sqlState) {
        local.expectError("CREATE INDEX ON shipments USING " + clauses, sqlState);
    }
}
