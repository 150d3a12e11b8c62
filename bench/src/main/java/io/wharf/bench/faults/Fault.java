package io.wharf.bench.faults;

import io.wharf.bench.harness.Group;
import java.util.List;

/**
 * A fault that was injected.
 *
 * @param interval from the injection until all nodes are up again
 * @param repairTime when the nodes were resumed or started again
 * @param takeoverCount how often the main database changed its owner during {@code interval}
 */
record Fault(FaultKind kind, List<LocalNodes.Node> nodes, Interval interval, long repairTime, long takeoverCount) {
    /** Returns whether Wharf makes no promise of availability during the fault. */
    boolean losesStorageMajority() {
        return nodes.stream().filter(LocalNodes.Node::isStorage).count() > 1;
    }

    boolean hitsGroup(Group group) {
        return losesStorageMajority()
                || nodes.stream().anyMatch(node -> node.group().equals(group.getName()));
    }
}
