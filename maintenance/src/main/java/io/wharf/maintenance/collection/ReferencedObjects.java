package io.wharf.maintenance.collection;

import com.google.common.collect.Lists;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.wharf.commit.log.HistoryReader;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.DatabaseState;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.lang.ref.SoftReference;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The keys of the data objects that one state of a database refers to. An update takes time in what has changed. */
final class ReferencedObjects {
    /** By the fingerprint of a key, which takes a tenth of its heap. A collision only keeps an object while the other is referenced. */
    private final Long2IntOpenHashMap referenceCounts = new Long2IntOpenHashMap();

    private boolean hasUnknownReleases;

    /** The keys that an earlier state referred to and a later one did not. */
    private final Set<String> releasedKeys = new HashSet<>();

    /** The keys of each image of the last state, and of the objects that it refers to. */
    private Map<ObjectReference, List<String>> keysByImage = Map.of();

    /** Soft, because it would keep the state of each database that the node maintains and no longer follows. */
    private @Nullable SoftReference<DatabaseState> lastState;

    /** Adds to {@code candidates} the keys that were released up to {@code newState}, and removes those that it refers to. */
    void updateCandidates(Set<String> candidates, DatabaseState newState) {
        DatabaseState state = lastState == null ? null : lastState.get();
        Map<ObjectReference, List<String>> newKeysByImage = Maps.toMap(
                newState.getPositions().listImages(),
                image -> Objects.requireNonNullElseGet(
                        keysByImage.get(image),
                        () -> List.copyOf(Lists.transform(
                                HistoryReader.listImageObjects(newState.getUploadScope(), image),
                                ObjectReference::getKey))));
        // After a failure in between, the next update counts all references again.
        lastState = null;
        if (state == null) {
            referenceCounts.replaceAll((_, _) -> 0);
            newState.visitObjects(object -> addReference(object.getKey()));
            newKeysByImage.values().forEach(keys -> keys.forEach(this::addReference));
            hasUnknownReleases |= referenceCounts.values().removeIf((int count) -> count == 0);
        } else {
            MapDifference<ObjectReference, List<String>> images = Maps.difference(keysByImage, newKeysByImage);
            newState.visitObjectsChangedFrom(state, object -> addReference(object.getKey()));
            images.entriesOnlyOnRight().values().forEach(keys -> keys.forEach(this::addReference));
            state.visitObjectsChangedFrom(newState, object -> removeReference(object.getKey()));
            images.entriesOnlyOnLeft().values().forEach(keys -> keys.forEach(this::removeReference));
        }
        keysByImage = newKeysByImage;
        lastState = new SoftReference<>(newState);
        candidates.addAll(releasedKeys);
        candidates.removeIf(this::containsKey);
    }

    private void addReference(String key) {
        referenceCounts.addTo(hashKey(key), 1);
    }

    private void removeReference(String key) {
        long hash = hashKey(key);
        if (referenceCounts.addTo(hash, -1) <= 1) {
            referenceCounts.remove(hash);
            releasedKeys.add(key);
        }
    }

    private static long hashKey(String key) {
        return Hashing.farmHashFingerprint64()
                .hashString(key, StandardCharsets.UTF_8)
                .asLong();
    }

    /** Returns whether keys were released while the last state was lost, which only a full listing finds. */
    boolean hasUnknownReleases() {
        return hasUnknownReleases;
    }

    void clearUnknownReleases() {
        hasUnknownReleases = false;
    }

    /** Returns whether the state of the last update refers to {@code key}. */
    boolean containsKey(String key) {
        return referenceCounts.containsKey(hashKey(key));
    }

    /** Makes {@code unmarkedKeys} candidates of the next update. */
    void addReleasedKeys(List<String> unmarkedKeys) {
        releasedKeys.addAll(unmarkedKeys);
    }

    /** Forgets the released keys, once a round has dealt with them. */
    void clearReleasedKeys() {
        releasedKeys.clear();
    }
}
