package io.wharf.server.warmup;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;

/** Runs concurrent writes, queries and bulk statements on generated tables in an empty database. */
public final class WarmupWorkload {
    /** Enough for a COPY to write files, and for a MERGE to be a key join. */
    private static final int BULK_ROW_COUNT = 60_000;

    /** Enough for a file, so that updates write partial rows. */
    static final int WIDE_ROW_COUNT = 20_000;

    private static final int WIDE_COUNTER_COUNT = 32;
    private static final int WRITER_COUNT = 4;
    private static final int READER_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    private static final int STATEMENTS_PER_CONNECTION = 200;

    /** Bounds the data, which is all in the heap. */
    private static final Duration PAUSE_PER_ROW = Duration.ofMillis(1).dividedBy(10);

    private static final Set<String> RETRYABLE_STATES = Set.of("40001", "40P01", "23505", "53000", "53300");

    private interface Step {
        void runStep(WarmupClient client) throws SQLException, IOException;
    }

    /** The database on the loopback interface, with the ports of its owner and of another node. */
    public record Target(int ownerPort, int followerPort, String databaseName, String userName, String password) {}

    private final Target target;
    private final BooleanSupplier isFinished;
    private final AtomicLong nextId = new AtomicLong(BULK_ROW_COUNT);
    private final AtomicLong stepCount = new AtomicLong();

    /** @param isFinished is called by all clients before each statement */
    public WarmupWorkload(Target target, BooleanSupplier isFinished) {
        this.target = target;
        this.isFinished = isFinished;
    }

    /** Returns the number of requests that succeeded. */
    public long runClients() throws SQLException, IOException, InterruptedException, ExecutionException {
        String bulkRows;
        try (WarmupClient client = openClient(target.ownerPort)) {
            createTables(client);
            bulkRows = client.formatRows(LongStream.range(0, BULK_ROW_COUNT), false);
            client.copyRows("facts", bulkRows, false);
            client.runStatement("INSERT INTO wide SELECT * FROM facts WHERE id < " + WIDE_ROW_COUNT);
            client.runStatement("INSERT INTO history SELECT "
                    + WarmupColumn.joinColumns(column ->
                            column == WarmupColumn.CREATED ? "created - id * interval '1 minute'" : column.name())
                    + " FROM facts");
        }
        List<Callable<Boolean>> clients = new ArrayList<>();
        for (int index = 0; index < WRITER_COUNT; index++) {
            clients.add(createClient(
                    index == 0 ? target.followerPort : target.ownerPort,
                    client -> Uninterruptibles.sleepUninterruptibly(PAUSE_PER_ROW.multipliedBy(client.runWrite()))));
        }
        for (int index = 0; index < READER_COUNT; index++) {
            clients.add(createClient(target.followerPort, WarmupClient::runQuery));
        }
        clients.add(createClient(target.ownerPort, client -> runBulkStatements(client, bulkRows)));
        try (ExecutorService threads = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("warmup-client-", 0).daemon().factory())) {
            for (Future<Boolean> result : threads.invokeAll(clients)) {
                result.get();
            }
        }
        return stepCount.get();
    }

    private static void createTables(WarmupClient client) throws SQLException, IOException {
        for (String tableName : List.of("facts", "staged", "history")) {
            client.runStatement("CREATE TABLE " + tableName + " ("
                    + WarmupColumn.joinColumns(WarmupColumn::formatDefinition) + ")");
        }
        for (String keys : List.of("parent, created", "created")) {
            client.runStatement(
                    "CREATE INDEX ON history USING projection (" + keys + ") INCLUDE (id, parent)"
                            + " WITH (groups = 'label; kind; quantity', measures = 'sum(amount), sum(quantity), max(quantity)')");
        }
        client.runStatement("CREATE INDEX ON history (note)");
        client.runStatement("CREATE TABLE wide (" + WarmupColumn.joinColumns(WarmupColumn::formatDefinition)
                + IntStream.range(0, WIDE_COUNTER_COUNT)
                        .mapToObj(", counter%d integer DEFAULT 0"::formatted)
                        .collect(Collectors.joining())
                + ")");
        client.runStatement("CREATE TABLE parents (id integer PRIMARY KEY, name text NOT NULL, category text)");
        client.runStatement("CREATE TABLE labels (label text PRIMARY KEY, title text)");
        StringBuilder parents = new StringBuilder();
        for (int id = 0; id < WarmupColumn.PARENT_COUNT; id++) {
            parents.append(id + ",name " + id + ",category " + id % 10 + "\n");
        }
        client.copyRows("parents", parents.toString(), true);
        for (int id = 0; id < WarmupColumn.LABEL_COUNT; id++) {
            client.runStatement("INSERT INTO labels VALUES ('label %d', 'title %d')".formatted(id, id));
        }
    }

    /** Each MERGE gives the other clients new files to decode. Paced queries follow it, so that it takes a minor share of the time. */
    private void runBulkStatements(WarmupClient client, String bulkRows) throws SQLException, IOException {
        client.runStatement("TRUNCATE staged");
        client.copyRows("staged", bulkRows, false);
        client.runStatement("MERGE INTO facts f USING staged s ON f.id = s.id"
                + " WHEN MATCHED THEN UPDATE SET amount = s.amount, total = f.total + 1"
                + " WHEN NOT MATCHED THEN INSERT VALUES (" + WarmupColumn.joinColumns(column -> "s." + column) + ")");
        for (int index = 0; index < STATEMENTS_PER_CONNECTION && !isFinished.getAsBoolean(); index++) {
            client.runQuery();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
    }

    private Callable<Boolean> createClient(int port, Step step) {
        return () -> {
            while (!isFinished.getAsBoolean()) {
                try (WarmupClient client = openClient(port)) {
                    for (int index = 0; index < STATEMENTS_PER_CONNECTION && !isFinished.getAsBoolean(); index++) {
                        step.runStep(client);
                        stepCount.incrementAndGet();
                    }
                } catch (SQLException exception) {
                    if (!RETRYABLE_STATES.contains(String.valueOf(exception.getSQLState()))) {
                        throw exception;
                    }
                }
            }
            return true;
        };
    }

    /** Connections differ as drivers do: simple queries, unnamed statements, or named ones with binary results. */
    private WarmupClient openClient(int port) throws SQLException {
        PGSimpleDataSource source = new PGSimpleDataSource();
        source.setServerNames(new String[] {"127.0.0.1"});
        source.setPortNumbers(new int[] {port});
        source.setDatabaseName(target.databaseName);
        switch (ThreadLocalRandom.current().nextInt(6)) {
            case 0 -> source.setPreferQueryMode(PreferQueryMode.SIMPLE);
            case 1 -> source.setPrepareThreshold(0);
            default -> source.setPrepareThreshold(2);
        }
        return new WarmupClient(source.getConnection(target.userName, target.password), nextId);
    }
}
