package io.wharf.store.node;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.ClusterFormat;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.NodeStatus;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.Environment;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Witnesses;
import io.wharf.store.replica.DiskWatchdog;
import io.wharf.store.replica.NodeReplicas;
import io.wharf.store.replica.NodeRows;
import io.wharf.store.replica.NodeTasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One incarnation of a storage node: its open files and its threads. */
final class NodeRuntime implements AutoCloseable {
    private static final Duration RECLAIM_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CONTENT_RECLAIM_INTERVAL = Duration.ofSeconds(10);
    private static final Duration SEQUENCE_SYNC_INTERVAL = Duration.ofSeconds(1);

    private static final Duration FORMAT_CHECK_INTERVAL = Duration.ofSeconds(1);

    private interface DiskTask {
        void runTask() throws IOException;
    }

    private final NodeDirectory directory;
    private final boolean isWitness;
    private final Environment environment;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final RocksRowStore rows;
    private final MirroredRowStore mirroredRows;
    private final NodeReplicas replicas;
    private final DiskWatchdog watchdog;
    private final RequestRouter router;
    private final NodeTasks tasks;
    private final List<Thread> threads = new ArrayList<>();

    NodeRuntime(StorageNodeConfig config, NodeDirectory directory, Environment environment) throws IOException {

        this.directory = directory;
        this.isWitness = Witnesses.isWitness(config.nodeIndex());
        this.environment = environment;

        PreservedFiles preservedFiles = new PreservedFiles(directory.openRecordsDirectory());
        // The database's lock keeps a second process away from the blob files too.
        rows = new RocksRowStore(directory);
        BulkWritePacer pacer = new BulkWritePacer(Ticker.systemTicker());
        FileBlobStore blobs;
        try {
            blobs = new FileBlobStore(directory, pacer);
            directory
                    .readFormattedNodeCount()
                    .ifPresent(nodeCount -> NodeRows.upgradeRows(ShardLayout.createInitial(nodeCount), rows));
            NodeRows.verifyRows(rows);
            preservedFiles.releaseRecoveredFiles(rows);
            mirroredRows = new MirroredRowStore(directory, rows);
        } catch (IOException | RuntimeException e) {
            rows.close();
            throw e;
        }
        try {
            replicas = new NodeReplicas(config.nodeIndex(), mirroredRows, blobs, environment.drawRandomLong());
        } catch (RuntimeException e) {
            mirroredRows.close();
            rows.close();
            throw e;
        }
        watchdog = new DiskWatchdog(environment);
        router = new RequestRouter(replicas, watchdog, pacer, termination::completeExceptionally);
        tasks = new NodeTasks(
                environment, config.nodeAddresses().keySet(), replicas, config.taskSettings(), this::startThread);
        tasks.startTasks();
        startThread(
                "format",
                () -> repeatTask(
                        FORMAT_CHECK_INTERVAL,
                        () -> directory.raiseClusterFormat(replicas.findMap()
                                .map(ShardMap::getFormatVersion)
                                .orElse(0))));
        startThread(
                "release",
                () -> repeatTask(RECLAIM_INTERVAL, () -> {
                    if (tasks.isUp()) {
                        preservedFiles.releaseAllFiles();
                    }
                }));
        Scrubber scrubber = new Scrubber(config, replicas, blobs, environment, this::reportSuspectBlob);
        startThread("scrub", () -> repeatTask(config.scrubInterval(), scrubber::scrubNode));
        ContentEraser eraser = new ContentEraser(directory, rows, tasks::isUp);
        startThread("erase", () -> repeatTask(config.scrubInterval(), eraser::eraseIfDue));
        startThread("compact", () -> repeatTask(CONTENT_RECLAIM_INTERVAL, eraser::reclaimSpaceIfFull));
        startThread(
                "sequence",
                () -> repeatTask(SEQUENCE_SYNC_INTERVAL, () -> {
                    rows.syncSequenceFile();
                    mirroredRows.syncMirror();
                    mirroredRows.syncSequenceFile();
                }));
        startThread("reclaim", () -> repeatTask(RECLAIM_INTERVAL, blobs::reclaimSpace));
    }

    /** Takes over the map of {@code predecessor}, whose peers the configuration may not list. */
    void inheritMap(NodeRuntime predecessor) {
        predecessor.replicas.findMap().ifPresent(tasks::adoptMap);
    }

    RequestRouter getRouter() {
        return router;
    }

    /** Returns the future that fails when the incarnation cannot continue, and that its owner completes to stop it. */
    CompletableFuture<Void> getTermination() {
        return termination;
    }

    NodeStatus getStatus() {
        Optional<String> recoveryCause = findRecoveryCause();
        NodeStatus.Builder status = NodeStatus.newBuilder()
                .setUp(recoveryCause.isEmpty())
                .setSupportedFormatVersion(ClusterFormat.LATEST_VERSION)
                .setEpochMicros(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()))
                .setRecoveryCause(recoveryCause.orElse(""))
                .setUsableBytes(directory.getUsableBytes())
                .setFull(!isWitness && !directory.hasSpaceForBlobs())
                .putAllCounters(router.getCounters());
        for (ShardState state : replicas.listStates()) {
            status.setEpoch(Math.max(status.getEpoch(), state.getEpoch()));
            if (state.getComplete() && !status.getExcludedNodesList().contains(state.getExcludedNode())) {
                status.addExcludedNodes(state.getExcludedNode());
            }
        }
        return status.build();
    }

    private Optional<String> findRecoveryCause() {
        if (termination.isDone()) {
            return Optional.of("its records have failed");
        }
        return watchdog.isHung() ? Optional.of("its disk does not respond") : tasks.findRecoveryCause();
    }

    /** Makes the blob pending, unless it is both referenced and intact. */
    private void reportSuspectBlob(BlobBlocks blob) {
        var _ = router.routeRequest(replicas.createBlobCheck(blob).toByteString());
    }

    private void repeatTask(Duration interval, DiskTask task) {
        while (true) {
            environment.sleepNanos(interval.toNanos());
            try {
                task.runTask();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private synchronized void startThread(String name, Runnable task) {
        if (termination.isDone()) {
            return;
        }
        threads.removeIf(thread -> !thread.isAlive());
        threads.add(Thread.ofPlatform()
                .daemon()
                .name("store-" + name)
                .uncaughtExceptionHandler((_, failure) -> termination.completeExceptionally(failure))
                .start(task));
    }

    @Override
    public void close() {
        termination.complete(null);
        List<Thread> startedThreads;
        synchronized (this) {
            startedThreads = List.copyOf(threads);
        }
        rows.cancelCompactions();
        startedThreads.forEach(Thread::interrupt);
        startedThreads.forEach(Uninterruptibles::joinUninterruptibly);
        router.close();
        mirroredRows.close();
        rows.close();
    }
}
