package io.wharf.engine.access;

import io.wharf.catalog.AccessPolicy;
import java.util.function.UnaryOperator;

/** Reads and changes the cluster's {@link AccessPolicy}. */
public interface PolicyStore {
    /** Returns a policy that was current at most 4 s ago. An unchanged policy keeps its identity. */
    AccessPolicy getPolicy();

    /** Returns a policy that includes every change made before the call. */
    AccessPolicy readCurrentPolicy();

    /** Applies {@code update}, which must be idempotent, atomically. Later reads of this store include it. */
    void updatePolicy(UnaryOperator<AccessPolicy> update);
}
