package io.wharf.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.table.merge.WorkShare;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedBacklogsTest {
    private static final String DATABASE_ID = "id";

    private final ObjectStore store = new InMemoryObjectStore();
    private final List<NodeRecord> nodes = new ArrayList<>();
    private final Map<NodeRecord, SharedBacklogs> backlogs = new HashMap<>();
    private final Set<NodeRecord> busyNodes = new HashSet<>();
    private final Set<NodeRecord> fullNodes = new HashSet<>();

    @BeforeEach
    void registerNodes() {
        Topology topology = Topology.EMPTY;
        for (int index = 0; index < 3; index++) {
            topology = topology.registerNode(new NodeAddress("node-" + index, "maintenance", "127.0.0.1", 0, 0));
        }
        nodes.addAll(topology.getUpNodes());
        busyNodes.add(nodes.getFirst());
    }

    /** Returns the shares after the last round. The database is assigned to the first node. */
    private List<WorkShare> exchangeStates(int roundCount) {
        List<WorkShare> shares = new ArrayList<>();
        for (int round = 0; round < roundCount; round++) {
            shares.clear();
            for (NodeRecord node : nodes) {
                shares.addAll(backlogs.computeIfAbsent(node, _ -> new SharedBacklogs(store))
                        .exchangeState(new SharedBacklogs.NodeState(
                                node,
                                nodes,
                                node.equals(nodes.getFirst()) ? Set.of(DATABASE_ID) : Set.of(),
                                _ -> !fullNodes.contains(node),
                                _ -> busyNodes.contains(node)))
                        .values());
            }
        }
        return shares;
    }

    private static List<WorkShare> listShares(int nodeCount) {
        return IntStream.range(0, nodeCount)
                .mapToObj(rank -> new WorkShare(rank, nodeCount))
                .toList();
    }

    @Test
    void sharesADatabaseFromABacklogUntilAllNodesAreIdle() {
        assertThat(exchangeStates(SharedBacklogs.BUSY_EXCHANGE_COUNT - 1)).isEmpty();
        assertThat(exchangeStates(2)).isEqualTo(listShares(3));

        busyNodes.clear();
        busyNodes.add(nodes.getLast());
        assertThat(exchangeStates(2 * SharedBacklogs.IDLE_EXCHANGE_COUNT)).isEqualTo(listShares(3));

        busyNodes.clear();
        assertThat(exchangeStates(SharedBacklogs.IDLE_EXCHANGE_COUNT + 2)).isEmpty();
    }

    @Test
    void takesTheWorkBackFromANodeThatStopsOrLacksHeap() {
        exchangeStates(SharedBacklogs.BUSY_EXCHANGE_COUNT);

        nodes.remove(1);
        assertThat(exchangeStates(1)).isEqualTo(listShares(2));

        fullNodes.add(nodes.getLast());
        assertThat(exchangeStates(2)).isEqualTo(listShares(1));
    }

    @Test
    void endsWhenTheDatabaseIsAssignedToAnotherNode() {
        exchangeStates(SharedBacklogs.BUSY_EXCHANGE_COUNT);

        nodes.add(nodes.removeFirst());

        assertThat(exchangeStates(1)).isEmpty();
    }
}
