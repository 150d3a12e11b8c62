package io.wharf.maintenance.collection;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.wharf.table.checkpoint.TableImages;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.DatabaseState;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The keys of the data objects that one state of a database refers to. An update takes time in what has changed. */
final class ReferencedObjects {
    private final Multiset<String> keys = HashMultiset.create();
    /** The keys that an earlier state referred to and a later one did not. */
    private final Set<String> releasedKeys = new HashSet<>();

    /** The keys of each image of the last state, and of the objects that it refers to. */
    private Map<ObjectReference, List<String>> keysByImage = Map.of();

    /** Soft, because it would keep the state of each database that the node maintains and no longer follows. */
    private @Nullable SoftReference<DatabaseState> lastState;

    /** Adds to {@code candidates} the keys that were released up to {@code newState}, and removes those that it refers to. */
    void updateCandidates(Set<String> candidates, DatabaseState newState) {
        DatabaseState state = lastState == null ? null : lastState.get();
        List<ObjectReference> added = state == null ? newState.listObjects() : newState.listObjectsChangedFrom(state);
        Map<ObjectReference, List<String>> newKeysByImage = Maps.toMap(
                newState.getPositions().listImages(),
                image -> Objects.requireNonNullElseGet(
                        keysByImage.get(image),
                        () -> List.copyOf(Lists.transform(
                                TableImages.listObjects(newState.getUploadScope(), image), ObjectReference::getKey))));
        List<String> removedKeys = new ArrayList<>(
                state == null
                        ? keys
                        : Lists.transform(state.listObjectsChangedFrom(newState), ObjectReference::getKey));
        Map<ObjectReference, List<String>> knownKeysByImage = state == null ? Map.of() : keysByImage;
        MapDifference<ObjectReference, List<String>> images = Maps.difference(knownKeysByImage, newKeysByImage);
        images.entriesOnlyOnLeft().values().forEach(removedKeys::addAll);
        images.entriesOnlyOnRight().values().forEach(keys::addAll);
        keysByImage = newKeysByImage;
        lastState = new SoftReference<>(newState);
        added.forEach(object -> keys.add(object.getKey()));
        for (String key : removedKeys) {
            if (keys.remove(key, 1) == 1) {
                releasedKeys.add(key);
            }
        }
        candidates.addAll(releasedKeys);
        candidates.removeIf(keys::contains);
    }

    /** Returns whether the state of the last update refers to {@code key}. */
    boolean containsKey(String key) {
        return keys.contains(key);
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
