package io.wharf.store.replica;

import io.wharf.store.StoreUnavailableException;

/** A replica refused a fence, because it was fenced by another node or restarted after it had reported its status. */
final class FenceConflictException extends StoreUnavailableException {
    private static final long serialVersionUID = 1;

    FenceConflictException(int firstSlot, int node) {
        super("shard " + firstSlot + " on node " + node + " was fenced by another node, or has restarted", null);
    }
}
