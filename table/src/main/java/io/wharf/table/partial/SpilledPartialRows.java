package io.wharf.table.partial;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.data.TableDefinition;
import io.wharf.table.SegmentData;
import io.wharf.table.encoding.SpillFile;
import io.wharf.table.proto.PartialRowsRecord;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Committed partial rows on the local disk. They are read back by page, and the garbage collector may drop a page at any time. Thread-safe. */
final class SpilledPartialRows {
    /** A commit reads the previous version of each row that it updates, so a page must be cheap to decode. */
    static final int PAGE_ROW_COUNT = 128;

    /** The entry of the file, and the weak reference. */
    static final long HEAP_BYTES_PER_PAGE = 100;

    private final TableDefinition table;
    private final List<SegmentData> bases;
    private final SpillFile file;
    private final AtomicReferenceArray<@Nullable WeakReference<List<PartialRow>>> pages;

    /** Writes {@code rows}, which inherit from {@code bases}, to a file in {@code directory}, or throws UncheckedIOException. */
    SpilledPartialRows(Path directory, TableDefinition table, List<PartialRow> rows, List<SegmentData> bases) {
        this.table = table;
        this.bases = bases;
        Map<SegmentData, Integer> baseIndexes = new HashMap<>();
        bases.forEach(base -> baseIndexes.put(base, baseIndexes.size()));
        List<List<PartialRow>> pageRows = Lists.partition(rows, PAGE_ROW_COUNT);
        file = new SpillFile(
                directory,
                pageRows.size(),
                index -> PartialRowEncoding.encodePage(pageRows.get(index), table, baseIndexes)
                        .toByteString());
        pages = new AtomicReferenceArray<>(pageRows.size());
    }

    /** After a race, two threads decode the same page. */
    PartialRow readRow(int position) {
        int pageIndex = position / PAGE_ROW_COUNT;
        WeakReference<List<PartialRow>> reference = pages.get(pageIndex);
        List<PartialRow> page = reference == null ? null : reference.get();
        if (page == null) {
            page = readPage(pageIndex);
            pages.set(pageIndex, new WeakReference<>(page));
        }
        return page.get(position % PAGE_ROW_COUNT);
    }

    private List<PartialRow> readPage(int pageIndex) {
        try {
            return PartialRowEncoding.decodePage(PartialRowsRecord.parseFrom(file.readBlock(pageIndex)), table, bases);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("spilled page %d cannot be parsed".formatted(pageIndex), exception);
        }
    }
}
