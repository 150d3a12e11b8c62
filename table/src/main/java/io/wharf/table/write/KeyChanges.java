package io.wharf.table.write;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.RowIdSpace;
import io.wharf.table.RowReader;
import io.wharf.table.deletes.MaskLayer;
import io.wharf.table.deletes.PageLoads;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyLookup;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.RowDifference;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The primary keys whose rows differ between two inputs of a statement. All are distinct. Finding them searches no committed file, so
 * a concurrent update of an uncached row costs a read only if the transaction has written that row too.
 *
 * @param contendedKeys includes each of them that the statement or an earlier one has written, in either run
 * @param otherKeys the remaining ones
 */
public record KeyChanges(RowBatch contendedKeys, RowBatch otherKeys) {
    /** One input of the statement: the committed table, and that table with the changes of the earlier statements. */
    record Input(TableState committed, TableState view) {}

    public RowBatch listAllKeys() {
        return RowBatch.concatenate(
                contendedKeys.columns().stream().map(ColumnVector::getType).toList(),
                List.of(contendedKeys, otherKeys));
    }

    /** {@code result} is the view of {@code older} after the statement. See {@link StatementChanges#findChangedKeys}. */
    static KeyChanges findChanges(Input older, TableState result, Input newer, boolean includesAllDeletes) {
        RowDifference ofViews = new RowDifference(older.view, newer.view);
        RowDifference ofCommits = older.view == older.committed && newer.view == newer.committed
                ? ofViews
                : new RowDifference(older.committed, newer.committed);
        long[] removed = ofViews.getRemovedAddresses();
        long[] added = ofViews.getAddedAddresses();
        // A row that is in only one of the two differences was written by an earlier statement.
        long[] unwrittenRemoved =
                selectLiveAddresses(result, selectAddresses(removed, ofCommits.getRemovedAddresses(), true));
        long[] unwrittenAdded = selectAddresses(added, ofCommits.getAddedAddresses(), true);
        List<RowBatch> batches = new ArrayList<>(List.of(
                readKeys(older.view, selectAddresses(removed, unwrittenRemoved, false)),
                readKeys(older.committed, selectAddresses(ofCommits.getRemovedAddresses(), removed, false)),
                readKeys(newer.view, selectAddresses(added, unwrittenAdded, false)),
                readKeys(newer.committed, selectAddresses(ofCommits.getAddedAddresses(), added, false))));
        int writtenRowCount = batches.stream().mapToInt(RowBatch::rowCount).sum();
        batches.add(readKeys(newer.view, unwrittenAdded));
        if (includesAllDeletes) {
            batches.add(readKeys(older.view, unwrittenRemoved));
        }
        return divideKeys(
                RowBatch.concatenate(ColumnLists.listColumnTypes(newer.view.getKeyColumns()), batches),
                writtenRowCount,
                List.of(older.view, result, newer.view));
    }

    /** Returns the changes of a table that the transaction has created or truncated, so that it has written every row. */
    static KeyChanges findOwnChanges(TableState older, TableState newer) {
        RowBatch keys = new RowDifference(older, newer).readKeys();
        return divideKeys(keys, keys.rowCount(), List.of());
    }

    /** The first {@code writtenRowCount} of {@code keys} are contended, and so are those with an uncommitted row in one of {@code views}. */
    private static KeyChanges divideKeys(RowBatch keys, int writtenRowCount, List<TableState> views) {
        KeyBatch encodedKeys = KeyBatch.encodeKeys(keys);
        KeyLookup lookup = new KeyLookup(encodedKeys);
        views.forEach(view -> view.getTree().findKeys(lookup, RowIdSpace.STAGED.firstId, RowIdSpace.STAGED.endId));
        BitSet repeated = encodedKeys.findRepeatedKeys();
        BitSet contended = new BitSet();
        for (int index = 0; index < keys.rowCount(); index++) {
            contended.set(index, index < writtenRowCount || lookup.getAddresses()[index] != KeyLookup.NOT_FOUND);
        }
        int[] contendedIndexes =
                contended.stream().filter(index -> !repeated.get(index)).toArray();
        int[] otherIndexes = IntStream.range(0, keys.rowCount())
                .filter(index -> !contended.get(index) && !repeated.get(index))
                .toArray();
        return new KeyChanges(
                keys.gather(contendedIndexes, contendedIndexes.length), keys.gather(otherIndexes, otherIndexes.length));
    }

    /** Returns those of {@code addresses} that are, or are not, among {@code others}. Both ascend. */
    private static long[] selectAddresses(long[] addresses, long[] others, boolean isAmongOthers) {
        LongArrayList selected = new LongArrayList();
        int otherIndex = 0;
        for (long address : addresses) {
            while (otherIndex < others.length && others[otherIndex] < address) {
                otherIndex++;
            }
            if ((otherIndex < others.length && others[otherIndex] == address) == isAmongOthers) {
                selected.add(address);
            }
        }
        return selected.toLongArray();
    }

    /** Returns those of {@code addresses} that are live in {@code view}. No commit has deleted them, so it reads no committed layer. */
    private static long[] selectLiveAddresses(TableState view, long[] addresses) {
        List<TableSegment> segments = new ArrayList<>(addresses.length);
        PageLoads loads = new PageLoads();
        for (long address : addresses) {
            TableSegment segment = view.getSegmentOfAddress(address);
            segments.add(segment);
            for (MaskLayer layer : segment.getMask().listUncommittedLayers()) {
                layer.requestWord((int) (address - segment.getFirstRowId()) >>> 6, loads);
            }
        }
        loads.loadPages();
        LongArrayList liveAddresses = new LongArrayList(addresses.length);
        for (int index = 0; index < addresses.length; index++) {
            PagedMask mask = segments.get(index).getMask();
            int position = (int) (addresses[index] - segments.get(index).getFirstRowId());
            long word = mask.getRecent().getWord(position >>> 6);
            for (MaskLayer layer : mask.listUncommittedLayers()) {
                word |= layer.getWord(position >>> 6);
            }
            if ((word >>> position & 1) == 0) {
                liveAddresses.add(addresses[index]);
            }
        }
        return liveAddresses.toLongArray();
    }

    private static RowBatch readKeys(TableState table, long[] addresses) {
        return RowReader.readAddresses(table, table.getKeyColumns(), addresses);
    }
}
