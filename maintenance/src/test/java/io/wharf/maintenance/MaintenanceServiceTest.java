package io.wharf.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.NodeChooser;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreFullException;
import io.wharf.table.DataFile;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.index.IndexSize;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class MaintenanceServiceTest {
    private static final long TABLE_ID = 7;
    private static final int BATCH_ROW_COUNT = 4000;
    private static final ColumnDefinition KEY = new ColumnDefinition(1, "id", SqlType.BIGINT, true);
    private static final TableDefinition TABLE =
            new TableDefinition(TABLE_ID, "public", "events", List.of(KEY), List.of(0), 2);

    private static final TableDefinition INDEXED_TABLE = TABLE.withIndexes(List.of(IndexDefinition.createForColumns(
            "by_id", IndexDefinition.Kind.PLAIN, List.of(KEY.id()), List.of(), false)));

    @TempDir
    Path directory;

    private final ArrayDeque<AutoCloseable> resources = new ArrayDeque<>();
    private final List<Long> refusalTimesNanos = new CopyOnWriteArrayList<>();
    private final AtomicInteger remainingRefusalCount = new AtomicInteger();
    private final AtomicReference<CountDownLatch> mergeBlocker = new AtomicReference<>();
    private int fileRowCount = 1_000_000;
    private final ObjectStore store = new InMemoryObjectStore() {
        @Override
        public void putFile(String key, Path sourceFile) {
            if (key.endsWith("parquet") && remainingRefusalCount.getAndDecrement() > 0) {
                refusalTimesNanos.add(System.nanoTime());
                throw new StoreFullException(key);
            }
            CountDownLatch blocker =
                    Thread.currentThread().getName().matches("(index|merge)-.*") && key.endsWith("index")
                            ? mergeBlocker.getAndSet(null)
                            : null;
            if (blocker != null) {
                Uninterruptibles.awaitUninterruptibly(blocker);
            }
            super.putFile(key, sourceFile);
        }
    };

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void flushesMergesAndPurgesWhileRowsAreWritten() throws IOException {
        Database database = startNodesAndCreateTable();

        int rowCount = 0;
        for (int chunk = 0; chunk < 4; chunk++) {
            for (int batch = 0; batch < 15; batch++, rowCount += BATCH_ROW_COUNT) {
                RowBatch rows = createKeys(rowCount, BATCH_ROW_COUNT);
                writeTable(database, (_, writer) -> writer.appendRows(rows));
            }
            await().until(() ->
                    readTable(database).getSegments().stream().allMatch(segment -> segment.data() instanceof DataFile));
        }
        await().until(() -> readTable(database).getSegments().size() == 1);

        int deletedCount = rowCount / 2;
        writeTable(
                database,
                (snapshot, writer) -> writer.deleteRows(snapshot.findKeys(createKeys(0, deletedCount)), deletedCount));
        await().until(() -> readTable(database).getSegments().getFirst().data().getRowCount() == deletedCount);
        long[] addresses = readTable(database).findKeys(createKeys(0, rowCount));
        assertThat(Arrays.copyOf(addresses, deletedCount)).containsOnly(TableSnapshot.ABSENT);
        assertThat(Arrays.copyOfRange(addresses, deletedCount, rowCount))
                .doesNotContain(TableSnapshot.ABSENT)
                .isSorted();
    }

    @Test
    void mergesTheRunsOfAnIndexAndPurgesOneWithManyDeletedRows() throws IOException {
        Database database = startNodesAndCreateTable(INDEXED_TABLE);
        int runRowCount = 50_000;
        for (int run = 0; run < 3; run++) {
            RowBatch rows = createKeys((long) run * runRowCount, runRowCount);
            writeTable(database, (_, writer) -> writer.appendRows(rows));
        }
        await().until(() -> measureIndex(database).runCount() == 1);
        assertThat(measureIndex(database).entryCount()).isEqualTo(3L * runRowCount);

        writeTable(database, (_, writer) -> writer.appendRows(createKeys(3L * runRowCount, 120_000)));
        int deletedCount = 60_000;
        writeTable(
                database,
                (snapshot, writer) ->
                        writer.deleteRows(snapshot.findKeys(createKeys(3L * runRowCount, deletedCount)), deletedCount));

        await().atMost(Duration.ofMinutes(1))
                .until(() -> measureIndex(database).entryCount() == 3L * runRowCount + 120_000 - deletedCount);
    }

    /** The assigned node's upload hangs, so only a node that helps it can merge the runs. With small files the merge is divided, and the helper takes over a share. */
    @ParameterizedTest
    @ValueSource(ints = {1_000_000, 750})
    void givesTheMergesOfABusyNodeToAnotherOfItsGroup(int newFileRowCount) throws IOException {
        fileRowCount = newFileRowCount;
        CommitService second = startNode(new NodeAddress("maintenance-1", "maintenance", "127.0.0.1", 0, 0));
        Database database = startNodesAndCreateTable(INDEXED_TABLE);
        await().until(() -> second.getTopology().getUpNodes().size() == 3);
        CountDownLatch release = new CountDownLatch(1);
        resources.push(release::countDown);
        mergeBlocker.set(release);

        for (int run = 0; run < 3; run++) {
            RowBatch rows = createKeys(run * 50_000L, 50_000);
            writeTable(database, (_, writer) -> writer.appendRows(rows));
        }

        await().atMost(Duration.ofMinutes(1)).until(() -> measureIndex(database).runCount() == 1);
        assertThat(mergeBlocker.get()).isNull();
        assertThat(measureIndex(database).entryCount()).isEqualTo(150_000);
    }

    private static IndexSize measureIndex(Database database) {
        return IndexSize.measureIndexes(readTable(database)).getLast();
    }

    @Test
    void delaysCompactionLongerAfterEachRefusalOfFullStorage() throws IOException {
        Database database = startNodesAndCreateTable();
        writeTable(database, (_, writer) -> writer.appendRows(createKeys(0, 240_000)));
        assertThat(readTable(database).getTail()).isEmpty();
        remainingRefusalCount.set(2);

        int deletedCount = 120_000;
        writeTable(
                database,
                (snapshot, writer) -> writer.deleteRows(snapshot.findKeys(createKeys(0, deletedCount)), deletedCount));

        await().atMost(Duration.ofMinutes(1))
                .until(() -> readTable(database).getSegments().getFirst().data().getRowCount() == deletedCount);
        assertThat(refusalTimesNanos).hasSize(2);
        assertThat(Duration.ofNanos(System.nanoTime() - refusalTimesNanos.getLast()))
                .isGreaterThan(Duration.ofSeconds(4));
    }

    @Test
    void assignsWorkToAnotherGroupWhenTheMaintenanceGroupIsAbsent() {
        Topology topology = Topology.EMPTY.registerNode(createAddress("ingest"));
        topology = topology.createDatabase("id", "wharf", topology.getUpNodes().getFirst());
        assertThat(listWorkingGroups(topology)).containsExactly("ingest");
        topology = topology.registerNode(createAddress("dashboards")).registerNode(createAddress("etl"));
        assertThat(listWorkingGroups(topology)).containsExactly("etl");
        topology = topology.registerNode(createAddress("maintenance"));
        assertThat(listWorkingGroups(topology)).containsExactly("maintenance");
    }

    @Test
    void dividesTheDatabasesAmongTheNodesOfTheGroup() {
        NodeAddress first = createAddress("maintenance");
        NodeAddress second = new NodeAddress("maintenance-1", "maintenance", "127.0.0.1", 0, 0);
        Topology topology = Topology.EMPTY.registerNode(first).registerNode(second);
        for (int index = 0; index < 40; index++) {
            topology = topology.createDatabase(
                    "id" + index, "name" + index, topology.getUpNodes().getFirst());
        }

        var firstDatabases = listAssignedDatabases(topology, first);
        assertThat(firstDatabases).hasSizeBetween(10, 30);
        assertThat(listAssignedDatabases(topology, second))
                .hasSize(40 - firstDatabases.size())
                .doesNotContainAnyElementsOf(firstDatabases);
    }

    private static List<DatabaseRecord> listAssignedDatabases(Topology topology, NodeAddress node) {
        return MaintenanceService.listAssignedDatabases(topology, node, NodeChooser.createForGroup(node.groupName()));
    }

    private static List<String> listWorkingGroups(Topology topology) {
        return topology.getUpNodes().stream()
                .filter(node -> !listAssignedDatabases(topology, node.address()).isEmpty())
                .map(NodeRecord::getGroupName)
                .toList();
    }

    private Database startNodesAndCreateTable() throws IOException {
        return startNodesAndCreateTable(TABLE);
    }

    private Database startNodesAndCreateTable(TableDefinition table) throws IOException {
        CommitService ingest = startNode("ingest");
        startNode("maintenance");
        ingest.createDatabase("wharf");
        Database database = ingest.openDatabase("wharf");
        try (PinnedSnapshot snapshot = database.acquireSnapshot(0, true)) {
            database.commitTransaction(
                    Workspace.begin(snapshot.getState())
                            .applySchemaChanges(List.of(new SchemaChange.CreateRelation(table))),
                    Workspace::rebase);
        }
        return database;
    }

    private CommitService startNode(String groupName) throws IOException {
        return startNode(createAddress(groupName));
    }

    private CommitService startNode(NodeAddress address) throws IOException {
        Path nodeDirectory = Files.createDirectory(directory.resolve(address.nodeId()));
        DuckDbInstance duckDb = addResource(DuckDbInstance.open(
                new DuckDbSettings(1, 1L << 29, nodeDirectory.resolve("spill"), List.of(nodeDirectory), false)));
        TableStorage storage = addResource(new TableStorage(
                store,
                duckDb,
                new TableStorage.Options(nodeDirectory, 1L << 30, 4, 1L << 28, 8192, 8192, fileRowCount)));
        RpcTransport transport = addResource(new RpcTransport(address.nodeId(), 1, "secret"));
        CommitService service =
                addResource(CommitService.start(address, CommitEnvironment.createDefault(store, storage, transport)));
        addResource(MaintenanceService.start(service));
        return service;
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    private static NodeAddress createAddress(String groupName) {
        return new NodeAddress(groupName + "-0", groupName, "127.0.0.1", 0, 0);
    }

    private static RowBatch createKeys(long firstKey, int count) {
        return new RowBatch(
                List.of(new LongVector(
                        SqlType.BIGINT,
                        count,
                        null,
                        LongStream.range(firstKey, firstKey + count).toArray())),
                count);
    }

    private static TableSnapshot readTable(Database database) {
        try (PinnedSnapshot snapshot = database.acquireSnapshot(0, true)) {
            return snapshot.getState().getTable(TABLE_ID);
        }
    }

    private static void writeTable(Database database, BiConsumer<TableSnapshot, TableWriter> write) {
        try (PinnedSnapshot snapshot = database.acquireSnapshot(0, true);
                TableWriter writer = Workspace.begin(snapshot.getState())
                        .openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            write.accept(snapshot.getState().getTable(TABLE_ID), writer);
            database.commitTransaction(writer.finish(), Workspace::rebase);
        }
    }
}
