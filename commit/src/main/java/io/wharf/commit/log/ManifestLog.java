package io.wharf.commit.log;

import com.google.common.base.Strings;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.catalog.JsonObjects;
import io.wharf.store.ObjectStore;
import io.wharf.table.write.UploadScope;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** The stored log of one database: a slot for each version, which the first put-if-absent fills. */
public final class ManifestLog {
    /** No fence is larger, so trimming reads only entries up to this size to find the fences. */
    public static final int MAX_FENCE_BYTES = 48;

    private final ObjectStore store;
    private final JsonObjects jsonObjects;
    private final String databasePrefix;
    private final String entryPrefix;

    public ManifestLog(ObjectStore store, String databaseId) {
        this.store = store;
        this.jsonObjects = new JsonObjects(store);
        this.databasePrefix = "databases/" + databaseId + "/";
        this.entryPrefix = databasePrefix + "manifests/";
    }

    /** Returns the version with which the last component of an entry, data or checkpoint key begins. */
    public static OptionalLong findKeyVersion(String key) {
        return UploadScope.findKeyVersion(key);
    }

    public static String formatVersion(long version) {
        return Strings.padStart(Long.toString(version), UploadScope.VERSION_DIGITS, '0');
    }

    public ObjectStore getStore() {
        return store;
    }

    public String getDatabasePrefix() {
        return databasePrefix;
    }

    public String getCounterPrefix() {
        return databasePrefix + "counters/";
    }

    public String getCounterBoundPrefix() {
        return databasePrefix + "counter-bounds/";
    }

    public String getDataPrefix() {
        return databasePrefix + "data/";
    }

    public String getCheckpointPrefix() {
        return databasePrefix + "checkpoints/";
    }

    public String getOutcomePrefix() {
        return databasePrefix + "outcomes/";
    }

    public String getTakeoverKey() {
        return databasePrefix + "takeovers";
    }

    public String getLockTableKey() {
        return databasePrefix + "locks";
    }

    public String getRetentionKey() {
        return databasePrefix + "retention";
    }

    public String getIcebergRegistryKey() {
        return databasePrefix + "iceberg";
    }

    public String getEntryPrefix() {
        return entryPrefix;
    }

    public String getEntryKey(long version) {
        return entryPrefix + formatVersion(version);
    }

    /** Reads a slot. The result, present or not, holds only if a later {@link #readRoot} has a lower floor. */
    public Optional<StoredEntry> readEntry(long version) {
        String key = getEntryKey(version);
        return store.getObject(key).map(object -> StoredEntry.decodeEntry(object.content(), key));
    }

    /** Reads {@code count} slots concurrently, and returns the entries before the first empty one. */
    public List<StoredEntry> readEntries(long firstVersion, int count) {
        if (count == 1) {
            return readEntry(firstVersion).stream().toList();
        }
        // The reads are collected first, because a short-circuiting stream would interrupt the remaining ones.
        List<Optional<StoredEntry>> slots = LongStream.range(firstVersion, firstVersion + count)
                .boxed()
                .gather(Gatherers.mapConcurrent(count, this::readEntry))
                .toList();
        return slots.stream()
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .toList();
    }

    /** Returns whether the entry's slot holds it, through this call or an earlier one whose outcome was unknown. */
    @CanIgnoreReturnValue
    public boolean appendEntry(StoredEntry entry) {
        String key = getEntryKey(entry.getVersion());
        return store.putObjectIfAbsent(key, entry.content()).isPresent()
                || store.getObject(key)
                        .filter(object -> object.content().equals(entry.content()))
                        .isPresent();
    }

    public LogRoot readRoot() {
        return jsonObjects.readValue(databasePrefix + "root", LogRoot.class).orElse(LogRoot.INITIAL);
    }

    /** Applies the idempotent {@code update} atomically, and returns the result. */
    @CanIgnoreReturnValue
    public LogRoot updateRoot(UnaryOperator<LogRoot> update) {
        return jsonObjects.updateValue(databasePrefix + "root", LogRoot.class, LogRoot.INITIAL, update);
    }
}
