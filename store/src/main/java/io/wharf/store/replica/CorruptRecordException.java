package io.wharf.store.replica;

import org.jspecify.annotations.Nullable;

/** A stored row is unreadable. It must never be taken as absent, so the node restarts after a {@link RowSalvage}. */
public final class CorruptRecordException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CorruptRecordException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
