package io.wharf.cluster.simulation;

import com.google.protobuf.ByteString;
import io.wharf.common.rpc.RpcClient;
import io.wharf.common.rpc.RpcConnection;
import io.wharf.common.rpc.RpcException;
import io.wharf.common.rpc.RpcException.Reason;
import io.wharf.common.rpc.RpcHandler;
import io.wharf.common.rpc.RpcTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The links between compute nodes. It is weaker than TCP: single messages are lost, late and reordered. The public
 * nested classes replace the RPC classes with the same methods.
 */
public final class SimulatedNetwork {
    private static final Duration MAX_LATENCY = Duration.ofMillis(2);
    private static final Duration MAX_LATE_DELAY = Duration.ofSeconds(6);

    private record Link(String sourceName, String targetName) {}

    private final Scheduler scheduler;
    private final double faultProbability;
    private final Set<Link> cutLinks = new HashSet<>();
    private final Map<Integer, Server> serversByPort = new TreeMap<>();
    private final Map<String, Long> saturationEndNanos = new HashMap<>();
    private int connectionCount;

    SimulatedNetwork(Scheduler scheduler, double faultProbability) {
        this.scheduler = scheduler;
        this.faultProbability = faultProbability;
    }

    RpcTransport createTransport() {
        // In the loaded copy of this class, both types are the same.
        return (RpcTransport) (Object) new Transport();
    }

    /** Loses every message in one direction for {@code durationNanos}. */
    void cutLink(String sourceName, String targetName, long durationNanos) {
        Link link = new Link(sourceName, targetName);
        cutLinks.add(link);
        scheduler.scheduleEvent(scheduler.environment, durationNanos, () -> cutLinks.remove(link));
    }

    /** Closes the sockets of {@code process}, as its kernel does when it is killed. */
    void closeSockets(SimulatedProcess process) {
        List.copyOf(serversByPort.values()).stream()
                .filter(server -> server.process.equals(process))
                .forEach(Server::close);
    }

    private void sendMessage(SimulatedProcess source, SimulatedProcess target, Runnable delivery) {
        if (!cutLinks.contains(new Link(source.name, target.name)) && !scheduler.drawFault(faultProbability)) {
            Duration maxDelay = scheduler.drawFault(faultProbability) ? MAX_LATE_DELAY : MAX_LATENCY;
            scheduler.scheduleThread(target, scheduler.drawNanos(maxDelay) + computeBacklogNanos(target), delivery);
        }
    }

    /** Blocks the RPC threads of {@code process} for {@code durationNanos}, while its other threads continue. */
    void saturateThreads(SimulatedProcess process, long durationNanos) {
        saturationEndNanos.put(process.name, scheduler.getNowNanos() + durationNanos);
    }

    private long computeBacklogNanos(SimulatedProcess process) {
        return Math.max(0, saturationEndNanos.getOrDefault(process.name, 0L) - scheduler.getNowNanos());
    }

    public final class Transport {
        public CompletableFuture<?> probeThreads() {
            CompletableFuture<Boolean> result = new CompletableFuture<>();
            SimulatedProcess process = scheduler.getRunningProcess();
            scheduler.scheduleThread(process, computeBacklogNanos(process), () -> result.complete(true));
            return result;
        }

        public Server createServer() {
            return new Server();
        }

        public Client createClient(InetSocketAddress address, RpcClient.Listener listener) {
            return new Client(address.getPort(), listener);
        }
    }

    public final class Server {
        private final SimulatedProcess process = scheduler.getRunningProcess();
        private final Map<Integer, RpcHandler> handlers = new HashMap<>();
        private final List<Connection> connections = new ArrayList<>();
        private boolean closed;

        public void registerHandler(int methodId, RpcHandler handler) {
            handlers.put(methodId, handler);
        }

        public InetSocketAddress bindAddress(InetSocketAddress address) {
            serversByPort.put(address.getPort(), this);
            return address;
        }

        public void close() {
            closed = true;
            serversByPort.values().remove(this);
            connections.forEach(
                    connection -> sendMessage(process, connection.client.process, connection::reportDisconnect));
        }
    }

    public final class Client {
        private final SimulatedProcess process = scheduler.getRunningProcess();
        private final int port;
        private final RpcClient.Listener listener;
        private Connection connection;

        private Client(int port, RpcClient.Listener listener) {
            this.port = port;
            this.listener = listener;
        }

        public CompletableFuture<ByteString> callMethod(int methodId, ByteString request, Duration timeout) {
            Server server = serversByPort.get(port);
            if (server == null) {
                return CompletableFuture.failedFuture(new RpcException(Reason.CONNECTION_REFUSED, false, "simulated"));
            }
            if (connection == null || connection.server.closed) {
                connection = new Connection(this, server);
                server.connections.add(connection);
            }
            return connection.sendRequest(methodId, request, timeout);
        }

        /** The process ends right after this call. */
        public void close() {}
    }

    public final class Connection {
        private final int id = connectionCount++;
        private final Client client;
        private final Server server;
        private final List<CompletableFuture<ByteString>> pendingResponses = new ArrayList<>();

        private Connection(Client client, Server server) {
            this.client = client;
            this.server = server;
        }

        public boolean sendPush(int methodId, ByteString payload) {
            sendMessage(server.process, client.process, () -> client.listener.handlePush(methodId, payload));
            return isOpen();
        }

        public boolean isOpen() {
            return !client.process.crashed;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Connection connection && connection.id == id;
        }

        /** The identity hash would make the order of pushes differ between runs. */
        @Override
        public int hashCode() {
            return id;
        }

        private CompletableFuture<ByteString> sendRequest(int methodId, ByteString request, Duration timeout) {
            CompletableFuture<ByteString> response = new CompletableFuture<>();
            pendingResponses.add(response);
            scheduler.scheduleEvent(client.process, timeout.toNanos(), () -> {
                pendingResponses.removeIf(CompletableFuture::isDone);
                if (!response.isDone()) {
                    scheduler.startThread(client.process, () -> failCall(response, Reason.TIMEOUT));
                }
            });
            sendMessage(client.process, server.process, () -> {
                var _ = invokeHandler(methodId, request)
                        .whenComplete((result, failure) -> sendMessage(server.process, client.process, () -> {
                            if (failure == null) {
                                response.complete(result);
                            } else {
                                failCall(response, Reason.HANDLER_FAILED);
                            }
                        }));
            });
            return response;
        }

        private CompletableFuture<ByteString> invokeHandler(int methodId, ByteString request) {
            RpcHandler handler = server.handlers.get(methodId);
            try {
                return handler == null || server.closed
                        ? CompletableFuture.failedFuture(new IOException("no handler for methodId " + methodId))
                        : handler.handleRequest((RpcConnection) (Object) this, request);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void reportDisconnect() {
            List.copyOf(pendingResponses).forEach(response -> failCall(response, Reason.CONNECTION_LOST));
            client.listener.handleDisconnect();
        }

        private static void failCall(CompletableFuture<ByteString> response, Reason reason) {
            response.completeExceptionally(new RpcException(reason, true, "simulated"));
        }
    }
}
