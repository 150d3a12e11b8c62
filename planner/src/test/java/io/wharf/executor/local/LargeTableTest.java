package io.wharf.executor.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.IndexDefinition;
import io.wharf.executor.general.GeneralExecutor;
import io.wharf.executor.general.GeneralExecutorSettings;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.planner.PhysicalPlanner;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.DataFile;
import io.wharf.table.TableSnapshot;
import io.wharf.table.parquet.ParquetWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the answers and the bytes of queries on a table that exceeds both caches. */
@Tag("slow")
class LargeTableTest {
    @TempDir
    Path directory;

    private final List<Plan> generalPlans = new CopyOnWriteArrayList<>();
    private MutatingDatabase database;
    private GeneralExecutor general;
    private LocalExecutor local;

    @BeforeEach
    void createDatabase() {
        database = new MutatingDatabase(directory, 1, 1 << 20);
        database.insertFactsWithLateRows(30_000);
        general = new GeneralExecutor(
                database.getFileCache(), GeneralExecutorSettings.createDefault(directory.resolve("general")));
        local = new LocalExecutor(
                new ObservedExecutor(general, (plan, _) -> generalPlans.add(plan)),
                database.getFileCache(),
                new ColumnCache.Settings(directory.resolve("columns"), 0, 100_000, Duration.ofMinutes(1)));
    }

    @AfterEach
    void closeDatabase() {
        local.close();
        general.close();
        database.close();
    }

    @Test
    void agreesWithGeneralExecutorOnGeneratedQueries() {
        QueryGenerator generator = new QueryGenerator(1);
        for (int round = 0; round < Integer.getInteger("wharf.roundCount", 6); round++) {
            database.applyRandomChange();
            for (int count = 0; count < 20; count++) {
                assertSameRows(generator.generateQuery());
            }
        }
    }

    @Test
    void filtersPagesOfFilesThatDoNotFit() {
        Random random = new Random(1);
        for (int round = 0; round < 8; round++) {
            database.applyRandomChange();
            for (String template : List.of(
                    "SELECT status, count(*), sum(price) FROM facts WHERE customer = # % 300 GROUP BY 1",
                    "SELECT id, note FROM facts WHERE id BETWEEN # AND # + 4096 AND status = 'lost'",
                    "SELECT id FROM facts WHERE customer IN (3, # % 300, NULL) AND quantity < 3 ORDER BY created DESC, id LIMIT 20",
                    "SELECT count(*), min(id) FROM facts WHERE created < timestamp '2026-03-07' + interval '# seconds'",
                    "SELECT count(*) FROM facts f JOIN customers c ON c.id = f.customer WHERE c.id = # % 300")) {
                assertSameRows(template.replace("#", Integer.toString(random.nextInt(80_000))));
            }
        }
        assertThat(generalPlans).isEmpty();
        assertThat(local.getColumnCache().listUnindexedScans())
                .anySatisfy(scan -> assertThat(scan)
                        .containsEntry("table_id", 1L)
                        .containsEntry(
                                "index",
                                IndexDefinition.createForColumns(
                                        "", IndexDefinition.Kind.PLAIN, List.of(2), List.of(), false)));
    }

    @Test
    void boundsExcludeAllPagesOutsideARange() {
        TableSnapshot facts = database.getSnapshot().getTable(1);
        DataFile file = (DataFile) facts.getSegments().getFirst().data();
        BitSet positions = new BitSet();
        positions.set(0, file.getRowCount());
        int pageRowCount = ParquetWriter.SHORT_PAGE_ROW_COUNT;
        database.getFileCache()
                .retainPagesInRange(
                        file,
                        facts.getDefinition().columns().getFirst(),
                        2L * pageRowCount - 1,
                        2L * pageRowCount,
                        positions);
        assertThat(positions.stream().toArray())
                .isEqualTo(IntStream.range(pageRowCount, 3 * pageRowCount).toArray());
    }

    @Test
    void generalExecutorGetsOnlyTheRowsThatAnIndexFinds() {
        database.applyRandomChange();
        String prefix = "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3) ";
        for (String query : List.of(
                "SELECT n, f.* FROM r, facts f WHERE id IN (5, 60000, NULL) AND quantity IS DISTINCT FROM 2",
                "SELECT n, count(*), max(note) FROM r, customers c JOIN facts f ON f.id = c.id WHERE tier = 1 GROUP BY 1",
                "SELECT id, n FROM facts LEFT JOIN r ON n = quantity AND id = 8 WHERE id IN (7, 8, 9)",
                "SELECT n, (SELECT sum(price) FROM facts WHERE id IN (1, 2, 3, 4) AND id > n) FROM r")) {
            generalPlans.clear();
            assertSameRows(prefix + query);
            assertThat(generalPlans).as(query).isNotEmpty().noneMatch(LargeTableTest::scansFacts);
        }
        for (String query : List.of(
                "SELECT count(*), count(n) FROM facts LEFT JOIN r ON id = 8",
                "SELECT count(*) FROM r LEFT JOIN facts ON id = n WHERE id IS DISTINCT FROM 2",
                "SELECT count(*) FROM r, facts WHERE id = 5 OR n = 2")) {
            generalPlans.clear();
            assertSameRows(prefix + query);
            assertThat(generalPlans).as(query).anyMatch(LargeTableTest::scansFacts);
        }
    }

    private static boolean scansFacts(Plan plan) {
        return Plans.containsNode(
                plan,
                node -> node instanceof Plan.TableScan scan && scan.table().id() == 1);
    }

    private void assertSameRows(String sql) {
        assertSameRows(new QueryGenerator.Query(sql, List.of(), false));
    }

    private void assertSameRows(QueryGenerator.Query query) {
        Plan plan = TestQueries.bindQuery(query, database.getSnapshot());
        LocalExecutorTest.compareResults(
                new LocalExecutorTest.CheckedQuery(
                        query, new PhysicalPlanner(local).prepareQuery(plan), general.prepareQuery(plan)),
                database.getSnapshot(),
                0);
    }
}
