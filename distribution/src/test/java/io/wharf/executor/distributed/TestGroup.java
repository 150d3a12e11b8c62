package io.wharf.executor.distributed;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.rpc.RpcServer;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.general.GeneralExecutor;
import io.wharf.executor.local.MutatingDatabase;
import io.wharf.executor.local.ObservedExecutor;
import io.wharf.sql.plan.Plan;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A coordinator and workers that talk over loopback sockets, and share one single-node executor and file cache. */
final class TestGroup implements AutoCloseable {
    static final String GROUP_NAME = "science";

    private final RpcTransport transport = new RpcTransport("scan-test", 1, "secret");
    private final List<ScanPeer> peers = new ArrayList<>();
    private final MutatingDatabase database;
    private final GeneralExecutor general;

    TestGroup(MutatingDatabase database, GeneralExecutor general) {
        this.database = database;
        this.general = general;
    }

    QueryExecutor getSingleNode() {
        return general;
    }

    /** Adds a worker that calls {@code beforePart} before it runs each part. */
    @CanIgnoreReturnValue
    ScanWorker addWorker(String groupName, Consumer<ExecutionContext> beforePart) {
        ScanWorker worker = new ScanWorker(
                new ObservedExecutor(general, (_, context) -> beforePart.accept(context)),
                database.getStorage(),
                groupName);
        worker.registerHandlers(addServer());
        return worker;
    }

    RpcServer addServer() {
        RpcServer server = transport.createServer();
        InetSocketAddress address = server.bindAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        peers.add(new ScanPeer("worker-" + peers.size(), address.getAddress().getHostAddress(), address.getPort()));
        return server;
    }

    /** Returns a coordinator that adds each plan that it runs itself to {@code localPlans}. */
    QueryExecutor createCoordinator(ScanSettings settings, List<Plan> localPlans) {
        return new DistributedExecutor(
                new ObservedExecutor(general, (plan, _) -> localPlans.add(plan)), () -> peers, transport, settings);
    }

    @Override
    public void close() {
        transport.close();
    }
}
