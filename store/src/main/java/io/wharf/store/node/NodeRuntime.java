package io.wharf.store.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.NodeStatus;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.ResolveBlob;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.Environment;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.replica.NodeReplicas;
import io.wharf.store.replica.ReplicaTasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One incarnation of a storage node: its open files and its threads. */
final class NodeRuntime implements AutoCloseable {
    private static final Duration RECLAIM_INTERVAL = Duration.ofSeconds(1);

    private interface DiskTask {
        void runTask() throws IOException;
    }

    private final StorageNodeConfig config;
    private final NodeDirectory directory;
    private final Environment environment;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final RocksRowStore rows;
    private final NodeReplicas replicas;
    private final RequestRouter router;
    private final List<ReplicaTasks> replicaTasks = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();

    NodeRuntime(StorageNodeConfig config, NodeDirectory directory, Environment environment) throws IOException {
        this.config = config;
        this.directory = directory;
        this.environment = environment;
        ShardLayout layout = config.getLayout();
        // The database's lock keeps a second process away from the blob files too.
        rows = new RocksRowStore(directory);
        FileBlobStore blobs;
        try {
            blobs = new FileBlobStore(directory, this::reportSuspectBlob);
            replicas = new NodeReplicas(layout, config.nodeIndex(), rows, blobs, environment.drawRandomLong());
        } catch (IOException | RuntimeException e) {
            rows.close();
            throw e;
        }
        router = new RequestRouter(replicas, termination::completeExceptionally);
        for (int shard : layout.getShards(config.nodeIndex())) {
            replicaTasks.add(
                    new ReplicaTasks(environment, layout, shard, config.nodeIndex(), replicas, config.taskSettings()));
            replicaTasks.getLast().getTasks().forEach(this::startThread);
        }
        Scrubber scrubber = new Scrubber(config, replicas, blobs, environment, this::reportSuspectBlob);
        startThread("scrub", () -> repeatTask(config.scrubInterval(), scrubber::scrubNode));
        startThread("reclaim", () -> repeatTask(RECLAIM_INTERVAL, blobs::reclaimSpace));
    }

    RequestRouter getRouter() {
        return router;
    }

    /** Returns the future that fails when the incarnation cannot continue, and that its owner completes to stop it. */
    CompletableFuture<Void> getTermination() {
        return termination;
    }

    NodeStatus getStatus() {
        NodeStatus.Builder status = NodeStatus.newBuilder()
                .setUp(!termination.isDone() && replicaTasks.stream().allMatch(ReplicaTasks::isUp))
                .setUsableBytes(directory.getUsableBytes())
                .putAllCounters(router.getCounters());
        for (int shard : config.getLayout().getShards(config.nodeIndex())) {
            ShardState state = replicas.getStatus(shard).getState();
            status.setEpoch(Math.max(status.getEpoch(), state.getEpoch()));
            if (state.getComplete() && !status.getExcludedNodesList().contains(state.getExcludedNode())) {
                status.addExcludedNodes(state.getExcludedNode());
            }
        }
        return status.build();
    }

    /** Makes the blob pending, unless it is both referenced and intact. */
    private void reportSuspectBlob(BlobBlocks blob) {
        Request request = Request.newBuilder()
                .setShard(config.getLayout().getShard(blob.getKey()))
                .setResolveBlob(ResolveBlob.newBuilder().setKey(blob.getKey()).setBlobId(blob.getBlobId()))
                .build();
        var _ = router.routeRequest(request.toByteString());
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

    private void startThread(String name, Runnable task) {
        threads.add(Thread.ofPlatform()
                .daemon()
                .name("store-" + name)
                .uncaughtExceptionHandler((_, failure) -> termination.completeExceptionally(failure))
                .start(task));
    }

    @Override
    public void close() {
        termination.complete(null);
        threads.forEach(Thread::interrupt);
        threads.forEach(Uninterruptibles::joinUninterruptibly);
        router.close();
        rows.close();
    }
}
