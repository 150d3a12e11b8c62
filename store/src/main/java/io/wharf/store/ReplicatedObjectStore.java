package io.wharf.store;

import com.google.protobuf.ByteString;
import io.wharf.common.rpc.RpcException;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.store.proto.NodeStatus;
import io.wharf.store.protocol.Messages;
import io.wharf.store.protocol.PaxosObjectStore;
import io.wharf.store.protocol.RpcEnvironment;
import io.wharf.store.protocol.ShardLayout;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The client of a cluster of storage nodes. One instance serves a whole process. */
public final class ReplicatedObjectStore extends PaxosObjectStore implements AutoCloseable {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);

    private final RpcEnvironment environment;
    private final int nodeCount;

    /**
     * Creates a client, which connects on demand.
     *
     * @param nodeAddresses all storage nodes, in the order of their indexes
     * @param transport the source of credentials; the client has threads of its own
     * @param group the compute group whose share of bulk bandwidth this client uses
     */
    public ReplicatedObjectStore(List<InetSocketAddress> nodeAddresses, RpcTransport transport, String group) {
        this(nodeAddresses, transport, group, DEFAULT_TIMEOUT);
    }

    /** Creates a client whose operations fail after {@code timeout} without progress. */
    public ReplicatedObjectStore(
            List<InetSocketAddress> nodeAddresses, RpcTransport transport, String group, Duration timeout) {
        this(new ShardLayout(nodeAddresses.size()), new RpcEnvironment(nodeAddresses, transport), group, timeout);
    }

    private ReplicatedObjectStore(ShardLayout layout, RpcEnvironment environment, String group, Duration timeout) {
        super(environment, layout, group, timeout);
        this.environment = environment;
        this.nodeCount = layout.nodeCount();
    }

    public int getNodeCount() {
        return nodeCount;
    }

    /** Returns the node's status, or empty if it does not answer within {@code timeout}. */
    public Optional<StorageNodeStatus> fetchNodeStatus(int nodeIndex, Duration timeout) {
        try {
            ByteString reply = environment
                    .getClient(nodeIndex)
                    .callMethodAndWait(RpcEnvironment.STATUS_METHOD_ID, ByteString.EMPTY, timeout);
            return Optional.of(StorageNodeStatus.convertMessage(Messages.parseMessage(NodeStatus.parser(), reply)));
        } catch (RpcException e) {
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        environment.close();
    }
}
