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
import io.wharf.bench.shipments.UpsertForm;
import io.wharf.bench.shipments.WideColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Commits of 500 rows: 40% COPY, 40% INSERT, and 20% upserts of hot keys with bound parameters. The wide profile has 20% COPY and 80% updates. */
public final class IngestLoad {
    private record UpsertStatement(
            UpsertForm form,
            String sql,
            List<String> parameterTypes,
            Function<Shipment, List<Object>> listParameters) {}

    private static final int ROW_COUNT = Dataset.BATCH_ROW_COUNT;
    private static final double UPSERT_FRACTION = 0.2;
    private static final double WIDE_UPSERT_FRACTION = 0.8;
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

    /** The statements of each form. */
    private final List<List<UpsertStatement>> upsertStatements;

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
                .map(this::listStatements)
                .toList();
        this.insertClients = Client.connectClients(
                run.target(),
                Group.INGEST,
                database,
                poolCount * (model.getDataset().isWide() ? UPSERT_CONNECTION_COUNT : INSERT_CONNECTION_COUNT));
        this.upsertClients = Client.connectClients(
                run.target(),
                Group.INGEST,
                database,
                poolCount * (model.getDataset().isWide() ? INSERT_CONNECTION_COUNT : UPSERT_CONNECTION_COUNT));
        this.recorder = run.createRecorder(Group.INGEST.getName());
    }

    private List<UpsertStatement> listStatements(UpsertForm form) {
        if (!model.getDataset().isWide()) {
            return List.of(new UpsertStatement(
                    form,
                    form.formatStatement(columnTypes, "scan_count = shipments.scan_count + excluded.scan_count"),
                    columnTypes,
                    row -> row.getValues(1)));
        }
        List<String> types = form.listEventParameters(columnTypes, WideColumns.EVENT_TYPES);
        return IntStream.range(0, WideColumns.EVENT_KIND_COUNT)
                .mapToObj(kind -> new UpsertStatement(
                        form,
                        form.formatEventStatement(types, kind),
                        types,
                        row -> form.listEventParameters(row.getValues(1), WideColumns.listEventValues(row, kind))))
                .toList();
    }

    public LatencyRecorder getRecorder() {
        return recorder;
    }

    public List<Load> startLoads(double rowsPerSecond) {
        double commitsPerSecond = rowsPerSecond / ROW_COUNT;
        double upsertFraction = model.getDataset().isWide() ? WIDE_UPSERT_FRACTION : UPSERT_FRACTION;
        return List.of(
                new Load(
                        insertClients,
                        Schedule.createPoisson(commitsPerSecond * (1 - upsertFraction), run.seed() + 1),
                        _ -> createInsert(),
                        recorder),
                new Load(
                        upsertClients,
                        Schedule.createPoisson(commitsPerSecond * upsertFraction, run.seed() + 2),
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
        List<UpsertStatement> statements = upsertStatements.get((int) (upsertIndex % upsertStatements.size()));
        UpsertStatement statement = statements.get((int) (upsertIndex / upsertStatements.size() % statements.size()));
        UpsertForm form = statement.form();
        List<HotKeys.HotKey> keys =
                hotKeys.drawKeys(new SplittableRandom(Hashing.combineHash(-run.seed() - 2, upsertIndex)), ROW_COUNT);
        List<Counter> counters = keys.stream().map(HotKeys.HotKey::scanCount).toList();
        List<List<Object>> rows = new ArrayList<>();
        Shipment row = new Shipment(model.getDataset());
        for (HotKeys.HotKey key : keys) {
            row.moveToRow(key.position(), Dataset.Stage.LOADED);
            rows.add(statement.listParameters().apply(row));
        }
        Request request = client -> {
            for (int start = 0; start < ROW_COUNT; start += form.getCommitRowCount()) {
                int end = start + form.getCommitRowCount();
                List<List<Object>> part = rows.subList(start, end);
                long rowCount = Counter.trackIncrement(
                        counters.subList(start, end),
                        client,
                        writer -> writer.sendRequest(connection ->
                                form.sendRows(connection, statement.sql(), statement.parameterTypes(), part)));
                run.findings().checkCount("row count of " + form.getShapeName(), part.size(), rowCount);
            }
            return Request.Check.NONE;
        };
        return request.withShape(form.getShapeName());
    }
}
