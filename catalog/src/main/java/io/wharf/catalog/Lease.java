package io.wharf.catalog;

/** The right of one node incarnation to write a database's manifest log. Each transfer raises {@code epoch}. */
public record Lease(String groupName, String nodeId, long incarnation, long epoch) {
    static Lease createFor(NodeRecord holder, long epoch) {
        return new Lease(holder.getGroupName(), holder.getNodeId(), holder.incarnation(), epoch);
    }

    public boolean isHeldBy(NodeRecord node) {
        return nodeId.equals(node.getNodeId()) && incarnation == node.incarnation();
    }
}
