package io.wharf.bench.mixed;

import com.google.common.base.Splitter;
import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.LatencyRecorder;
import io.wharf.bench.harness.Load;
import io.wharf.bench.harness.Request;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Schedule;
import io.wharf.bench.harness.Tasks;
import io.wharf.bench.model.Answer;
import io.wharf.bench.model.AnswerChecker;
import io.wharf.bench.model.CheckQueue;
import io.wharf.bench.model.HotKeys;
import io.wharf.bench.model.Observation;
import io.wharf.bench.model.Shape;
import io.wharf.bench.model.StalenessRecorder;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.model.Verdict;
import io.wharf.bench.shipments.Hashing;
import io.wharf.bench.shipments.WallClock;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The dashboard connections, and the checks of their answers. */
public final class DashboardLoad {
    /** How far the server's clock may differ from the client's. */
    private static final long MAX_CLOCK_SKEW_MICROS = 1_000_000;

    private static final int PREPARED_STATEMENT_COUNT = 20;

    private final Run run;
    private final DashboardQueries queries;
    private final AnswerChecker checker;
    private final CheckQueue checks;
    private final List<Client> clients;
    private final LatencyRecorder recorder;
    private final StalenessRecorder staleness = new StalenessRecorder();
    private final AtomicLong requestCount = new AtomicLong();

    public DashboardLoad(
            Run run,
            String database,
            TableModel model,
            HotKeys hotKeys,
            int connectionCount,
            int reachedRowCount,
            int statementCount) {
        this.run = run;
        this.queries = new DashboardQueries(model, hotKeys, reachedRowCount, statementCount);
        this.checker = new AnswerChecker(model);
        this.checks = new CheckQueue(model, run.findings());
        this.clients = Client.connectClients(run.target(), Group.DASHBOARDS, database, connectionCount);
        this.recorder = run.createRecorder(Group.DASHBOARDS.getName());
    }

    public LatencyRecorder getRecorder() {
        return recorder;
    }

    /** Runs up to {@link #PREPARED_STATEMENT_COUNT} statements once on each connection, as on a long-lived pool, but stops after {@code timeout}. */
    public void prepareStatements(Duration timeout) {
        long deadline = Clock.getNanos() + timeout.toNanos();
        List<DashboardQueries.Template> templates = queries.getTemplates();
        int count = Math.min(PREPARED_STATEMENT_COUNT, templates.size());
        AtomicInteger nextIndex = new AtomicInteger();
        Semaphore permits = new Semaphore(Runtime.getRuntime().availableProcessors());
        Tasks.runConcurrently(clients, client -> {
            permits.acquireUninterruptibly();
            try {
                int firstIndex = nextIndex.getAndAdd(count);
                for (int offset = 0; offset < count && Clock.getNanos() < deadline; offset++) {
                    sendQuery(client, templates.get((firstIndex + offset) % templates.size()), createRandom())
                            .checkResponse();
                }
            } finally {
                permits.release();
            }
        });
    }

    /** Returns false once a load has closed the connections because its backlog did not drain. */
    public boolean isConnected() {
        return !clients.getFirst().isClosed();
    }

    /** Only this load uses virtual threads, so that no other group's work delays it inside the client. */
    public Load startLoad(Schedule schedule) {
        return new Load(clients, schedule, _ -> createRequest(), recorder, Thread.ofVirtual());
    }

    public void startStalenessRecording() {
        staleness.startRecording();
    }

    public void stopStalenessRecording() {
        staleness.stopRecording();
    }

    /** Requires that {@link #closeClients} has returned. */
    public void reportStaleness() {
        staleness.addToReport(run.report());
    }

    /** Closes the connections, and waits for the checks of their answers. */
    public void closeClients() {
        Tasks.runConcurrently(clients, Client::close);
        checks.close();
    }

    private SplittableRandom createRandom() {
        return new SplittableRandom(Hashing.combineHash(~run.seed(), requestCount.getAndIncrement()));
    }

    private Request createRequest() {
        SplittableRandom random = createRandom();
        DashboardQueries.Template template = queries.drawTemplate(random);
        Request request = client -> sendQuery(client, template, random);
        return request.withShape(Splitter.on(GeneratedStatements.VARIANT_SEPARATOR)
                .split(template.shape().name())
                .iterator()
                .next());
    }

    /** Draws the parameters only now, because they depend on the newest acknowledged row. */
    private Request.Check sendQuery(Client client, DashboardQueries.Template template, SplittableRandom random)
            throws SQLException {
        Shape shape = template.shape();
        DashboardQueries.Query query = template.createQuery().apply(random);
        long sendMicros = WallClock.getCurrentMicros();
        long sendTime = Clock.getNanos();
        Answer answer = client.sendRequest(connection -> Answer.runQuery(connection, shape.sql(), query.parameters()));
        Observation observation = Observation.finishQuery(sendTime, Observation.PROMISED_STALENESS);
        long responseMicros = WallClock.getCurrentMicros();
        // A counter's upper bound grows with time, so its check cannot wait in the queue.
        Verdict counterVerdict = query.scanCount() == null || answer.rows().isEmpty()
                ? null
                : query.scanCount()
                        .checkValue(answer.rows().getFirst()[shape.keys().size()], observation);
        return () -> checks.addCheck(
                shape,
                observation,
                readsVersions ->
                        checkAnswer(shape, query, answer, observation, sendMicros, responseMicros, readsVersions),
                answerVerdict -> {
                    Verdict verdict =
                            counterVerdict == null ? answerVerdict : answerVerdict.combineWith(counterVerdict);
                    staleness.recordAnswer(observation, verdict);
                    run.findings()
                            .reportAnswer(
                                    shape.name(),
                                    verdict.problem() == null
                                            ? null
                                            : verdict.problem() + "; parameters " + query.parameters() + "; "
                                                    + observation + "; " + answer);
                });
    }

    /** An empty answer has no {@code now()}. It is checked with the latest possible value, whose window is the smallest. */
    private Verdict checkAnswer(
            Shape shape,
            DashboardQueries.Query query,
            Answer answer,
            Observation observation,
            long sendMicros,
            long responseMicros,
            boolean readsVersions) {
        long maxNow = responseMicros + MAX_CLOCK_SKEW_MICROS;
        long now = maxNow;
        if (query.returnsNow() && !answer.rows().isEmpty()) {
            now = answer.rows().getFirst()[shape.keys().size() + shape.sums().size()];
            if (now < sendMicros - MAX_CLOCK_SKEW_MICROS || now > maxNow) {
                return Verdict.createWrong(
                        "now() is " + (now - sendMicros) / 1000 + " ms after the client's send time");
            }
        }
        return checker.checkAnswer(shape, query.selectRows().apply(now), answer, observation, readsVersions);
    }
}
