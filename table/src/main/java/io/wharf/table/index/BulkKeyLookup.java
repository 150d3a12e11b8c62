package io.wharf.table.index;

import io.wharf.data.vector.BatchList;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.index.KeySearchSources.UncheckedKeys;
import io.wharf.table.key.DuplicateKeySearch;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.key.KeyIndexEncoder;
import io.wharf.table.key.KeyRange;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Looks up many keys at once by merging them with the key indexes, so that the time does not grow with the files that overlap. */
public final class BulkKeyLookup {
    /** Fewer keys are probed one by one, which reads less of each index and sorts no tail chunk. */
    private static final int MIN_MERGED_KEY_COUNT = 4096;

    private BulkKeyLookup() {}

    /** Like {@link TableSnapshot#findKeys} for all rows of {@code keyList}, but on all cores. */
    public static long[] findKeys(DatabaseSnapshot snapshot, long tableId, BatchList keyList) {
        DatabaseState state = (DatabaseState) snapshot;
        TableState table = state.getTableState(tableId);
        List<RowBatch> keys = keyList.getBatches();
        int keyCount = keyList.getRowCount();
        if (keyCount < MIN_MERGED_KEY_COUNT || PrimaryKeyRuns.findIndexForBulkSearch(table, keyCount) != null) {
            return table.findKeys(RowBatch.concatenate(ColumnLists.listColumnTypes(table.getKeyColumns()), keys));
        }
        TableStorage storage = state.getStorage();
        List<UncheckedKeys> batches = storage.getComputeWorkers()
                .mapInParallel(
                        IntStream.range(0, keys.size()).boxed().toList(),
                        index -> indexKeys(keys.get(index), keyList.getFirstRowNumber(index)));
        List<KeyRange> ranges = batches.stream().map(UncheckedKeys::range).toList();
        List<TableSegment> segments = table.getTree()
                .listSegments(0, Long.MAX_VALUE, ranges.stream().reduce(KeyRange.EMPTY, KeyRange::union));
        DuplicateKeySearch search = KeySearchSources.createSearch(storage, batches, segments);
        long[] addresses = new long[keyCount];
        Arrays.fill(addresses, TableSnapshot.ABSENT);
        var _ = storage.getComputeWorkers()
                .mapInParallel(
                        IntStream.range(0, search.getPartitionCount()).boxed().toList(),
                        partition -> findInPartition(search, partition, addresses));
        return addresses;
    }

    /** The address of a key is its number. */
    private static UncheckedKeys indexKeys(RowBatch keyColumns, int firstKeyNumber) {
        KeyBatch keys = KeyBatch.encodeKeys(keyColumns);
        KeyIndex index = new KeyIndex(ByteBuffer.wrap(KeyIndexEncoder.encodeIndex(keys)));
        return new UncheckedKeys(
                new DuplicateKeySearch.Source(index, keys::isNull, firstKeyNumber), keys.computeRange());
    }

    private static boolean findInPartition(DuplicateKeySearch search, int partition, long[] addresses) {
        IntArrayList repeatedPairs = new IntArrayList();
        boolean completed = search.visitPartition(partition, (keyNumber, otherAddress, bothUnchecked) -> {
            if (bothUnchecked) {
                repeatedPairs.add((int) keyNumber);
                repeatedPairs.add((int) otherAddress);
            } else {
                addresses[(int) keyNumber] = otherAddress;
            }
            return true;
        });
        for (int index = 0; index < repeatedPairs.size(); index += 2) {
            addresses[repeatedPairs.getInt(index + 1)] = addresses[repeatedPairs.getInt(index)];
        }
        return completed;
    }
}
