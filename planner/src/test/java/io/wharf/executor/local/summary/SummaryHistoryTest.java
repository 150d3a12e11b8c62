package io.wharf.executor.local.summary;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.wharf.executor.local.MutatingDatabase;
import io.wharf.table.DatabaseSnapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares summaries with the general executor, while the tables change and the windows slide and jump. */
@Tag("slow")
class SummaryHistoryTest {
    private static final int ROUND_COUNT = Integer.getInteger("wharf.roundCount", 24);

    /** The placeholders are a window of {@code created}, a window of {@code id} and a small number. */
    private static final List<String> TEMPLATES = """
            SELECT status, count(*), count(quantity), sum(quantity), avg(price), sum(id) FROM facts WHERE {time} GROUP BY 1
            SELECT count(*), sum(amount), avg(amount), sum(weight), avg(weight) FROM facts WHERE {time}
            SELECT quantity, customer % 7, sum(amount), sum(-id * 90000000000000) FROM facts WHERE {ids} AND id < 100000 GROUP BY 1, 2
            SELECT flag, round(stddev(weight)::numeric, 6), round(var_pop(weight)::numeric, 6) FROM facts WHERE {time} GROUP BY 1
            SELECT date_trunc('minute', created), count(*), max(price) FROM facts WHERE {time} GROUP BY 1
            SELECT date_bin('20 minutes', created, '2001-01-01'), status, sum(price) FROM facts WHERE {time} GROUP BY 1, 2
            SELECT floor(extract(epoch FROM created) / 3000), count(*) FROM facts WHERE {time} GROUP BY 1
            SELECT status, min(created), max(created), min(id), max(note), min(weight), bool_and(flag) FROM facts WHERE {time} GROUP BY 1
            SELECT min(id), max(id), round(max(amount), 2), max(quantity) FROM facts
            SELECT status, count(*), sum(price) FROM facts GROUP BY 1
            SELECT status, approx_count_distinct(id), approx_count_distinct(note), approx_count_distinct(price) FROM facts WHERE {time} GROUP BY 1
            SELECT approx_count_distinct(amount), approx_percentile(weight, 0.9) FILTER (WHERE id % 499 = 0) FROM facts
            SELECT status, count(DISTINCT customer), sum(DISTINCT quantity), count(DISTINCT amount) FROM facts WHERE {time} GROUP BY 1
            SELECT count(DISTINCT note), count(DISTINCT id / 10) FILTER (WHERE flag) FROM facts WHERE {ids}
            SELECT count(*) FILTER (WHERE flag), sum(100 / quantity) FILTER (WHERE quantity > 0) FROM facts WHERE {time}
            SELECT attributes ->> 'dock', sum((attributes ->> 'pieces')::int) FROM facts WHERE {time} GROUP BY 1
            SELECT status, count(*), max(price) FROM facts WHERE attributes ->> 'dock' = 'd{key}' AND {time} GROUP BY 1
            SELECT count(*), count(DISTINCT status) FROM facts WHERE quantity % 5 IN ({key}, 4) AND {time}
            SELECT status, sum(price) FROM facts WHERE customer = {key} AND {time} GROUP BY 1
            SELECT count(*), max(shipped) FROM facts WHERE shipped >= date '2026-03-06' + {key}
            SELECT c.tier, count(*), sum(price), min(price) FROM facts JOIN customers c ON c.id = customer WHERE {time} GROUP BY 1
            SELECT c.name, count(DISTINCT status) FROM facts LEFT JOIN customers c ON c.id = customer + 1 WHERE {time} GROUP BY 1
            SELECT status, sum(c.tier * quantity), count(c.id) FROM facts LEFT JOIN customers c ON c.id = customer WHERE {time} GROUP BY 1
            SELECT status, sum(c.id) FROM facts JOIN customers c ON c.id = customer WHERE c.tier = 1 AND {time} GROUP BY 1
            SELECT c.tier, d.tier, count(*) FROM facts JOIN customers c ON c.id = customer JOIN customers d ON d.id = quantity WHERE {time} GROUP BY 1, 2
            SELECT c.tier, sum(p.price) FROM facts f JOIN customers c ON c.id = f.customer JOIN facts p ON p.id = f.quantity GROUP BY 1
            SELECT flag, count(*) FROM facts WHERE {time} AND NOT EXISTS (SELECT FROM customers c WHERE c.id = customer AND tier = 2) GROUP BY 1
            SELECT count(*) FROM facts WHERE {time} AND customer IN (SELECT id FROM customers WHERE tier < 2)
            SELECT c.id, (SELECT sum(price) FROM facts WHERE customer = c.id AND {time}) FROM customers c WHERE c.id < 2
            SELECT customer, sum(price) FROM facts WHERE {time} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
            SELECT id, price, note, attributes FROM facts WHERE {time} ORDER BY price DESC, id LIMIT 10
            SELECT quantity FROM facts WHERE {time} ORDER BY quantity DESC NULLS LAST LIMIT 300
            SELECT id, amount FROM facts WHERE {time} AND flag ORDER BY id + 1 LIMIT 5 OFFSET 3
            SELECT f.id, c.name FROM facts f JOIN customers c ON c.id = customer WHERE {time} ORDER BY c.tier, weight, f.id LIMIT 20
            SELECT f.id, c.name, price * 2, now() FROM facts f LEFT JOIN customers c ON c.id = customer WHERE {time} ORDER BY price, 1 LIMIT 9
            SELECT upper(note) FROM facts ORDER BY 1 LIMIT 7
            SELECT upper(note), amount, price FROM facts WHERE {time} ORDER BY price DESC, id LIMIT 20
            SELECT price >= 12.5, price < 12.351, quantity = 50.0, quantity > 49.5, count(*) FROM facts WHERE {time} GROUP BY 1, 2, 3, 4
            """.lines().toList();

    /** Joins with several matches, a residual condition or a subquery. */
    private static final List<String> JOIN_TEMPLATES = """
            SELECT c.name, flag, sum(price) FROM facts JOIN customers c ON c.id / 2 = customer WHERE {time} GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 9
            SELECT c.tier + quantity, count(*) FROM facts LEFT JOIN customers c ON c.id = customer AND c.tier < quantity WHERE {time} GROUP BY 1
            SELECT (SELECT max(name) FROM customers c WHERE c.id = customer), count(*) FROM facts WHERE {time} GROUP BY 1
            """.lines().toList();

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("wharf.seedCount", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void agreesWithGeneralExecutor(long seed, @TempDir Path directory) {
        Random random = new Random(seed);
        try (SummaryFixture fixture = new SummaryFixture(directory, seed)) {
            MutatingDatabase database = fixture.getDatabase();
            List<DatabaseSnapshot> history = new ArrayList<>();
            Set<String> summarizedTemplates = new HashSet<>();
            long slidingStart = 100;
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (int change = random.nextInt(3); change >= 0; change--) {
                    database.applyRandomChange();
                }
                if (random.nextInt(3) == 0) {
                    database.changeCustomer(random.nextInt(6), random.nextInt(4) > 0);
                }
                history.add(database.getSnapshot());
                if (random.nextInt(4) == 0) {
                    fixture.sweepSummaries();
                }
                DatabaseSnapshot snapshot = switch (random.nextInt(8)) {
                    case 0 -> history.get(random.nextInt(history.size()));
                    case 1 -> database.createUncommittedSnapshot();
                    default -> database.getSnapshot();
                };

                slidingStart += random.nextInt(-40, 200);
                long start = random.nextInt(5) == 0 ? random.nextLong(database.getNextId()) : slidingStart;
                long end = switch (random.nextInt(6)) {
                    case 0 -> start + random.nextLong(database.getNextId());
                    case 1, 2 -> database.getNextId() - random.nextInt(100);
                    default -> Long.MAX_VALUE;
                };
                for (String template : Iterables.concat(TEMPLATES, JOIN_TEMPLATES)) {
                    int key = TEMPLATES.contains(template) ? random.nextInt(3) : 0;
                    long answerCount = fixture.getStatistics().answerCount();
                    fixture.checkQuery(
                            SummaryFixture.formatQuery(template, start, end).replace("{key}", Integer.toString(key)),
                            snapshot);
                    if (fixture.getStatistics().answerCount() > answerCount) {
                        summarizedTemplates.add(template);
                    }
                }
            }
            assertThat(Iterables.concat(TEMPLATES, JOIN_TEMPLATES))
                    .filteredOn(template -> !summarizedTemplates.contains(template))
                    .as("queries that no summary answered")
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void agreesWhenSummariesOfSingleValuesShareDifferences(long seed, @TempDir Path directory) {
        Random random = new Random(seed);
        List<String> templates = List.of(
                "SELECT status, count(*), sum(price), max(price) FROM facts WHERE customer = {key} AND {time} GROUP BY 1",
                "SELECT id, note FROM facts WHERE customer = {key} AND {time} ORDER BY weight DESC, id DESC LIMIT 30");
        try (SummaryFixture fixture =
                new SummaryFixture(directory, seed, new SummaryCache.Settings(256 << 20, 0, 64))) {
            MutatingDatabase database = fixture.getDatabase();
            for (int round = 0; round < 2 * ROUND_COUNT; round++) {
                if (random.nextBoolean()) {
                    database.applyRandomChange();
                } else {
                    database.updateFacts(database.getNextId() - random.nextInt(1, 400), database.getNextId());
                }
                DatabaseSnapshot snapshot =
                        random.nextInt(8) == 0 ? database.createUncommittedSnapshot() : database.getSnapshot();
                for (String template : templates) {
                    int key = random.nextInt(3);
                    fixture.checkQuery(
                            SummaryFixture.formatQuery(template, 1000 * key + round, Long.MAX_VALUE)
                                    .replace("{key}", Integer.toString(key)),
                            snapshot);
                }
            }
            assertThat(fixture.getStatistics().keyedDifferenceCount()).isGreaterThan(ROUND_COUNT);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void agreesWhileRowsChangeAroundSlowlyMovingBounds(long seed, @TempDir Path directory) {
        Random random = new Random(seed);
        List<String> templates = random.ints(0, TEMPLATES.size())
                .mapToObj(TEMPLATES::get)
                .filter(template -> template.contains("{time}"))
                .distinct()
                .limit(6)
                .toList();
        try (SummaryFixture fixture = new SummaryFixture(directory, seed)) {
            MutatingDatabase database = fixture.getDatabase();
            long start = 1000;
            long end = 45_000;
            for (int round = 0; round < 2 * ROUND_COUNT; round++) {
                DatabaseSnapshot previous = database.getSnapshot();
                long firstId = (random.nextBoolean() ? start : end) + random.nextInt(-200, 400);
                switch (random.nextInt(10)) {
                    case 0 -> database.flushTail();
                    case 1 -> database.changeCustomer(random.nextInt(3), true);
                    case 2, 3 -> database.deleteFacts(firstId, firstId + random.nextInt(1, 150));
                    default -> database.updateFacts(firstId, firstId + random.nextInt(1, 300));
                }
                start += random.nextInt(-20, random.nextInt(8) == 0 ? 300 : 40);
                end += random.nextInt(-20, 60);
                DatabaseSnapshot snapshot = random.nextInt(5) == 0 ? previous : database.getSnapshot();
                for (String template : templates) {
                    fixture.checkQuery(
                            SummaryFixture.formatQuery(template, start, end).replace("{key}", "0"), snapshot);
                }
            }
            assertThat(fixture.getStatistics().answerCount()).isGreaterThan((long) templates.size() * ROUND_COUNT);
        }
    }
}
