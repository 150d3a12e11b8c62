package io.wharf.table.reference;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ForeignKey;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableReference;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowIdSpace;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.ChangeValidator;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableDifference;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.write.TableErrors;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a transaction, which satisfies its foreign keys on its base, from creating an orphan together with another. Its commit claims the
 * keys that it refers to and those that it removes. The owner makes it rebase after an opposite claim, and the rebase compares the rows.
 *
 * @param view the base with the transaction's changes to {@code changedTableIds}
 * @param stepKeys returns, for a table's id, the keys that the difference between {@code base} and {@code view} does not show
 */
public record ConcurrentReferences(
        DatabaseState base, DatabaseState view, Set<Long> changedTableIds, LongFunction<StepKeys> stepKeys) {
    /** A larger change claims all keys of the parent. */
    private static final int MAX_LISTED_ROW_COUNT = 8192;

    private static final long REFERENCE_BIT = 0;
    private static final long REMOVAL_BIT = 1;

    /** Returns the enforced foreign keys from or to {@code tableIds}. */
    public static Collection<TableReference> listEnforcedReferences(SchemaCatalog catalog, Collection<Long> tableIds) {
        List<TableReference> references = new ArrayList<>(0);
        for (long tableId : tableIds) {
            for (TableReference reference : catalog.listReferences(tableId)) {
                if (reference.key().isEnforced()
                        && (reference.child().id() == tableId
                                || !tableIds.contains(reference.child().id()))) {
                    references.add(reference);
                }
            }
        }
        return references;
    }

    /** {@code isBulk} accepts the ids of the tables whose changed rows are not all in memory. */
    public void encodeClaims(LongPredicate isBulk, TransactionChanges.Builder changes) {
        Collection<TableReference> references = listEnforcedReferences(view.getCatalog(), changedTableIds);
        if (references.isEmpty()) {
            return;
        }
        LongSet hashes = new LongOpenHashSet();
        for (TableReference reference : references) {
            ReferenceSnapshot current = ReferenceSnapshot.createSnapshot(view, reference);
            ReferenceSnapshot earlier = current.findEarlierSnapshot(base);
            long childId = reference.child().id();
            long parentId = reference.parent().id();
            changes.getKeyClaimsBuilder().addTableIds(childId).addTableIds(parentId);
            if (earlier == null || earlier.findState() == ForeignKey.State.NOT_ENFORCED) {
                // Other writers do not know the constraint yet, so each of their commits needs a rebase.
                Stream.of(childId, parentId)
                        .flatMap(id -> Stream.ofNullable(base.findTableState(id)))
                        .forEach(table -> changes.addReadsBuilder()
                                .setTableId(table.getDefinition().id())
                                .setChangeCount(table.getChangeCount()));
            }
            if (earlier == null || isBulk.test(childId) || isLargeChange(earlier.child(), current.child())) {
                claimAllKeys(parentId, REFERENCE_BIT, hashes);
            } else {
                RowSelection.selectDifference(current.child(), earlier.child())
                        .forEachBatch(
                                reference.getChildColumns(),
                                keys -> claimKeys(parentId, current.convertKeys(keys), REFERENCE_BIT, hashes));
            }
            if (earlier == null || isBulk.test(parentId) || isLargeChange(earlier.parent(), current.parent())) {
                claimAllKeys(parentId, REMOVAL_BIT, hashes);
            } else {
                current.forEachRemovedKeyBatch(earlier, keys -> claimKeys(parentId, keys, REMOVAL_BIT, hashes));
            }
            claimStepKeys(parentId, getReferencedStepKeys(reference), REFERENCE_BIT, hashes);
            claimStepKeys(parentId, getRemovedStepKeys(reference), REMOVAL_BIT, hashes);
        }
        changes.getKeyClaimsBuilder().setBaseVersion(base.getVersion()).addAllHashes(hashes);
    }

    private static boolean isLargeChange(TableState earlier, TableState current) {
        return TableDifference.estimateRowCount(earlier, current) > MAX_LISTED_ROW_COUNT;
    }

    /** Each claim includes a marker of its kind. The claim of all keys also has the opposite of the other kind's marker. */
    private static void claimAllKeys(long parentId, long kindBit, LongSet hashes) {
        hashes.add(hashMarker(parentId, kindBit));
        hashes.add(hashMarker(parentId, kindBit ^ 1) ^ 1);
    }

    private static long hashMarker(long parentId, long kindBit) {
        return HashCommon.murmurHash3(parentId + kindBit) << 1 | kindBit;
    }

    private KeyHashes getReferencedStepKeys(TableReference reference) {
        return stepKeys.apply(reference.child().id())
                .getHashes(new StepKeys.Subject(StepKeys.Kind.REFERENCED_KEY, reference));
    }

    private KeyHashes getRemovedStepKeys(TableReference reference) {
        return stepKeys.apply(reference.parent().id())
                .getHashes(new StepKeys.Subject(StepKeys.Kind.REMOVED_KEY, reference));
    }

    private static void claimStepKeys(long parentId, KeyHashes keys, long kindBit, LongSet hashes) {
        if (!keys.isListed()) {
            claimAllKeys(parentId, kindBit, hashes);
        } else if (!keys.isEmpty()) {
            claimHashes(parentId, keys.listed(), kindBit, hashes);
        }
    }

    private static void claimKeys(long parentId, RowBatch keys, long kindBit, LongSet hashes) {
        claimHashes(parentId, hashKeys(parentId, keys), kindBit, hashes);
    }

    private static void claimHashes(long parentId, Collection<Long> keyHashes, long kindBit, LongSet hashes) {
        hashes.add(hashMarker(parentId, kindBit));
        for (long hash : keyHashes) {
            hashes.add(hash << 1 | kindBit);
        }
    }

    /** {@code keys} has the types of the parent's columns. */
    static LongList hashKeys(long parentId, RowBatch keys) {
        LongList hashes = new LongArrayList(keys.rowCount());
        for (int row = 0; row < keys.rowCount(); row++) {
            long hash = HashCommon.murmurHash3(parentId);
            for (ColumnVector column : keys.columns()) {
                hash = HashCommon.murmurHash3(hash + hashValue(column.getValue(row)));
            }
            hashes.add(hash);
        }
        return hashes;
    }

    /** Equal values have one hash, in every release. The values of the types that are rare in keys all share one. */
    private static long hashValue(@Nullable Object value) {
        return switch (value) {
            case Long number -> number;
            case String text -> text.hashCode();
            case UUID uuid -> uuid.getMostSignificantBits() ^ uuid.getLeastSignificantBits();
            case BigDecimal number -> number.longValue();
            case byte[] bytes -> Arrays.hashCode(bytes);
            case null, default -> 0;
        };
    }

    /** Throws 40001, caused by 23503, if {@code newView}, the transaction's changes on {@code newer}, has an orphan that {@code view} lacks. */
    public void checkRebase(DatabaseState newer, DatabaseState newView) {
        for (TableReference reference : listEnforcedReferences(newView.getCatalog(), changedTableIds)) {
            try {
                checkReference(ReferenceSnapshot.createSnapshot(newView, reference), newer);
            } catch (WharfException error) {
                if (error.getSqlState() != SqlState.FOREIGN_KEY_VIOLATION) {
                    throw error;
                }
                throw createKeyConflict(reference, error);
            }
            if (contradictsStepKeys(ReferenceSnapshot.createSnapshot(newView, reference), newer)) {
                throw createKeyConflict(reference, null);
            }
        }
    }

    private static WharfException createKeyConflict(TableReference reference, @Nullable WharfException cause) {
        return TableErrors.createSerializationFailure(
                "a concurrent change of a key of constraint \"%s\""
                        .formatted(reference.key().name()),
                cause);
    }

    /** Returns whether {@code newer} has a new child of a key that a step has removed, or lacks a key that a step has referred to. */
    private boolean contradictsStepKeys(ReferenceSnapshot rebased, DatabaseState newer) {
        TableReference reference = rebased.reference();
        KeyHashes removed = getRemovedStepKeys(reference);
        KeyHashes referenced = getReferencedStepKeys(reference);
        if (removed.isEmpty() && referenced.isEmpty()) {
            return false;
        }
        ReferenceSnapshot older = rebased.findEarlierSnapshot(base);
        ReferenceSnapshot committed = rebased.findEarlierSnapshot(newer);
        if (older == null || committed == null) {
            // The transaction has created one of the tables or key columns, so no other has used the foreign key.
            return false;
        }
        AtomicBoolean found = new AtomicBoolean();
        BiConsumer<KeyHashes, RowBatch> searchKeys = (hashes, keys) -> found.compareAndSet(
                false, hashKeys(reference.parent().id(), keys).longStream().anyMatch(hashes::mayContain));
        if (!removed.isEmpty()) {
            RowSelection.selectDifference(committed.child(), older.child())
                    .forEachBatch(
                            reference.getChildColumns(), keys -> searchKeys.accept(removed, rebased.convertKeys(keys)));
        }
        if (!referenced.isEmpty()) {
            committed.forEachRemovedKeyBatch(older, keys -> searchKeys.accept(referenced, keys));
        }
        return found.get();
    }

    private void checkReference(ReferenceSnapshot rebased, DatabaseState newer) {
        ReferenceSnapshot previous = rebased.findEarlierSnapshot(view);
        if (previous == null) {
            throw TableErrors.createSerializationFailure(ChangeValidator.CONCURRENT_SCHEMA_CHANGE);
        }
        ReferenceSnapshot committed = rebased.findEarlierSnapshot(newer);
        TableState child = rebased.child();
        List<TableSegment> dependentSegments = child.listSegments(RowIdSpace.STAGED);
        if (committed == null
                || (committed.findState() == ForeignKey.State.NOT_ENFORCED
                        && rebased.findState() == ForeignKey.State.VALID)) {
            rebased.checkAddedRows(previous);
            dependentSegments = child.getTree().listSegments();
        } else if (changedTableIds.contains(rebased.reference().parent().id())) {
            rebased.checkKeptParents(RowSelection.selectDifference(child, previous.child()), committed);
        }
        if (dependentSegments.stream().mapToLong(TableSegment::getLiveRowCount).sum() > MAX_LISTED_ROW_COUNT) {
            dependentSegments = selectAffectedSegments(dependentSegments, rebased, previous);
        }
        rebased.checkKeptParents(RowSelection.selectSegments(child, dependentSegments), previous);
    }

    /** Returns those of the child's {@code segments} that may refer to a key which the parent has lost since {@code earlier}. */
    private static List<TableSegment> selectAffectedSegments(
            List<TableSegment> segments, ReferenceSnapshot current, ReferenceSnapshot earlier) {
        LongList removedHashes = new LongArrayList();
        current.forEachRemovedKeyBatch(earlier, keys -> {
            if (removedHashes.size() <= MAX_LISTED_ROW_COUNT) {
                removedHashes.addAll(hashKeys(current.reference().parent().id(), keys));
            }
        });
        return segments.stream()
                .filter(segment -> removedHashes.size() > MAX_LISTED_ROW_COUNT
                        || (!removedHashes.isEmpty() && ChildKeyFilters.mayReferTo(current, segment, removedHashes)))
                .toList();
    }
}
