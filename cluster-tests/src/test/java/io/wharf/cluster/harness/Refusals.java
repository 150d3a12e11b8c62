package io.wharf.cluster.harness;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;

/** Tells the refusals that a fault justifies from those of a limit that a small load must not reach. */
public final class Refusals {
    private Refusals() {}

    /** Returns whether {@code error} is the 53000 of an owner that commits, but has left a request of the writer's node unanswered. */
    public static boolean isSaturatedOwner(WharfException error) {
        return error.getSqlState() == SqlState.INSUFFICIENT_RESOURCES
                && error.getMessage().matches("the owner of database \".+\" is overloaded");
    }
}
