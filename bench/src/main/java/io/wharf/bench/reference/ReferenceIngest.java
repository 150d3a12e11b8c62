package io.wharf.bench.reference;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.LatencyRecorder;
import io.wharf.bench.harness.Load;
import io.wharf.bench.harness.Request;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Schedule;
import io.wharf.bench.harness.Tasks;
import io.wharf.bench.model.Commit;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Hashing;
import io.wharf.bench.shipments.ShipmentTables;
import io.wharf.bench.shipments.UpsertForm;
import io.wharf.bench.shipments.WallClock;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Commits of 500 rows. New rows arrive by COPY and by INSERT, and upserts set the status and add to the charge. */
final class ReferenceIngest {
    private record UnknownOutcome(WriteBatch batch, long failureTime) {}

    private static final int ROW_COUNT = Dataset.BATCH_ROW_COUNT;
    private static final int CONNECTION_COUNT = 30;
    private static final int MIN_POOL_SIZE = 10;

    /** A higher load gets more connections, so that their number does not limit it. */
    private static final double LOAD_MULTIPLE_PER_POOL = 3;

    /** A write that has failed commits within this time, or never. */
    private static final Duration MAX_COMMIT_DELAY = Duration.ofSeconds(15);

    private static final List<String> COLUMN_TYPES = ShipmentTables.listColumnTypes(ReferenceTables.COLUMNS);
    private static final String BOUND_INSERT = "INSERT INTO shipments VALUES "
            + String.join(",", Collections.nCopies(ROW_COUNT, "(" + "?,".repeat(COLUMN_TYPES.size() - 1) + "?)"));
    private static final List<UpsertForm> UPSERT_FORMS =
            List.of(UpsertForm.VALUES, UpsertForm.UNNEST, UpsertForm.TRANSACTION);
    private static final List<String> UPSERTS = UPSERT_FORMS.stream()
            .map(form -> form.formatStatement(
                    COLUMN_TYPES,
                    "status = excluded.status, charge = shipments.charge + excluded.charge,"
                            + " scan_count = shipments.scan_count + 1"))
            .toList();

    private final Run run;
    private final WriteLog log;
    private final UpdateGenerator updates;
    private final double updateFraction;
    private final List<Client> insertClients;
    private final List<Client> upsertClients;
    private final LatencyRecorder recorder;
    private final AtomicInteger insertCount = new AtomicInteger();
    private final AtomicInteger upsertCount = new AtomicInteger();
    private final Queue<UnknownOutcome> unknownOutcomes = new ConcurrentLinkedQueue<>();

    /** Upserts have their own connections, so that inserts do not queue behind upserts that wait for row locks. */
    ReferenceIngest(
            Run run, String database, WriteLog log, UpdateGenerator updates, double updateFraction, double multiple) {
        this.run = run;
        this.log = log;
        this.updates = updates;
        this.updateFraction = updateFraction;
        int poolCount = (int) Math.ceil(multiple / LOAD_MULTIPLE_PER_POOL);
        int upsertPoolSize = Math.clamp(
                Math.round(CONNECTION_COUNT * updateFraction), MIN_POOL_SIZE, CONNECTION_COUNT - MIN_POOL_SIZE);
        this.insertClients = Client.connectClients(
                run.target(), Group.INGEST, database, poolCount * (CONNECTION_COUNT - upsertPoolSize));
        this.upsertClients = Client.connectClients(run.target(), Group.INGEST, database, poolCount * upsertPoolSize);
        this.recorder = run.createRecorder(Group.INGEST.getName());
    }

    LatencyRecorder getRecorder() {
        return recorder;
    }

    List<Load> startLoads(double rowsPerSecond) {
        double commitsPerSecond = rowsPerSecond / ROW_COUNT;
        List<Load> loads = new ArrayList<>();
        if (updateFraction < 1) {
            Schedule schedule = Schedule.createPoisson(commitsPerSecond * (1 - updateFraction), run.seed() + 1);
            loads.add(new Load(insertClients, schedule, _ -> createInsert(), recorder));
        }
        if (updateFraction > 0) {
            Schedule schedule = Schedule.createPoisson(commitsPerSecond * updateFraction, run.seed() + 2);
            loads.add(new Load(upsertClients, schedule, _ -> createUpsert(), recorder));
        }
        return loads;
    }

    void closeClients() {
        Tasks.runConcurrently(insertClients, Client::close);
        Tasks.runConcurrently(upsertClients, Client::close);
    }

    private void visitSentRows(WriteBatch batch, Consumer<ShipmentRow> visitor) {
        ShipmentRow row = new ShipmentRow(log.getHistory());
        for (int offset = 0; offset < batch.getRowCount(); offset++) {
            batch.moveToSentRow(row, offset);
            visitor.accept(row);
        }
    }

    Request createInsert() {
        WriteBatch batch = log.addInsert(WallClock.getCurrentMicros());
        ShipmentText text = new ShipmentText(ROW_COUNT);
        return switch (insertCount.getAndIncrement() % 4) {
            case 0 -> {
                visitSentRows(batch, text::appendValuesRow);
                String sql = "INSERT INTO shipments VALUES " + text;
                yield createInsert("insert", batch, client -> client.executeUpdate(sql, List.of()));
            }
            case 2 -> {
                List<Object> parameters = new ArrayList<>();
                visitSentRows(batch, row -> parameters.addAll(row.listValues()));
                yield createInsert("insert_bound", batch, client -> client.executeUpdate(BOUND_INSERT, parameters));
            }
            default -> {
                visitSentRows(batch, row -> text.appendCopyRow(row, row.getStatusName()));
                byte[] rows = text.toBytes();
                yield createInsert("copy", batch, client -> client.copyRows("shipments", 1, _ -> rows));
            }
        };
    }

    private Request createInsert(String shape, WriteBatch batch, Commit.Write<Long> write) {
        Request request = client -> {
            long rowCount = batch.getCommit().trackInsert(client, write);
            log.markInserted(batch);
            return () -> run.findings().checkCount("row count of " + shape, ROW_COUNT, rowCount);
        };
        return request.withShape(shape);
    }

    Request createUpsert() {
        int upsertNumber = upsertCount.getAndIncrement();
        UpsertForm form = UPSERT_FORMS.get(upsertNumber % UPSERT_FORMS.size());
        String sql = UPSERTS.get(upsertNumber % UPSERT_FORMS.size());
        WriteBatch batch =
                updates.addUpdate(ROW_COUNT, new SplittableRandom(Hashing.combineHash(-run.seed() - 2, upsertNumber)));
        List<List<Object>> rows = new ArrayList<>();
        visitSentRows(batch, row -> rows.add(row.listValues()));
        Request request = client -> {
            try {
                long rowCount = batch.getCommit()
                        .trackWrite(
                                client,
                                writer -> writer.sendRequest(
                                        connection -> form.sendRows(connection, sql, COLUMN_TYPES, rows)));
                updates.releaseRows(batch);
                return () -> run.findings().checkCount("row count of " + form.getShapeName(), ROW_COUNT, rowCount);
            } catch (SQLException exception) {
                if (Client.isOutcomeUnknown(exception)) {
                    unknownOutcomes.add(new UnknownOutcome(batch, Clock.getNanos()));
                } else {
                    updates.releaseRows(batch);
                }
                throw exception;
            }
        };
        return request.withShape(form.getShapeName());
    }

    /**
     * Finds out which upserts with an unknown outcome have committed, so that they are not concurrent with all later commits.
     * Each still has its rows reserved, so the scan count of one of them tells. Requires that ingest has stopped.
     */
    void resolveUnknownOutcomes(Client client) throws SQLException {
        ShipmentRow row = new ShipmentRow(log.getHistory());
        for (UnknownOutcome outcome : unknownOutcomes) {
            long latestCommitTime = outcome.failureTime() + MAX_COMMIT_DELAY.toNanos();
            Clock.sleep(Duration.ofNanos(latestCommitTime - Clock.getNanos()));
            WriteBatch batch = outcome.batch();
            int offset = 0;
            do {
                batch.moveToSentRow(row, offset++);
            } while (row.hasFixedStatus() && offset < batch.getRowCount());
            if (!row.hasFixedStatus()) {
                long sentCount = log.listSentBatches().stream()
                        .filter(other -> other.updatesRow(row.getIndex()))
                        .count();
                long scanCount =
                        client.queryLong("SELECT scan_count FROM shipments WHERE shipment_id = " + row.getShipmentId());
                if (scanCount == sentCount) {
                    batch.getCommit().markAcknowledged(latestCommitTime);
                } else {
                    batch.getCommit().markSent(Clock.NEVER);
                }
            }
        }
    }
}
