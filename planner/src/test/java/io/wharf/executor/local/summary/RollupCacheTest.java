package io.wharf.executor.local.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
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

/** Checks what rollups share and read. The table starts with 50,000 rows. */
@Tag("slow")
class RollupCacheTest {
    private static final List<String> STATEMENTS = Lists.cartesianProduct(
                    List.of("status", "flag", "status, flag"),
                    List.of("count(*)", "sum(price)", "avg(quantity), count(price)"),
                    List.of("TRUE", "flag", "status IN ('open', 'lost')"))
            .stream()
            .map(parts -> "SELECT %1$s, %2$s FROM facts WHERE %3$s AND {time} GROUP BY %1$s".formatted(parts.toArray()))
            .toList();

    private SummaryFixture fixture;
    private MutatingDatabase database;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new SummaryFixture(directory, 1, SummaryFixture.ROLLUP_SETTINGS);
        database = fixture.getDatabase();
        for (int run = 0; run < 3; run++) {
            STATEMENTS.forEach(statement -> fixture.runLocally(formatQuery(statement), database.getSnapshot()));
        }
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    private static String formatQuery(String template) {
        return SummaryFixture.formatQuery(template, 1000, Long.MAX_VALUE);
    }

    /** Requires that rollups answer all of {@code templates}, and returns the number of rows that they read. */
    @CanIgnoreReturnValue
    private long checkRollupAnswers(List<String> templates) {
        long expectedAnswerCount = fixture.getRollups().getAnswerCount() + templates.size();
        long rowCount = templates.stream()
                .mapToLong(template -> fixture.checkQuery(formatQuery(template)))
                .sum();
        assertThat(fixture.getRollups().getAnswerCount()).isEqualTo(expectedAnswerCount);
        return rowCount;
    }

    @Test
    void readsAChangedRowOnceForAllStatements() {
        database.insertFacts(200);
        database.deleteFacts(2000, 2050);
        assertThat(checkRollupAnswers(STATEMENTS)).isEqualTo(250);
    }

    @Test
    void answersNewStatementsWithoutRowsOrMemory() {
        long sizeBytes = fixture.getRollups().getSizeBytes() + fixture.getSummarySizeBytes();
        assertThat(checkRollupAnswers(List.of(
                        "SELECT avg(price) FROM facts WHERE status LIKE 'c%' AND NOT flag AND {time}",
                        "SELECT name, count(quantity) FROM facts LEFT JOIN customers c ON c.id < 3 AND name > status WHERE {time} GROUP BY 1",
                        "SELECT flag, sum(price), sum(price) FILTER (WHERE status = 'lost'), count(*) FILTER (WHERE status IS NULL) FROM facts WHERE {time} GROUP BY 1",
                        "SELECT DISTINCT flag FROM facts WHERE status IS NULL AND {time}")))
                .isZero();
        assertThat(fixture.getRollups().getSizeBytes() + fixture.getSummarySizeBytes())
                .isEqualTo(sizeBytes);
    }

    @Test
    void groupsByTheArgumentsOfDistinctCallsAndExtremes() {
        List<String> statements = List.of(
                "SELECT flag, count(DISTINCT status), max(status), sum(price) FROM facts WHERE {time} GROUP BY 1",
                "SELECT count(DISTINCT flag), min(status), count(*) FILTER (WHERE flag) FROM facts WHERE status LIKE '%none' AND {time}");
        statements.forEach(statement -> fixture.repeatQuery(formatQuery(statement)));
        database.deleteFacts(2000, 2050);
        assertThat(checkRollupAnswers(statements)).isEqualTo(50);
    }

    @Test
    void followsBulkWritesWithAndWithoutAPreview() {
        DatabaseSnapshot before = database.getSnapshot();
        List<String> statements = List.of(STATEMENTS.getFirst(), STATEMENTS.getLast());
        database.insertFacts(70_000);
        assertThat(checkRollupAnswers(statements)).isZero();
        assertThat(fixture.checkQuery(formatQuery(statements.getLast()), before))
                .isZero();
        database.setPreviewListener(_ -> {});
        database.deleteFacts(3000, 4000);
        database.insertFacts(270_000);
        assertThat(checkRollupAnswers(statements)).isEqualTo(271_000);
    }

    @Test
    void sharesTheFrequentValuesOfAKeyWithManyValues() {
        String template =
                "SELECT flag, sum(price) FROM facts WHERE CASE WHEN customer < 4 THEN customer ELSE id END = %d AND {time} GROUP BY 1";
        fixture.repeatQuery(formatQuery(template.formatted(0)));
        assertThat(checkRollupAnswers(List.of(template.formatted(1), template.formatted(3))))
                .isZero();
        for (int id = 20_000; id < 20_004; id++) {
            fixture.checkQuery(formatQuery(template.formatted(id)));
            fixture.checkQuery(
                    formatQuery(template.replace("= %d", "IN (0, %d)").formatted(id)));
        }
    }

    @Test
    void continuesWithoutColumnsThatFail() {
        String division = "SELECT sum(1000000 / (id - 50100)) FROM facts WHERE {time}";
        List<String> unencodable = List.of(
                "SELECT sum(CASE WHEN id > 50100 THEN 12345678901.1234567891 ELSE amount END) FROM facts WHERE {time}",
                "SELECT sum(CASE WHEN id > 50100 THEN 'Infinity' ELSE weight END) FROM facts WHERE {time}",
                "SELECT greatest(id, 50000), count(*) FROM facts WHERE {time} GROUP BY 1");
        fixture.repeatQuery(formatQuery(division));
        unencodable.forEach(template -> fixture.repeatQuery(formatQuery(template)));
        checkRollupAnswers(unencodable);
        database.insertFacts(5000);
        unencodable.forEach(template -> fixture.checkQuery(formatQuery(template)));
        fixture.checkQuery(SummaryFixture.formatQuery(division, 1000, 50_000));
        assertThatThrownBy(() -> fixture.runLocally(formatQuery(division), database.getSnapshot()))
                .hasMessageContaining("division by zero");
        assertThat(checkRollupAnswers(STATEMENTS.subList(0, 3))).isZero();
    }

    @Test
    void joinsOneColumnToSeveralTables() {
        database.createLabels();
        fixture.sweepSummaries();
        List<String> statements = List.of(
                "SELECT c.name, count(*) FROM facts JOIN customers c ON c.id = customer WHERE {time} GROUP BY 1",
                "SELECT l.rank, count(*) FROM facts JOIN labels l ON l.id = customer WHERE {time} GROUP BY 1",
                "SELECT l.title, count(*) FROM facts JOIN labels l ON l.id = customer WHERE {time} GROUP BY 1");
        statements.forEach(statement -> fixture.repeatQuery(formatQuery(statement)));
        database.insertFacts(200);
        database.changeCustomer(1, true);
        checkRollupAnswers(statements);
    }

    @Test
    void oldSnapshotsSeeJoinedColumnsThatChangedBeforeTheirFirstUse() {
        database.createLabels();
        fixture.sweepSummaries();
        String template = "SELECT l.%s, count(*) FROM facts JOIN labels l ON l.id = customer WHERE {time} GROUP BY 1";
        fixture.repeatQuery(formatQuery(template.formatted("rank")));
        DatabaseSnapshot before = database.getSnapshot();
        database.replaceLabels("renamed ");
        assertThat(checkRollupAnswers(List.of(template.formatted("rank")))).isZero();
        fixture.repeatQuery(formatQuery(template.formatted("title")));
        checkRollupAnswers(List.of(template.formatted("title")));
        fixture.checkQuery(formatQuery(template.formatted("title")), before);
    }

    @Test
    void concurrentQueriesSeeTheirOwnSnapshots() {
        List<DatabaseSnapshot> snapshots = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            database.updateFacts(1000 + 20 * index, 1100 + 200 * index);
            snapshots.add(database.getSnapshot());
        }
        try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
            IntStream.range(0, 160)
                    .mapToObj(index -> CompletableFuture.runAsync(
                            () -> fixture.checkQuery(
                                    SummaryFixture.formatQuery(
                                            STATEMENTS
                                                    .get(index % STATEMENTS.size())
                                                    .replace("status, flag", "shipped"),
                                            1000 + 3 * index,
                                            Long.MAX_VALUE),
                                    snapshots.get(index / 10 + index % 4)),
                            threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }
}
