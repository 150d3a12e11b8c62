package io.wharf.executor.local;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.DataFileCache;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.CommitPreview;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Changes;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A fact table and a dimension table under random inserts, updates, deletes, bulk loads and rewrites. */
public final class MutatingDatabase implements AutoCloseable {
    private static final long FIRST_DAY = LocalDate.of(2026, 3, 7).toEpochDay();
    private static final int CUSTOMER_COUNT = 300;
    private static final List<String> STATUSES = Arrays.asList("open", "open", "closed", "lost", "", null);
    private static final TableDefinition FACTS = createTable(
            1,
            "facts",
            List.of(
                    "id",
                    "customer",
                    "status",
                    "quantity",
                    "price",
                    "weight",
                    "created",
                    "shipped",
                    "flag",
                    "note",
                    "amount",
                    "attributes"),
            List.of(
                    SqlType.BIGINT,
                    SqlType.INTEGER,
                    SqlType.of(TypeKind.VARCHAR, 10),
                    SqlType.SMALLINT,
                    SqlType.createNumeric(10, 2),
                    SqlType.DOUBLE,
                    SqlType.TIMESTAMP,
                    SqlType.DATE,
                    SqlType.BOOLEAN,
                    SqlType.TEXT,
                    SqlType.NUMERIC,
                    SqlType.JSONB));
    private static final TableDefinition CUSTOMERS = createTable(
            2, "customers", List.of("id", "name", "tier"), List.of(SqlType.BIGINT, SqlType.TEXT, SqlType.INTEGER));

    private final Random random;
    private final DuckDbInstance duckDb;
    private final TableStorage storage;
    private DatabaseState state;
    private long nextId;
    private Consumer<DatabaseSnapshot> previewListener = _ -> {};

    public MutatingDatabase(Path directory, long seed) {
        this(directory, seed, 1 << 30);
    }

    MutatingDatabase(Path directory, long seed, long blockCacheBytes) {
        random = new Random(seed);
        duckDb = DuckDbInstance.open(
                new DuckDbSettings(1, 1 << 30, directory.resolve("spill"), List.of(directory), false));
        storage = new TableStorage(
                new InMemoryObjectStore(), duckDb, TableStorage.Options.createDefault(directory, blockCacheBytes));
        state = DatabaseState.createEmpty(storage, "database/");
        commitChanges(Workspace.begin(state)
                .applySchemaChanges(
                        List.of(new SchemaChange.CreateRelation(FACTS), new SchemaChange.CreateRelation(CUSTOMERS)))
                .toChanges());
        commitChanges(writeRows(CUSTOMERS, LongStream.range(0, CUSTOMER_COUNT).toArray(), true)
                .toChanges());
        insertFacts(50_000);
    }

    private static TableDefinition createTable(long id, String name, List<String> names, List<SqlType> types) {
        List<ColumnDefinition> columns = IntStream.range(0, names.size())
                .mapToObj(index -> new ColumnDefinition(index + 1, names.get(index), types.get(index), index == 0))
                .toList();
        return new TableDefinition(id, "public", name, columns, List.of(0), columns.size() + 1);
    }

    /** Creates a second dimension table, whose keys are some of the customer ids. */
    public void createLabels() {
        TableDefinition labels = createTable(
                3,
                "labels",
                List.of("id", "rank", "code", "title"),
                List.of(SqlType.BIGINT, SqlType.INTEGER, SqlType.INTEGER, SqlType.TEXT));
        commitChanges(Workspace.begin(state)
                .applySchemaChanges(List.of(new SchemaChange.CreateRelation(labels)))
                .toChanges());
        replaceLabels("label ");
    }

    /** Writes all rows of the table of {@link #createLabels}. Only their titles depend on {@code titlePrefix}. */
    public void replaceLabels(String titlePrefix) {
        TableDefinition labels = state.getTable(3).getDefinition();
        long[] ids = LongStream.range(0, 100).toArray();
        long[] addresses = findAddresses(labels, ids);
        try (TableWriter writer =
                Workspace.begin(state).openWriter(labels.id(), TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            writer.deleteRows(addresses, addresses.length);
            writer.appendRows(RowBatch.of(
                    labels.getColumnTypes(),
                    Arrays.stream(ids)
                            .mapToObj(id -> List.<Object>of(id, id % 3, id, titlePrefix + id % 7))
                            .toList()));
            commitChanges(writer.finish().toChanges());
        }
    }

    public TableStorage getStorage() {
        return storage;
    }

    public DataFileCache getFileCache() {
        return storage.getFileCache();
    }

    public DatabaseSnapshot getSnapshot() {
        return state;
    }

    public long getNextId() {
        return nextId;
    }

    /** Shows {@code listener} the {@link CommitPreview} of each commit. */
    public void setPreviewListener(Consumer<DatabaseSnapshot> listener) {
        previewListener = listener;
    }

    public void deleteFacts(long startId, long endId) {
        commitChanges(writeRows(FACTS, LongStream.range(startId, endId).toArray(), false)
                .toChanges());
    }

    public void updateFacts(long startId, long endId) {
        commitChanges(writeRows(FACTS, LongStream.range(startId, endId).toArray(), true)
                .toChanges());
    }

    /** Deletes a customer and, if {@code inserts}, inserts one with the same id. */
    public void changeCustomer(long id, boolean inserts) {
        commitChanges(writeRows(CUSTOMERS, new long[] {id}, inserts).toChanges());
    }

    /** Returns a snapshot with updates that never commit. */
    public DatabaseSnapshot createUncommittedSnapshot() {
        return writeRows(FACTS, chooseIds(300), true).getSnapshot();
    }

    public void applyRandomChange() {
        switch (random.nextInt(10)) {
            case 0, 1, 2 -> insertFacts(1 + random.nextInt(3000));
            case 3, 4, 5 -> commitChanges(writeRows(FACTS, chooseIds(500), true).toChanges());
            case 6 -> commitChanges(writeRows(FACTS, chooseIds(500), false).toChanges());
            case 7 -> commitChanges(writeRows(FACTS, chooseIds(12_000), true).toChanges());
            case 8 -> changeCustomer(random.nextInt(4), true);
            default -> flushTail();
        }
    }

    /** Rewrites all rows that were committed inline into one file. */
    public void flushTail() {
        insertFacts(1);
        commitChanges(Changes.createSealTail(FACTS.id()));
        commitChanges(Changes.rewriteSegments(
                state,
                FACTS.id(),
                state.getTable(FACTS.id()).getSegments().stream()
                        .filter(segment -> RowIdSpace.findSpace(segment) != RowIdSpace.BULK)
                        .toList()));
    }

    public void insertFacts(int rowCount) {
        insertFacts(rowCount, _ -> {});
    }

    /** Inserts rows in bulk, and shows {@code beforeCommit} their files, which do not have their final row ids yet. */
    public void insertFacts(int rowCount, Consumer<DatabaseSnapshot> beforeCommit) {
        nextId += rowCount;
        Workspace workspace =
                writeRows(FACTS, LongStream.range(nextId - rowCount, nextId).toArray(), true);
        beforeCommit.accept(workspace.getSnapshot());
        commitChanges(workspace.toChanges());
    }

    /** Inserts rows in bulk, among which one in 500 is an update with an old time. */
    public void insertFactsWithLateRows(int rowCount) {
        long firstId = nextId;
        nextId += rowCount;
        long[] ids = LongStream.range(firstId, nextId)
                .map(id -> random.nextInt(500) == 0 ? random.nextLong(firstId) : id)
                .distinct()
                .toArray();
        commitChanges(writeRows(FACTS, ids, true).toChanges());
    }

    private long[] chooseIds(int count) {
        return random.longs(count, 0, nextId).distinct().toArray();
    }

    private long[] findAddresses(TableDefinition table, long[] ids) {
        return state.getTable(table.id())
                .findKeys(new RowBatch(List.of(new LongVector(SqlType.BIGINT, ids.length, null, ids)), ids.length));
    }

    /** Deletes the rows with {@code ids} and, if {@code inserts}, inserts new ones. */
    private Workspace writeRows(TableDefinition table, long[] ids, boolean inserts) {
        long[] addresses = findAddresses(table, ids);
        try (TableWriter writer =
                Workspace.begin(state).openWriter(table.id(), TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            writer.deleteRows(addresses, addresses.length);
            if (inserts) {
                writer.appendRows(RowBatch.of(
                        table.getColumnTypes(),
                        Arrays.stream(ids)
                                .mapToObj(id -> table.equals(FACTS)
                                        ? createFact(id)
                                        : List.<Object>of(id, "customer " + random.nextInt(40), random.nextLong(4)))
                                .toList()));
            }
            return writer.finish();
        }
    }

    /** Customers are skewed, and the time follows the id. Weights are multiples of 0.25, so their sums are exact. */
    private List<Object> createFact(long id) {
        long customer = (long) (Math.pow(random.nextDouble(), 4) * (CUSTOMER_COUNT + 20));
        return Arrays.asList(
                id,
                orNull(customer),
                STATUSES.get(random.nextInt(STATUSES.size())),
                orNull(random.nextLong(100)),
                orNull(BigDecimal.valueOf(random.nextLong(-50, 2000) * 5, 2)),
                orNull(random.nextInt(100) * 0.25),
                (FIRST_DAY * 86_400 + id + random.nextInt(30)) * 1_000_000,
                orNull(FIRST_DAY + id / 20_000),
                orNull(random.nextBoolean()),
                "note " + random.nextInt(100_000),
                orNull(BigDecimal.valueOf(random.nextInt(1000), random.nextInt(3))),
                "{\"dock\": \"d%d\", \"pieces\": %d}".formatted((id + customer) % 8, customer % 5));
    }

    private Object orNull(Object value) {
        return random.nextInt(50) == 0 ? null : value;
    }

    private void commitChanges(TransactionChanges changes) {
        previewListener.accept(CommitPreview.applyFiles(state, changes));
        state = state.applyChanges(changes).withVersion(state.getVersion() + 1);
    }

    @Override
    public void close() {
        storage.close();
        duckDb.close();
    }
}
