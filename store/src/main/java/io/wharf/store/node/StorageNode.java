package io.wharf.store.node;

import io.wharf.common.ClusterFormat;
import io.wharf.common.ThreadScheduling;
import io.wharf.common.rpc.RpcServer;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.store.StorageNodeStatus;
import io.wharf.store.protocol.RpcEnvironment;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.replica.CorruptRecordException;
import io.wharf.store.replica.NodeRows;
import io.wharf.store.replica.RowSalvage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server of the replicated object store. It starts as recovering, and is up once it has caught up with its peers. If
 * it finds its records corrupt, it keeps those that are readable and rejoins; any other disk failure stops it.
 */
public final class StorageNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StorageNode.class);

    private final StorageNodeConfig config;
    private final NodeDirectory directory;
    private final RpcEnvironment environment;
    private final RpcTransport voteTransport;
    private final RpcTransport bulkTransport;
    private final CompletableFuture<Void> closeRequest = new CompletableFuture<>();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private volatile NodeRuntime runtime;

    private StorageNode(StorageNodeConfig config, RpcTransport transport) throws IOException {
        this.config = config;
        directory = new NodeDirectory(config);
        environment = new RpcEnvironment(config.nodeAddresses(), transport);
        voteTransport = transport.createLowLatencySibling("store-server", 2);
        bulkTransport = transport.createSibling("store-server-bulk", 2, ThreadScheduling.BULK);
        try {
            runtime = openRuntime();
        } catch (IOException | RuntimeException e) {
            closeTransports();
            throw e;
        }
    }

    /**
     * Initialises the directory of a node of a new cluster. A node that is added or replaces a lost one must not be formatted: it
     * starts with an empty directory and copies from its peers.
     *
     * @throws IllegalStateException if the directory already holds records
     */
    public static void formatDirectory(StorageNodeConfig config) {
        try {
            int nodeCount = config.listStorageNodes().size();
            if (Collections.max(config.listStorageNodes()) >= nodeCount) {
                throw new IllegalStateException("cannot format " + config.directory()
                        + ": a new cluster needs an address for every node index");
            }
            NodeDirectory directory = new NodeDirectory(config);
            if (Files.exists(directory.getRecordsPath())) {
                throw new IllegalStateException(
                        "cannot format " + config.directory() + ": it already holds storage records");
            }
            ShardLayout layout = new ShardLayout(ShardLayout.createInitial(nodeCount).getMap().toBuilder()
                    .setFormatVersion(ClusterFormat.LATEST_VERSION)
                    .build());
            directory.markFormatted();
            try (RocksRowStore rows = new RocksRowStore(directory)) {
                NodeRows.formatRows(layout, config.nodeIndex(), rows);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns once the node listens. It uses only the credentials of {@code transport}. */
    public static StorageNode startNode(StorageNodeConfig config, RpcTransport transport) {
        StorageNode node;
        try {
            node = new StorageNode(config, transport);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Thread.ofPlatform().daemon().name("store-supervisor").start(node::superviseRuntime);
        try {
            node.listenForRequests();
        } catch (RuntimeException e) {
            node.close();
            throw e;
        }
        return node;
    }

    public StorageNodeStatus getStatus() {
        return StorageNodeStatus.convertMessage(runtime.getStatus());
    }

    /** Waits until the node is closed, or throws {@link CompletionException} with the failure that stopped it. */
    public void awaitTermination() {
        termination.join();
    }

    @Override
    public void close() {
        closeRequest.complete(null);
        termination.exceptionally(_ -> null).join();
    }

    private void listenForRequests() {
        RpcServer server = voteTransport.createServer(bulkTransport);
        server.registerHandler(
                RpcEnvironment.REQUEST_METHOD_ID,
                (_, request) -> runtime.getRouter().routeRequest(request));
        server.registerHandler(
                RpcEnvironment.STATUS_METHOD_ID,
                (_, _) -> CompletableFuture.completedFuture(runtime.getStatus().toByteString()));
        server.bindAddress(Objects.requireNonNull(config.nodeAddresses().get(config.nodeIndex())));
    }

    private NodeRuntime openRuntime() throws IOException {
        try {
            return new NodeRuntime(config, directory, environment);
        } catch (CorruptRecordException e) {
            return replaceCorruptRuntime(e);
        }
    }

    private NodeRuntime replaceCorruptRuntime(CorruptRecordException corruption) throws IOException {
        LOG.error("the records in {} are corrupt: {}", config.directory(), corruption.getMessage());
        try {
            int lostValueCount = salvageRecords();
            LOG.warn(
                    "kept the readable records in {}; {} values must be copied from peers",
                    config.directory(),
                    lostValueCount);
        } catch (CorruptRecordException e) {
            LOG.error("discarding the records in {} and rejoining: {}", config.directory(), e.getMessage());
            directory.discardRecords();
        } finally {
            // A copy that has run out of space must not keep the disk full.
            directory.deleteSalvageDirectory();
        }
        // The operator did not know of this damage when choosing the overrides.
        return new NodeRuntime(config.withOverrides(false, false), directory, environment);
    }

    /** Returns the number of lost values. */
    private int salvageRecords() throws IOException {
        int lostValueCount;
        try (ContentFileReader content = new ContentFileReader(directory)) {
            try (RocksRowStore source = RocksRowStore.openCorruptRows(directory)) {
                lostValueCount = copyReadableRows(source, content, true);
            } catch (CorruptRecordException e) {
                LOG.warn("reading the mirror of the records in {}: {}", config.directory(), e.getMessage());
                lostValueCount = copyMirroredRows(content);
            }
        }
        directory.installSalvagedRecords();
        return lostValueCount;
    }

    private int copyMirroredRows(ContentFileReader content) throws IOException {
        try (RocksRowStore mirror = MirroredRowStore.openCompleteMirror(directory)) {
            return copyReadableRows(mirror, content, true);
        } catch (CorruptRecordException e) {
            LOG.warn(
                    "the node in {} rejoins as an empty one, and keeps what its mirror holds until then: {}",
                    config.directory(),
                    e.getMessage());
            try (RocksRowStore mirror = MirroredRowStore.openIncompleteMirror(directory)) {
                return copyReadableRows(mirror, content, false);
            }
        }
    }

    private int copyReadableRows(RocksRowStore source, ContentFileReader content, boolean isComplete)
            throws IOException {
        try (RocksRowStore target = new RocksRowStore(directory, directory.createSalvageDirectory())) {
            int lostValueCount = RowSalvage.copyRows(source, content::findRow, target);
            if (!isComplete) {
                RowSalvage.markIncomplete(target);
            }
            return lostValueCount;
        }
    }

    private void superviseRuntime() {
        Throwable failure = null;
        try {
            while (!closeRequest.isDone()) {
                try {
                    CompletableFuture.anyOf(closeRequest, runtime.getTermination())
                            .join();
                } catch (CompletionException e) {
                    if (!(e.getCause() instanceof CorruptRecordException corruption)) {
                        throw e;
                    }
                    NodeRuntime predecessor = runtime;
                    predecessor.close();
                    runtime = replaceCorruptRuntime(corruption);
                    runtime.inheritMap(predecessor);
                }
            }
        } catch (IOException | RuntimeException e) {
            LOG.error("storage node {} stops after a failure", config.nodeIndex(), e);
            failure = e;
        }
        voteTransport.close();
        runtime.close();
        closeTransports();
        if (failure == null) {
            termination.complete(null);
        } else {
            termination.completeExceptionally(failure);
        }
    }

    private void closeTransports() {
        voteTransport.close();
        bulkTransport.close();
        environment.close();
    }
}
