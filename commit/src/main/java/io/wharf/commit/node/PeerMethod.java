package io.wharf.commit.node;

/** The calls and pushes between compute nodes. */
public enum PeerMethod {
    PING(1, TrafficClass.CONTROL),
    /** Asks a node whether it can reach the node whose id is the payload. */
    PROBE_NODE(2, TrafficClass.CONTROL),
    REFRESH_TOPOLOGY(3, TrafficClass.CONTROL),
    /** Asks a node to take the lease of the database whose id is the payload. */
    ADOPT_DATABASE(4, TrafficClass.CONTROL),
    OWNER_REQUEST(5, TrafficClass.COMMITS),
    SUBSCRIBE(6, TrafficClass.SUBSCRIPTIONS),
    PUSH_ENTRY(7, TrafficClass.SUBSCRIPTIONS),
    PUSH_ANNOUNCEMENT(8, TrafficClass.SUBSCRIPTIONS),
    ACKNOWLEDGE_ANNOUNCEMENT(9, TrafficClass.SUBSCRIPTIONS),
    SUBSCRIBE_AT_RELAY(20, TrafficClass.SUBSCRIPTIONS),
    /** Asks a relay for a recently confirmed version of the database whose id is the payload. */
    CONFIRM_HEAD(21, TrafficClass.SUBSCRIPTIONS),
    /** Asks a node to take the leases of the node whose id is the payload. */
    ADOPT_LEASES(22, TrafficClass.CONTROL),
    RESOLVE_TRANSACTION(23, TrafficClass.CONTROL),
    /** Succeeds if the node can ping the caller, whose id is the payload. */
    PING_CALLER(24, TrafficClass.CONTROL),
    /** Asks a node to take a lease whose holder lacks the heap for it. The payload is {@code <epoch>@<database id>}. */
    ADOPT_DECLINED_LEASE(25, TrafficClass.CONTROL),
    /** Asks a node for its recent statement latency and its running statements. */
    REPORT_ACTIVITY(30, TrafficClass.CONTROL),
    /** Asks a node to cancel the statement of one of its sessions, or to end the session. */
    CANCEL_SESSION(31, TrafficClass.CONTROL),
    /** Asks a node for its sessions, in JSON. */
    LIST_SESSIONS(32, TrafficClass.CONTROL),
    /** Asks a node for samples of its frequent queries, in JSON. */
    LIST_RECURRING_QUERIES(35, TrafficClass.CONTROL),
    /** Asks a node to discard the numbers that it has reserved. The payload is {@code <counter id>@<database id>}. */
    DISCARD_COUNTER_BLOCK(40, TrafficClass.CONTROL);

    /** Each class has its own connection to a peer, so that a backlog of one does not delay the others. */
    enum TrafficClass {
        /** Small messages, whose delay looks like a failure of the peer. */
        CONTROL,
        COMMITS,
        /** Pushes, and the calls that identify a subscriber by its connection or that must follow the pushes. */
        SUBSCRIPTIONS
    }

    private final int id;
    private final TrafficClass trafficClass;

    PeerMethod(int id, TrafficClass trafficClass) {
        this.id = id;
        this.trafficClass = trafficClass;
    }

    TrafficClass getTrafficClass() {
        return trafficClass;
    }

    public int getId() {
        return id;
    }
}
