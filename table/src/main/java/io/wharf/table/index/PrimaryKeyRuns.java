package io.wharf.table.index;

import io.wharf.data.ColumnDefinition;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableState;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The runs of a primary key. Each file has a key index of its own, which suffices while the key ranges of files exclude most of them, or
 * while all of those indexes are cached. Once neither holds, the {@link OverlappingFiles files that overlap} get runs.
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

    private static final int MIN_FILE_COUNT = 8;
    private static final int MIN_ROWS_PER_BULK_KEY = 100;

    private PrimaryKeyRuns() {}

    static boolean areWorthBuilding(TableStorage storage, TableState table, StoredIndex index) {
        return table.getTree().size() >= MIN_FILE_COUNT
                && exceedsCache(storage, table, BUILD_DIVISOR)
                && !OverlappingFiles.listFilesToCover(table, index).isEmpty();
    }

    /** Returns whether the key indexes of all files would take too much of the cache to be mapped. */
    public static boolean exceedsCache(TableStorage storage, TableState table) {
        return exceedsCache(storage, table, 1);
    }

    /** Returns whether {@code keyCount} keys are so few that searching for each is cheaper than merging them with the key indexes. */
    static boolean isSparseSearch(TableState table, long keyCount) {
        return keyCount * MIN_ROWS_PER_BULK_KEY < table.getRowCount();
    }

    private static boolean exceedsCache(TableStorage storage, TableState table, int divisor) {
        SegmentTree tree = table.getTree();
        return tree.size() > MAX_SEARCHED_FILE_COUNT / divisor
                || tree.getRowCount() * estimateIndexBytesPerRow(table.getKeyColumns())
                        > storage.getOptions().cacheCapacityBytes() / CACHE_DIVISOR / divisor;
    }

    /** Returns the size of a mapped key index for each row, if the keys are random. */
    public static int estimateIndexBytesPerRow(List<ColumnDefinition> keyColumns) {
        return keyColumns.isEmpty() || KeyBatch.hasHashedCodes(keyColumns)
                ? KEY_INDEX_BYTES_PER_ROW
                : INTEGER_KEY_INDEX_BYTES_PER_ROW;
    }

    /** Returns whether a lookup searches few files, although the key ranges of all files of {@code snapshot} overlap. */
    public static boolean allowsSparseSearch(TableStorage storage, TableSnapshot snapshot) {
        TableState table = (TableState) snapshot;
        StoredIndex index = findSearchedIndex(table);
        return index == null
                ? doKeyIndexesFit(storage, table)
                : index.listUncoveredFiles(table.getTree()).size()
                        <= Math.max(MIN_FILE_COUNT, table.getTree().size() / MIN_ROWS_PER_BULK_KEY);
    }

    /** Returns the index of the primary key if this node should search its runs instead of the files that they cover. */
    public static @Nullable StoredIndex findSearchedIndex(TableState table) {
        StoredIndex index = table.getIndexes().findPrimaryIndex();
        TableStorage storage = index == null || index.isEmpty() ? null : findStorage(table);
        return storage != null && exceedsCache(storage, table, 1) ? index : null;
    }

    /** The same for {@code keyCount} keys, which can also be merged with the key indexes of all files, on all cores. */
    public static @Nullable StoredIndex findIndexForBulkSearch(TableState table, long keyCount) {
        StoredIndex index = isSparseSearch(table, keyCount) ? findSearchedIndex(table) : null;
        return index == null || doKeyIndexesFit(Objects.requireNonNull(findStorage(table)), table) ? null : index;
    }

    /** Unlike {@link #exceedsCache}, it uses the size of each file, which is smaller for ascending integers. */
    static boolean doKeyIndexesFit(TableStorage storage, TableState table) {
        return table.getTree().size() <= MAX_SEARCHED_FILE_COUNT
                && table.getSegments().stream()
                                .mapToLong(segment ->
                                        segment.data() instanceof StoredFile file ? file.estimateKeyIndexBytes() : 0)
                                .sum()
                        <= storage.getOptions().cacheCapacityBytes() / CACHE_DIVISOR;
    }

    static @Nullable TableStorage findStorage(TableState table) {
        for (Segment segment : table.getSegments()) {
            if (segment.data() instanceof StoredFile file) {
                return file.getStorage();
            }
        }
        return null;
    }
}
