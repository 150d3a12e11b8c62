package io.wharf.store.simulation;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.Ballot;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.MapNode;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.proto.ShardState;
import io.wharf.store.proto.Value;
import io.wharf.store.protocol.BlobFormat;
import io.wharf.store.protocol.Records;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Witnesses;
import io.wharf.store.replica.CorruptRecordException;
import io.wharf.store.replica.DiskWatchdog;
import io.wharf.store.replica.NodeReplicas;
import io.wharf.store.replica.NodeRows;
import io.wharf.store.replica.NodeTasks;
import io.wharf.store.replica.ReplicaTasks.Settings;
import io.wharf.store.replica.RequestRules;
import io.wharf.store.replica.RowSalvage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A storage node: the production replicas and tasks over a simulated process and disk. */
final class SimulatedNode {
    /** {@code contentPrefix} is empty for a delete, and for a blob that the node lacked. */
    record ProposedWrite(String key, String etag, ByteString contentPrefix) {}

    private static final Settings SETTINGS =
            new Settings(Duration.ofSeconds(1), Duration.ofSeconds(2), Duration.ofMillis(500));
    private static final long MAX_SYNC_NANOS = 3_000_000;
    private static final String ROW_KINDS = "BCDLMPRSTW";

    private record QueuedWrite(Request request, Consumer<Reply> replyConsumer) {}

    private final List<Integer> seedNodes;
    private final ShardLayout initialLayout;
    private final int nodeIndex;
    private final Random random;
    private final PlantedBug bug;
    private final List<SimulatedDisk> snapshots = new ArrayList<>();
    private final List<QueuedWrite> queuedWrites = new ArrayList<>();
    private final Map<String, String> comparedEtags = new HashMap<>();
    private final List<ProposedWrite> proposedWrites = new ArrayList<>();
    private SimulatedDisk disk = new SimulatedDisk();

    private SimulatedProcess process;
    private NodeReplicas replicas;
    private NodeTasks tasks;
    private DiskWatchdog watchdog;
    private long stallEndNanos;
    private Settings settings = SETTINGS;
    private ShardMap map = ShardMap.getDefaultInstance();

    /** A node that is not in {@code initialLayout} begins with an empty disk. */
    SimulatedNode(ShardLayout initialLayout, int witnessCount, int nodeIndex, Random random, PlantedBug bug) {
        this.seedNodes = Stream.concat(
                        initialLayout.listNodes(MapNode.State.ACTIVE).stream(),
                        IntStream.range(0, witnessCount).mapToObj(Witnesses::getNodeIndex))
                .toList();
        this.initialLayout = initialLayout;
        this.nodeIndex = nodeIndex;
        this.random = random;
        this.bug = bug;
        if (initialLayout.findNode(nodeIndex).isPresent()) {
            NodeRows.formatRows(initialLayout, nodeIndex, disk);
        }
        takeSnapshot();
    }

    void startNode(SimulatedProcess newProcess, boolean omitsLastWitness) {
        process = newProcess;
        watchdog = new DiskWatchdog(process);
        replicas = new NodeReplicas(nodeIndex, disk, disk, random.nextLong());
        tasks = new NodeTasks(
                process,
                omitsLastWitness ? seedNodes.subList(0, seedNodes.size() - 1) : seedNodes,
                replicas,
                settings,
                (_, task) -> newProcess.startThread(task));
        tasks.startTasks();
        readMap();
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

    /** Crashes the node and makes some of its rows or blobs unreadable or absent. */
    void corruptDisk() {
        crashNode();
        switch (random.nextInt(8)) {
            case 0, 1 -> disk.removeRandomBlobs(random);
            case 2 -> disk.removeRecordRows();
            case 3, 4 -> disk.corruptRows('C', random);
            case 5, 6 -> disk.corruptRows('R', random);
            default ->
                random.ints(2, 0, ROW_KINDS.length()).forEach(kind -> disk.corruptRows(ROW_KINDS.charAt(kind), random));
        }
        salvageDisk();
    }

    /** A real node does this when a read fails, and then restarts. */
    void salvageDisk() {
        try {
            NodeRows.verifyRows(disk);
            new NodeReplicas(nodeIndex, disk, disk, 0).getVerifier().verifyObjects(_ -> {});
        } catch (CorruptRecordException corruption) {
            SimulatedDisk target = disk.copyBlobs();
            try {
                RowSalvage.copyRows(disk, target);
                disk = target;
            } catch (CorruptRecordException e) {
                disk = disk.copyBlobs();
            }
        }
    }

    /** Crashes the node and gives it the disk of a cluster without an id, whose ballots exceed all of this cluster's. */
    void insertForeignDisk() {
        crashNode();
        disk = new SimulatedDisk();
        NodeRows.formatRows(initialLayout, nodeIndex, disk);
        NodeReplicas foreignReplicas = new NodeReplicas(nodeIndex, disk, disk, 0);
        Ballot ballot = Ballot.newBuilder().setEpoch(1_000_000).build();
        for (int index = 0; index < 20; index++) {
            ByteString key = ByteString.copyFromUtf8("object-" + index);
            Request.Builder request = Request.newBuilder()
                    .setShard(initialLayout.getShard(key).getFirstSlot())
                    .setShardVersion(ShardLayout.INITIAL_VERSION);
            request.getInstallRecordsBuilder()
                    .addRecordsBuilder()
                    .setKey(key)
                    .setBallot(ballot)
                    .setValue(Value.newBuilder().setWriteId(ballot).setDeleted(true));
            foreignReplicas.processWrites(List.of(request.build()));
        }
    }

    /** Delays every sync, while queries are answered. */
    void stallDisk(long endNanos) {
        stallEndNanos = endNanos;
    }

    /** Applies to the following starts. */
    void trustDisk() {
        settings = settings.withOverrides(true, false);
    }

    /** Applies to the following starts. */
    void acceptDataLoss() {
        settings = settings.withOverrides(false, true);
    }

    /** Applies to the following starts. */
    void clearRecoveryOptions() {
        settings = settings.withOverrides(false, false);
    }

    /** Applies to the following starts. */
    void setPlacement(String zone, Duration replacementDelay) {
        settings = settings.withPlacement(zone, replacementDelay);
    }

    void emptyDisk() {
        crashNode();
        disk = new SimulatedDisk();
    }

    /** Crashes the node and gives it the disk that it has preserved, or an empty one. */
    void restorePreservedDisk() {
        crashNode();
        disk = disk.findPreservedDisk().orElseGet(SimulatedDisk::new);
    }

    void restoreLastSnapshot() {
        restoreSnapshot(snapshots.size() - 1);
    }

    /** Snapshot 0 is the disk before the first start. */
    void restoreSnapshot(int index) {
        crashNode();
        disk = snapshots.get(index).copyDisk();
    }

    SimulatedDisk getDisk() {
        return disk;
    }

    int getNodeIndex() {
        return nodeIndex;
    }

    boolean isWitness() {
        return Witnesses.isWitness(nodeIndex);
    }

    boolean isRunning() {
        return process != null;
    }

    boolean isUp() {
        return isRunning() && tasks.isUp();
    }

    /** Returns an empty string if the node is up. */
    String getRecoveryCause() {
        return tasks.findRecoveryCause().orElse("");
    }

    /** Returns the ETag of the record of {@code key} that the node last reported in a comparison of records. */
    String getComparedEtag(String key) {
        return Objects.requireNonNull(comparedEtags.get(key));
    }

    /** Returns the writes of all accept requests that the node has queued, on any of its disks. */
    List<ProposedWrite> getProposedWrites() {
        return proposedWrites;
    }

    private void recordProposedWrite(KeyRecord record) {
        BlobBlocks blob = BlobFormat.describeBlob(record.getKey(), record.getValue());
        ByteString content = disk.hasBlob(blob.getBlobId())
                ? BlobFormat.sliceContent(blob.toBuilder()
                        .setBlockCount(1)
                        .setData(disk.readBlocks(blob))
                        .build())
                : record.getContent();
        proposedWrites.add(new ProposedWrite(
                record.getKey().toStringUtf8(),
                formatEtag(record),
                ByteString.copyFrom(content.substring(0, Math.min(content.size(), Integer.BYTES))
                        .toByteArray())));
    }

    private static String formatEtag(KeyRecord record) {
        return Records.formatEtag(record.getValue().getWriteId());
    }

    boolean excludesNode(int node) {
        return replicas.listStates().stream().anyMatch(state -> Records.excludesNode(state, node));
    }

    boolean isComplete() {
        return isRunning() && replicas.listStates().stream().anyMatch(ShardState::getComplete);
    }

    /** Returns the map that the node had when it last ran, which has version 0 if it had none. */
    ShardMap getMap() {
        return map;
    }

    private void readMap() {
        map = replicas.processQuery(Request.newBuilder()
                        .setGetMap(true)
                        .setAcceptsUnverifiedMap(true)
                        .build())
                .getMap();
    }

    void receiveRequest(Request request, Consumer<Reply> replyConsumer) {
        if (!isRunning()) {
            replyConsumer.accept(Reply.getDefaultInstance());
        } else if (watchdog.refusesRequest(request)) {
            process.scheduleAction(0, () -> replyConsumer.accept(replicas.createFailureReply(Reply.Code.DISK_STALLED)));
        } else if (RequestRules.isWrite(request)) {
            if (queuedWrites.isEmpty()) {
                Runnable finishOperation = watchdog.startWrite();
                process.scheduleAction(
                        Math.max(random.nextLong(MAX_SYNC_NANOS), stallEndNanos - process.getTimeNanos()), () -> {
                            syncWrites();
                            finishOperation.run();
                        });
            }
            if (request.hasAccept()) {
                recordProposedWrite(request.getAccept().getRecord());
            }
            queuedWrites.add(new QueuedWrite(request, replyConsumer));
        } else {
            process.scheduleAction(0, () -> replyConsumer.accept(answerQuery(request)));
        }
    }

    private Reply answerQuery(Request request) {
        Reply reply = replicas.processQuery(request);
        if (request.hasFetchRecords() && request.getOmitContent()) {
            for (KeyRecord record : reply.getRecordsList()) {
                comparedEtags.put(record.getKey().toStringUtf8(), formatEtag(record));
            }
        }
        return reply;
    }

    private void syncWrites() {
        List<Reply> replies = replicas.processWrites(
                queuedWrites.stream().map(QueuedWrite::request).toList());
        readMap();
        for (int i = 0; i < replies.size(); i++) {
            queuedWrites.get(i).replyConsumer().accept(replies.get(i));
        }
        queuedWrites.clear();
    }
}
