package io.wharf.store;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.wharf.common.rpc.RpcException;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.store.proto.NodeStatus;
import io.wharf.store.protocol.Messages;
import io.wharf.store.protocol.PaxosObjectStore;
import io.wharf.store.protocol.RpcEnvironment;
import io.wharf.store.protocol.ShardRouter;
import io.wharf.store.protocol.StoreMembership;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** The client of a cluster of storage nodes. One instance serves a whole process. */
public final class ReplicatedObjectStore extends PaxosObjectStore implements AutoCloseable {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration CLOCK_TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_CLOCK_COUNT = 5;

    private final RpcEnvironment environment;
    private final ShardRouter router;

    /**
     * Creates a client, which connects on demand.
     *
     * @param nodeAddresses storage nodes by index, from which the client learns the others
     * @param transport the source of credentials; the client has threads of its own
     * @param group the compute group whose share of bulk bandwidth this client uses
     */
    public ReplicatedObjectStore(Map<Integer, InetSocketAddress> nodeAddresses, RpcTransport transport, String group) {
        this(nodeAddresses, transport, group, DEFAULT_TIMEOUT);
    }

    /** Creates a client whose operations fail after {@code timeout} without progress. */
    public ReplicatedObjectStore(
            Map<Integer, InetSocketAddress> nodeAddresses, RpcTransport transport, String group, Duration timeout) {
        this(new RpcEnvironment(nodeAddresses, transport), nodeAddresses.keySet(), group, timeout);
    }

    private ReplicatedObjectStore(RpcEnvironment environment, Set<Integer> seedNodes, String group, Duration timeout) {
        this(environment, new ShardRouter(environment, seedNodes, timeout), group);
    }

    private ReplicatedObjectStore(RpcEnvironment environment, ShardRouter router, String group) {
        super(router, group);
        this.environment = environment;
        this.router = router;
    }

    /** Returns the indexes of the nodes that this client knows to be in use, without waiting for any. */
    public List<Integer> listNodes() {
        router.refreshMap();
        return router.listNodes();
    }

    /** Makes reads fetch blobs from a replica in {@code zone} while that answers. */
    public void preferZone(String zone) {
        router.setLocalZone(zone);
    }

    public StoreMembership getMembership() {
        return new StoreMembership(router);
    }

    /** Returns the node's status, or empty if it does not answer within {@code timeout}. */
    public Optional<StorageNodeStatus> fetchNodeStatus(int nodeIndex, Duration timeout) {
        try {
            return environment
                    .findClient(nodeIndex)
                    .map(client -> client.callMethodAndWait(RpcEnvironment.STATUS_METHOD_ID, ByteString.EMPTY, timeout))
                    .map(reply -> StorageNodeStatus.convertMessage(Messages.parseMessage(NodeStatus.parser(), reply)));
        } catch (RpcException e) {
            return Optional.empty();
        }
    }

    /** Asks further nodes only if none of the first {@link #MAX_CLOCK_COUNT} answers. */
    @Override
    public List<ClockReading> readClocks() {
        record Sample(long epochMicros, long receivedAtNanos) {}
        for (List<Integer> nodes : Lists.partition(router.listNodes(), MAX_CLOCK_COUNT)) {
            long startNanos = System.nanoTime();
            List<Sample> samples = new CopyOnWriteArrayList<>();
            nodes.stream()
                    .flatMap(node -> environment.findClient(node).stream())
                    .map(client -> client.callMethod(RpcEnvironment.STATUS_METHOD_ID, ByteString.EMPTY, CLOCK_TIMEOUT)
                            .handle((reply, failure) -> failure == null
                                    && samples.add(new Sample(
                                            Messages.parseMessage(NodeStatus.parser(), reply)
                                                    .getEpochMicros(),
                                            System.nanoTime()))))
                    .toList()
                    .forEach(CompletableFuture::join);
            long endNanos = System.nanoTime();
            if (!samples.isEmpty()) {
                return samples.stream()
                        .map(sample -> new ClockReading(
                                sample.epochMicros() + (endNanos - sample.receivedAtNanos()) / 1000,
                                sample.epochMicros() + Math.ceilDiv(endNanos - startNanos, 1000)))
                        .toList();
            }
        }
        throw new StoreUnavailableException(
                "no storage node reported its clock within %d ms".formatted(CLOCK_TIMEOUT.toMillis()), null);
    }

    @Override
    public void close() {
        environment.close();
    }
}
