package io.wharf.table.index;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Range;
import io.wharf.common.Cancellation;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableSnapshot;
import io.wharf.table.cache.ReadStatistics;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyLookup;
import io.wharf.table.state.TableState;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds rows by primary key: in the segments whose key ranges have a key, and in the runs that stand for overlapping files. */
public final class PrimaryKeySearch {
    /** From the most to the least recently written, where hot keys are. */
    private static final ImmutableList<RowIdSpace> SEARCH_ORDER = ImmutableList.of(
            RowIdSpace.STAGED, RowIdSpace.UPDATED, RowIdSpace.PARTIAL, RowIdSpace.INLINE, RowIdSpace.BULK);

    /** Fewer keys seldom include one of the runs, and for more the round trips no longer matter. */
    private static final Range<Integer> CONCURRENT_KEY_COUNTS = Range.closed(16, 4096);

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
        if (index == null) {
            search.finishSearch();
        } else if (search.needsKeySlots() && areRunsCheapToSearch(table, index, lookup)) {
            int[] keyIndexes = listAbsentKeyIndexes(lookup);
            CompletableFuture<long[]> runSearch = CompletableFuture.supplyAsync(
                    ReadStatistics.propagateScope(
                            Cancellation.propagateCancellation(() -> searchRuns(table, index, keys, keyIndexes))),
                    Thread::startVirtualThread);
            search.finishSearch();
            if (lookup.hasPendingKey(0, lookup.getRankCount())) {
                addAddresses(lookup, keyIndexes, Cancellation.awaitCancellably(runSearch));
            }
        } else {
            search.finishSearch();
            if (lookup.hasPendingKey(0, lookup.getRankCount())) {
                int[] keyIndexes = listAbsentKeyIndexes(lookup);
                addAddresses(lookup, keyIndexes, searchRuns(table, index, keys, keyIndexes));
            }
        }
        return lookup.getAddresses();
    }

    /** Returns whether the runs are worth searching beside the files, and so also for the keys that those have. */
    private static boolean areRunsCheapToSearch(TableState table, StoredIndex index, KeyLookup lookup) {
        return CONCURRENT_KEY_COUNTS.contains(lookup.countPendingKeys(0, lookup.getRankCount()))
                && Objects.requireNonNull(PrimaryKeyRuns.findStorage(table))
                        .getKeyCache()
                        .hasMostFilters(index.runs());
    }

    private static int[] listAbsentKeyIndexes(KeyLookup lookup) {
        long[] addresses = lookup.getAddresses();
        return IntStream.range(0, addresses.length)
                .filter(keyIndex -> addresses[keyIndex] == TableSnapshot.ABSENT)
                .toArray();
    }

    private static void addAddresses(KeyLookup lookup, int[] keyIndexes, long[] addresses) {
        for (int rank = 0; rank < keyIndexes.length; rank++) {
            if (addresses[rank] != TableSnapshot.ABSENT) {
                lookup.getAddresses()[keyIndexes[rank]] = addresses[rank];
            }
        }
    }

    /** Returns the address that the runs have for each of {@code keyIndexes}, or {@link TableSnapshot#ABSENT}. */
    private static long[] searchRuns(TableState table, StoredIndex index, RowBatch keys, int[] keyIndexes) {
        long[] addresses = new long[keyIndexes.length];
        Arrays.fill(addresses, TableSnapshot.ABSENT);
        KeyProbes probes = KeyProbes.encodeRows(index.layout(), keys.gather(keyIndexes, keyIndexes.length), row -> row);
        probes.searchRuns(
                Objects.requireNonNull(PrimaryKeyRuns.findStorage(table)),
                index.runs(),
                table.getTree(),
                (probeIndex, address) -> addresses[(int) probes.getNumber(probeIndex)] = address);
        return addresses;
    }
}
