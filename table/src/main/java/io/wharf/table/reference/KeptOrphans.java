package io.wharf.table.reference;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowIdSpace;
import io.wharf.table.RowReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePBag;
import org.pcollections.HashTreePSet;
import org.pcollections.PBag;
import org.pcollections.PSet;

/**
 * The uncommitted rows that may violate one deferrable NOT VALID foreign key, because they are versions of old orphans with unchanged keys.
 * The net difference of a transaction cannot tell them from new orphans, so each step updates this record. Keys are in text format.
 *
 * <p>Uncommitted rows have no stable ids, so the record has the hashes of their {@link #listIdentifyingColumns}. A row is exempt only if the record
 * has its hash, and a hash enters the record only in place of that of an old orphan. A change that the record misses thus ends an exemption.
 */
public final class KeptOrphans {
    static final KeptOrphans EMPTY = new KeptOrphans(HashTreePSet.empty(), HashTreePBag.empty());

    /** The orphans that one write has replaced or deleted, all at once. The hashes are those of {@link #hashRow}. */
    public static final class WriteChanges {
        private final LongList oldHashes = new LongArrayList();
        private final LongList newHashes = new LongArrayList();
        private final LongList removedHashes = new LongArrayList();

        /** Records an update that keeps the key. */
        public void addUpdate(long oldHash, long newHash) {
            oldHashes.add(oldHash);
            newHashes.add(newHash);
        }

        /** Records a deletion, or an update that changes the key. */
        public void addRemoval(long oldHash) {
            removedHashes.add(oldHash);
        }

        /** Gives each new version the exemption of its old one. A new version may have the hash of another row's old one. */
        private void transferExemptions(Multiset<Long> exemptHashes) {
            LongList transferred = new LongArrayList();
            for (int index = 0; index < oldHashes.size(); index++) {
                if (exemptHashes.remove(oldHashes.getLong(index))) {
                    transferred.add(newHashes.getLong(index));
                }
            }
            removedHashes.forEach((long hash) -> exemptHashes.remove(hash));
            exemptHashes.addAll(transferred);
        }
    }

    /** Includes the key of each exempt row, so that rows with other keys need no hashes. */
    private final PSet<List<@Nullable String>> keys;

    private final PBag<Long> rowHashes;

    private KeptOrphans(PSet<List<@Nullable String>> keys, PBag<Long> rowHashes) {
        this.keys = keys;
        this.rowHashes = rowHashes;
    }

    /** Returns whether the child of {@code reference} may have old orphans, and its check may be deferred. */
    public static boolean appliesTo(TableReference reference) {
        return reference.key().isEnforced()
                && reference.key().state() != ForeignKey.State.VALID
                && reference.key().deferral() != ForeignKey.Deferral.NOT_DEFERRABLE;
    }

    /** Returns whether {@code other} exempts the same rows. */
    public boolean hasSameRows(KeptOrphans other) {
        return rowHashes.equals(other.rowHashes);
    }

    /** Throws 23503 if an uncommitted row of the child in {@code current} has no parent, and is no kept orphan. */
    public void checkUncommittedRows(ReferenceSnapshot current) {
        RowSelection rows = selectUncommittedRows(current);
        Multiset<List<@Nullable String>> exemptKeys = HashMultiset.create();
        if (!rowHashes.isEmpty()) {
            Multiset<Long> unmatchedHashes = HashMultiset.create(rowHashes);
            hashRows(rows, current, keys).forEach((key, hash) -> {
                if (unmatchedHashes.remove(hash)) {
                    exemptKeys.add(key);
                }
            });
        }
        current.forEachOrphan(rows, key -> {
            if (!exemptKeys.remove(key)) {
                throw ReferenceErrors.createMissingParentError(current.reference(), key);
            }
        });
    }

    /**
     * Returns the record after the step from {@code earlier} to {@code current}.
     *
     * @param writes in the order of their execution. They may omit a row that was only moved, and the changes of a step that only deletes rows
     * @param rewritesTable whether the step is DDL that computes each row again
     */
    public KeptOrphans applyStep(
            @Nullable ReferenceSnapshot earlier,
            ReferenceSnapshot current,
            List<WriteChanges> writes,
            boolean rewritesTable) {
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
        boolean hasSameColumns = listColumns(earlier).equals(listColumns(current));
        if (removed.sumOverBatches(List.of(), RowBatch::rowCount) == 0) {
            return hasSameColumns || rowHashes.isEmpty() ? this : rehashRows(earlier, current);
        } else if (rowHashes.isEmpty() && !current.hasOrphans(added)) {
            return this;
        }
        RowSelection committed = filterRows(removed, false);
        Set<List<@Nullable String>> committedKeys =
                earlier.collectOrphans(committed).elementSet();
        PSet<List<@Nullable String>> newKeys = keys.plusAll(committedKeys);
        if (newKeys.isEmpty()) {
            return this;
        }
        ListMultimap<List<@Nullable String>, Long> committedHashes = hashRows(committed, earlier, committedKeys);
        if (rewritesTable || !hasSameColumns) {
            return applyRewrite(earlier, current, newKeys, committedHashes);
        }
        Multiset<Long> exemptHashes = HashMultiset.create(committedHashes.values());
        PBag<Long> untouchedHashes = rowHashes;
        for (Long hash : hashRows(filterRows(removed, true), current, keys).values()) {
            if (untouchedHashes.contains(hash)) {
                untouchedHashes = untouchedHashes.minus(hash);
                exemptHashes.add(hash);
            }
        }
        if (exemptHashes.isEmpty()) {
            return this;
        }
        writes.forEach(write -> write.transferExemptions(exemptHashes));
        Multiset<Long> addedHashes =
                HashMultiset.create(hashRows(added, current, newKeys).values());
        return new KeptOrphans(newKeys, untouchedHashes.plusAll(Multisets.intersection(exemptHashes, addedHashes)));
    }

    /** Returns the record after DDL that has changed the identifying columns, and has removed no row. */
    private KeptOrphans rehashRows(ReferenceSnapshot earlier, ReferenceSnapshot current) {
        RowSelection rows = selectUncommittedRows(earlier);
        ListMultimap<List<@Nullable String>, Long> oldHashes = hashRows(rows, earlier, keys);
        ListMultimap<List<@Nullable String>, Long> newHashes = hashRows(rows, current, keys);
        WriteChanges changes = new WriteChanges();
        for (List<@Nullable String> key : oldHashes.keySet()) {
            Streams.forEachPair(oldHashes.get(key).stream(), newHashes.get(key).stream(), changes::addUpdate);
        }
        Multiset<Long> exemptHashes = HashMultiset.create(rowHashes);
        changes.transferExemptions(exemptHashes);
        return new KeptOrphans(keys, HashTreePBag.from(exemptHashes));
    }

    /** The versions of a rewritten row cannot be paired, so the rows with a key stay exempt only if all of them were. */
    private KeptOrphans applyRewrite(
            ReferenceSnapshot earlier,
            ReferenceSnapshot current,
            PSet<List<@Nullable String>> newKeys,
            ListMultimap<List<@Nullable String>, Long> committedHashes) {
        ListMultimap<List<@Nullable String>, Long> oldHashes =
                hashRows(selectUncommittedRows(earlier), earlier, newKeys);
        ListMultimap<List<@Nullable String>, Long> newHashes =
                hashRows(selectUncommittedRows(current), current, newKeys);
        Multiset<Long> oldExemptHashes = HashMultiset.create(rowHashes);
        PBag<Long> exemptHashes = HashTreePBag.empty();
        for (List<@Nullable String> key : newHashes.keySet()) {
            if (Multisets.containsOccurrences(oldExemptHashes, HashMultiset.create(oldHashes.get(key)))
                    && newHashes.get(key).size()
                            <= oldHashes.get(key).size()
                                    + committedHashes.get(key).size()) {
                exemptHashes = exemptHashes.plusAll(newHashes.get(key));
            }
        }
        return new KeptOrphans(newKeys, exemptHashes);
    }

    /** The rows that precede a constraint are exempt from it. */
    private static KeptOrphans collectUncommittedOrphans(ReferenceSnapshot current) {
        RowSelection rows = selectUncommittedRows(current);
        Set<List<@Nullable String>> keys = current.collectOrphans(rows).elementSet();
        return keys.isEmpty()
                ? EMPTY
                : new KeptOrphans(
                        HashTreePSet.from(keys),
                        HashTreePBag.from(hashRows(rows, current, keys).values()));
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

    private static List<ColumnDefinition> listColumns(ReferenceSnapshot snapshot) {
        return listIdentifyingColumns(snapshot.child().getDefinition(), snapshot.reference());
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

    /** Returns the hashes of those of {@code rows} that have one of {@code keys}, in the order of the rows. */
    private static ListMultimap<List<@Nullable String>, Long> hashRows(
            RowSelection rows, ReferenceSnapshot snapshot, Set<List<@Nullable String>> keys) {
        ListMultimap<List<@Nullable String>, Long> hashes =
                MultimapBuilder.hashKeys().arrayListValues(1).build();
        if (keys.isEmpty()) {
            return hashes;
        }
        List<ColumnDefinition> keyColumns = snapshot.reference().getChildColumns();
        List<ColumnDefinition> columns = listColumns(snapshot);
        rows.forEachPositionBatch((segment, positions) -> {
            RowBatch keyValues = RowReader.readPositions(segment.data(), keyColumns, positions);
            int[] matchingRows = IntStream.range(0, positions.length)
                    .filter(row -> keys.contains(ReferenceErrors.formatValues(keyValues, row)))
                    .toArray();
            if (matchingRows.length > 0) {
                RowBatch values = RowReader.readPositions(
                        segment.data(),
                        columns,
                        IntStream.of(matchingRows).map(row -> positions[row]).toArray());
                for (int index = 0; index < matchingRows.length; index++) {
                    hashes.put(
                            ReferenceErrors.formatValues(keyValues, matchingRows[index]),
                            hashRow(ReferenceErrors.formatValues(values, index)));
                }
            }
        });
        return hashes;
    }

    /** {@code values} are those of the {@link #listIdentifyingColumns}, in text format. */
    public static long hashRow(List<@Nullable String> values) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (String value : values) {
            if (value == null) {
                hasher.putInt(-1);
            } else {
                hasher.putInt(value.length()).putUnencodedChars(value);
            }
        }
        return hasher.hash().asLong();
    }
}
