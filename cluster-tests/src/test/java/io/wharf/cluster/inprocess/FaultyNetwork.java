package io.wharf.cluster.inprocess;

import com.google.protobuf.ByteString;
import io.wharf.commit.node.PeerInterceptor;
import io.wharf.commit.node.PeerMethod;
import io.wharf.common.rpc.RpcException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The links between the nodes of a test, which it can cut in either direction. */
final class FaultyNetwork {
    /** Matches every node in {@link #cutLink}. */
    static final String ANY_NODE = "*";

    /** Runs in place of a call, and returns its response. */
    interface Fault {
        CompletableFuture<ByteString> interceptCall(Supplier<CompletableFuture<ByteString>> call);
    }

    private record Link(String sourceNodeId, String targetNodeId) {}

    private final Set<Link> cutLinks = ConcurrentHashMap.newKeySet();
    private final Map<String, Fault> ownerRequestFaults = new ConcurrentHashMap<>();

    static CompletableFuture<ByteString> createLostConnection() {
        return CompletableFuture.failedFuture(new RpcException(RpcException.Reason.CONNECTION_LOST, true, "injected"));
    }

    /** Loses every message from {@code sourceNodeId} to {@code targetNodeId}. */
    void cutLink(String sourceNodeId, String targetNodeId) {
        cutLinks.add(new Link(sourceNodeId, targetNodeId));
    }

    void isolateNode(String nodeId) {
        cutLink(nodeId, ANY_NODE);
        cutLink(ANY_NODE, nodeId);
    }

    void restoreLinks() {
        cutLinks.clear();
    }

    /** Applies {@code fault} to the next request that {@code nodeId} sends to an owner. */
    void injectOnce(String nodeId, Fault fault) {
        ownerRequestFaults.put(nodeId, fault);
    }

    PeerInterceptor createInterceptor(String nodeId) {
        return new PeerInterceptor() {
            @Override
            public CompletableFuture<ByteString> interceptCall(
                    String targetNodeId,
                    PeerMethod method,
                    Duration timeout,
                    Supplier<CompletableFuture<ByteString>> call) {
                Fault fault = method == PeerMethod.OWNER_REQUEST ? ownerRequestFaults.remove(nodeId) : null;
                if (fault != null) {
                    return fault.interceptCall(call);
                }
                if (isCut(nodeId, targetNodeId)) {
                    return createTimeout(timeout);
                }
                CompletableFuture<ByteString> response = call.get();
                return isCut(targetNodeId, nodeId) ? createTimeout(timeout) : response;
            }

            @Override
            public boolean acceptsPush(String sourceNodeId) {
                return !isCut(sourceNodeId, nodeId);
            }
        };
    }

    private boolean isCut(String sourceNodeId, String targetNodeId) {
        return cutLinks.contains(new Link(sourceNodeId, targetNodeId))
                || cutLinks.contains(new Link(sourceNodeId, ANY_NODE))
                || cutLinks.contains(new Link(ANY_NODE, targetNodeId));
    }

    private static CompletableFuture<ByteString> createTimeout(Duration timeout) {
        CompletableFuture<ByteString> response = new CompletableFuture<>();
        CompletableFuture.delayedExecutor(timeout.toNanos(), TimeUnit.NANOSECONDS)
                .execute(() -> response.completeExceptionally(
                        new RpcException(RpcException.Reason.TIMEOUT, true, "injected")));
        return response;
    }
}
