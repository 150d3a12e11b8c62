package io.wharf.table.reference;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowIdSpace;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.HashTreePSet;
import org.pcollections.PMap;
import org.pcollections.PSet;

/**
 * The uncommitted rows that may violate one deferrable NOT VALID foreign key, because they are versions of old orphans with unchanged keys.
 * The net difference of a transaction cannot tell them from new orphans, so each step updates this record. Keys are in text format.
 */
public final class KeptOrphans {
    static final KeptOrphans EMPTY = new KeptOrphans(HashTreePMap.empty());

    /**
     * The kept orphans with one key. Uncommitted rows have no stable ids, so {@code rowHashes} identify them by their primary keys, or without
     * one by all their values. It may also have the hashes of new orphans that the same step has updated.
     */
    private record Group(int rowCount, PSet<Long> rowHashes) {
        static final Group EMPTY = new Group(0, HashTreePSet.empty());
    }

    private final PMap<List<@Nullable String>, Group> groupsByKey;

    private KeptOrphans(PMap<List<@Nullable String>, Group> groupsByKey) {
        this.groupsByKey = groupsByKey;
    }

    /** Returns whether the child of {@code reference} may have old orphans, and its check may be deferred. */
    public static boolean appliesTo(TableReference reference) {
        return reference.key().isEnforced()
                && reference.key().state() != ForeignKey.State.VALID
                && reference.key().deferral() != ForeignKey.Deferral.NOT_DEFERRABLE;
    }

    /** Returns whether {@code other} exempts the same rows. */
    public boolean hasSameRows(KeptOrphans other) {
        return groupsByKey.equals(other.groupsByKey);
    }

    private boolean isEmpty() {
        return groupsByKey.isEmpty();
    }

    /** Throws 23503 if an uncommitted row of the child in {@code current} has no parent, and is no kept orphan. */
    public void checkUncommittedRows(ReferenceSnapshot current) {
        Multiset<List<@Nullable String>> orphanKeys = HashMultiset.create();
        current.forEachOrphan(selectUncommittedRows(current), key -> {
            if (orphanKeys.add(key, 1) >= groupsByKey.getOrDefault(key, Group.EMPTY).rowCount) {
                throw ReferenceErrors.createMissingParentError(current.reference(), key);
            }
        });
    }

    /** Returns the record after the step from {@code earlier} to {@code current}, which has given {@code assignedKeys} to new or updated rows. */
    public KeptOrphans applyStep(
            @Nullable ReferenceSnapshot earlier, ReferenceSnapshot current, List<RowBatch> assignedKeys) {
        if (earlier == null
                || earlier.child().getDefinition().foreignKeys().stream()
                        .noneMatch(
                                key -> key.hasSameCondition(current.reference().key())
                                        && key.isEnforced()
                                        && key.deferral() != ForeignKey.Deferral.NOT_DEFERRABLE)) {
            return collectUncommittedOrphans(current);
        }
        RowSelection removed = RowSelection.selectDifference(earlier.child(), current.child());
        RowSelection added = RowSelection.selectDifference(current.child(), earlier.child());
        if (removed.sumOverBatches(List.of(), RowBatch::rowCount) == 0 || (isEmpty() && !current.hasOrphans(added))) {
            return this;
        }
        Multiset<List<@Nullable String>> committedKeys = earlier.collectOrphans(filterRows(removed, false));
        Set<List<@Nullable String>> keys = new HashSet<>(committedKeys.elementSet());
        RowSelection removedUncommitted = filterRows(removed, true);
        if (!isEmpty()) {
            removedUncommitted.forEachBatch(
                    current.reference().getChildColumns(),
                    batch -> listKeys(batch).stream()
                            .filter(groupsByKey::containsKey)
                            .forEach(keys::add));
        }
        if (keys.isEmpty()) {
            return this;
        }
        Multiset<List<@Nullable String>> assigned = HashMultiset.create();
        assignedKeys.forEach(
                batch -> listKeys(batch).stream().filter(keys::contains).forEach(assigned::add));
        ListMultimap<List<@Nullable String>, Long> removedHashes =
                hashRows(removedUncommitted, current.reference(), keys);
        ListMultimap<List<@Nullable String>, Long> addedHashes = hashRows(added, current.reference(), keys);
        PMap<List<@Nullable String>, Group> groups = groupsByKey;
        for (List<@Nullable String> key : keys) {
            Group group = updateGroup(
                    groupsByKey.getOrDefault(key, Group.EMPTY),
                    committedKeys.count(key),
                    removedHashes.get(key),
                    addedHashes.get(key),
                    assigned.count(key));
            groups = group.rowCount == 0 ? groups.minus(key) : groups.plus(key, group);
        }
        return new KeptOrphans(groups);
    }

    /** The step has removed {@code committedCount} committed orphans of the key. If it is unknown which rows have lost the key, the old orphans have. */
    private static Group updateGroup(
            Group group, int committedCount, List<Long> removedHashes, List<Long> addedHashes, int assignedCount) {
        Multiset<Long> removed = HashMultiset.create(removedHashes);
        Multiset<Long> added = HashMultiset.create();
        // A row that was only moved, or that has kept its primary key, is in both lists.
        for (long hash : addedHashes) {
            if ((assignedCount > 0 && group.rowHashes.contains(hash)) || !removed.remove(hash)) {
                added.add(hash);
            }
        }
        int replacedCount = committedCount
                + (int) removed.stream().filter(group.rowHashes::contains).count();
        int lostCount = committedCount + removed.size() - (added.size() - assignedCount);
        return new Group(
                Math.max(0, group.rowCount + committedCount - Math.clamp(lostCount, 0, replacedCount)),
                replacedCount == 0 ? group.rowHashes : group.rowHashes.plusAll(added.elementSet()));
    }

    /** The rows that precede a constraint are exempt from it. */
    private static KeptOrphans collectUncommittedOrphans(ReferenceSnapshot current) {
        RowSelection rows = selectUncommittedRows(current);
        Set<List<@Nullable String>> keys = current.collectOrphans(rows).elementSet();
        if (keys.isEmpty()) {
            return EMPTY;
        }
        ListMultimap<List<@Nullable String>, Long> hashes = hashRows(rows, current.reference(), keys);
        PMap<List<@Nullable String>, Group> groups = HashTreePMap.empty();
        for (List<@Nullable String> key : keys) {
            groups = groups.plus(key, new Group(hashes.get(key).size(), HashTreePSet.from(hashes.get(key))));
        }
        return new KeptOrphans(groups);
    }

    private static RowSelection selectUncommittedRows(ReferenceSnapshot snapshot) {
        return RowSelection.selectSegments(snapshot.child(), snapshot.child().listSegments(RowIdSpace.STAGED));
    }

    private static RowSelection filterRows(RowSelection rows, boolean isUncommitted) {
        return new RowSelection(
                rows.table(),
                rows.segments().stream()
                        .filter(segment -> (segment.getFirstRowId() >= RowIdSpace.STAGED.firstId) == isUncommitted)
                        .toList(),
                rows.other());
    }

    private static List<List<@Nullable String>> listKeys(RowBatch batch) {
        List<List<@Nullable String>> keys = new ArrayList<>();
        for (int row = 0; row < batch.rowCount(); row++) {
            keys.add(ReferenceErrors.formatValues(batch, row));
        }
        return keys;
    }

    /** Returns the {@link Group#rowHashes} of those of {@code rows} that have one of {@code keys}. */
    private static ListMultimap<List<@Nullable String>, Long> hashRows(
            RowSelection rows, TableReference reference, Set<List<@Nullable String>> keys) {
        TableDefinition table = rows.table().getDefinition();
        List<ColumnDefinition> keyColumns = reference.getChildColumns();
        List<ColumnDefinition> columns = Stream.concat(
                        keyColumns.stream(),
                        (table.primaryKey().isEmpty()
                                        ? table.columns().stream()
                                        : table.primaryKey().stream().map(table.columns()::get))
                                .filter(column -> !reference.key().columnIds().contains(column.id())))
                .toList();
        ListMultimap<List<@Nullable String>, Long> hashes =
                MultimapBuilder.hashKeys().arrayListValues(1).build();
        rows.forEachBatch(columns, batch -> {
            RowBatch keyValues = new RowBatch(batch.columns().subList(0, keyColumns.size()), batch.rowCount());
            for (int row = 0; row < batch.rowCount(); row++) {
                List<@Nullable String> key = ReferenceErrors.formatValues(keyValues, row);
                if (keys.contains(key)) {
                    hashes.put(
                            key,
                            Hashing.farmHashFingerprint64()
                                    .hashString(
                                            ReferenceErrors.formatValues(batch, row)
                                                    .toString(),
                                            StandardCharsets.UTF_8)
                                    .asLong());
                }
            }
        });
        return hashes;
    }
}
