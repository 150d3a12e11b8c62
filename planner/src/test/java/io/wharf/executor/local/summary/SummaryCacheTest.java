package io.wharf.executor.local.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.data.UserObject;
import io.wharf.executor.local.MutatingDatabase;
import io.wharf.table.DatabaseSnapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks how many rows summaries read. The table starts with 50,000. */
@Tag("slow")
class SummaryCacheTest {
    private static final String TOTALS =
            "SELECT status, count(*), sum(amount), sum(weight), max(price) FROM facts WHERE {time} GROUP BY 1";

    private SummaryFixture fixture;
    private MutatingDatabase database;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new SummaryFixture(directory, 1);
        database = fixture.getDatabase();
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    private static String formatQuery(String template, long start) {
        return SummaryFixture.formatQuery(template, start, Long.MAX_VALUE);
    }

    @Test
    void explainAnalyzeShowsAnswersFromSummaries() {
        String query = formatQuery(TOTALS, 1000);
        assertThat(fixture.explainAnalyze(query)).noneMatch(line -> line.contains("summary"));
        fixture.repeatQuery(query);
        assertThat(fixture.explainAnalyze(query))
                .filteredOn(line -> line.contains("(from a summary)"))
                .singleElement()
                .asString()
                .contains("Aggregate");
    }

    @Test
    void readsOnlyRowsThatEnterOrLeaveTheWindow() {
        fixture.repeatQuery(formatQuery(TOTALS, 1000));
        database.insertFacts(200);
        assertThat(fixture.checkQuery(formatQuery(TOTALS, 1100))).isBetween(250L, 350L);

        database.flushTail();
        assertThat(fixture.checkQuery(formatQuery(TOTALS, 1100)))
                .as("a flush inserts one row")
                .isEqualTo(1);
        assertThat(fixture.checkQuery(formatQuery(TOTALS, 1100), database.createUncommittedSnapshot()))
                .isBetween(500L, 600L);
        assertThat(fixture.checkQuery(formatQuery(TOTALS, 1110)))
                .as("a small step reads ahead")
                .isEqualTo(899);

        database.deleteFacts(1200, 1250);
        assertThat(fixture.checkQuery(formatQuery(TOTALS, 1300))).isEqualTo(50);
    }

    @Test
    void narrowsLargeDifferencesByAnIndex() {
        String query = formatQuery(
                "SELECT status, count(*), sum(price) FROM facts WHERE customer = 0 AND {time} GROUP BY 1", 1000);
        fixture.repeatQuery(query);
        long answerCount = fixture.getStatistics().answerCount();
        database.insertFacts(3000);
        fixture.checkQuery(query);
        database.updateFacts(2000, 5000);
        fixture.checkQuery(query);
        database.deleteFacts(4000, 9000);
        database.flushTail();
        fixture.checkQuery(query);
        assertThat(fixture.getStatistics().answerCount()).isEqualTo(answerCount + 3);
    }

    @Test
    void scansWhileTheTableChangesByMoreRowsThanTheQueryReads() {
        String query = SummaryFixture.formatQuery("SELECT sum(quantity) FROM facts WHERE {ids}", 1000, 2500);
        for (int run = 0; run < 5; run++) {
            database.insertFacts(3000);
            fixture.checkQuery(query);
        }
        assertThat(fixture.getStatistics().answerCount()).isZero();

        fixture.repeatQuery(query);
        fixture.repeatQuery(query);
        assertThat(fixture.getStatistics().answerCount()).isPositive();
    }

    @Test
    void returnsToScansOnceTheWindowIsSmall() {
        String template = "SELECT sum(quantity) FROM facts WHERE {ids}";
        fixture.repeatQuery(SummaryFixture.formatQuery(template, 1000, 2500));
        assertThat(fixture.getStatistics().answerCount()).isPositive();

        String smallQuery = SummaryFixture.formatQuery(template, 1000, 1050);
        for (int run = 0; run < 2000; run++) {
            fixture.runLocally(smallQuery, database.getSnapshot());
        }
        long answerCount = fixture.getStatistics().answerCount();
        fixture.repeatQuery(smallQuery);
        assertThat(fixture.getStatistics().answerCount()).isEqualTo(answerCount);
    }

    @Test
    void buildsNoSummaryForOneQueryThatExceedsItsBudget() {
        database.insertFacts(300_000);
        assertThat(fixture.checkQuery("SELECT status, sum(quantity * 7) FROM facts GROUP BY status"))
                .isZero();
    }

    @Test
    void readsAtMost30RowsForEachSmallStepOnAverage() {
        fixture.repeatQuery(formatQuery(TOTALS, 1000));
        int stepCount = 50;
        long rowCount = 0;
        for (int step = 1; step <= stepCount; step++) {
            rowCount += fixture.checkQuery(formatQuery(TOTALS, 1000 + 10 * step));
        }
        assertThat(rowCount).isBetween((long) stepCount, 30L * stepCount);
    }

    /** A filtered aggregate of an expression that can fail is never read ahead. */
    @Test
    void readsAtMost30RowsForEachSmallStepWithoutReadAhead() {
        String template = TOTALS.replace("max(price)", "max(price), sum(quantity * 7) FILTER (WHERE quantity > 1)");
        fixture.repeatQuery(formatQuery(template, 1000));
        database.insertFacts(200);
        assertThat(fixture.checkQuery(formatQuery(template, 1100))).isBetween(250L, 350L);
        database.flushTail();
        assertThat(fixture.checkQuery(formatQuery(template, 1100))).isEqualTo(1);
        assertThat(fixture.checkQuery(formatQuery(template, 1100), database.createUncommittedSnapshot()))
                .isBetween(500L, 600L);
        assertThat(fixture.checkQuery(formatQuery(template, 1110))).isBetween(1L, 30L);

        database.insertFacts(70_000);
        assertThat(fixture.checkQuery(formatQuery(template, 1120))).isBetween(1L, 30L);

        database.insertFacts(2000);
        fixture.sweepSummaries();
        assertThat(fixture.checkQuery(formatQuery(template, 1130))).isBetween(1L, 30L);
    }

    @Test
    void sweepKeepsRowsWhoseFilterNamesAUserDefinedType() {
        String query = "SELECT count(*) FROM facts WHERE id %% 10 < length(format_type(%d, NULL))"
                .formatted(UserObject.FIRST_OID);
        fixture.repeatQuery(query);
        assertThat(fixture.getStatistics().answerCount()).isPositive();
        database.insertFacts(2000);
        fixture.sweepSummaries();
        fixture.checkQuery(query);
    }

    @Test
    void preparesBulkWritesAndFollowsIdleTables() {
        fixture.repeatQuery(formatQuery(TOTALS, 1000));
        database.insertFacts(70_000);
        assertThat(fixture.checkQuery(formatQuery(TOTALS, 1010))).isBetween(1L, 30L);

        database.insertFacts(2000);
        fixture.sweepSummaries();
        assertThat(fixture.checkQuery(formatQuery(TOTALS, 1020))).isEqualTo(92);
        assertThat(fixture.checkQuery(formatQuery(TOTALS, 1040)))
                .as("these rows were read ahead")
                .isZero();
    }

    @Test
    void recomputesOnlyPartOfTheWindowWhenItsMinimumLeaves() {
        String template = "SELECT min(created), count(*) FROM facts WHERE {time}";
        for (int start = 1000; start < 2000; start += 100) {
            fixture.checkQuery(formatQuery(template, start));
        }
        for (int start = 2000; start < 5000; start += 100) {
            assertThat(fixture.checkQuery(formatQuery(template, start))).isLessThan(4000);
        }
        assertThat(fixture.getStatistics().answerCount()).isGreaterThan(35);
    }

    @Test
    void recomputesOnlyPartOfTheTableWhenItsFirstRowsAreDeleted() {
        String query = "SELECT id FROM facts WHERE status = 'open' ORDER BY id + 1 LIMIT 5";
        fixture.repeatQuery(query);
        database.deleteFacts(0, 400);
        fixture.checkQuery(query);

        database.deleteFacts(400, 800);
        assertThat(fixture.checkQuery(query)).isBetween(1000L, 4000L);
    }

    @Test
    void readsOnlyTheRowsOfChangedDimensionKeys() {
        String join = " FROM facts JOIN customers c ON c.id = customer WHERE {time} GROUP BY 1";
        String byName = formatQuery("SELECT c.name, count(*)" + join, 1000);
        String byStatus = formatQuery("SELECT status, count(*)" + join, 1000);
        fixture.repeatQuery(byName);
        fixture.repeatQuery(byStatus);

        database.changeCustomer(100, true);
        database.insertFacts(1);
        assertThat(fixture.checkQuery(byStatus)).isEqualTo(1);
        assertThat(fixture.checkQuery(byName)).isBetween(100L, 1000L);
    }

    @Test
    void sharesOneSummaryAmongTheValuesOfAFilter() {
        // No index serves an expression of two columns.
        String template = formatQuery(
                "SELECT count(*) FROM facts WHERE coalesce(attributes ->> 'dock', status) = 'd%d' AND {time}", 1000);
        for (int dock = 0; dock < 4; dock++) {
            fixture.repeatQuery(template.formatted(dock));
        }
        database.insertFacts(1);
        assertThat(fixture.checkQuery(template.formatted(5))).isEqualTo(1);
        database.insertFacts(1);
        assertThat(fixture.checkQuery(template.formatted(99))).isEqualTo(1);
    }

    @Test
    void sharesTheFirstRowsAmongSelectListsAndLimits() {
        String template =
                formatQuery("SELECT %s FROM facts WHERE flag AND {time} ORDER BY weight DESC, id LIMIT %d", 1000);
        fixture.repeatQuery(template.formatted("id, note", 10));
        long answerCount = fixture.getStatistics().answerCount();
        assertThat(fixture.checkQuery(template.formatted("status, price * 2, attributes", 20)))
                .isZero();
        assertThat(fixture.getStatistics().answerCount()).isEqualTo(answerCount + 1);
    }

    @Test
    void separatesWindowsThatHaveManyDistinctValues() {
        String template = "SELECT count(DISTINCT note) FROM facts WHERE {time}";
        for (int shift = 0; shift < 15; shift++) {
            fixture.checkQuery(formatQuery(template, 1000 + shift));
            fixture.checkQuery(formatQuery(template, 30_000 + shift));
        }
        database.insertFacts(1);
        assertThat(fixture.checkQuery(formatQuery(template, 1014))).isEqualTo(1);
        assertThat(fixture.checkQuery(formatQuery(template, 30_014)))
                .as("a shared summary has the new row already")
                .isEqualTo(1);
    }

    @Test
    void sortsGroupsByNullNegativeAndWideSums() {
        String template = "SELECT id / 500, %s FROM facts GROUP BY 1 ORDER BY 2 %s, 1 LIMIT 10";
        for (String aggregate : List.of(
                "sum(price) FILTER (WHERE id > 2000)",
                "sum(quantity - id % 777)",
                "sum(id * 100000000000000)",
                "avg(id % 777) FILTER (WHERE id % 500 <= id / 500)")) {
            long previousAnswerCount = fixture.getStatistics().answerCount();
            fixture.repeatQuery(template.formatted(aggregate, "DESC"));
            fixture.checkQuery(template.formatted(aggregate, "ASC"));
            assertThat(fixture.getStatistics().answerCount()).as(aggregate).isGreaterThan(previousAnswerCount);
        }
    }

    @Test
    void reportsOnlyErrorsOfRowsInTheWindow() {
        String template = "SELECT sum(1000000 / (id - 50100)) FROM facts WHERE {ids}";
        fixture.repeatQuery(formatQuery(template, 0));
        database.insertFacts(200);

        fixture.repeatQuery(SummaryFixture.formatQuery(template, 0, 50_050));
        assertThatThrownBy(() -> fixture.runLocally(formatQuery(template, 0), database.getSnapshot()))
                .hasMessageContaining("division by zero");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT status, sum(weight) FROM facts WHERE {time} GROUP BY 1",
                "SELECT id FROM facts WHERE {time} ORDER BY weight + 1, id LIMIT 5"
            })
    void unfinishedScansCountTowardTheBuild(String template) {
        // Another statement loads the columns.
        fixture.checkQuery(formatQuery("SELECT max(status), max(weight), max(id) FROM facts WHERE {time}", 25_000));
        String query = formatQuery(template, 25_000);
        fixture.abandonQuery(query);
        fixture.abandonQuery(query);
        fixture.checkQuery(query);
        assertThat(fixture.getStatistics().answerCount()).isOne();
    }

    @Test
    void concurrentQueriesShareTheBuildAndSeeTheirOwnSnapshots() {
        String template =
                "SELECT id / 500, count(*), count(DISTINCT quantity), max(price) FROM facts WHERE {time} GROUP BY 1";
        List<DatabaseSnapshot> snapshots = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            database.insertFacts(40);
            snapshots.add(database.getSnapshot());
        }
        try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
            IntStream.range(0, 64)
                    .mapToObj(index -> CompletableFuture.runAsync(
                            () -> fixture.checkQuery(formatQuery(template, 1000 + index), snapshots.get(index % 8)),
                            threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(fixture.getStatistics().rowCount()).isBetween(48_000L, 75_000L);
    }
}
