package io.wharf.commit.replica;

import io.wharf.catalog.NodeRecord;

/** Where a node subscribes to a database in one epoch: at {@code source}, which is the owner unless {@code relayed}. */
record Route(NodeRecord source, long epoch, boolean relayed) {
    /** Returns whether both routes put this node into the same set of {@link Subscribers}. */
    boolean hasSameSubscribers(Route other) {
        return source.address().equals(other.source.address()) && relayed == other.relayed;
    }
}
