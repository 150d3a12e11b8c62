package io.wharf.store;

/** The storage nodes have no space for a write. Reads and deletes still work. */
public final class StoreFullException extends StoreUnavailableException {
    private static final long serialVersionUID = 1;

    public StoreFullException(String key) {
        super("cannot write " + key + ": the free disk space of the storage nodes is below their reserve", null);
    }
}
