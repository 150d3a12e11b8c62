package io.wharf.table.cache;

import io.wharf.table.DataFile;
import io.wharf.table.TableStorage;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.List;

/** Limits what a node prefetches of one write, so that a bulk write neither flushes its cache nor fills its network. */
public final class PrefetchSelection {
    private static final int CACHE_DIVISOR = 16;

    /** A file that overlaps more segments, as one with random keys does, is assumed to overlap a cached one. */
    private static final int MAX_EXAMINED_SEGMENT_COUNT = 1024;

    private PrefetchSelection() {}

    /**
     * Returns all of {@code announced} if they fit a fraction of the cache. Otherwise it returns as many as fit, the last
     * first, of those that share a key range with rows that this node has in memory or in its cache.
     */
    public static NewFiles selectFiles(TableStorage storage, TableState table, NewFiles announced) {
        long remainingBytes = storage.getOptions().cacheCapacityBytes() / CACHE_DIVISOR;
        if (announced.files().stream().mapToLong(DataFile::getColumnBytes).sum() <= remainingBytes) {
            return announced;
        }
        List<DataFile> selected = new ArrayList<>();
        for (DataFile file : announced.files().reversed()) {
            if (file.getColumnBytes() <= remainingBytes && overlapsLocalRows(table, (StoredFile) file)) {
                selected.add(file);
                remainingBytes -= file.getColumnBytes();
            }
        }
        return new NewFiles(announced.table(), selected);
    }

    private static boolean overlapsLocalRows(TableState table, StoredFile file) {
        List<TableSegment> overlapping = table.getTree().listSegments(file.getKeyRange(), MAX_EXAMINED_SEGMENT_COUNT);
        return overlapping.size() == MAX_EXAMINED_SEGMENT_COUNT
                || overlapping.stream()
                        .anyMatch(segment -> !(segment.getRows() instanceof StoredFile other)
                                || other.getKeyIndexes().isCached());
    }
}
