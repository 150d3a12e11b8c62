package io.wharf.common;

/**
 * The role whose share of a node a statement uses, and that role's limits on each node. A negative limit is none.
 *
 * @param maxLargeQueryCount how many of its queries the heavy query worker computes at once
 * @param maxSpillBytes the size of the spill files of those queries
 */
public record RoleQuota(String roleName, int maxLargeQueryCount, long maxSpillBytes) {
    public static final int NO_LIMIT = -1;

    /** That of the work which a node does for itself. */
    public static final RoleQuota NONE = new RoleQuota("", NO_LIMIT, NO_LIMIT);
}
