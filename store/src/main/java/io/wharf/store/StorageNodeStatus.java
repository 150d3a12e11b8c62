package io.wharf.store;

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
 */
public record StorageNodeStatus(
        State state, long epoch, List<Integer> excludedNodes, long usableBytes, Map<String, Long> counters) {
    public enum State {
        /** The node is waiting for its peers, or copying records or blobs from them. */
        RECOVERING,
        UP
    }

    public static StorageNodeStatus convertMessage(NodeStatus status) {
        return new StorageNodeStatus(
                status.getUp() ? State.UP : State.RECOVERING,
                status.getEpoch(),
                List.copyOf(status.getExcludedNodesList()),
                status.getUsableBytes(),
                new TreeMap<>(status.getCountersMap()));
    }

    public long getCounter(String name) {
        return counters.getOrDefault(name, 0L);
    }
}
