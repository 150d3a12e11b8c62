package io.wharf.table.projection.run;

import io.wharf.table.projection.SignedRows;
import org.jspecify.annotations.Nullable;

/** Batches of distinct entries, which one thread at a time pulls. */
public interface EntrySource {
    /** Returns the next batch, which may be empty, or null at the end. */
    @Nullable
    SignedRows readEntries();
}
