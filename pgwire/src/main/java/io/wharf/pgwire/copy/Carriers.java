package io.wharf.pgwire.copy;

/** Shares the carrier threads among connections. */
public final class Carriers {
    private Carriers() {}

    /** Lets other connections run. A bulk transfer calls it for each buffer, since a fast client never makes it block. */
    @SuppressWarnings("ThreadPriorityCheck") // Virtual threads are not preempted; yielding is how they share a carrier.
    public static void yieldCarrier() {
        Thread.yield();
    }
}
