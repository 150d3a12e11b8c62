package io.wharf.table.key;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The keys that are to be looked up in one file. */
public interface ProbeKeys {
    long countKeys();

    /** Passes to {@code consumer} the code of each key that the Bloom filter of {@code filter}, if any, does not exclude. */
    void visitCodes(@Nullable KeyIndex filter, LongConsumer consumer);
}
