package io.wharf.catalog;

/**
 * A compute node's registration.
 *
 * @param incarnation rises at each registration: at process start, and after an eviction
 * @param recovered whether the previous incarnation ended without a graceful shutdown
 */
public record NodeRecord(NodeAddress address, long incarnation, State state, boolean recovered) {
    public enum State {
        UP,
        /** The node shut down gracefully. */
        STOPPED,
        /** A watcher found the node dead, paused or unreachable. */
        EVICTED
    }

    public String getNodeId() {
        return address.nodeId();
    }

    public String getGroupName() {
        return address.groupName();
    }

    public boolean isUp() {
        return state == State.UP;
    }

    NodeRecord withState(State newState) {
        return new NodeRecord(address, incarnation, newState, recovered);
    }
}
