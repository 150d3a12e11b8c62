package io.wharf.commit;

import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.CommitOptions;
import io.wharf.commit.node.Membership;
import io.wharf.commit.node.PeerSaturation;
import io.wharf.commit.node.Peers;
import io.wharf.commit.owner.Owners;
import io.wharf.commit.replica.Relay;
import io.wharf.commit.replica.Replicas;
import io.wharf.commit.replica.Subscriptions;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;

/** The parts of a node that its databases share. */
record NodeServices(
        CommitEnvironment environment,
        Membership membership,
        Peers peers,
        PeerSaturation peerSaturation,
        Replicas replicas,
        Subscriptions subscriptions,
        Relay relay,
        Owners owners,
        ExecutorService executor,
        AtomicLong nonces) {
    CommitOptions getOptions() {
        return environment.options();
    }
}
