package io.wharf.store.protocol;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.wharf.common.rpc.RpcClient;
import io.wharf.common.rpc.RpcException;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real clock and network. Bulk requests have their own connections and threads, on both ends. */
public final class RpcEnvironment implements Environment, AutoCloseable {
    /** Storage format 1 used id 100. Its nodes and clients know no shard map, and must not be answered. */
    public static final int REQUEST_METHOD_ID = 102;

    public static final int STATUS_METHOD_ID = 101;

    private static final Logger LOG = LoggerFactory.getLogger(RpcEnvironment.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);
    private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long ANSWER_VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Connections(
            RpcClient votes, RpcClient bulk, AtomicLong reconnectTimeNanos, AtomicLong answerTimeNanos) {}

    private final Map<Integer, InetSocketAddress> configuredAddresses;
    private final RpcTransport voteTransport;
    private final RpcTransport bulkTransport;
    private final Map<Integer, Connections> connectionsByNode = new ConcurrentHashMap<>();
    private final SecureRandom random = new SecureRandom();
    private final AtomicBoolean misconfigurationLogged = new AtomicBoolean();

    /** Uses only the credentials of {@code transport}. */
    public RpcEnvironment(Map<Integer, InetSocketAddress> nodeAddresses, RpcTransport transport) {
        configuredAddresses = Map.copyOf(nodeAddresses);
        voteTransport = transport.createLowLatencySibling("store-client", 1);
        bulkTransport = transport.createSibling(
                "store-client-bulk", Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4));
        nodeAddresses.forEach((node, address) -> connectionsByNode.put(node, createConnections(address)));
    }

    /** Returns the client of {@code node}, or empty if its address is unknown. */
    public Optional<RpcClient> findClient(int node) {
        return Optional.ofNullable(connectionsByNode.get(node)).map(Connections::votes);
    }

    @Override
    public void registerNode(int node, String address) {
        // The host is resolved at each connection, and not while the caller holds a lock.
        HostAndPort parsed = HostAndPort.fromString(address);
        connectionsByNode.computeIfAbsent(
                node, _ -> createConnections(InetSocketAddress.createUnresolved(parsed.getHost(), parsed.getPort())));
    }

    @Override
    public Optional<String> findConfiguredAddress(int node) {
        return Optional.ofNullable(configuredAddresses.get(node))
                .map(address -> HostAndPort.fromParts(address.getHostString(), address.getPort())
                        .toString());
    }

    @Override
    public Exchange openExchange() {
        return new RpcExchange();
    }

    @Override
    public boolean hasJustAnswered(int node) {
        Connections connections = connectionsByNode.get(node);
        return connections != null
                && System.nanoTime() - connections.answerTimeNanos().get() < ANSWER_VALIDITY_NANOS;
    }

    @Override
    public long getTimeNanos() {
        return System.nanoTime();
    }

    @Override
    public long drawRandomLong() {
        return random.nextLong();
    }

    /** It avoids the lock of {@link SecureRandom}, at which the retry of a lease renewal would queue behind sessions. */
    @Override
    public Duration drawDuration(Duration bound) {
        return Duration.ofNanos(ThreadLocalRandom.current().nextLong(bound.toNanos()));
    }

    @Override
    public void close() {
        voteTransport.close();
        bulkTransport.close();
    }

    /** Passes the reply to {@code callback}, which must not block. A transport failure is a reply with the code UNREACHABLE. */
    void sendRequest(int node, Request request, Consumer<Reply> callback) {
        sendPayload(node, request.toByteString(), request.hasBulkGroup(), callback);
    }

    private void sendPayload(int node, ByteString payload, boolean isBulk, Consumer<Reply> callback) {
        Connections connections = connectionsByNode.get(node);
        if (connections == null
                || System.nanoTime() - connections.reconnectTimeNanos().get() < 0) {
            callback.accept(Reply.getDefaultInstance());
            return;
        }
        var _ = (isBulk ? connections.bulk() : connections.votes())
                .callMethod(REQUEST_METHOD_ID, payload, CALL_TIMEOUT)
                .whenComplete((reply, failure) -> callback.accept(decodeReply(node, connections, reply, failure)));
    }

    private Connections createConnections(InetSocketAddress address) {
        return new Connections(
                voteTransport.createClient(address),
                bulkTransport.createBulkClient(address),
                new AtomicLong(System.nanoTime()),
                new AtomicLong(System.nanoTime() - ANSWER_VALIDITY_NANOS));
    }

    private Reply decodeReply(
            int node, Connections connections, @Nullable ByteString payload, @Nullable Throwable failure) {
        if (payload == null) {
            if (failure instanceof RpcException e && e.getReason() == RpcException.Reason.CONNECTION_REFUSED) {
                connections.reconnectTimeNanos().set(System.nanoTime() + RECONNECT_DELAY_NANOS);
            } else if (failure instanceof RpcException e
                    && e.getReason() == RpcException.Reason.AUTHENTICATION_FAILED) {
                logMisconfiguration(node, connections, "has another cluster secret");
            } else if (failure instanceof RpcException e && e.getReason() == RpcException.Reason.VERSION_MISMATCH) {
                logMisconfiguration(node, connections, "runs an incompatible release (" + e.getDetail() + ")");
            }
            return Reply.getDefaultInstance();
        }
        Reply reply = Messages.parseMessage(Reply.parser(), payload);
        if (reply.getNodeIndex() != node) {
            logMisconfiguration(node, connections, "is node " + reply.getNodeIndex());
            return Reply.getDefaultInstance();
        }
        if (reply.getCode() == Reply.Code.OK) {
            connections.answerTimeNanos().set(System.nanoTime());
        }
        return reply;
    }

    private void logMisconfiguration(int node, Connections connections, String problem) {
        if (!misconfigurationLogged.getAndSet(true)) {
            LOG.error("storage node {} at {} {}", node, connections.votes().getAddress(), problem);
        }
    }

    private final class RpcExchange implements Exchange {
        private final BlockingQueue<Response> responses = new LinkedBlockingQueue<>();

        @Override
        public void sendRequest(List<Integer> nodes, Request request, long tag) {
            ByteString payload = request.toByteString();

            for (int node : nodes) {
                sendPayload(
                        node, payload, request.hasBulkGroup(), reply -> responses.add(new Response(node, tag, reply)));
            }
        }

        @Override
        public @Nullable Response takeResponse(long deadlineNanos) {
            try {
                return responses.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new StoreUnavailableException("interrupted while waiting for a storage node", e);
            }
        }
    }
}
