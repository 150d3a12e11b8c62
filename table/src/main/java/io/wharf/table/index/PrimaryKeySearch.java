package io.wharf.table.index;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Range;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableSnapshot;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyLookup;
import io.wharf.table.state.TableState;
import java.util.Objects;
import java.util.stream.IntStream;

/** Finds rows by primary key: in the segments whose key ranges have a key, and then in the runs that stand for overlapping files. */
public final class PrimaryKeySearch {
    /** From the most to the least recently written, where hot keys are. */
    private static final ImmutableList<RowIdSpace> SEARCH_ORDER = ImmutableList.of(
            RowIdSpace.STAGED, RowIdSpace.UPDATED, RowIdSpace.PARTIAL, RowIdSpace.INLINE, RowIdSpace.BULK);

    private PrimaryKeySearch() {}

    /** Implements {@link TableSnapshot#findKeys}. */
    public static long[] findKeys(TableState table, RowBatch keys) {
        StoredIndex index = PrimaryKeyRuns.findSearchedIndex(table);
        KeyLookup lookup = new KeyLookup(KeyBatch.encodeKeys(keys));
        SegmentKeySearch search =
                new SegmentKeySearch(table.getTree(), lookup, storage -> !PrimaryKeyRuns.exceedsCache(storage, table));
        if (index == null) {
            for (RowIdSpace space : SEARCH_ORDER) {
                table.getTree().searchKeys(search, space.firstId, space.endId);
            }
        } else {
            for (Range<Long> ids : index.listUncoveredIds(table.getTree())) {
                table.getTree().searchKeys(search, ids.lowerEndpoint(), ids.upperEndpoint());
            }
        }
        search.finishSearch();
        if (index != null && lookup.hasPendingKey(0, lookup.getRankCount())) {
            searchRuns(table, index, keys, lookup.getAddresses());
        }
        return lookup.getAddresses();
    }

    private static void searchRuns(TableState table, StoredIndex index, RowBatch keys, long[] addresses) {
        int[] keyIndexes = IntStream.range(0, addresses.length)
                .filter(keyIndex -> addresses[keyIndex] == TableSnapshot.ABSENT)
                .toArray();
        KeyProbes probes = KeyProbes.encodeRows(
                index.layout(), keys.gather(keyIndexes, keyIndexes.length), row -> keyIndexes[row]);
        probes.searchRuns(
                Objects.requireNonNull(PrimaryKeyRuns.findStorage(table)),
                index.runs(),
                table.getTree(),
                (probeIndex, address) -> addresses[(int) probes.getNumber(probeIndex)] = address);
    }
}
