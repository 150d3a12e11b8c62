package io.wharf.catalog;

import io.wharf.store.DataKeys;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStore.ObjectSummary;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;

/** Moves a running cluster's data objects to its {@link DataBucket}. A repeated call completes an interrupted one. */
public final class DataMover {
    /** Each object passes through the heap, where no local disk can damage it. */
    private static final int MAX_CONCURRENT_OBJECT_COUNT = 4;

    private DataMover() {}

    /** Attaches the bucket if necessary. Returns the count and the sizes of the moved objects. */
    public static LongSummaryStatistics moveData(SplitStore store) {
        return moveData(store, Set.of());
    }

    /** {@code ignoredNodeIds} names evicted nodes whose processes have exited. */
    public static LongSummaryStatistics moveData(SplitStore store, Set<String> ignoredNodeIds) {
        store.bucket().attachToRunningCluster(ignoredNodeIds);
        ObjectStore source = store.logStore();
        ObjectStore target = store.bucket().findStore().orElseThrow();
        Catalog catalog = new Catalog(source);
        LongSummaryStatistics sizes = new LongSummaryStatistics();
        for (DatabaseRecord database : catalog.readTopology().getLiveDatabases()) {
            listKeys(source, database).stream()
                    .gather(Gatherers.mapConcurrent(
                            MAX_CONCURRENT_OBJECT_COUNT, key -> moveObject(source, target, key)))
                    .flatMap(Optional::stream)
                    .forEach(sizes::accept);
            // The collector finds the copy of an object that it has deleted only while the database exists.
            DatabaseRecord current = catalog.readTopology().databases().get(database.id());
            if (current == null) {
                target.deleteObjects(listKeys(target, database));
            }
        }
        return sizes;
    }

    /** Returns the object's size, or empty if it has been collected. */
    private static Optional<Long> moveObject(ObjectStore source, ObjectStore target, String key) {
        return source.getObject(key).map(object -> {
            target.putObject(key, object.content());
            source.deleteObject(key);
            return (long) object.content().size();
        });
    }

    private static List<String> listKeys(ObjectStore store, DatabaseRecord database) {
        return DataKeys.listPrefixes(database.id()).stream()
                .flatMap(prefix -> store.listAllObjects(prefix).stream())
                .map(ObjectSummary::key)
                .toList();
    }
}
