package io.wharf.server.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.wharf.common.PrivateFiles;
import io.wharf.common.UsageException;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.server.config.Configuration;
import io.wharf.store.StorageNodeStatus;
import io.wharf.store.node.StorageNode;
import io.wharf.store.node.StorageNodeConfig;
import io.wharf.store.protocol.Witnesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The storage node or witness with the store's node index {@code index}. */
public record StorageProcess(Configuration configuration, int index, Path directory) {
    public static final String FULL_DISK_CAUSE =
            "less than storage.reserved_mb is free, so it refuses bulk writes, and soon commits. Free space, or add a storage node";

    /** {@code index} is a position in {@code storage.nodes}. */
    public static StorageProcess createStorageNode(Configuration configuration, int index, Path directory) {
        var _ = configuration.storage().getAddress(index);
        return new StorageProcess(configuration, index, directory);
    }

    /** {@code index} is a position in {@code storage.witnesses}. */
    public static StorageProcess createWitness(Configuration configuration, int index, Path directory) {
        List<String> witnesses = configuration.storage().witnesses();
        if (index < 0 || index >= witnesses.size()) {
            throw new UsageException("--index must be the position of an address in storage.witnesses, which is "
                    + witnesses + ", but was " + index);
        }
        return new StorageProcess(configuration, Witnesses.getNodeIndex(index), directory);
    }

    public static Path getDataDirectory(Path nodeDirectory) {
        return nodeDirectory.resolve("data");
    }

    /** Prepares the directory for a new cluster. */
    public void formatDirectory() {
        try {
            PrivateFiles.createDirectory(getDataDirectory(directory));
            StorageNode.formatDirectory(createNodeConfig());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (IllegalStateException exception) {
            throw new UsageException(String.valueOf(exception.getMessage()), exception);
        }
    }

    /** Returns when the node has been closed, or throws the failure that stopped it. {@code zone} may be empty. */
    public void runNode(NodeRuntime runtime, String zone, boolean trustDisk, boolean acceptDataLoss)
            throws IOException {
        PrivateFiles.createDirectory(getDataDirectory(directory));
        RpcTransport transport = runtime.addService(StoreConnection.createTransport(configuration));
        StorageNode node = runtime.addService(StorageNode.startNode(
                createNodeConfig()
                        .withPlacement(
                                zone, Duration.ofSeconds(configuration.storage().replacementDelaySeconds()))
                        .withOverrides(trustDisk, acceptDataLoss),
                transport));
        runtime.startRecordingMeters();
        Gauge.builder("wharf.storage.usable.bytes", () -> node.getStatus().usableBytes())
                .register(runtime.getMeterRegistry());
        Gauge.builder(
                        "wharf.storage.excluded.nodes",
                        () -> node.getStatus().excludedNodes().size())
                .register(runtime.getMeterRegistry());
        FunctionCounter.builder("wharf.storage.requests", node, source ->
                        (double) source.getStatus().getCounter("client_requests"))
                .register(runtime.getMeterRegistry());
        runtime.setCauseSupplier(() -> {
            StorageNodeStatus status = node.getStatus();
            return status.recoveryCause().isEmpty() && status.isFull() ? FULL_DISK_CAUSE : status.recoveryCause();
        });
        runtime.markStarted(() -> NodeState.convertStorageState(node.getStatus().state()));
        if (!Witnesses.isWitness(index)) {
            runtime.deferTask(HeapPreallocator::startPreallocation);
        }
        node.awaitTermination();
    }

    private StorageNodeConfig createNodeConfig() {
        Map<Integer, InetSocketAddress> addresses = configuration.storage().resolveAddresses();
        return new StorageNodeConfig(getDataDirectory(directory), index, addresses)
                .withReservedBytes(configuration.storage().reservedMb() << 20);
    }
}
