package io.wharf.store;

import io.wharf.common.ClusterFormat;
import io.wharf.store.proto.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a storage node reports about itself.
 *
 * @param epoch the highest epoch of its shards
 * @param excludedNodes the peers that it has excluded; its shards survive its restart without them
 * @param counters totals since its start: one for each kind of request, and {@code client_requests} for the sum
 *     of the kinds that clients send
 * @param recoveryCause why the node is recovering, or an empty string
 * @param supportedFormatVersion the highest cluster format version that its release supports
 * @param isFull whether it has less than its reserve free, and so refuses blobs
 */
public record StorageNodeStatus(
        State state,
        long epoch,
        List<Integer> excludedNodes,
        long usableBytes,
        Map<String, Long> counters,
        String recoveryCause,
        int supportedFormatVersion,
        boolean isFull) {
    public enum State {
        /** The node is waiting for its peers, copying records or blobs from them, or verifying its disk. */
        RECOVERING,
        UP
    }

    public static StorageNodeStatus convertMessage(NodeStatus status) {
        return new StorageNodeStatus(
                status.getUp() ? State.UP : State.RECOVERING,
                status.getEpoch(),
                List.copyOf(status.getExcludedNodesList()),
                status.getUsableBytes(),
                new TreeMap<>(status.getCountersMap()),
                status.getRecoveryCause(),
                Math.max(status.getSupportedFormatVersion(), ClusterFormat.INITIAL_VERSION),
                status.getFull());
    }

    public long getCounter(String name) {
        return counters.getOrDefault(name, 0L);
    }
}
