package io.wharf.executor.local.summary;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.wharf.executor.local.MutatingDatabase;
import io.wharf.table.DatabaseSnapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares rollups with the general executor on random statements, while the tables change and the windows slide and jump. */
@Tag("slow")
class RollupHistoryTest {
    private static final int ROUND_COUNT = Integer.getInteger("wharf.roundCount", 16);
    private static final int STATEMENT_COUNT = 30;

    private static final List<String> KEYS = List.of(
            "status",
            "flag",
            "shipped",
            "customer",
            "quantity % 7",
            "attributes ->> 'dock'",
            "date_trunc('hour', created)",
            "coalesce(status, 'none')",
            "price > 10",
            "c.tier",
            "c.name",
            "c.tier + quantity % 3");

    private static final List<String> CALLS = List.of(
            "count(*)",
            "count(quantity)",
            "count(status)",
            "sum(quantity)",
            "avg(quantity)",
            "sum(price)",
            "avg(price)",
            "sum(amount)",
            "avg(amount)",
            "sum(weight)",
            "avg(weight - 3)",
            "sum((f.id % 1000 - 500) * 18000000000000000)",
            "count(*) FILTER (WHERE flag)",
            "sum(100 / quantity) FILTER (WHERE quantity > 0)",
            "sum(CASE WHEN status = 'open' THEN price ELSE 0 END)",
            "sum(c.tier * quantity)",
            "count(DISTINCT status)",
            "avg(price) FILTER (WHERE status <> 'open'), count(*) FILTER (WHERE c.tier IS NULL)",
            "sum(DISTINCT quantity % 5) FILTER (WHERE flag)",
            "max(status), min(c.tier), bool_or(price > 10)");

    private static final List<String> FILTERS = List.of(
            "status = 'open'",
            "status IN ('lost', '')",
            "status IS NULL",
            "(status <> 'closed' OR status IS NULL)",
            "status LIKE '%o%'",
            "flag",
            "NOT flag",
            "customer = 0",
            "customer IN (1, 2, 999)",
            "price * 1000 + f.id > 60000",
            "weight < 12",
            "(flag OR quantity > 50)",
            "attributes ->> 'dock' = 'd3'",
            "c.tier = 1",
            "c.id IS NULL",
            "EXISTS (SELECT FROM customers e WHERE e.id = customer AND e.tier = 2)",
            "CASE WHEN customer < 2 THEN customer ELSE f.id END = 0");

    private static final List<String> JOINS = List.of(
            " JOIN customers c ON c.id = customer",
            " LEFT JOIN customers c ON c.id = customer",
            " JOIN customers c ON c.id / 2 = customer",
            " JOIN customers d ON d.id = quantity AND d.tier < 3 JOIN customers c ON c.id = customer AND c.tier <> d.tier");

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("wharf.seedCount", 1));
    }

    private static List<String> chooseItems(List<String> items, int count, Random random) {
        return random.ints(0, items.size())
                .distinct()
                .limit(count)
                .mapToObj(items::get)
                .toList();
    }

    private static String generateStatement(Random random) {
        List<String> keys = chooseItems(KEYS, random.nextInt(3), random);
        List<String> conditions = new ArrayList<>(chooseItems(FILTERS, random.nextInt(3), random));
        conditions.add(random.nextInt(6) == 0 ? "TRUE" : "{time}");
        String outputs = String.join(", ", Iterables.concat(keys, chooseItems(CALLS, random.nextInt(1, 4), random)));
        String filter = String.join(" AND ", conditions);
        return "SELECT " + outputs + " FROM facts f"
                + ((outputs + filter).contains("c.") ? JOINS.get(random.nextInt(JOINS.size())) : "") + " WHERE "
                + filter + (keys.isEmpty() ? "" : " GROUP BY " + String.join(", ", keys));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void agreesWithGeneralExecutor(long seed, @TempDir Path directory) {
        Random random = new Random(seed);
        List<String> templates = Stream.generate(() -> generateStatement(random))
                .limit(STATEMENT_COUNT)
                .collect(Collectors.toCollection(ArrayList::new));
        try (SummaryFixture fixture = new SummaryFixture(directory, seed, SummaryFixture.ROLLUP_SETTINGS)) {
            MutatingDatabase database = fixture.getDatabase();
            List<DatabaseSnapshot> history = new ArrayList<>();
            long slidingStart = 1000;
            long slidingEnd = 45_000;
            for (int round = 0; round < ROUND_COUNT; round++) {
                long boundId = (random.nextBoolean() ? slidingStart : slidingEnd) + random.nextInt(-100, 200);
                database.applyRandomChange();
                history.add(database.getSnapshot());
                switch (random.nextInt(4)) {
                    case 0 -> database.changeCustomer(random.nextInt(6), random.nextInt(4) > 0);
                    case 1 -> database.deleteFacts(boundId, boundId + random.nextInt(1, 150));
                    default -> database.updateFacts(boundId, boundId + random.nextInt(1, 300));
                }
                history.add(database.getSnapshot());
                if (random.nextInt(4) == 0) {
                    fixture.sweepSummaries();
                }
                templates.set(random.nextInt(STATEMENT_COUNT), generateStatement(random));
                DatabaseSnapshot uncommitted = database.createUncommittedSnapshot();
                for (String template : templates) {
                    DatabaseSnapshot snapshot = switch (random.nextInt(10)) {
                        case 0 -> history.get(random.nextInt(history.size()));
                        case 1 -> uncommitted;
                        default -> database.getSnapshot();
                    };
                    slidingStart += random.nextInt(-4, 10);
                    slidingEnd += random.nextInt(-4, 12);
                    long start = random.nextInt(12) == 0 ? random.nextLong(40_000) : slidingStart;
                    fixture.checkQuery(
                            SummaryFixture.formatQuery(
                                    template, start, random.nextInt(4) == 0 ? slidingEnd : Long.MAX_VALUE),
                            snapshot);
                }
            }
            assertThat(fixture.getRollups().getAnswerCount()).isGreaterThan((long) ROUND_COUNT * STATEMENT_COUNT / 2);
        }
    }
}
