package io.wharf.server.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.NodeReleases;
import io.wharf.catalog.Topology;
import io.wharf.commit.CommitService;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.distributed.DistributedExecutor;
import io.wharf.executor.distributed.DistributedWriter;
import io.wharf.executor.distributed.ExchangeService;
import io.wharf.executor.distributed.PartitionedCache;
import io.wharf.executor.distributed.QueryTaskWorker;
import io.wharf.executor.distributed.ScanPeer;
import io.wharf.executor.distributed.ScanSettings;
import io.wharf.executor.distributed.ScanWorker;
import io.wharf.executor.distributed.WriteWorker;
import io.wharf.sql.plan.Plan;
import io.wharf.table.TableStorage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/** Wires a compute node as the coordinator of its own large scans and writes, and as a worker and a cache for its group. */
final class GroupScans implements AutoCloseable {
    /** The delay that a paused node adds to the lookups of the others. */
    private static final Duration PEER_READ_TIMEOUT = Duration.ofMillis(100);

    private final ScanWorker worker;
    private final TableStorage tableStorage;
    private final ScanSettings settings;
    private final NodeAddress address;
    private final RpcTransport transport;
    private final RpcTransport blockTransport;
    private final ExchangeService exchanges;
    private final QueryTaskWorker queryWorker;
    private final DistributedExecutor executor;
    private volatile Supplier<List<ScanPeer>> peerSupplier = List::of;

    /** Exchanged rows arrive on a sibling of {@code nodeTransport}, so that they do not delay commits. */
    GroupScans(
            QueryExecutor singleNode,
            TableStorage tableStorage,
            RpcTransport nodeTransport,
            NodeAddress address,
            long minRowCount,
            Path spillDirectory) {
        this.worker = new ScanWorker(tableStorage, address.groupName());
        this.tableStorage = tableStorage;
        this.settings = ScanSettings.createDefault(address.nodeId(), address.groupName(), minRowCount);
        this.address = address;
        this.transport = nodeTransport.createSibling(
                "scan", Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8));
        this.blockTransport = nodeTransport.createSibling("blocks", 1);
        this.exchanges = new ExchangeService(
                settings,
                this::listPeers,
                transport,
                MemoryPool.HEAP.openAccount(MemoryUse.EXCHANGE_BUFFERS),
                spillDirectory);
        this.queryWorker = new QueryTaskWorker(worker, singleNode, exchanges);
        this.executor = new DistributedExecutor(queryWorker, this::listPeers, transport, settings);
    }

    QueryExecutor getExecutor() {
        return executor;
    }

    /**
     * Until this call, the node neither sends nor accepts parts. Returns the splitter of this node's writes.
     *
     * @param writeExecutor runs the parts of writes, and must not split them again
     * @param isQuickQuery a write whose query passes it stays on this node
     */
    DistributedWriter joinGroup(
            CommitService commits,
            QueryExecutor writeExecutor,
            BiPredicate<Plan, ExecutionContext> isQuickQuery,
            MeterRegistry registry) {
        WriteWorker writeWorker = new WriteWorker(worker, writeExecutor, tableStorage);
        writeWorker.registerHandler(commits.getServer());
        worker.registerHandlers(commits.getServer());
        queryWorker.registerHandlers(commits.getServer());
        PartitionedCache cache = new PartitionedCache(
                tableStorage.getBlockCache(), this::listPeers, blockTransport, settings, PEER_READ_TIMEOUT);
        cache.registerHandler(commits.getServer());
        tableStorage.getBlockCache().setPeers(cache);
        NodeReleases releases =
                new NodeReleases(new Catalog(commits.getEnvironment().store()));
        peerSupplier = () -> selectPeers(commits.getTopology(), releases);
        FunctionCounter.builder("wharf.scan.parts", worker, source -> (double) source.getStartedPartCount())
                .register(registry);
        Gauge.builder("wharf.scan.running.parts", worker::getRunningPartCount).register(registry);
        Gauge.builder("wharf.exchange.outputs", exchanges::getOutputCount).register(registry);
        FunctionCounter.builder(
                        "wharf.exchange.received.bytes", exchanges, source -> (double) source.getReceivedBytes())
                .register(registry);
        FunctionCounter.builder("wharf.exchange.fallbacks", executor, source -> (double) source.getFallbackCount())
                .register(registry);
        return new DistributedWriter(writeWorker, this::listPeers, transport, settings, isQuickQuery);
    }

    private List<ScanPeer> listPeers() {
        return peerSupplier.get();
    }

    /** A peer of a later release refuses this node's parts itself. */
    private List<ScanPeer> selectPeers(Topology topology, NodeReleases releases) {
        List<ScanPeer> peers = new ArrayList<>();
        for (NodeRecord node : topology.nodes().values()) {
            if (node.isUp()
                    && node.getGroupName().equals(address.groupName())
                    && !node.getNodeId().equals(address.nodeId())
                    && !releases.mayRunEarlierRelease(topology, node)) {
                peers.add(new ScanPeer(
                        node.getNodeId(), node.address().host(), node.address().rpcPort()));
            }
        }
        return peers;
    }

    @Override
    public void close() {
        transport.close();
        blockTransport.close();
    }
}
