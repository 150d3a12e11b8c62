package io.wharf.bench.mixed;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.LatencyRecorder;
import io.wharf.bench.harness.Load;
import io.wharf.bench.harness.Request;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Schedule;
import io.wharf.bench.harness.Tasks;
import io.wharf.bench.model.Commit;
import io.wharf.bench.model.Counter;
import io.wharf.bench.model.HotKeys;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Hashing;
import io.wharf.bench.shipments.Shipment;
import io.wharf.bench.shipments.ShipmentTables;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Commits of 500 rows: 40% COPY, 40% INSERT, and 20% upserts of hot keys with bound parameters. */
public final class IngestLoad {
    private record UpsertStatement(UpsertForm form, String sql) {}

    private static final int ROW_COUNT = Dataset.BATCH_ROW_COUNT;
    private static final double UPSERT_FRACTION = 0.2;
    /** A higher load gets more connections, so that their number does not limit it. */
    private static final double LOAD_MULTIPLE_PER_POOL = 3;

    private static final int INSERT_CONNECTION_COUNT = 20;
    /** Upserts have their own connections, so that inserts do not queue behind upserts that wait for row locks. */
    private static final int UPSERT_CONNECTION_COUNT = 10;

    private final Run run;
    private final TableModel model;
    private final HotKeys hotKeys;
    private final List<String> columnTypes;
    private final List<InsertForm> insertForms;
    private final List<UpsertStatement> upsertStatements;
    private final List<Client> insertClients;
    private final List<Client> upsertClients;
    private final LatencyRecorder recorder;
    private final AtomicLong upsertCount = new AtomicLong();

    public IngestLoad(Run run, String database, TableModel model, HotKeys hotKeys, double loadMultiple) {
        int poolCount = (int) Math.ceil(loadMultiple / LOAD_MULTIPLE_PER_POOL);
        this.run = run;
        this.model = model;
        this.hotKeys = hotKeys;
        this.columnTypes = ShipmentTables.listColumnTypes(model.getDataset());
        this.insertForms = InsertForm.listForms(model.getDataset());
        this.upsertStatements = (model.getDataset().isRealistic()
                        ? Stream.of(UpsertForm.values())
                        : Stream.of(UpsertForm.VALUES))
                .map(form -> new UpsertStatement(form, form.formatStatement(columnTypes)))
                .toList();
        this.insertClients =
                Client.connectClients(run.target(), Group.INGEST, database, poolCount * INSERT_CONNECTION_COUNT);
        this.upsertClients =
                Client.connectClients(run.target(), Group.INGEST, database, poolCount * UPSERT_CONNECTION_COUNT);
        this.recorder = run.createRecorder(Group.INGEST.getName());
    }

    public LatencyRecorder getRecorder() {
        return recorder;
    }

    public List<Load> startLoads(double rowsPerSecond) {
        double commitsPerSecond = rowsPerSecond / ROW_COUNT;
        return List.of(
                new Load(
                        insertClients,
                        Schedule.createPoisson(commitsPerSecond * (1 - UPSERT_FRACTION), run.seed() + 1),
                        _ -> createInsert(),
                        recorder),
                new Load(
                        upsertClients,
                        Schedule.createPoisson(commitsPerSecond * UPSERT_FRACTION, run.seed() + 2),
                        _ -> createUpsert(),
                        recorder));
    }

    public void closeClients() {
        Tasks.runConcurrently(insertClients, Client::close);
        Tasks.runConcurrently(upsertClients, Client::close);
    }

    private Request createInsert() {
        TableModel.Batch batch = model.addBatch();
        InsertForm form = insertForms.get(batch.start() / ROW_COUNT % insertForms.size());
        Commit.Write<Long> write = form.createWrite(model.getDataset(), batch.start());
        String shape = form.getShapeName();
        Request request = client -> {
            try {
                long rowCount = batch.commit().trackInsert(client, write);
                return () -> run.findings().checkCount("row count of " + shape, ROW_COUNT, rowCount);
            } finally {
                model.finishBatch(batch);
            }
        };
        return request.withShape(shape);
    }

    private Request createUpsert() {
        long upsertIndex = upsertCount.getAndIncrement();
        UpsertStatement statement = upsertStatements.get((int) (upsertIndex % upsertStatements.size()));
        UpsertForm form = statement.form();
        List<HotKeys.HotKey> keys =
                hotKeys.drawKeys(new SplittableRandom(Hashing.combineHash(-run.seed() - 2, upsertIndex)), ROW_COUNT);
        List<Counter> counters = keys.stream().map(HotKeys.HotKey::scanCount).toList();
        List<List<Object>> rows = new ArrayList<>();
        Shipment row = new Shipment(model.getDataset());
        for (HotKeys.HotKey key : keys) {
            row.moveToRow(key.position(), Dataset.Stage.LOADED);
            rows.add(row.getValues(1));
        }
        Request request = client -> {
            for (int start = 0; start < ROW_COUNT; start += form.getCommitRowCount()) {
                int end = start + form.getCommitRowCount();
                List<List<Object>> part = rows.subList(start, end);
                long rowCount = Counter.trackIncrement(
                        counters.subList(start, end),
                        client,
                        writer -> writer.sendRequest(
                                connection -> form.sendRows(connection, statement.sql(), columnTypes, part)));
                run.findings().checkCount("row count of " + form.getShapeName(), part.size(), rowCount);
            }
            return Request.Check.NONE;
        };
        return request.withShape(form.getShapeName());
    }
}
