package io.wharf.executor.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.wharf.common.Cancellation;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.FixedSession;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.general.GeneralExecutor;
import io.wharf.executor.general.GeneralExecutorSettings;
import io.wharf.executor.local.MutatingDatabase;
import io.wharf.executor.local.ObservedExecutor;
import io.wharf.executor.local.QueryGenerator;
import io.wharf.executor.local.TestQueries;
import io.wharf.optimizer.pruning.RuntimeFilterExecutor;
import io.wharf.sql.plan.Plan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares joins with and without the ranges of their keys, on a table with several files, deleted rows and a tail. */
@Tag("slow")
class RuntimeFilterTest {
    private static final List<String> FILTERED_QUERIES = List.of(
            "SELECT f.id, c.name FROM facts f, customers c WHERE f.id = c.id AND %s",
            "SELECT f.id FROM (SELECT * FROM customers c WHERE %s) c JOIN (SELECT id, note FROM facts WHERE flag) f USING (id)",
            "SELECT o.id, f.note FROM customers o LEFT JOIN (facts f JOIN customers c ON f.id = c.id AND %s) ON f.id = o.id + 1",
            "SELECT (SELECT count(*) FROM facts f, customers c WHERE f.id = c.id AND c.tier = o.tier AND %s) FROM customers o");
    private static final List<String> UNFILTERED_QUERIES = List.of(
            "SELECT count(*), count(c.id) FROM facts f LEFT JOIN customers c ON f.id = c.id AND %s",
            "SELECT count(*) FROM facts f JOIN customers c ON f.customer = c.id AND %s",
            "SELECT f.id FROM (SELECT DISTINCT ON (customer) id FROM facts ORDER BY customer, id DESC) f JOIN customers c USING (id) WHERE %s");
    private static final List<String> CONDITIONS =
            List.of("c.id BETWEEN %d AND 90 + 9", "c.id > %d AND c.tier = 1", "c.id < -%d");

    @Test
    void keepsResultsAndSkipsFiles(@TempDir Path directory) {
        try (MutatingDatabase database = new MutatingDatabase(directory, 3);
                GeneralExecutor general = new GeneralExecutor(
                        database.getFileCache(),
                        GeneralExecutorSettings.createDefault(directory.resolve("general"), 2, 1L << 30))) {
            for (int round = 0; round < 8; round++) {
                database.insertFacts(12_000);
                database.flushTail();
            }
            database.applyRandomChange();
            database.applyRandomChange();
            database.insertFacts(100);
            ExecutionContext context = new ExecutionContext(
                    database.createUncommittedSnapshot(),
                    List.of(),
                    _ -> List.of(),
                    FixedSession.NEW_YORK,
                    new Cancellation());
            Random random = new Random(1);
            for (String template : Iterables.concat(FILTERED_QUERIES, UNFILTERED_QUERIES)) {
                for (String condition : CONDITIONS) {
                    compareRuns(
                            template.formatted(condition.formatted(random.nextInt(1, 50))),
                            FILTERED_QUERIES.contains(template),
                            general,
                            context);
                }
            }
        }
    }

    private static void compareRuns(String sql, boolean skipsFiles, GeneralExecutor general, ExecutionContext context) {
        Plan plan = TestQueries.bindQuery(new QueryGenerator.Query(sql, List.of(), false), context.snapshot());
        List<Plan> executedPlans = new ArrayList<>();
        QueryExecutor filtering = new RuntimeFilterExecutor(
                new ObservedExecutor(general, (executed, _) -> executedPlans.add(executed)), 1000);
        assertThat(TestQueries.readRows(filtering.prepareQuery(plan), context, false))
                .as(sql)
                .isEqualTo(TestQueries.readRows(general.prepareQuery(plan), context, false));
        boolean scansAllFiles = general.prepareQuery(executedPlans.getLast()).explainPlan(context).stream()
                .anyMatch(line -> line.matches("Scan on facts: (\\d+) of \\1 .*"));
        assertThat(scansAllFiles).as(sql).isNotEqualTo(skipsFiles);
    }
}
