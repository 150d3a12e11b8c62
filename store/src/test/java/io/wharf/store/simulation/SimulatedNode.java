package io.wharf.store.simulation;

import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.replica.NodeReplicas;
import io.wharf.store.replica.ReplicaTasks;
import io.wharf.store.replica.ReplicaTasks.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** A storage node: the production replicas and tasks over a simulated process and disk. */
final class SimulatedNode {
    private static final Settings SETTINGS =
            new Settings(Duration.ofSeconds(1), Duration.ofSeconds(2), Duration.ofMillis(500), false);
    private static final long MAX_SYNC_NANOS = 3_000_000;

    private record QueuedWrite(Request request, Consumer<Reply> replyConsumer) {}

    private final ShardLayout layout;
    private final int nodeIndex;
    private final Random random;
    private final PlantedBug bug;
    private final List<SimulatedDisk> snapshots = new ArrayList<>();
    private final List<QueuedWrite> queuedWrites = new ArrayList<>();
    private SimulatedDisk disk = new SimulatedDisk();
    private SimulatedProcess process;
    private NodeReplicas replicas;
    private List<ReplicaTasks> tasks = List.of();

    SimulatedNode(ShardLayout layout, int nodeIndex, Random random, PlantedBug bug) {
        this.layout = layout;
        this.nodeIndex = nodeIndex;
        this.random = random;
        this.bug = bug;
        NodeReplicas.formatRows(layout, nodeIndex, disk);
        takeSnapshot();
    }

    void startNode(SimulatedProcess newProcess) {
        process = newProcess;
        replicas = new NodeReplicas(layout, nodeIndex, disk, disk, random.nextLong());
        tasks = layout.getShards(nodeIndex).stream()
                .map(shard -> new ReplicaTasks(process, layout, shard, nodeIndex, replicas, SETTINGS))
                .toList();
        tasks.forEach(replica -> replica.getTasks().values().forEach(process::startThread));
    }

    /** Loses the memory and the writes whose sync had not finished. */
    void crashNode() {
        if (isRunning()) {
            process.killProcess();
            process = null;
            queuedWrites.clear();
            if (bug == PlantedBug.NO_SYNC) {
                disk = snapshots.getLast().copyDisk();
            }
        }
    }

    void pauseNode(long durationNanos) {
        if (isRunning()) {
            process.pauseProcess(durationNanos);
        }
    }

    void takeSnapshot() {
        snapshots.add(disk.copyDisk());
    }

    /** Crashes the node and replaces its disk with an empty one or with an earlier snapshot, more often a recent one. */
    void damageDisk() {
        crashNode();
        int keptCount = snapshots.size() - random.nextInt(random.nextInt(snapshots.size()) + 1);
        snapshots.subList(keptCount, snapshots.size()).clear();
        disk = random.nextInt(5) == 0
                ? new SimulatedDisk()
                : snapshots.getLast().copyDisk();
    }

    SimulatedDisk getDisk() {
        return disk;
    }

    boolean isRunning() {
        return process != null;
    }

    boolean isUp() {
        return isRunning() && tasks.stream().allMatch(ReplicaTasks::isUp);
    }

    boolean isComplete() {
        return isRunning()
                && layout.getShards(nodeIndex).stream()
                        .anyMatch(shard -> replicas.getStatus(shard).getState().getComplete());
    }

    void receiveRequest(Request request, Consumer<Reply> replyConsumer) {
        if (!isRunning()) {
            replyConsumer.accept(Reply.getDefaultInstance());
        } else if (NodeReplicas.isWrite(request)) {
            if (queuedWrites.isEmpty()) {
                process.scheduleAction(random.nextLong(MAX_SYNC_NANOS), this::syncWrites);
            }
            queuedWrites.add(new QueuedWrite(request, replyConsumer));
        } else {
            process.scheduleAction(0, () -> replyConsumer.accept(replicas.processQuery(request)));
        }
    }

    private void syncWrites() {
        List<Reply> replies = replicas.processWrites(
                queuedWrites.stream().map(QueuedWrite::request).toList());
        for (int i = 0; i < replies.size(); i++) {
            queuedWrites.get(i).replyConsumer().accept(replies.get(i));
        }
        queuedWrites.clear();
    }
}
