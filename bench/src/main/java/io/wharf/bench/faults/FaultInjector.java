package io.wharf.bench.faults;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.wharf.bench.faults.LocalNodes.Node;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Injects one fault at a time into a local cluster, and repairs it. Each starts from a healthy cluster. */
final class FaultInjector {
    private static final Duration MAJORITY_PAUSE = Duration.ofSeconds(19);
    private static final Duration THROTTLE_PAUSE = Duration.ofMillis(300);
    private static final Duration SLOW_PAUSE = Duration.ofMillis(100);
    private static final long MIN_FAULT_MILLIS = 500;
    /** Long enough for the eviction of a compute node and the exclusion of a storage node. */
    private static final long MAX_FAULT_MILLIS = 7_000;

    private final Run run;
    private final LocalNodes cluster;
    private final String database;
    private final Random random;
    private long repairTime;

    /** The "owner" is that of {@code database}. */
    FaultInjector(Run run, LocalNodes cluster, String database) {
        this.run = run;
        this.cluster = cluster;
        this.database = database;
        this.random = new Random(run.seed());
    }

    /** Goes through {@code kinds} in random order, again and again, and adds each fault to {@code faults}. */
    void injectFaults(List<FaultKind> kinds, int faultCount, List<Fault> faults) throws IOException {
        List<FaultKind> remainingKinds = new ArrayList<>();
        try {
            while (faults.size() < faultCount) {
                if (remainingKinds.isEmpty()) {
                    remainingKinds.addAll(kinds);
                    Collections.shuffle(remainingKinds, random);
                }
                FaultKind kind = remainingKinds.removeLast();
                Clock.sleep(Duration.ofMillis(random.nextLong(1_000, 3_000)));
                LocalNodes.Status status = cluster.awaitHealthyCluster();
                long startEpoch = status.epochs().getOrDefault(database, 0L);
                List<Node> nodes = chooseNodes(kind, status);
                run.printProgress("Fault %d: %s of %s"
                        .formatted(
                                faults.size() + 1,
                                kind,
                                nodes.stream().map(Node::id).toList()));
                long startTime = Clock.getNanos();
                repairTime = startTime;
                try {
                    injectFault(kind, nodes, Duration.ofMillis(random.nextLong(MIN_FAULT_MILLIS, MAX_FAULT_MILLIS)));
                    status = cluster.awaitHealthyCluster();
                } finally {
                    faults.add(new Fault(
                            kind,
                            nodes,
                            new Interval(startTime, Clock.getNanos()),
                            repairTime,
                            status.epochs().getOrDefault(database, 0L) - startEpoch));
                }
            }
        } finally {
            for (Node node : faults.stream()
                    .flatMap(fault -> fault.nodes().stream())
                    .filter(Node::isStorage)
                    .toList()) {
                deleteDirectory(getCopyDirectory(node));
            }
        }
    }

    private List<Node> chooseNodes(FaultKind kind, LocalNodes.Status status) {
        List<Node> nodes = new ArrayList<>(status.nodes());
        Collections.shuffle(nodes, random);
        List<Node> storage = nodes.stream().filter(Node::isStorage).toList();
        List<Node> compute = nodes.stream()
                .filter(node -> !node.isStorage() && !node.isWitness())
                .toList();
        Node owner = compute.stream()
                .filter(node -> node.id().equals(status.ownerIds().get(database)))
                .findFirst()
                .orElseThrow();
        return switch (kind) {
            case KILL_OWNER, PAUSE_OWNER, STOP_OWNER, THROTTLE_OWNER, SLOW_OWNER -> List.of(owner);
            case KILL_COMPUTE, PAUSE_COMPUTE, SLOW_COMPUTE -> compute.subList(0, 1);
            case KILL_STORAGE, PAUSE_STORAGE, SLOW_STORAGE, EMPTY_STORAGE, ROLL_BACK_STORAGE -> storage.subList(0, 1);
            case KILL_OWNER_AND_STORAGE -> List.of(owner, storage.getFirst());
            case PAUSE_STORAGE_MAJORITY -> storage.subList(0, 2);
            case KILL_ALL -> nodes;
            case LOSE_ZONE ->
                owner.zone().isEmpty()
                        ? List.of(owner, storage.getFirst())
                        : nodes.stream()
                                .filter(node -> node.zone().equals(owner.zone()))
                                .toList();
            case ROLLING_RESTART, ROLLING_UPGRADE -> compute;
        };
    }

    private void injectFault(FaultKind kind, List<Node> nodes, Duration duration) throws IOException {
        switch (kind) {
            case PAUSE_OWNER, PAUSE_COMPUTE, PAUSE_STORAGE, PAUSE_STORAGE_MAJORITY -> {
                cluster.sendSignal("STOP", nodes);
                Clock.sleep(kind == FaultKind.PAUSE_STORAGE_MAJORITY ? MAJORITY_PAUSE : duration);
                repairTime = Clock.getNanos();
                cluster.sendSignal("CONT", nodes);
                return;
            }
            case THROTTLE_OWNER -> {
                throttleNodes(nodes, THROTTLE_PAUSE, THROTTLE_PAUSE.dividedBy(4));
                return;
            }
            case SLOW_OWNER, SLOW_COMPUTE, SLOW_STORAGE -> {
                throttleNodes(nodes, SLOW_PAUSE, SLOW_PAUSE.dividedBy(20));
                return;
            }
            case ROLLING_RESTART, ROLLING_UPGRADE -> {
                if (kind == FaultKind.ROLLING_UPGRADE) {
                    cluster.restartWithPreviousRelease();
                }
                cluster.restartNodes();
                repairTime = Clock.getNanos();
                return;
            }
            case LOSE_ZONE -> {
                cluster.sendSignal("STOP", nodes);
                Clock.sleep(Duration.ofMillis(MAX_FAULT_MILLIS));
                cluster.endNodes("KILL", nodes);
            }
            case STOP_OWNER -> cluster.endNodes("TERM", nodes);
            case KILL_OWNER, KILL_COMPUTE, KILL_STORAGE, KILL_OWNER_AND_STORAGE, KILL_ALL ->
                cluster.endNodes("KILL", nodes);
            case EMPTY_STORAGE -> {
                cluster.endNodes("KILL", nodes);
                deleteDirectory(cluster.getDataDirectory(nodes.getFirst()));
            }
            case ROLL_BACK_STORAGE -> rollBackDirectory(nodes.getFirst());
        }
        Clock.sleep(duration);
        repairTime = Clock.getNanos();
        cluster.startNodes();
    }

    /** The nodes also run while the next signal is being sent. */
    private void throttleNodes(List<Node> nodes, Duration pauseDuration, Duration runDuration) throws IOException {
        for (long count = MAX_FAULT_MILLIS / pauseDuration.toMillis(); count > 0; count--) {
            cluster.sendSignal("STOP", nodes);
            Clock.sleep(pauseDuration);
            cluster.sendSignal("CONT", nodes);
            repairTime = Clock.getNanos();
            Clock.sleep(runDuration);
        }
    }

    /** The replaced directory becomes the copy, so that the node's next rollback goes further back. */
    private void rollBackDirectory(Node node) throws IOException {
        Path data = cluster.getDataDirectory(node);
        Path copy = getCopyDirectory(node);
        if (!Files.exists(copy)) {
            cluster.sendSignal("STOP", List.of(node));
            try {
                LocalNodes.runProgram("cp", "-a", "--", data.toString(), copy.toString());
            } finally {
                cluster.sendSignal("CONT", List.of(node));
            }
            Clock.sleep(Duration.ofSeconds(2));
        }
        cluster.endNodes("KILL", List.of(node));
        Path replaced = Files.move(data, data.resolveSibling("data.replaced"));
        Files.move(copy, data);
        Files.move(replaced, copy);
    }

    private Path getCopyDirectory(Node node) {
        return cluster.getDataDirectory(node).resolveSibling("data.old");
    }

    private static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
