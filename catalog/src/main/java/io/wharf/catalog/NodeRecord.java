package io.wharf.catalog;

/**
 * A compute node's registration.
 *
 * @param incarnation rises at each registration: at process start, and after an eviction
 * @param recovered whether the previous incarnation ended without a graceful shutdown
 * @param number distinguishes the process ids of its sessions from those of other nodes; 0 if it has none
 * @param processToken a random number that all incarnations of one process share; 0 if it has none
 */
public record NodeRecord(
        NodeAddress address, long incarnation, State state, boolean recovered, int number, int processToken) {
    public static final int NUMBER_BIT_COUNT = 13;

    public enum State {
        UP,
        /** The node shut down gracefully. */
        STOPPED,
        /** A watcher found the node paused or unreachable. Its process may still have open snapshots. */
        EVICTED,
        /** A watcher evicted the node because its port refused connections, so its process has probably exited. */
        CRASHED
    }

    public NodeRecord(NodeAddress address, long incarnation, State state, boolean recovered, int number) {
        this(address, incarnation, state, recovered, number, 0);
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
        return new NodeRecord(address, incarnation, newState, recovered, number, processToken);
    }

    /** Returns whether the process may still have sessions. */
    public boolean mayBeRunning() {
        return state == State.UP || state == State.EVICTED;
    }

    NodeRecord releaseNumber() {
        return new NodeRecord(address, incarnation, state, recovered, 0, processToken);
    }
}
