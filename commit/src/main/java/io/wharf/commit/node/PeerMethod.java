package io.wharf.commit.node;

/** The calls and pushes between compute nodes. */
public enum PeerMethod {
    PING(1),
    /** Asks a node whether it can reach the node whose id is the payload. */
    PROBE_NODE(2),
    REFRESH_TOPOLOGY(3),
    /** Asks a node to take the lease of the database whose id is the payload. */
    ADOPT_DATABASE(4),
    OWNER_REQUEST(5),
    SUBSCRIBE(6),
    PUSH_ENTRY(7),
    PUSH_ANNOUNCEMENT(8),
    ACKNOWLEDGE_ANNOUNCEMENT(9),
    SUBSCRIBE_AT_RELAY(20),
    /** Asks a relay for a recently confirmed version of the database whose id is the payload. */
    CONFIRM_HEAD(21),
    /** Asks a node to take the leases of the node whose id is the payload. */
    ADOPT_LEASES(22),
    /** Asks a node for its recent statement latency and its running statements. */
    REPORT_ACTIVITY(30),
    /** Asks a node to cancel the statement of one of its sessions, or to end the session. */
    CANCEL_SESSION(31);

    private final int id;

    PeerMethod(int id) {
        this.id = id;
    }

    public int getId() {
        return id;
    }
}
