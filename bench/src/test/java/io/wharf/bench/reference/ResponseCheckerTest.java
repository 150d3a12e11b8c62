package io.wharf.bench.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Findings;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.PostgresServer;
import io.wharf.bench.harness.Report;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Target;
import io.wharf.bench.harness.Timeline;
import io.wharf.bench.model.Answer;
import io.wharf.bench.model.Observation;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.SetupOptions;
import io.wharf.bench.shipments.WallClock;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TimeZone;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import picocli.CommandLine;

/** PostgreSQL gives the right answers between known commits. The checker must accept those, and reject each planted error. */
@EnabledIfEnvironmentVariable(named = "WHARF_POSTGRES_BIN", matches = ".+")
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ResponseCheckerTest {
    private static final String DATABASE = "checked";
    private static final int ROUND_COUNT = 6;
    private static final int COMMITS_PER_ROUND = 5;

    private final TimeZone defaultZone = TimeZone.getDefault();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Response> responses = new ArrayList<>();
    private PostgresServer server;
    private Client client;
    private WriteLog log;
    private CommitIndex commits;
    private QueryMix queries;

    @BeforeAll
    void runLoad() throws IOException, SQLException {
        TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
        server = PostgresServer.start(Path.of(System.getenv("WHARF_POSTGRES_BIN")), Map.of("fsync", "off"));
        Run run = new Run(Target.of(server), 1, new Report(), new Findings(), new Timeline(), _ -> {});
        ReferenceTables tables = ReferenceTables.setUpTables(
                run,
                DATABASE,
                new SetupOptions(),
                CommandLine.populateCommand(new ReferenceOptions(), "--delete-percent", "40"),
                30_000,
                3000,
                false,
                false);
        log = new WriteLog(tables.getHistory());
        UpdateGenerator updates = new UpdateGenerator(log, 0.45, 50);
        queries = new QueryMix(log, updates);
        ReferenceIngest ingest = new ReferenceIngest(run, DATABASE, log, updates, 0.5, 1);
        client = new Client(run.target(), Group.DASHBOARDS, DATABASE);
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (int commit = 0; commit < COMMITS_PER_ROUND; commit++) {
                (random.nextBoolean() ? ingest.createInsert() : ingest.createUpsert()).send(client);
            }
            if (round == ROUND_COUNT / 2) {
                log.getMergeCommit().trackWrite(client, writer -> tables.runMerge(writer, Dataset.Merge.MAIN));
            } else if (round == ROUND_COUNT - 1) {
                log.getDeleteCommit().trackWrite(client, tables::runDelete);
            }
            for (QueryMix.Template template : listTemplates()) {
                do {
                    responses.add(runQuery(template));
                } while (responses.getLast().answer().rows().isEmpty());
            }
        }
        ingest.closeClients();
        commits = new CommitIndex(log);
    }

    @AfterAll
    void stopServer() throws SQLException {
        TimeZone.setDefault(defaultZone);
        client.close();
        server.close();
    }

    private List<QueryMix.Template> listTemplates() {
        return Stream.of(queries.getDashboardTemplates(), queries.getHeavyTemplates(), queries.getScanTemplates())
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    private Response runQuery(QueryMix.Template template) throws SQLException {
        return Response.runQuery(client, template.factory().drawQuery(random, WallClock.getCurrentMicros()));
    }

    /** The memory limit forces several rounds. */
    private List<Response> listAccepted(List<Response> candidates) {
        Queue<Response> accepted = new ConcurrentLinkedQueue<>();
        Queue<Response> checked = new ConcurrentLinkedQueue<>();
        new ResponseChecker(commits, 20 << 20, (response, verdict) -> {
                    checked.add(response);
                    if (verdict.problem() == null) {
                        accepted.add(response);
                    }
                })
                .checkResponses(candidates);
        assertThat(checked).hasSameSizeAs(candidates);
        return List.copyOf(accepted);
    }

    private static Response changeRows(Response response, Consumer<List<long[]>> change) {
        List<long[]> rows = new ArrayList<>(
                response.answer().rows().stream().map(long[]::clone).toList());
        change.accept(rows);
        return withAnswer(response, new Answer(rows, response.answer().scales()));
    }

    private static Response withAnswer(Response response, Answer answer) {
        return new Response(response.query(), answer, response.observation(), response.sendMicros());
    }

    private static Response moveInTime(Response response, long sendTime) {
        Observation observation = response.observation();
        long duration = observation.responseTime() - observation.sendTime();
        return new Response(
                response.query(),
                response.answer(),
                new Observation(sendTime, sendTime + duration, observation.maxStalenessNanos()),
                response.sendMicros());
    }

    /** Forbids staleness, so that no planted error is the right answer of an earlier snapshot. */
    private static Response requireNewestSnapshot(Response response) {
        Observation observation = response.observation();
        return new Response(
                response.query(),
                response.answer(),
                new Observation(observation.sendTime(), observation.responseTime(), 0),
                response.sendMicros());
    }

    private Stream<Response> streamAnswersWithRows() {
        return responses.stream()
                .filter(response -> !response.answer().rows().isEmpty())
                .map(ResponseCheckerTest::requireNewestSnapshot);
    }

    private List<Response> listScans() {
        return responses.stream()
                .filter(response -> response.query().shapeName().equals("scan_statuses"))
                .toList();
    }

    @Test
    void acceptsTheRightAnswerOfEachShape() {
        assertThat(listAccepted(responses)).hasSameSizeAs(responses);
        List<Response> fresh = streamAnswersWithRows().toList();
        assertThat(listAccepted(fresh)).hasSameSizeAs(fresh);
        assertThat(fresh.stream().map(response -> response.query().shapeName()).distinct())
                .hasSameSizeAs(listTemplates());
    }

    @Test
    void rejectsAChangeOfAnyColumn() {
        List<Response> wrong = new ArrayList<>();
        streamAnswersWithRows().forEach(response -> {
            int columnCount =
                    response.answer().scales().length() - (response.query().returnsNow() ? 1 : 0);
            for (int index = 0; index < columnCount; index++) {
                int column = index;
                int rowIndex = random.nextInt(response.answer().rows().size());
                wrong.add(changeRows(response, rows -> rows.get(rowIndex)[column]++));
                wrong.add(changeRows(
                        response,
                        rows -> rows.get(rowIndex)[column] =
                                rows.get(rowIndex)[column] == Dataset.NULL_CODE ? 0 : Dataset.NULL_CODE));
            }
        });
        assertThat(wrong).hasSizeGreaterThan(1000);
        assertThat(listAccepted(wrong)).isEmpty();
    }

    @Test
    void rejectsMissingAndRepeatedRows() {
        assertThat(listAccepted(streamAnswersWithRows()
                        // Without rows, the start of a sliding window is known only to a second.
                        .filter(response -> response.answer().rows().size() > 1
                                || !response.query().returnsNow())
                        .flatMap(response -> Stream.of(
                                changeRows(response, List::removeFirst),
                                changeRows(response, List::removeLast),
                                changeRows(response, rows -> rows.add(rows.getLast()))))
                        .toList()))
                .isEmpty();
    }

    @Test
    void rejectsAWrongOrderAndAWrongScale() {
        List<Response> reversed = streamAnswersWithRows()
                .filter(response -> response.query().sql().matches(".*ORDER BY (1|3|created_at).*")
                        && response.answer().rows().size() > 1)
                .map(response -> changeRows(response, Collections::reverse))
                .toList();
        assertThat(reversed).hasSizeGreaterThan(10);
        assertThat(listAccepted(reversed)).isEmpty();
        Response scan = listScans().getFirst();
        assertThat(listAccepted(
                        List.of(withAnswer(scan, new Answer(scan.answer().rows(), ImmutableIntArray.of(0, 0, 1))))))
                .isEmpty();
    }

    /** The answer of {@code OFFSET 1} has only right rows, in the right order. */
    @Test
    void rejectsALimitThatSkipsARow() throws SQLException {
        List<Response> skipping = new ArrayList<>();
        for (Response response : responses) {
            Query query = response.query();
            if (query.sql().contains(" LIMIT ")) {
                Response shifted = Response.runQuery(
                        client,
                        new Query(
                                query.shapeName(),
                                query.sql() + " OFFSET 1",
                                query.parameters(),
                                query.returnsNow(),
                                query.claimFactory()));
                if (shifted.answer().rows().size() >= 10) {
                    skipping.add(requireNewestSnapshot(shifted));
                }
            }
        }
        assertThat(skipping).hasSizeGreaterThan(5);
        assertThat(listAccepted(skipping)).isEmpty();
    }

    @Test
    void acceptsOnlySnapshotsWithinTheFreshnessBound() {
        Response scan = listScans().get(1);
        long nextCommitTime =
                commits.getBatches().get(2 * COMMITS_PER_ROUND).getCommit().getAcknowledgementTime();
        Response stale =
                moveInTime(scan, nextCommitTime + Duration.ofMillis(4900).toNanos());
        Response tooStale =
                moveInTime(scan, nextCommitTime + Duration.ofMillis(5100).toNanos());
        Response early = moveInTime(
                listScans().get(2),
                scan.observation().sendTime() - Duration.ofSeconds(1).toNanos());
        assertThat(listAccepted(List.of(stale, tooStale, early))).containsExactly(stale);
    }

    @Test
    void rejectsASnapshotThatSkipsCommits() {
        List<Map<Long, long[]>> totals = listScans().stream()
                .map(scan -> scan.answer().rows().stream().collect(Collectors.toMap(row -> row[0], row -> row)))
                .toList();
        Response withoutSecondRound = changeRows(
                listScans().get(2),
                rows -> rows.forEach(row -> Arrays.setAll(
                        row,
                        column -> row[column]
                                - totals.get(1).get(row[0])[column]
                                + totals.get(0).get(row[0])[column])));
        assertThat(listAccepted(List.of(withoutSecondRound))).isEmpty();
    }

    @Test
    void rejectsAPartialCommitAndReconcilesOnlyTheWholeTable() throws SQLException {
        assertThat(TableReconciliation.reconcileTable(TableReconciliation.readSums(client), commits)
                        .problem())
                .isNull();
        long lastKey = log.getHistory().getShipmentId(log.getAcknowledgedEnd() - 1);
        for (String change : List.of("DELETE FROM shipments", "UPDATE shipments SET origin_id = origin_id + 1")) {
            client.executeStatements("BEGIN", change + " WHERE shipment_id = " + lastKey);
            try {
                assertThat(TableReconciliation.reconcileTable(TableReconciliation.readSums(client), commits)
                                .problem())
                        .isNotNull();
                assertThat(listAccepted(
                                List.of(runQuery(queries.getScanTemplates().getFirst()))))
                        .hasSize(change.startsWith("DELETE") ? 0 : 1);
            } finally {
                client.executeStatements("ROLLBACK");
            }
        }
    }
}
