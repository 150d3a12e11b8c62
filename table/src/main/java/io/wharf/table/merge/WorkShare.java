package io.wharf.table.merge;

/**
 * One node's part of a database's index builds, merges and compactions, which {@code nodeCount} nodes divide. The node of rank 0 is
 * the one that the database is assigned to, and also does all other work.
 */
public record WorkShare(int rank, int nodeCount) {
    public static final WorkShare ALL = new WorkShare(0, 1);

    public boolean isAssignedNode() {
        return rank == 0;
    }

    /** Returns whether the unit of work with {@code number} belongs to this node. Consecutive numbers go to the nodes in turn. */
    public boolean hasUnit(long number) {
        return Math.floorMod(number, nodeCount) == rank;
    }
}
