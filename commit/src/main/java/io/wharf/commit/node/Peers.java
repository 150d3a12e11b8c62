package io.wharf.commit.node;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.NodeRecord;
import io.wharf.commit.node.PeerMethod.TrafficClass;
import io.wharf.common.rpc.RpcClient;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** A node's connections to other compute nodes: one for each peer and traffic class that it has used. */
public final class Peers implements AutoCloseable {
    /** Receives events on an event loop thread, and must not block. */
    public interface Listener {
        void handlePush(String nodeId, int methodId, ByteString payload);

        /** Reports that the subscriptions at {@code nodeId} have ended with their connection. */
        void handleDisconnect(String nodeId);
    }

    private record ClientKey(NodeAddress address, TrafficClass trafficClass) {}

    private final CommitEnvironment environment;
    private final Map<ClientKey, RpcClient> clients = new ConcurrentHashMap<>();
    private final Map<NodeAddress, PeerLiveness> livenesses = new ConcurrentHashMap<>();
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();
    private volatile Consumer<String> controlDisconnectListener = _ -> {};

    public Peers(CommitEnvironment environment) {
        this.environment = environment;
    }

    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    /** {@code listener} gets the id of each node whose connection for pings has closed. It must not block. */
    void setControlDisconnectListener(Consumer<String> listener) {
        controlDisconnectListener = listener;
    }

    /** Sends a request without blocking. The future fails with {@link RpcException}. */
    @CanIgnoreReturnValue
    public CompletableFuture<ByteString> callPeer(
            NodeRecord node, PeerMethod method, ByteString request, Duration timeout) {
        RpcClient client =
                clients.computeIfAbsent(new ClientKey(node.address(), method.getTrafficClass()), this::createClient);
        PeerLiveness liveness = getLiveness(node);
        CompletableFuture<ByteString> response = environment
                .interceptor()
                .interceptCall(
                        node.getNodeId(), method, timeout, () -> client.callMethod(method.getId(), request, timeout));
        var _ = response.thenRun(liveness::recordResponse);
        return response;
    }

    /** Returns whether {@code node} has just responded, or responds to a ping within the response timeout. */
    public boolean awaitResponse(NodeRecord node) {
        return checkResponse(node).join();
    }

    /** Like {@link #awaitResponse}, without blocking. */
    public CompletableFuture<Boolean> checkResponse(NodeRecord node) {
        return getLiveness(node).checkResponse();
    }

    /** Tells {@code node} that the topology changed, so that it need not wait for its next poll. */
    @CanIgnoreReturnValue
    public CompletableFuture<ByteString> notifyTopologyChange(NodeRecord node) {
        return callPeer(
                node,
                PeerMethod.REFRESH_TOPOLOGY,
                ByteString.EMPTY,
                environment.options().responseTimeout());
    }

    /** Closes the connections to all nodes except {@code nodeIds}. */
    public void retainNodes(Set<String> nodeIds) {
        livenesses.keySet().removeIf(address -> !nodeIds.contains(address.nodeId()));
        clients.forEach((key, client) -> {
            if (!nodeIds.contains(key.address().nodeId()) && clients.remove(key, client)) {
                client.close();
            }
        });
    }

    @Override
    public void close() {
        clients.values().forEach(RpcClient::close);
    }

    private PeerLiveness getLiveness(NodeRecord node) {
        Duration timeout = environment.options().responseTimeout();
        return livenesses.computeIfAbsent(
                node.address(),
                _ -> new PeerLiveness(() -> callPeer(node, PeerMethod.PING, ByteString.EMPTY, timeout), timeout));
    }

    private RpcClient createClient(ClientKey key) {
        NodeAddress address = key.address();
        String nodeId = address.nodeId();
        return environment
                .transport()
                .createClient(new InetSocketAddress(address.host(), address.rpcPort()), new RpcClient.Listener() {
                    @Override
                    public void handlePush(int methodId, ByteString payload) {
                        if (environment.interceptor().acceptsPush(nodeId)) {
                            listeners.forEach(listener -> listener.handlePush(nodeId, methodId, payload));
                        }
                    }

                    @Override
                    public void handleDisconnect() {
                        if (key.trafficClass() == TrafficClass.SUBSCRIPTIONS) {
                            listeners.forEach(listener -> listener.handleDisconnect(nodeId));
                        } else if (key.trafficClass() == TrafficClass.CONTROL) {
                            controlDisconnectListener.accept(nodeId);
                        }
                    }
                });
    }
}
