package io.wharf.table.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.table.DataFile;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.StoredFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The node's side of a scan that another process runs on {@link ScannedFile}s. It serves the misses, and reads ahead in each
 * column whose consecutive row groups miss. So the row groups and columns that the scan skips are seldom fetched. Thread-safe.
 */
public final class FileScan implements AutoCloseable {
    private static final long MAX_READ_AHEAD_BYTES = 32 << 20;
    private static final int MAX_READ_AHEAD_GROUP_COUNT = 64;
    private static final int READ_AHEAD_FOOTER_COUNT = 16;

    /** The read-ahead of this many scans fits in the window of the cache. */
    private static final int CONCURRENT_SCAN_COUNT = 4;

    /** The row groups that are read ahead for each consecutive one before the miss. */
    private static final int READ_AHEAD_FACTOR = 2;

    /** Consecutive row groups of one file. */
    private record GroupRange(int fileIndex, int startGroup, int endGroup) {}

    private final BlockCache cache;
    private final List<StoredFile> files;
    private final List<ColumnDefinition> columns;
    private final Executor threads = ReadStatistics.wrapExecutor(this::startThread);
    private final Executor callingThread = ReadStatistics.wrapExecutor(Runnable::run);

    /** The row groups of all files are numbered in sequence. It has the first of each file, and then their count. */
    private final int[] firstGroups;

    // Guarded by this.
    private final Map<ColumnDefinition, BitSet> requestedGroupsByColumn = new HashMap<>();
    private final BitSet requestedFooters = new BitSet();

    private volatile boolean closed;

    FileScan(BlockCache cache, List<StoredFile> files, List<ColumnDefinition> columns) {
        this.cache = cache;
        this.files = files;
        this.columns = columns;
        firstGroups = new int[files.size() + 1];
        for (int index = 0; index < files.size(); index++) {
            firstGroups[index + 1] = firstGroups[index] + PagedFile.countRowGroups(files.get(index));
        }
    }

    public ScannedFile describeFile(int fileIndex) {
        DataFile file = files.get(fileIndex);
        return new ScannedFile(
                cache.getDirectory()
                        .getPath(file.getObjectKey(), file.getSizeBytes())
                        .toString(),
                file.getSizeBytes());
    }

    /** Returns whether {@link #readMissingRange} needs a fetch, or {@link #loadChecksums} if {@code range} is null. */
    public boolean needsFetch(int fileIndex, @Nullable ByteRange range) {
        ObjectReference object = getObject(fileIndex);
        return range != null
                ? !cache.selectMissingBlocks(object, List.of(range)).isEmpty()
                : cache.findMetadata(object, BlockChecksums.class) == null
                        && needsFetch(fileIndex, new ByteRange(object.getTrailerOffset(), 1));
    }

    public CompletableFuture<BlockChecksums> loadChecksums(int fileIndex) {
        prefetchFooters(fileIndex);
        return CompletableFuture.supplyAsync(() -> cache.loadChecksums(getObject(fileIndex), ReadKind.SCAN), threads);
    }

    public CompletableFuture<byte[]> readMissingRange(int fileIndex, ByteRange range) {
        return CompletableFuture.supplyAsync(
                () -> {
                    if (range.getEndOffset() == files.get(fileIndex).getSizeBytes()) {
                        prefetchFooters(fileIndex);
                    } else if (files.get(fileIndex).isPaged()) {
                        readAhead(fileIndex, range);
                    }
                    return cache.readBytes(getObject(fileIndex), range);
                },
                threads);
    }

    /** Records a result of {@link ScannedFile#readBytes}. */
    public void recordHits(int fileIndex, BitSet blocks) {
        callingThread.execute(
                () -> cache.recordRead(getObject(fileIndex), blocks, Blocks.countBytes(blocks), ReadKind.SCAN));
    }

    /** Lets the requests that have started be aborted, unless others wait for them. */
    @Override
    public void close() {
        closed = true;
    }

    private void startThread(Runnable task) {
        Thread.startVirtualThread(() -> {
            var _ = ReadWaiters.runForWaiter(() -> closed, () -> {
                task.run();
                return true;
            });
        });
    }

    private ObjectReference getObject(int fileIndex) {
        return files.get(fileIndex).getHead().getObject();
    }

    private synchronized void prefetchFooters(int fileIndex) {
        int endIndex = Math.min(files.size(), fileIndex + 1 + READ_AHEAD_FOOTER_COUNT);
        for (int index = requestedFooters.nextClearBit(fileIndex + 1);
                index < endIndex;
                index = requestedFooters.nextClearBit(index + 1)) {
            ObjectReference object = getObject(index);
            startPrefetch(() -> {
                var _ = cache.loadChecksums(object, ReadKind.SCAN);
                // The checksums may have stayed in the heap after the eviction of the footer.
                long offset =
                        Math.max(object.getTrailerOffset(), object.getSizeBytes() - ObjectTrailer.MIN_OBJECT_BYTES);
                var _ = cache.prefetchRanges(
                        object, List.of(ByteRange.createRange(offset, object.getSizeBytes())), () -> closed);
            });
        }
        requestedFooters.set(fileIndex, endIndex);
    }

    private void readAhead(int fileIndex, ByteRange missedRange) {
        PagedFile file = PagedFile.openFile(cache, files.get(fileIndex), ReadKind.SCAN);
        long maxBytes =
                Math.min(MAX_READ_AHEAD_BYTES, cache.getDirectory().getWindowCapacityBytes() / CONCURRENT_SCAN_COUNT);
        // The first row group is full, unless it is the only one.
        long groupBytes = file.listChunks(columns, 0, 1).stream()
                .mapToLong(ByteRange::length)
                .sum();
        int maxGroupCount = (int) Math.min(MAX_READ_AHEAD_GROUP_COUNT, maxBytes / Math.max(1, groupBytes));
        Map<GroupRange, List<ColumnDefinition>> columnsByRange = new LinkedHashMap<>();
        for (int group = 0; group < PagedFile.countRowGroups(files.get(fileIndex)); group++) {
            for (ColumnDefinition column : columns) {
                List<ByteRange> chunks = file.listChunks(List.of(column), group, group + 1);
                if (chunks.stream().anyMatch(missedRange::overlapsRange)) {
                    boolean isFetched = chunks.getLast().getEndOffset() <= missedRange.getEndOffset();
                    recordMiss(column, firstGroups[fileIndex] + group, isFetched, maxGroupCount)
                            .forEach(range -> columnsByRange
                                    .computeIfAbsent(range, _ -> new ArrayList<>())
                                    .add(column));
                }
            }
        }
        columnsByRange.forEach(this::prefetchChunks);
    }

    /** Returns the row groups to read ahead. With {@code isFetched}, the miss itself fetches the rest of the chunk of {@code group}. */
    private synchronized List<GroupRange> recordMiss(
            ColumnDefinition column, int group, boolean isFetched, int maxGroupCount) {
        BitSet requested = requestedGroupsByColumn.computeIfAbsent(column, _ -> new BitSet());
        requested.set(group, isFetched || requested.get(group));
        int precedingCount = group - 1 - requested.previousClearBit(group - 1);
        int endGroup = Math.min(
                firstGroups[files.size()], group + 1 + Math.min(maxGroupCount, READ_AHEAD_FACTOR * precedingCount));
        List<GroupRange> ranges = new ArrayList<>();
        for (int start = requested.nextClearBit(group); start < endGroup; start = requested.nextClearBit(start)) {
            int searchResult = Arrays.binarySearch(firstGroups, start);
            int fileIndex = searchResult < 0 ? -searchResult - 2 : searchResult;
            int end = Math.min(endGroup, firstGroups[fileIndex + 1]);
            requested.set(start, end);
            ranges.add(new GroupRange(fileIndex, start - firstGroups[fileIndex], end - firstGroups[fileIndex]));
        }
        return ranges;
    }

    private void prefetchChunks(GroupRange range, List<ColumnDefinition> missedColumns) {
        StoredFile file = files.get(range.fileIndex);
        if (file.isPaged()) {
            startPrefetch(() -> {
                var _ = PagedFile.openFile(cache, file, ReadKind.SCAN)
                        .prefetchChunks(missedColumns, range.startGroup, range.endGroup, () -> closed);
            });
        }
    }

    /** A failure is ignored. The scan gets it if it reads those blocks. */
    private void startPrefetch(Runnable prefetch) {
        if (!closed) {
            var _ = CompletableFuture.runAsync(prefetch, threads);
        }
    }
}
