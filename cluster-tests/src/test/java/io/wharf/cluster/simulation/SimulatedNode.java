package io.wharf.cluster.simulation;

import com.google.common.base.Ticker;
import io.wharf.catalog.NodeAddress;
import io.wharf.cluster.inprocess.CounterTable;
import io.wharf.commit.CommitService;
import io.wharf.commit.node.ClusterClock;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.PeerInterceptor;
import io.wharf.common.Directories;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.TableStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Random;
import java.util.function.Consumer;

/** A compute node, which runs the production commit service and collector in one process after another. */
final class SimulatedNode {
    private static final Duration MAX_OPERATION_INTERVAL = Duration.ofMillis(900);
    private static final Duration MAX_MAINTENANCE_INTERVAL = Duration.ofSeconds(3);
    private static final Duration MAX_CONSUMPTION_INTERVAL = Duration.ofSeconds(12);
    private static final int ZONE_COUNT = 3;
    private static final Duration MAX_DRAIN_DURATION = Duration.ofSeconds(1);
    private static final Duration MAX_DOWNTIME = Duration.ofSeconds(6);

    final NodeAddress address;
    SimulatedProcess process;
    SimulatedStore store;

    /** Null while the process starts or is down. */
    Workload workload;

    private boolean hasCacheDirectory;

    private final CommitSimulation simulation;
    private final Scheduler scheduler;

    SimulatedNode(CommitSimulation simulation, String groupName, int port) {
        this.simulation = simulation;
        this.scheduler = simulation.scheduler;
        this.address =
                new NodeAddress(groupName + "-" + port, groupName, "127.0.0.1", port, 0, "zone-" + port % ZONE_COUNT);
    }

    /** Starts a process. One that cannot register exits and is started again. */
    void startProcess() {
        process = new SimulatedProcess(address.nodeId(), scheduler.random.nextLong());
        store = simulation.createStore();
        scheduler.startThread(process, () -> {
            try {
                workload = new Workload(simulation, CommitService.start(address, createEnvironment()));
                startClients(workload);
            } catch (StoreUnavailableException e) {
                killProcess();
            }
        });
    }

    /** Ends the process at whatever step its threads are, and starts another later. */
    void killProcess() {
        if (!process.crashed) {
            process.crashed = true;
            workload = null;
            simulation.network.closeSockets(process);
            scheduler.scheduleThread(scheduler.environment, scheduler.drawNanos(MAX_DOWNTIME), this::startProcess);
        }
    }

    void stopProcess() {
        startOperation(current -> {
            if (!current.stopping) {
                current.stopping = true;
                current.service.handOverDatabases();
                scheduler.sleepNanos(scheduler.drawNanos(MAX_DRAIN_DURATION));
                current.service.close();
                killProcess();
            }
        });
    }

    /** Runs {@code operation} in the background if the node is up. */
    void startOperation(Consumer<Workload> operation) {
        Workload current = workload;
        if (current != null) {
            scheduler.startThread(process, () -> current.tryOperation(() -> operation.accept(current)));
        }
    }

    /** The limits are so low that many commits upload data files and delete files, and most reads miss the cache. */
    private CommitEnvironment createEnvironment() {
        Random random = scheduler.random;
        TableStorage.Options storageOptions = new TableStorage.Options(
                simulation.directory.resolve(address.nodeId()),
                random.nextBoolean() ? 2000 : 1 << 20,
                1,
                64 << 20,
                3 + random.nextInt(2),
                random.nextInt(3),
                1000);
        try {
            // A restart keeps the cache, as in production, but the files of an earlier run must not change this one.
            if (!hasCacheDirectory) {
                Directories.deleteDirectory(storageOptions.directory());
                hasCacheDirectory = true;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return SimulatedJdk.nanoTime();
            }
        };
        return new CommitEnvironment(
                store,
                new TableStorage(store, null, storageOptions),
                simulation.network.createTransport(),
                simulation.options,
                ticker,
                new ClusterClock(() -> Instant.ofEpochSecond(1_800_000_000, ticker.read()), ticker),
                PeerInterceptor.NONE);
    }

    private void startClients(Workload current) {
        GarbageCollector collector = new GarbageCollector(current.service, simulation.retention);
        repeatOperation(current, MAX_OPERATION_INTERVAL, current::runTransaction);
        repeatOperation(current, MAX_OPERATION_INTERVAL, current::runTransaction);
        repeatOperation(current, MAX_OPERATION_INTERVAL, current::scanTable);
        repeatOperation(current, MAX_OPERATION_INTERVAL, current::changeReferences);
        repeatOperation(current, MAX_MAINTENANCE_INTERVAL, current::compactTable);
        repeatOperation(current, MAX_MAINTENANCE_INTERVAL, current::foldTable);
        repeatOperation(current, MAX_MAINTENANCE_INTERVAL, current::restoreTable);
        if (simulation.writesPartialRows) {
            repeatOperation(current, MAX_MAINTENANCE_INTERVAL, current::updateWithoutChange);
            repeatOperation(
                    current, MAX_MAINTENANCE_INTERVAL, name -> current.maintainProjection(name, CounterTable.TABLE_ID));
            repeatOperation(current, MAX_OPERATION_INTERVAL, current::changeEvents);
            repeatOperation(
                    current, MAX_MAINTENANCE_INTERVAL, name -> current.maintainProjection(name, EventTable.TABLE_ID));
        }
        if (simulation.consumesStreams) {
            repeatOperation(current, MAX_CONSUMPTION_INTERVAL, current::consumeStream);
        }
        repeatOperation(current, MAX_MAINTENANCE_INTERVAL, _ -> collector.collectGarbage());
    }

    private void repeatOperation(Workload current, Duration maxInterval, Consumer<String> operation) {
        scheduler.startThread(process, () -> {
            while (!simulation.clientsStopped && !current.stopping) {
                simulation.runningOperations.add(process);
                current.tryOperation(() -> operation.accept(simulation.drawDatabaseName()));
                simulation.runningOperations.remove(process);
                scheduler.sleepNanos(scheduler.drawNanos(maxInterval));
            }
        });
    }
}
