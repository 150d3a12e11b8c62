package io.wharf.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.catalog.Catalog;
import io.wharf.commit.CommitService;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.node.CommitOptions;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.table.checkpoint.TableImages;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One seeded run: clients and faults on five nodes, then recovery, then the checks of the history and of storage. */
public final class CommitSimulation {
    static final String MAIN_DATABASE = "freight";
    static final long MIN_STREAM_SEED = 1_000_000;
    private static final String DROPPED_DATABASE = "scratch";
    /** The ingest group has a relay whichever node is the owner. */
    private static final List<String> GROUP_NAMES = List.of("ingest", "ingest", "ingest", "etl", "maintenance");

    private static final Duration FAULT_PERIOD = Duration.ofSeconds(20);
    private static final Duration MAX_FAULT_INTERVAL = Duration.ofSeconds(4);
    private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(8);

    /** The longest injected delay of 12 s, and the 15 s that a takeover may take. */
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(27);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    final Scheduler scheduler;
    final SimulatedNetwork network;
    final Path directory;
    final CommitOptions options;
    final Duration retention;

    /** The process of each client operation that has not returned. */
    final List<SimulatedProcess> runningOperations = new ArrayList<>();

    boolean clientsStopped;

    private final InMemoryObjectStore store = new InMemoryObjectStore();
    final Catalog catalog = new Catalog(store);
    final List<SimulatedNode> nodes = new ArrayList<>();
    private final Map<String, History> historiesByDatabaseId = new TreeMap<>();
    private final double storeFaultProbability;
    private final PlantedBug bug;

    /** Holds for negative seeds, whose tables also get a projection. */
    final boolean writesPartialRows;

    /** Holds for the seeds whose absolute value is at least {@link #MIN_STREAM_SEED}. */
    final boolean consumesStreams;

    CommitSimulation(long seed, PlantedBug bug, Path directory) {
        this.writesPartialRows = seed < 0;
        this.consumesStreams = Math.abs(seed) >= MIN_STREAM_SEED;
        this.scheduler = Scheduler.createCurrent(seed);
        this.bug = bug;
        this.directory = directory;
        this.network = new SimulatedNetwork(scheduler, scheduler.drawElement(List.of(0.0, 0.005, 0.04)));
        this.storeFaultProbability = scheduler.drawElement(List.of(0.0, 0.002, 0.015));
        this.retention = Duration.ofSeconds(scheduler.drawElement(List.of(0, 0, 0, 4)));
        CommitOptions defaults = CommitOptions.DEFAULT;
        this.options = new CommitOptions(
                defaults.heartbeatInterval(),
                defaults.failureTimeout(),
                Duration.ofSeconds(1),
                defaults.responseTimeout(),
                scheduler.drawElement(List.of(Duration.ofSeconds(1), defaults.resolutionTimeout())),
                Duration.ofMillis(300),
                Duration.ofMillis(scheduler.drawElement(List.of(200, 1500))),
                defaults.maxTailBytes());
    }

    /** Returns the hash of the run's trace, or throws an {@link AssertionError} that describes a violation. */
    public static long runSeed(long seed, String bugName, Path directory) {
        CommitSimulation simulation = new CommitSimulation(seed, PlantedBug.valueOf(bugName), directory);
        return simulation.scheduler.runSimulation(simulation::runPhases);
    }

    History getHistory(String databaseId) {
        return historiesByDatabaseId.computeIfAbsent(databaseId, _ -> new History());
    }

    SimulatedStore createStore() {
        return new SimulatedStore(scheduler, store, storeFaultProbability, bug);
    }

    String drawDatabaseName() {
        return scheduler.random.nextInt(5) == 0 ? DROPPED_DATABASE : MAIN_DATABASE;
    }

    /** Starts the nodes, the first of which owns the main database. */
    void startCluster() {
        for (String groupName : GROUP_NAMES) {
            nodes.add(new SimulatedNode(this, groupName, nodes.size() + 1));
            nodes.getLast().startProcess();
        }
        waitUntilSuccessful(nodes.getFirst(), workload -> workload.createDatabase(MAIN_DATABASE));
        waitUntilSuccessful(nodes.getLast(), workload -> workload.createDatabase(DROPPED_DATABASE));
    }

    private void runPhases() {
        startCluster();
        scheduler.injectsFaults = true;
        while (scheduler.getNowNanos() < FAULT_PERIOD.toNanos()) {
            scheduler.sleepNanos(scheduler.drawNanos(MAX_FAULT_INTERVAL));
            injectFault();
        }
        scheduler.sleepNanos(scheduler.drawNanos(MAX_FAULT_INTERVAL));
        scheduler.injectsFaults = false;
        clientsStopped = true;
        scheduler.recordTrace("faults have ended");
        waitUntil("every operation ends", () -> runningOperations.stream().allMatch(process -> process.crashed));
        nodes.forEach(node -> waitUntilSuccessful(node, workload -> workload.runTransaction(MAIN_DATABASE)));
        String databaseId =
                catalog.readTopology().findDatabase(MAIN_DATABASE).orElseThrow().id();
        checkReclamation(new ManifestLog(store, databaseId));

        SimulatedNode reader = new SimulatedNode(this, "reader", nodes.size() + 1);
        reader.startProcess();
        waitUntilSuccessful(reader, workload -> workload.scanTable(MAIN_DATABASE));
        if (consumesStreams) {
            waitUntilSuccessful(reader, workload -> workload.consumeStream(MAIN_DATABASE));
        }
        historiesByDatabaseId.forEach((id, history) -> history.checkOrder(id.equals(databaseId)));
    }

    /** Half of the faults strike the owner of the main database. */
    private void injectFault() {
        String ownerId = catalog.readTopology()
                .findDatabase(MAIN_DATABASE)
                .orElseThrow()
                .lease()
                .nodeId();
        boolean strikesOwner = scheduler.random.nextBoolean();
        SimulatedNode victim = scheduler.drawElement(nodes.stream()
                .filter(node -> node.address.nodeId().equals(ownerId) == strikesOwner)
                .toList());
        long durationNanos = scheduler.drawNanos(MAX_FAULT_DURATION);
        long endNanos = scheduler.getNowNanos() + durationNanos;
        Fault fault = scheduler.drawElement(List.of(Fault.values()));
        scheduler.recordTrace(fault + " of " + victim.address.nodeId() + " for " + durationNanos / 1e9);
        switch (fault) {
            case KILL -> victim.killProcess();
            case SHUTDOWN -> victim.stopProcess();
            case PAUSE -> scheduler.pauseProcess(victim.process);
            case SATURATION -> network.saturateThreads(victim.process, durationNanos);
            case OUTBOUND_PARTITION ->
                nodes.forEach(node -> network.cutLink(victim.process.name, node.process.name, durationNanos));
            case INBOUND_PARTITION ->
                nodes.forEach(node -> network.cutLink(node.process.name, victim.process.name, durationNanos));
            case STORAGE_PARTITION -> victim.store.unavailableUntilNanos = endNanos;
            case STORAGE_OUTAGE -> nodes.forEach(node -> node.store.unavailableUntilNanos = endNanos);
            case FULL_STORAGE -> nodes.forEach(node -> node.store.fullUntilNanos = endNanos);
            case WRONG_EVICTION -> evictNode(victim, scheduler.drawElement(nodes));
            case OWNER_CHANGE ->
                victim.startOperation(
                        workload -> workload.service.setOwnerGroup(MAIN_DATABASE, scheduler.drawElement(GROUP_NAMES)));
            case DROP_AND_CREATE ->
                victim.startOperation(workload -> {
                    workload.service.dropDatabase(DROPPED_DATABASE);
                    workload.createDatabase(DROPPED_DATABASE);
                });
        }
    }

    /** Moves the leases of a healthy node, which continues to act as their owner until it reads the topology. */
    private void evictNode(SimulatedNode victim, SimulatedNode watcher) {
        if (!victim.equals(watcher)) {
            catalog.updateTopology(topology -> topology.evictNode(
                    topology.nodes().get(victim.address.nodeId()),
                    topology.nodes().get(watcher.address.nodeId())));
        }
    }

    /** Checks that the collector deletes every data object that the last state does not need, and no other. */
    private void checkReclamation(ManifestLog log) {
        SimulatedNode node = nodes.getLast();
        // A slow shutdown may still restart the node, and a collector ends with its process.
        Map<CommitService, GarbageCollector> collectorsByService = new HashMap<>();
        waitUntilSuccessful(node, workload -> {
            CommitService service = workload.service;
            collectorsByService.putIfAbsent(service, new GarbageCollector(service, Duration.ZERO));
            collectorsByService.get(service).collectGarbage();
            try (PinnedSnapshot snapshot = service.openDatabase(MAIN_DATABASE).acquireSnapshot(0, true)) {
                List<String> neededKeys = TableImages.listAllObjects(snapshot.getState()).stream()
                        .map(object -> object.getKey())
                        .distinct()
                        .toList();
                List<String> storedKeys = store.listAllObjects(log.getDataPrefix()).stream()
                        .map(ObjectStore.ObjectSummary::key)
                        .toList();
                assertThat(new HashSet<>(storedKeys).containsAll(neededKeys))
                        .as("storage has %s", neededKeys)
                        .isTrue();
                if (storedKeys.size() > neededKeys.size()) {
                    // A node's standing pin follows its head, which advances without pushes only when it reads.
                    nodes.forEach(other -> other.startOperation(idle -> idle.service
                            .openDatabase(MAIN_DATABASE)
                            .acquireSnapshot(0, true)
                            .close()));
                    throw new WharfException(SqlState.CANNOT_CONNECT_NOW, "garbage remains in " + storedKeys);
                }
            }
        });
    }

    private void waitUntilSuccessful(SimulatedNode node, Consumer<Workload> operation) {
        AtomicBoolean succeeded = new AtomicBoolean();
        AtomicReference<SimulatedProcess> busyProcess = new AtomicReference<>();
        waitUntil("an operation succeeds on " + node.address.nodeId(), () -> {
            if (!succeeded.get() && node.workload != null && !node.process.equals(busyProcess.get())) {
                busyProcess.set(node.process);
                node.startOperation(workload -> {
                    succeeded.set(workload.tryOperation(() -> operation.accept(workload)));
                    busyProcess.set(null);
                });
            }
            return succeeded.get();
        });
    }

    void waitUntil(String description, BooleanSupplier condition) {
        long deadlineNanos = scheduler.getNowNanos() + RECOVERY_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(scheduler.getNowNanos())
                    .as("%s within %s", description, RECOVERY_TIMEOUT)
                    .isLessThan(deadlineNanos);
            scheduler.sleepNanos(POLL_INTERVAL.toNanos());
        }
    }

    private enum Fault {
        KILL,
        SHUTDOWN,
        PAUSE,
        SATURATION,
        OUTBOUND_PARTITION,
        INBOUND_PARTITION,
        STORAGE_PARTITION,
        STORAGE_OUTAGE,
        FULL_STORAGE,
        WRONG_EVICTION,
        OWNER_CHANGE,
        DROP_AND_CREATE
    }
}
