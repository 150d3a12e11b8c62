package io.wharf.commit.replica;

import com.google.common.base.Ticker;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeChooser;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.node.Membership;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Chooses between the group's relay and the owner for each subscription of this node. Thread-safe. */
final class RouteSelector {
    /** How long a node subscribes at the owner after its relay has failed it. */
    private static final Duration BYPASS_DURATION = Duration.ofSeconds(5);

    private record Bypass(Route route, long untilNanos) {}

    private final Membership membership;
    private final Ticker ticker;
    private final NodeChooser relays;
    private final Map<String, Bypass> bypasses = new ConcurrentHashMap<>();

    RouteSelector(Membership membership, Ticker ticker) {
        this.membership = membership;
        this.ticker = ticker;
        this.relays = NodeChooser.createForRelays(membership.getNode().getGroupName());
    }

    /** Returns null if the replica is not loaded, or its database is dropped, has no owner or is owned by this node. */
    @Nullable
    Route chooseRoute(Replica replica) {
        Topology topology = membership.getTopology();
        NodeRecord self = membership.getNode();
        DatabaseRecord database = topology.databases().get(replica.getDatabaseId());
        if (database == null || database.dropped() || database.lease().isHeldBy(self) || !replica.isLoaded()) {
            return null;
        }
        NodeRecord owner = topology.findHolder(database.lease()).orElse(null);
        if (owner == null) {
            return null;
        }
        long epoch = database.lease().epoch();
        // A former relay stays at the owner until its subscribers have moved, so that they miss no push.
        return relays.chooseNode(topology, database)
                .filter(relay -> !relay.getNodeId().equals(self.getNodeId()) && !replica.isRelaying())
                .map(relay -> new Route(relay, epoch, true))
                .filter(route -> !isBypassed(database.id(), route))
                .orElseGet(() -> new Route(owner, epoch, false));
    }

    /** Avoids {@code route} for some time if it leads to a relay. */
    void recordFailure(String databaseId, Route route) {
        if (route.relayed()) {
            bypasses.put(databaseId, new Bypass(route, ticker.read() + BYPASS_DURATION.toNanos()));
        }
    }

    void retainDatabases(Set<String> databaseIds) {
        bypasses.keySet().retainAll(databaseIds);
    }

    private boolean isBypassed(String databaseId, Route route) {
        Bypass bypass = bypasses.get(databaseId);
        return bypass != null && bypass.route().equals(route) && ticker.read() - bypass.untilNanos() < 0;
    }
}
