package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.StoreFullException;
import io.wharf.store.StoreUnavailableException;

/** Gives storage failures their SQLSTATE. */
public final class StorageErrors {
    private StorageErrors() {}

    /** Translates the failure of a request that cannot have changed any data that a client sees. */
    public static WharfException translateError(StoreUnavailableException cause) {
        if (cause instanceof StoreFullException) {
            return new WharfException(SqlState.DISK_FULL, "storage is full: " + cause.getMessage(), cause);
        }
        return new WharfException(SqlState.CANNOT_CONNECT_NOW, "storage is unavailable: " + cause.getMessage(), cause)
                .withHint("Retry when a majority of the storage nodes is up.");
    }
}
