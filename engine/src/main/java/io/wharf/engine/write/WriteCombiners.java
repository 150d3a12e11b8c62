package io.wharf.engine.write;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.commit.Database;

/** A node's {@link WriteCombiner} for each table. One that no statement uses is collected. Thread-safe. */
public final class WriteCombiners {
    private record Key(Database database, long tableId) {}

    private final Cache<Key, WriteCombiner> combiners =
            Caffeine.newBuilder().weakValues().build();

    public WriteCombiner getCombiner(Database database, long tableId) {
        return combiners.get(new Key(database, tableId), key -> new WriteCombiner(key.database()));
    }
}
