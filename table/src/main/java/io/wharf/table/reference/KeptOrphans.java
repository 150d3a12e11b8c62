package io.wharf.table.reference;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePBag;
import org.pcollections.HashTreePMap;
import org.pcollections.PBag;
import org.pcollections.PMap;

/**
 * The uncommitted rows that may violate one deferrable NOT VALID foreign key, because they are versions of old orphans with unchanged keys.
 * The net difference of a transaction cannot tell them from new orphans, so each step updates this record. Keys are in text format.
 */
public final class KeptOrphans {
    static final KeptOrphans EMPTY = new KeptOrphans(HashTreePMap.empty(), List.of());

    /**
     * The kept orphans with one key. Uncommitted rows have no stable ids, so {@code rowHashes} identify them by their primary keys, or without
     * one by all their values. A step without {@link RowUpdate}s may also add the hashes of new orphans.
     */
    private record Group(int rowCount, PBag<Long> rowHashes) {
        static final Group EMPTY = new Group(0, HashTreePBag.empty());
    }

    /** An update of an orphan that keeps its {@code key}. The hashes are those of {@link Group#rowHashes}. */
    public record RowUpdate(List<@Nullable String> key, long oldHash, long newHash) {
        /** {@code oldRows} and {@code newRows} have the {@link #listIdentifyingColumns} of {@code reference}. */
        public static List<RowUpdate> pairRows(TableReference reference, RowBatch oldRows, RowBatch newRows) {
            RowBatch keys = selectKeys(oldRows, reference);
            return IntStream.range(0, oldRows.rowCount())
                    .mapToObj(row -> new RowUpdate(
                            ReferenceErrors.formatValues(keys, row), hashRow(oldRows, row), hashRow(newRows, row)))
                    .toList();
        }
    }

    private final PMap<List<@Nullable String>, Group> groupsByKey;

    /** The {@link #listIdentifyingColumns} when the hashes were computed. */
    private final List<ColumnDefinition> hashedColumns;

    private KeptOrphans(PMap<List<@Nullable String>, Group> groupsByKey, List<ColumnDefinition> hashedColumns) {
        this.hashedColumns = hashedColumns;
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

    /** Returns the record after the step from {@code earlier} to {@code current}, which has given {@code assignedKeys} to new or updated rows, and has made {@code updates}. */
    public KeptOrphans applyStep(
            @Nullable ReferenceSnapshot earlier,
            ReferenceSnapshot current,
            List<RowBatch> assignedKeys,
            List<RowUpdate> updates) {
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
        ListMultimap<List<@Nullable String>, Long> committedHashes =
                hashRows(filterRows(removed, false), current.reference(), committedKeys.elementSet());
        ListMultimap<List<@Nullable String>, RowUpdate> updatesByKey = Multimaps.index(updates, RowUpdate::key);
        PMap<List<@Nullable String>, Group> groups = refreshHashes(earlier);
        for (List<@Nullable String> key : keys) {
            Multiset<Long> committedRows = HashMultiset.create(committedHashes.get(key));
            Multiset<Long> removedRows = HashMultiset.create(removedHashes.get(key));
            Multiset<Long> addedRows = HashMultiset.create(addedHashes.get(key));
            Group group = applyUpdates(
                    groups.getOrDefault(key, Group.EMPTY),
                    updatesByKey.get(key),
                    committedRows,
                    removedRows,
                    addedRows,
                    assigned.count(key));
            groups = group.rowCount == 0 ? groups.minus(key) : groups.plus(key, group);
        }
        return new KeptOrphans(groups, listIdentifyingColumns(current.child().getDefinition(), current.reference()));
    }

    /** Returns the groups for the rows of {@code snapshot}. If DDL has changed the hashed columns, any uncommitted row may be a kept orphan. */
    private PMap<List<@Nullable String>, Group> refreshHashes(ReferenceSnapshot snapshot) {
        if (isEmpty()
                || hashedColumns.equals(
                        listIdentifyingColumns(snapshot.child().getDefinition(), snapshot.reference()))) {
            return groupsByKey;
        }
        ListMultimap<List<@Nullable String>, Long> hashes =
                hashRows(selectUncommittedRows(snapshot), snapshot.reference(), groupsByKey.keySet());
        PMap<List<@Nullable String>, Group> groups = groupsByKey;
        for (List<@Nullable String> key : groupsByKey.keySet()) {
            groups = groups.plus(
                    key, new Group(groups.getOrDefault(key, Group.EMPTY).rowCount, HashTreePBag.from(hashes.get(key))));
        }
        return groups;
    }

    /** Gives each new version the exemption of its old one, and passes the step's other differences to {@link #updateGroup}. It modifies the multisets. */
    private static Group applyUpdates(
            Group group,
            List<RowUpdate> updates,
            Multiset<Long> committed,
            Multiset<Long> removed,
            Multiset<Long> added,
            int assignedCount) {
        int rowCount = group.rowCount;
        PBag<Long> hashes = group.rowHashes;
        List<Long> newHashes = new ArrayList<>();
        for (RowUpdate update : updates) {
            // The differences lack the intermediate versions of a row that a batch updates several times.
            if (!added.contains(update.newHash)) {
                continue;
            }
            if (committed.remove(update.oldHash)) {
                rowCount++;
                newHashes.add(update.newHash);
            } else if (!removed.remove(update.oldHash)) {
                continue;
            } else if (hashes.contains(update.oldHash)) {
                hashes = hashes.minus(update.oldHash);
                newHashes.add(update.newHash);
            }
            added.remove(update.newHash);
        }
        // A new version may have the hash of a row that the step has deleted, so its hash is added last.
        Group updated = updateGroup(new Group(rowCount, hashes), committed.size(), removed, added, assignedCount);
        return new Group(updated.rowCount, updated.rowHashes.plusAll(newHashes));
    }

    /** The step has removed {@code committedCount} committed orphans of the key. If it is unknown which rows have lost the key, the old orphans have. */
    private static Group updateGroup(
            Group group, int committedCount, Multiset<Long> removed, Multiset<Long> addedHashes, int assignedCount) {
        Multiset<Long> added = HashMultiset.create();
        // A row that was only moved, or that has kept its primary key, is in both lists.
        for (long hash : addedHashes) {
            if ((assignedCount > 0 && group.rowHashes.contains(hash)) || !removed.remove(hash)) {
                added.add(hash);
            }
        }
        PBag<Long> remainingHashes = group.rowHashes;
        for (Long hash : removed) {
            remainingHashes = remainingHashes.minus(hash);
        }
        int replacedCount = committedCount + group.rowHashes.size() - remainingHashes.size();
        int lostCount = committedCount + removed.size() - (added.size() - assignedCount);
        return new Group(
                Math.max(0, group.rowCount + committedCount - Math.clamp(lostCount, 0, replacedCount)),
                replacedCount == 0 ? remainingHashes : remainingHashes.plusAll(added));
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
            groups = groups.plus(key, new Group(hashes.get(key).size(), HashTreePBag.from(hashes.get(key))));
        }
        return new KeptOrphans(groups, listIdentifyingColumns(current.child().getDefinition(), current.reference()));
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

    /** Returns the columns of the child's key, followed by the others whose values identify a row. */
    public static List<ColumnDefinition> listIdentifyingColumns(TableDefinition table, TableReference reference) {
        return Stream.concat(
                        reference.getChildColumns().stream(),
                        (table.primaryKey().isEmpty()
                                        ? table.columns().stream()
                                        : table.primaryKey().stream().map(table.columns()::get))
                                .filter(column -> !reference.key().columnIds().contains(column.id())))
                .toList();
    }

    /** Returns the {@link Group#rowHashes} of those of {@code rows} that have one of {@code keys}. */
    private static ListMultimap<List<@Nullable String>, Long> hashRows(
            RowSelection rows, TableReference reference, Set<List<@Nullable String>> keys) {
        ListMultimap<List<@Nullable String>, Long> hashes =
                MultimapBuilder.hashKeys().arrayListValues(1).build();
        rows.forEachBatch(listIdentifyingColumns(rows.table().getDefinition(), reference), batch -> {
            RowBatch keyValues = selectKeys(batch, reference);
            for (int row = 0; row < batch.rowCount(); row++) {
                List<@Nullable String> key = ReferenceErrors.formatValues(keyValues, row);
                if (keys.contains(key)) {
                    hashes.put(key, hashRow(batch, row));
                }
            }
        });
        return hashes;
    }

    private static RowBatch selectKeys(RowBatch rows, TableReference reference) {
        return new RowBatch(
                rows.columns().subList(0, reference.key().columnIds().size()), rows.rowCount());
    }

    private static long hashRow(RowBatch rows, int rowIndex) {
        return Hashing.farmHashFingerprint64()
                .hashString(ReferenceErrors.formatValues(rows, rowIndex).toString(), StandardCharsets.UTF_8)
                .asLong();
    }
}
