package io.wharf.table.checkpoint;

/** Limits the heap of a state while its checkpoint is read. Thread-safe. */
public interface LoadBudget {
    LoadBudget UNLIMITED = _ -> {};

    /** Gets the resident bytes of each part of the state, and 0 before each download. It may throw. */
    void addBytes(long sizeBytes);

    /** Returns whether unflushed rows that need {@code sizeBytes} of the heap go to the local disk instead. */
    default boolean spillsRows(long sizeBytes) {
        return false;
    }
}
