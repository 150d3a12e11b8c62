package io.wharf.executor.distributed;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.common.rpc.RpcServer;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.general.GeneralExecutor;
import io.wharf.executor.local.MutatingDatabase;
import io.wharf.executor.local.ObservedExecutor;
import io.wharf.sql.plan.Plan;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;

/** A coordinator and workers that talk over loopback sockets, and share one single-node executor and file cache. */
final class TestGroup implements AutoCloseable {
    static final String GROUP_NAME = "science";

    private final RpcTransport transport = new RpcTransport("scan-test", 1, "secret");
    private final List<ScanPeer> nodes = new CopyOnWriteArrayList<>();
    private final List<RpcServer> servers = new CopyOnWriteArrayList<>();
    private final List<ExchangeService> exchanges = new ArrayList<>();
    private final MutatingDatabase database;
    private final GeneralExecutor general;
    private final ScanSettings settings;
    private final MemoryAccount account;
    private final Path spillDirectory;

    /** {@code settings} are those of the coordinator. */
    TestGroup(
            MutatingDatabase database,
            GeneralExecutor general,
            ScanSettings settings,
            long memoryBytes,
            Path spillDirectory) {
        this.database = database;
        this.general = general;
        this.settings = settings;
        this.account = MemoryPool.HEAP.openAccount(MemoryUse.EXCHANGE_BUFFERS, memoryBytes);
        this.spillDirectory = spillDirectory;
    }

    /** Adds a worker that calls {@code beforeTask} before it runs each task, and returns its server. */
    @CanIgnoreReturnValue
    RpcServer addWorker(String groupName, BiConsumer<Plan, ExecutionContext> beforeTask) {
        var _ = addNode("worker-" + nodes.size(), groupName, beforeTask);
        return servers.getLast();
    }

    RpcServer addServer(String nodeId) {
        RpcServer server = transport.createServer();
        InetSocketAddress address = server.bindAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        nodes.add(new ScanPeer(nodeId, address.getAddress().getHostAddress(), address.getPort()));
        servers.add(server);
        return server;
    }

    /** Returns a coordinator that calls {@code beforeRun} with each plan that it runs itself. */
    DistributedExecutor addCoordinator(BiConsumer<Plan, ExecutionContext> beforeRun) {
        return new DistributedExecutor(
                addNode(settings.nodeId(), GROUP_NAME, beforeRun),
                () -> listPeers(settings.nodeId()),
                transport,
                settings);
    }

    boolean holdsOutputs() {
        return account.getUsedBytes() != 0 || exchanges.stream().anyMatch(service -> service.getOutputCount() > 0);
    }

    long getExchangedBytes() {
        return exchanges.stream().mapToLong(ExchangeService::getReceivedBytes).sum();
    }

    @Override
    public void close() {
        transport.close();
    }

    private QueryTaskWorker addNode(String nodeId, String groupName, BiConsumer<Plan, ExecutionContext> beforeRun) {
        exchanges.add(new ExchangeService(
                new ScanSettings(nodeId, groupName, 1, settings.pingTimeout(), Duration.ZERO, 1),
                () -> listPeers(nodeId),
                transport,
                account,
                spillDirectory));
        ScanWorker scanWorker = new ScanWorker(database.getStorage(), groupName);
        QueryTaskWorker worker =
                new QueryTaskWorker(scanWorker, new ObservedExecutor(general, beforeRun), exchanges.getLast());
        RpcServer server = addServer(nodeId);
        scanWorker.registerHandlers(server);
        worker.registerHandlers(server);
        return worker;
    }

    private List<ScanPeer> listPeers(String nodeId) {
        return nodes.stream().filter(node -> !node.nodeId().equals(nodeId)).toList();
    }
}
