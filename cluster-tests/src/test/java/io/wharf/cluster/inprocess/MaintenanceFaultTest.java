package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.maintenance.MaintenanceService;
import io.wharf.table.TableStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Unflushed rows stay bounded, and are flushed, with many databases and with a maintenance node that cannot flush. */
class MaintenanceFaultTest extends InProcessCluster {
    private static final int MAX_TAIL_BYTES = 64_000;
    /** Their size is below that at which one database's tail is sealed. */
    private static final int ROW_COUNT = 900;

    @Test
    void limitsAndFlushesTheRowsOfAllDatabasesOfAnOwner() {
        setMaxTailBytes(MAX_TAIL_BYTES);
        InProcessNode owner = startNode("ingest-0");
        List<CounterTable> tables = IntStream.range(0, 20)
                .mapToObj(index -> owner.createCounters("d" + index))
                .toList();
        assertFailsWith(
                SqlState.INSUFFICIENT_RESOURCES, () -> tables.forEach(table -> table.putRange(0, ROW_COUNT, 1)));

        try (MaintenanceService _ = MaintenanceService.start(owner.service)) {
            waitUntil(() -> tables.stream()
                            .mapToLong(MaintenanceFaultTest::readTailBytes)
                            .sum()
                    <= MAX_TAIL_BYTES);
            tables.getLast().putRange(0, ROW_COUNT, 1);
        }
    }

    @Test
    void flushesByTheLimitOfASmallerOwner() {
        setMaxTailBytes(64 << 10);
        CounterTable table = startNode("ingest-0").createCounters(DATABASE);
        setMaxTailBytes(64 << 20);
        InProcessNode maintainer = startNode("maintenance-0");
        maintainer.openCounters(DATABASE).putCounter(-1, 1);
        table.putRange(0, 3000, 1);
        assertThat(readTailBytes(table)).isGreaterThan(16 << 10);

        try (MaintenanceService _ = MaintenanceService.start(maintainer.service)) {
            waitUntil(() -> readTailBytes(table) == 0);
        }
    }

    @Test
    void anotherNodeFlushesWhileTheCacheDirectoryIsNotWritable() throws IOException {
        InProcessNode owner = startNode("ingest-0");
        CounterTable table = owner.createCounters(DATABASE);
        InProcessNode maintainer = startNode("maintenance-0");
        Path objectDirectory = TableStorage.getObjectDirectory(
                maintainer.tableStorage.getOptions().directory());
        Files.delete(objectDirectory);
        Files.createFile(objectDirectory);
        waitUntil(() -> owner.service.getTopology().getUpNodes().size() == 2);
        table.putRange(0, ROW_COUNT, 1);
        table.sealTail();

        try (MaintenanceService _ = MaintenanceService.start(owner.service);
                MaintenanceService maintenance = MaintenanceService.start(maintainer.service)) {
            waitUntil(() -> readTailBytes(table) == 0);
            assertThat(table.readCounters()).hasSize(ROW_COUNT);
            assertThat(maintenance.hasDiskFailure()).isTrue();

            Files.delete(objectDirectory);
            maintainer.advanceClock(Duration.ofMinutes(1));
            waitUntil(() -> !maintenance.hasDiskFailure());
        }
    }

    @Test
    @Tag("slow")
    void anotherNodeFlushesIfTheMaintenanceNodeReachesOnlyOneOfTwoOwners() {
        setOptions(createOptions(
                Duration.ofHours(1), Duration.ofHours(1), Duration.ofMillis(500), Duration.ofMillis(500)));
        CounterTable unreachableTable = startNode("ingest-0").createCounters(DATABASE);
        InProcessNode otherOwner = startNode("etl-0");
        CounterTable reachableTable = otherOwner.createCounters("other");
        InProcessNode maintainer = startNode("maintenance-0");
        waitUntil(() -> otherOwner.service.getTopology().getUpNodes().size() == 3);
        network.cutLink("maintenance-0", "ingest-0");
        unreachableTable.putRange(0, ROW_COUNT, 1);
        unreachableTable.sealTail();

        try (MaintenanceService _ = MaintenanceService.start(otherOwner.service);
                MaintenanceService _ = MaintenanceService.start(maintainer.service)) {
            await().atMost(TIMEOUT.multipliedBy(2)).ignoreExceptions().until(() -> {
                reachableTable.putRange(0, ROW_COUNT, 1);
                reachableTable.sealTail();
                maintainer.advanceClock(Duration.ofMillis(300));
                return readTailBytes(unreachableTable) == 0;
            });
        }
    }

    private static long readTailBytes(CounterTable table) {
        try (PinnedSnapshot snapshot = table.acquireSnapshot()) {
            return snapshot.getState().getTailBytes();
        }
    }
}
