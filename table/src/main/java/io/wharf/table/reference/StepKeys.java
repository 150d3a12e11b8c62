package io.wharf.table.reference;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.TableReference;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowIdSpace;
import io.wharf.table.index.IndexLayout;
import io.wharf.table.index.KeyProbes;
import io.wharf.table.index.RecentKeys;
import io.wharf.table.index.StoredIndex;
import io.wharf.table.index.UniqueSearch;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * The keys on which a step of a transaction relied when it wrote one table, and which the net difference of the commit does not show. The set
 * only grows. The commit claims these keys, and a concurrent commit that contradicts one of them is a conflict.
 *
 * @param orphansByConstraint the {@link KeptOrphans} of the table, which the commit does not claim
 */
public record StepKeys(PMap<Subject, KeyHashes> hashesBySubject, PMap<ConstraintId, KeptOrphans> orphansByConstraint) {
    public static final StepKeys EMPTY = new StepKeys(HashTreePMap.empty(), HashTreePMap.empty());

    /** Identifies a foreign key of the table across renames and changes of its attributes. */
    public record ConstraintId(
            List<Integer> columnIds, long parentId, List<Integer> parentColumnIds, boolean matchesFull) {
        ConstraintId(ForeignKey key) {
            this(key.columnIds(), key.parentId(), key.parentColumnIds(), key.matchesFull());
        }
    }

    /** What a step has relied on. */
    public enum Kind {
        /** It saw all children of a referenced key that it removed, and which the parent may have again. */
        REMOVED_KEY,
        /** The parent had the key of a child row that is no longer staged. */
        REFERENCED_KEY,
        /** No other row had the unique key of a row that is no longer staged. */
        UNIQUE_KEY
    }

    /** {@code id} is that of a parent table with the key {@code columnIds}, or that of a unique index's layout. */
    public record Subject(Kind kind, long id, List<Integer> columnIds) {
        Subject(Kind kind, TableReference reference) {
            this(kind, reference.parent().id(), reference.key().parentColumnIds());
        }

        Subject(IndexLayout layout) {
            this(Kind.UNIQUE_KEY, layout.getId(), List.of());
        }
    }

    private KeyHashes getUniqueKeys(IndexLayout layout) {
        return getHashes(new Subject(layout));
    }

    KeyHashes getHashes(Subject subject) {
        return hashesBySubject.getOrDefault(subject, KeyHashes.EMPTY);
    }

    private StepKeys addHashes(Subject subject, Collection<Long> hashes) {
        return hashes.isEmpty()
                ? this
                : new StepKeys(
                        hashesBySubject.plus(subject, getHashes(subject).addHashes(hashes)), orphansByConstraint);
    }

    public KeptOrphans getKeptOrphans(ForeignKey key) {
        return orphansByConstraint.getOrDefault(new ConstraintId(key), KeptOrphans.EMPTY);
    }

    public StepKeys withKeptOrphans(ForeignKey key, KeptOrphans orphans) {
        return new StepKeys(hashesBySubject, orphansByConstraint.plus(new ConstraintId(key), orphans));
    }

    /** The result has the {@link KeptOrphans} of {@code other}. */
    public StepKeys union(StepKeys other) {
        PMap<Subject, KeyHashes> result = hashesBySubject;
        for (Map.Entry<Subject, KeyHashes> entry : other.hashesBySubject.entrySet()) {
            result = result.plus(entry.getKey(), getHashes(entry.getKey()).union(entry.getValue()));
        }
        return new StepKeys(result, other.orphansByConstraint);
    }

    /** Adds {@code keys} of the parent of {@code reference}, for which an action has run. */
    public StepKeys addRemovedKeys(TableReference reference, RowBatch keys) {
        return addHashes(
                new Subject(Kind.REMOVED_KEY, reference),
                ConcurrentReferences.hashKeys(reference.parent().id(), keys));
    }

    /**
     * Adds the keys of the staged rows that one write has deleted.
     *
     * @param masked the table in {@code before} with the write's deletes
     * @param after the view with all changes of the write
     */
    public StepKeys addDeletedRows(DatabaseState before, TableState masked, DatabaseState after) {
        long tableId = masked.getDefinition().id();
        TableState original = before.getTableState(tableId);
        RowSelection deleted = new RowSelection(
                original,
                original.getTree().subtractTree(masked.getTree()).stream()
                        .filter(segment -> segment.getFirstRowId() >= RowIdSpace.STAGED.firstId)
                        .toList(),
                masked);
        if (deleted.segments().isEmpty()) {
            return this;
        }
        StepKeys result = this;
        TableState written = after.getTableState(tableId);
        for (StoredIndex index : written.getIndexes().listUniqueIndexes()) {
            UniqueSearch search = UniqueSearch.createForTable(after.getStorage(), written, index);
            result = result.addRows(
                    new Subject(index.layout()), deleted, index.layout().getInputColumns(), input -> {
                        KeyProbes probes = KeyProbes.encodeRows(index.layout(), input, row -> row);
                        BitSet present = search.findPresentKeys(probes);
                        return IntStream.range(0, probes.size())
                                .filter(probe -> !present.get(probe))
                                .mapToObj(probes::getHash)
                                .toList();
                    });
        }
        for (TableReference reference : after.getCatalog().listReferences(tableId)) {
            if (reference.key().isEnforced() && reference.child().id() == tableId) {
                ReferenceSnapshot snapshot = ReferenceSnapshot.createSnapshot(after, reference);
                result = result.addRows(
                        new Subject(Kind.REFERENCED_KEY, reference),
                        deleted,
                        reference.getChildColumns(),
                        keys -> ConcurrentReferences.hashKeys(reference.parent().id(), snapshot.convertKeys(keys)));
            }
        }
        return result;
    }

    /** Adds the referenced keys of the table that {@code base} has, {@code before} lacks, and one write has inserted again in {@code after}. */
    public StepKeys addReusedKeys(long tableId, DatabaseState base, DatabaseState before, DatabaseState after) {
        StepKeys result = this;
        Set<Subject> visitedSubjects = new HashSet<>(0);
        for (TableReference reference : after.getCatalog().listReferences(tableId)) {
            Subject subject = new Subject(Kind.REMOVED_KEY, reference);
            if (reference.parent().id() != tableId
                    || !actsOnRemoval(reference.key())
                    || !visitedSubjects.add(subject)) {
                continue;
            }
            ReferenceSnapshot current = ReferenceSnapshot.createSnapshot(after, reference);
            ReferenceSnapshot previous = ReferenceSnapshot.createSnapshot(before, reference);
            ReferenceSnapshot committed = current.findEarlierSnapshot(base);
            if (committed != null) {
                RowSelection added = new RowSelection(
                        current.parent(),
                        current
                                .parent()
                                .getTree()
                                .subtractTree(previous.parent().getTree())
                                .stream()
                                .filter(segment -> segment.getFirstRowId() >= RowIdSpace.STAGED.firstId)
                                .toList(),
                        previous.parent());
                result = result.addRows(
                        subject,
                        added,
                        reference.getParentColumns(),
                        keys -> ConcurrentReferences.hashKeys(
                                tableId, committed.selectPresentKeys(previous.selectAbsentKeys(keys))));
            }
        }
        return result;
    }

    /** Returns whether the delete of a parent row concerns its children even if a later statement inserts its key. */
    private static boolean actsOnRemoval(ForeignKey key) {
        return key.isEnforced()
                && (key.onDelete() != ForeignKey.Action.NO_ACTION
                        || key.deferral() != ForeignKey.Deferral.INITIALLY_DEFERRED);
    }

    private StepKeys addRows(
            Subject subject,
            RowSelection rows,
            List<ColumnDefinition> columns,
            Function<RowBatch, Collection<Long>> hasher) {
        AtomicReference<StepKeys> result = new AtomicReference<>(this);
        rows.forEachBatch(
                columns,
                batch -> result.set(Objects.requireNonNull(result.get()).addHashes(subject, hasher.apply(batch))));
        return Objects.requireNonNull(result.get());
    }

    /** Returns whether {@code newer} may have gained a row with one of the unique keys since {@code older}. {@code view} has the indexes. */
    public boolean mayHaveLostUniqueKey(TableState view, TableState older, TableState newer) {
        for (StoredIndex index : view.getIndexes().listUniqueIndexes()) {
            KeyHashes hashes = getUniqueKeys(index.layout());
            if (!hashes.isEmpty()
                    && RowSelection.selectDifference(newer, older)
                                    .sumOverBatches(index.layout().getInputColumns(), input -> {
                                        KeyProbes probes = KeyProbes.encodeRows(index.layout(), input, row -> row);
                                        return (int) IntStream.range(0, probes.size())
                                                .mapToLong(probes::getHash)
                                                .filter(hashes::mayContain)
                                                .count();
                                    })
                            > 0) {
                return true;
            }
        }
        return false;
    }

    /** Lets the owner compare the unique keys of {@code view}'s indexes with those of concurrent commits. */
    public void encodeUniqueKeys(TableState view, TableWrite.Builder write) {
        if (hashesBySubject.isEmpty()) {
            return;
        }
        List<Integer> encoded = new ArrayList<>(write.getUniqueKeyHashesList());
        for (StoredIndex index : view.getIndexes().listUniqueIndexes()) {
            KeyHashes hashes = getUniqueKeys(index.layout());
            hashes.listed().forEach(hash -> encoded.add(RecentKeys.encodeHash(index.layout(), hash)));
            if (!hashes.isListed()) {
                write.setHasUnlistedAbsentKeys(true);
            }
        }
        encoded.sort(null);
        write.clearUniqueKeyHashes().addAllUniqueKeyHashes(encoded);
    }
}
