package io.wharf.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.catalog.NodeRecord;
import io.wharf.cluster.inprocess.CounterTable;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.nio.file.Path;
import java.time.Duration;

/** One event in an otherwise healthy cluster with the default timeouts. It checks the write gap, in virtual time, who has the lease, and that exactly the acknowledged writes apply. */
public final class FailoverSimulation {
    private static final Duration SETTLING_TIME = Duration.ofSeconds(3);
    private static final Duration EVENT_DURATION = Duration.ofSeconds(7);
    private static final Duration SHORT_PAUSE = Duration.ofMillis(750);
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);

    private final CommitSimulation simulation;
    private final Scheduler scheduler;
    private long committedAtNanos;
    private long maxGapNanos;
    private int failureCount;
    private long acknowledgedCount;
    private long unknownCount;
    private long finalValue;
    private boolean writerStopped;

    private FailoverSimulation(CommitSimulation simulation) {
        this.simulation = simulation;
        this.scheduler = simulation.scheduler;
    }

    /** Returns the longest write gap in nanoseconds. */
    public static long runSeed(long seed, String eventName, Path directory) {
        FailoverSimulation failover = new FailoverSimulation(new CommitSimulation(seed, PlantedBug.NONE, directory));
        var _ = failover.scheduler.runSimulation(() -> failover.runEvent(FailoverEvent.valueOf(eventName)));
        return failover.maxGapNanos;
    }

    private void runEvent(FailoverEvent event) {
        simulation.clientsStopped = true;
        simulation.startCluster();
        SimulatedNode writer = simulation.nodes.getLast();
        committedAtNanos = scheduler.getNowNanos();
        writer.startOperation(this::commitContinuously);
        scheduler.sleepNanos(SETTLING_TIME.toNanos() + scheduler.drawNanos(Duration.ofSeconds(1)));

        injectEvent(event, simulation.nodes.getFirst(), writer);
        scheduler.sleepNanos(EVENT_DURATION.plusSeconds(1).toNanos());

        recordCommit();
        assertThat(Duration.ofNanos(maxGapNanos)).as("the longest write gap").isLessThan(event.maxWriteGap);
        assertThat(simulation
                                .catalog
                                .readTopology()
                                .findDatabase(CommitSimulation.MAIN_DATABASE)
                                .orElseThrow()
                                .lease()
                                .epoch()
                        > 1)
                .as("the lease has moved")
                .isEqualTo(event.movesLease);
        if (event == FailoverEvent.ROLLING_RESTART) {
            assertThat(failureCount).as("failed writes").isZero();
        }
        writerStopped = true;
        simulation.nodes.forEach(node -> node.store.extraLatency = Duration.ZERO);
        simulation.waitUntil("the writer reads its counter", () -> finalValue > 0);
        assertThat(finalValue).as("the counter").isBetween(acknowledgedCount, acknowledgedCount + unknownCount);
    }

    /** An update may announce a delete file, which no standby may delay. */
    private void commitContinuously(Workload workload) {
        CounterTable counters = new CounterTable(
                workload.service.openDatabase(CommitSimulation.MAIN_DATABASE),
                workload.service.getEnvironment().tableStorage());
        while (!writerStopped) {
            if (workload.tryOperation(() -> incrementCounter(counters))) {
                recordCommit();
            } else {
                failureCount++;
            }
            scheduler.sleepNanos(WRITE_INTERVAL.toNanos());
        }
        try (PinnedSnapshot snapshot = counters.database.acquireSnapshot(0, true)) {
            finalValue = counters.readCounters(snapshot).get(1L);
        }
    }

    private void incrementCounter(CounterTable counters) {
        try {
            counters.incrementCounter(1);
        } catch (WharfException e) {
            unknownCount += e.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN ? 1 : 0;
            throw e;
        }
        acknowledgedCount++;
    }

    private void recordCommit() {
        maxGapNanos = Math.max(maxGapNanos, scheduler.getNowNanos() - committedAtNanos);
        committedAtNanos = scheduler.getNowNanos();
    }

    private void injectEvent(FailoverEvent event, SimulatedNode owner, SimulatedNode writer) {
        long endNanos = scheduler.getNowNanos() + EVENT_DURATION.toNanos();

        switch (event) {
            case KILL -> owner.killProcess();
            case PAUSE -> owner.process.pausedUntilNanos = endNanos;
            case FULL_PARTITION -> {
                cutLinks(owner);
                owner.store.unavailableUntilNanos = endNanos;
            }
            case STORAGE_PARTITION -> owner.store.unavailableUntilNanos = endNanos;
            case COMPUTE_PARTITION -> cutLinks(owner);
            case ZONE_LOSS ->
                simulation.nodes.stream()
                        .filter(node -> node.address.sharesZoneWith(owner.address))
                        .forEach(node -> node.process.pausedUntilNanos = endNanos);
            case ROLLING_RESTART ->
                simulation.nodes.stream().filter(node -> !node.equals(writer)).forEach(this::restartNode);
            case SHORT_PAUSES -> {
                while (scheduler.getNowNanos() < endNanos) {
                    owner.process.pausedUntilNanos = scheduler.getNowNanos() + SHORT_PAUSE.toNanos();
                    scheduler.sleepNanos(SHORT_PAUSE.plusMillis(100).toNanos());
                }
            }
            case SATURATION -> simulation.network.saturateThreads(owner.process, EVENT_DURATION.toNanos());
            case SLOW_STORAGE -> simulation.nodes.forEach(node -> node.store.extraLatency = Duration.ofMillis(1400));
            case STANDBY_PAUSE -> findStandby(owner).process.pausedUntilNanos = endNanos;
            case STANDBY_PARTITION -> cutLinks(findStandby(owner));
        }
    }

    private void restartNode(SimulatedNode node) {
        Workload previous = node.workload;
        node.stopProcess();
        while (node.workload == null || node.workload.equals(previous)) {
            scheduler.sleepNanos(WRITE_INTERVAL.toNanos());
        }
    }

    private SimulatedNode findStandby(SimulatedNode owner) {
        NodeRecord standby = simulation
                .catalog
                .readTopology()
                .getWatchers(owner.workload.service.getNode())
                .getFirst();
        return simulation.nodes.stream()
                .filter(node -> node.address.equals(standby.address()))
                .findFirst()
                .orElseThrow();
    }

    private void cutLinks(SimulatedNode victim) {
        for (SimulatedNode node : simulation.nodes) {
            simulation.network.cutLink(victim.process.name, node.process.name, EVENT_DURATION.toNanos());
            simulation.network.cutLink(node.process.name, victim.process.name, EVENT_DURATION.toNanos());
        }
    }
}
