package io.wharf.table.index;

import io.wharf.data.vector.BatchList;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.deletes.PageLoads;
import io.wharf.table.index.KeySearchSources.UncheckedKeys;
import io.wharf.table.key.DuplicateKeySearch;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.key.KeyIndexEncoder;
import io.wharf.table.key.KeyLookup;
import io.wharf.table.key.KeyRange;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Looks up many keys at once. Unless they are sparse, it merges them with the key indexes, so that the time does not grow with the files that overlap. */
public final class BulkKeyLookup {
    /** Fewer keys are probed one by one, which reads less of each index and sorts no tail chunk. */
    private static final int MIN_MERGED_KEY_COUNT = 4096;

    private static final int KEYS_PER_TASK = 8192;

    /** No stored page of a mask starts inside such a block of words. */
    private static final int WORDS_PER_MASK_REQUEST = 64;

    private BulkKeyLookup() {}

    /** Like {@link TableSnapshot#findKeys} for all rows of {@code keyList}, but on all cores. */
    public static long[] findKeys(DatabaseSnapshot snapshot, long tableId, BatchList keyList) {
        DatabaseState state = (DatabaseState) snapshot;
        TableState table = state.getTableState(tableId);
        List<RowBatch> keys = keyList.getBatches();
        int keyCount = keyList.getRowCount();
        TableStorage storage = state.getStorage();
        if (keyCount < MIN_MERGED_KEY_COUNT
                || (PrimaryKeyRuns.isSparseSearch(table, keyCount)
                        && !PrimaryKeyRuns.doKeyIndexesFit(storage, table))) {
            return findSparseKeys(
                    storage, table, RowBatch.concatenate(ColumnLists.listColumnTypes(table.getKeyColumns()), keys));
        }
        List<UncheckedKeys> batches = storage.getComputeWorkers()
                .mapInParallel(
                        IntStream.range(0, keys.size()).boxed().toList(),
                        index -> indexKeys(keys.get(index), keyList.getFirstRowNumber(index)));
        List<KeyRange> ranges = batches.stream().map(UncheckedKeys::range).toList();
        List<TableSegment> segments = table.getTree()
                .listSegments(0, Long.MAX_VALUE, ranges.stream().reduce(KeyRange.EMPTY, KeyRange::union));
        long[] addresses = new long[keyCount];
        Arrays.fill(addresses, TableSnapshot.ABSENT);
        Map<Boolean, List<TableSegment>> segmentsByConsecutiveness = segments.stream()
                .filter(segment -> segment.getLiveRowCount() > 0)
                .collect(Collectors.partitioningBy(
                        segment -> segment.getRows() instanceof StoredFile file && file.hasConsecutiveKeys()));
        var _ = storage.getComputeWorkers()
                .mapInParallel(
                        segmentsByConsecutiveness.getOrDefault(true, List.of()),
                        file -> findConsecutiveKeys(file, batches, addresses));
        List<TableSegment> others = segmentsByConsecutiveness.getOrDefault(false, List.of());
        if (others.isEmpty()) {
            return addresses;
        }
        DuplicateKeySearch search = KeySearchSources.createSearch(storage, batches, others);
        var _ = storage.getComputeWorkers()
                .mapInParallel(
                        IntStream.range(0, search.getPartitionCount()).boxed().toList(),
                        partition -> findInPartition(search, partition, addresses));
        return addresses;
    }

    /** The position of a key in {@code file} is its distance from the first, so the file needs no key index. At most one file has it live. */
    private static boolean findConsecutiveKeys(TableSegment file, List<UncheckedKeys> batches, long[] addresses) {
        KeyRange range = file.getRows().getKeyRange();
        List<DuplicateKeySearch.Source> sources = batches.stream()
                .filter(keys -> keys.range().overlaps(range))
                .map(UncheckedKeys::source)
                .toList();
        PageLoads maskPages = new PageLoads();
        if (file.getMask().getLayerCount() > 0) {
            int[] lastBlock = {-1};
            sources.forEach(source -> source.index().visitEntries(range, (code, _) -> {
                int wordIndex = (int) (code - range.lowerHigh()) / Long.SIZE;
                if (wordIndex / WORDS_PER_MASK_REQUEST != lastBlock[0]) {
                    lastBlock[0] = wordIndex / WORDS_PER_MASK_REQUEST;
                    file.getMask().requestWord(wordIndex, maskPages);
                }
            }));
        }
        maskPages.loadPages();
        sources.forEach(source -> source.index().visitEntries(range, (code, keyIndex) -> {
            int position = (int) (code - range.lowerHigh());
            if (!source.isDeleted().test(keyIndex) && !file.getMask().isDeleted(position)) {
                addresses[(int) source.firstAddress() + keyIndex] = file.getFirstRowId() + position;
            }
        }));
        return true;
    }

    /** Divides the keys by range, so that each task visits other files and other leaves of the runs. */
    private static long[] findSparseKeys(TableStorage storage, TableState table, RowBatch keys) {
        if (keys.rowCount() <= KEYS_PER_TASK) {
            return table.findKeys(keys);
        }
        KeyLookup sorted = new KeyLookup(KeyBatch.encodeKeys(keys));
        long[] addresses = sorted.getAddresses();
        var _ = storage.getComputeWorkers()
                .mapInParallel(
                        IntStream.range(0, Math.ceilDiv(sorted.getRankCount(), KEYS_PER_TASK))
                                .boxed()
                                .toList(),
                        task -> {
                            int[] keyIndexes = sorted.listKeyIndexes(
                                    task * KEYS_PER_TASK, Math.min(sorted.getRankCount(), (task + 1) * KEYS_PER_TASK));
                            long[] found = table.findKeys(keys.gather(keyIndexes, keyIndexes.length));
                            for (int index = 0; index < found.length; index++) {
                                addresses[keyIndexes[index]] = found[index];
                            }
                            return found;
                        });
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
