package io.wharf.table.index;

import com.google.common.math.LongMath;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyLookup;
import io.wharf.table.key.KeyRange;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableState;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The runs of a primary key. Each file has a key index of its own, which suffices while the key ranges of files exclude most of them, or
 * while all of those indexes are cached. A table gets runs once neither holds.
 */
public final class PrimaryKeyRuns {
    private static final int KEY_INDEX_BYTES_PER_ROW = 32;

    /** The index of a single integer stores no key bytes. */
    private static final int INTEGER_KEY_INDEX_BYTES_PER_ROW = 14;

    /** The key indexes of files may take this part of the cache. */
    private static final int CACHE_DIVISOR = 4;

    private static final int MAX_SEARCHED_FILE_COUNT = 512;

    /** Runs are built when the table has this part of the size from which they are searched. */
    private static final int BUILD_DIVISOR = 2;

    // The number of files that may span one key is a quarter of all files, within these bounds.
    private static final int MIN_OVERLAP_LIMIT = 8;
    private static final int MAX_OVERLAP_LIMIT = 64;

    private static final int MIN_ROWS_PER_BULK_KEY = 100;

    private PrimaryKeyRuns() {}

    static boolean areWorthBuilding(TableStorage storage, TableState table) {
        SegmentTree tree = table.getTree();
        if (tree.size() < MIN_OVERLAP_LIMIT || !exceedsCache(storage, table, BUILD_DIVISOR)) {
            return false;
        }
        KeyRange range = tree.getSegmentAt(tree.size() / 2).getRows().getKeyRange();
        long high = LongMath.mean(range.lowerHigh(), range.upperHigh());
        long low = LongMath.mean(range.lowerLow(), range.upperLow());
        return tree.listSegments(0, Long.MAX_VALUE, new KeyRange(high, low, high, low))
                        .size()
                >= Math.clamp(tree.size() / 4, MIN_OVERLAP_LIMIT, MAX_OVERLAP_LIMIT);
    }

    private static boolean exceedsCache(TableStorage storage, TableState table, int divisor) {
        SegmentTree tree = table.getTree();
        boolean hasIntegerKey = table.getKeyColumns().size() == 1
                && table.getKeyColumns().getFirst().type().getVectorKind() == VectorKind.LONG;
        return tree.size() > MAX_SEARCHED_FILE_COUNT / divisor
                || tree.getRowCount() * (hasIntegerKey ? INTEGER_KEY_INDEX_BYTES_PER_ROW : KEY_INDEX_BYTES_PER_ROW)
                        > storage.getOptions().cacheCapacityBytes() / CACHE_DIVISOR / divisor;
    }

    /** Returns the index of the primary key if this node should search its runs instead of the files that they cover. */
    public static @Nullable StoredIndex findSearchedIndex(TableState table) {
        StoredIndex index = table.getIndexes().findPrimaryIndex();
        TableStorage storage = index == null || index.isEmpty() ? null : findStorage(table);
        return storage != null && exceedsCache(storage, table, 1) ? index : null;
    }

    /** The same for {@code keyCount} keys, which can also be merged with the key indexes of all files, on all cores. */
    public static @Nullable StoredIndex findIndexForBulkSearch(TableState table, long keyCount) {
        StoredIndex index = keyCount * MIN_ROWS_PER_BULK_KEY < table.getRowCount() ? findSearchedIndex(table) : null;
        return index == null || doKeyIndexesFit(table) ? null : index;
    }

    /** Unlike {@link #exceedsCache}, it uses the real sizes, which are a fifth of the estimate for ascending integers. */
    private static boolean doKeyIndexesFit(TableState table) {
        return table.getTree().size() <= MAX_SEARCHED_FILE_COUNT
                && table.getSegments().stream()
                                .mapToLong(segment -> segment.data() instanceof StoredFile file
                                        ? file.getDescriptor()
                                                .getKeyIndex()
                                                .getObject()
                                                .getSizeBytes()
                                        : 0)
                                .sum()
                        <= Objects.requireNonNull(findStorage(table))
                                        .getOptions()
                                        .cacheCapacityBytes()
                                / CACHE_DIVISOR;
    }

    private static @Nullable TableStorage findStorage(TableState table) {
        for (Segment segment : table.getSegments()) {
            if (segment.data() instanceof StoredFile file) {
                return file.getStorage();
            }
        }
        return null;
    }

    /** Implements {@link TableSnapshot#findKeys} with the result of {@link #findSearchedIndex}. */
    public static long[] findKeys(TableState table, StoredIndex index, RowBatch keys) {
        KeyLookup lookup = new KeyLookup(KeyBatch.encodeKeys(keys));
        SegmentKeySearch search = new SegmentKeySearch(lookup);
        index.listUncoveredSegments(table.getTree())
                .reversed()
                .forEach(segment -> search.searchSegment(segment, 0, lookup.getRankCount()));
        search.finishSearch();
        long[] addresses = lookup.getAddresses();
        int[] keyIndexes = IntStream.range(0, addresses.length)
                .filter(keyIndex -> addresses[keyIndex] == TableSnapshot.ABSENT)
                .toArray();
        KeyProbes probes = KeyProbes.encodeRows(
                index.layout(), keys.gather(keyIndexes, keyIndexes.length), row -> keyIndexes[row]);
        probes.searchRuns(
                Objects.requireNonNull(findStorage(table)),
                index.runs(),
                table.getTree(),
                (probeIndex, address) -> addresses[(int) probes.getNumber(probeIndex)] = address);
        return addresses;
    }
}
