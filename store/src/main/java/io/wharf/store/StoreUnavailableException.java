package io.wharf.store;

import org.jspecify.annotations.Nullable;

/** The store gave no answer. The outcome of a write is unknown. */
public class StoreUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StoreUnavailableException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
