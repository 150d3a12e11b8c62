package io.wharf.table.index;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.run.EntryBuffer;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.run.KeyFields;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.PartFilter;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A query's access to one index of a snapshot. Its results are the entries of live rows in covered segments, with each row's address
 * in place of its id. The query scans {@link #listUncoveredSegments} itself. One thread uses it.
 */
public final class IndexReader {
    private final TableStorage storage;
    private final SegmentTree tree;
    private final StoredIndex index;

    /** Most readers are opened only to find that the index does not narrow their scan. */
    private final Supplier<List<TableSegment>> uncoveredSegments;

    private final Supplier<Boolean> hasPartlyCoveredSegment;

    private IndexReader(TableStorage storage, SegmentTree tree, StoredIndex index) {
        this.storage = storage;
        this.tree = tree;
        this.index = index;
        uncoveredSegments = Suppliers.memoize(() -> index.listUncoveredSegments(tree));
        hasPartlyCoveredSegment = Suppliers.memoize(() -> uncoveredSegments.get().stream()
                .anyMatch(segment -> index.coveredIds()
                        .intersects(Range.closedOpen(segment.getFirstRowId(), segment.getEndRowId()))));
    }

    /** Returns whether an index of {@code table} covers some rows. */
    public static boolean hasRuns(TableSnapshot table) {
        return table instanceof TableState state && state.getIndexes().hasContent();
    }

    /** Returns null unless the table {@code tableId} has an index with {@code layoutId} that covers some rows. */
    public static @Nullable IndexReader tryOpenIndex(DatabaseSnapshot snapshot, long tableId, long layoutId) {
        if (!(snapshot instanceof DatabaseState state)) {
            return null;
        }
        TableState table = state.getTableState(tableId);
        StoredIndex index = table.getIndexes().findIndex(layoutId);
        return index == null || index.hideOutdatedContent().isEmpty()
                ? null
                : new IndexReader(state.getStorage(), table.getTree(), index);
    }

    public List<Segment> listUncoveredSegments() {
        return Lists.transform(uncoveredSegments.get(), TableSegment::asSegment);
    }

    /**
     * Returns the rows in the {@link KeySpan#normalizeSpans normalized} {@code spans}, in no order and possibly repeated. Returns null
     * if the spans have more than {@code maxEntryCount} entries.
     */
    public @Nullable EntryBuffer findRows(List<KeySpan> spans, long maxEntryCount) {
        EntryBuffer matches = new EntryBuffer();
        if (!new RunSearch(storage, spans, maxEntryCount, (_, entry) -> matches.addEntry(entry))
                .searchRuns(index.runs(), findKeyHashes(spans), RunSearch.FilterUse.QUERY)) {
            return null;
        }
        EntryBuffer rows = new EntryBuffer();
        EntryCursor entries = PrefetchingCursor.prefetchLiveness(matches.listEntries(), tree);
        while (entries.advanceEntry()) {
            addLiveRow(entries, rows);
        }
        return rows;
    }

    private @Nullable IntToLongFunction findKeyHashes(List<KeySpan> spans) {
        long[] hashes = spans.stream()
                .flatMapToLong(
                        span -> PartFilter.findCommonHash(span, index.layout().countFilteredFields()).stream())
                .toArray();
        return hashes.length == spans.size() ? spanIndex -> hashes[spanIndex] : null;
    }

    /** Opens a scan of {@code spans}, one after another, in the order of the first {@code fieldCount} fields. */
    public OrderedScan openOrderedScan(List<KeySpan> spans, int fieldCount, boolean descending) {
        return new OrderedScan(spans.iterator(), fieldCount, descending);
    }

    private void addLiveRow(EntryCursor entry, EntryBuffer rows) {
        long address = tree.findLiveAddress(entry.getRowId());
        if (address != TableSnapshot.ABSENT
                && (!hasPartlyCoveredSegment.get()
                        || index.coversSegment(Objects.requireNonNull(tree.findFloor(address))))) {
            rows.addEntry(entry.getKey(), entry.getKeyLength(), address);
        }
    }

    /** Yields rows in batches. Every row of a batch sorts before every row of a later one. */
    public final class OrderedScan {
        private static final int SLICE_ENTRY_COUNT = 16_384;

        /** A scan of the table reads about this many rows in the time of one entry. */
        private static final int SCANNED_ROWS_PER_ENTRY = 8;

        private final Iterator<KeySpan> spans;
        private final int fieldCount;
        private final boolean descending;

        /** At the first entry that has not been returned, or null between spans. */
        private @Nullable EntryCursor cursor;

        /** The fields whose ties complete the current batch, once it has enough rows. */
        private byte @Nullable [] lastFields;

        private long passedEntryCount;

        private OrderedScan(Iterator<KeySpan> spans, int fieldCount, boolean descending) {
            this.spans = spans;
            this.fieldCount = fieldCount;
            this.descending = descending;
        }

        /**
         * Returns the next {@code minRowCount} rows and their ties, or fewer at the end. Returns null, and cannot continue, if those
         * are more than {@code maxRowCount}, or if the entries of deleted rows cost more than a scan of the table.
         */
        public @Nullable EntryBuffer readRows(int minRowCount, long maxRowCount) {
            EntryBuffer rows = new EntryBuffer();
            lastFields = null;
            long maxEntryCount = maxRowCount + tree.getRowCount() / SCANNED_ROWS_PER_ENTRY;
            // Other lookups get their turns between the slices.
            while (rows.size() <= maxRowCount && passedEntryCount <= maxEntryCount) {
                if (storage.getLookupAdmission().callRead(() -> readSlice(rows, minRowCount))) {
                    return rows.size() <= maxRowCount ? rows : null;
                }
            }
            return null;
        }

        /** Returns whether the batch is complete. */
        private boolean readSlice(EntryBuffer rows, int minRowCount) {
            for (int count = 0; count < SLICE_ENTRY_COUNT; count++, passedEntryCount++) {
                EntryCursor entry = peekEntry();
                if (entry == null || (lastFields != null && !Arrays.equals(lastFields, copyOrderFields(entry)))) {
                    return true;
                }
                addLiveRow(entry, rows);
                if (lastFields == null && rows.size() == minRowCount) {
                    lastFields = copyOrderFields(entry);
                }
                cursor = entry.advanceEntry() ? entry : null;
            }
            return false;
        }

        private byte[] copyOrderFields(EntryCursor entry) {
            return Arrays.copyOf(
                    entry.getKey(), KeyFields.measureOrder(entry.getKey(), entry.getKeyLength(), fieldCount));
        }

        private @Nullable EntryCursor peekEntry() {
            while (cursor == null && spans.hasNext()) {
                KeySpan span = spans.next();
                EntryCursor merged = RunCursor.mergeCursors(
                        storage,
                        index.runs().stream()
                                .map(run -> RunCursor.openForQuery(storage, run, run.clipSpan(span), descending))
                                .toList(),
                        descending);
                EntryCursor entries = PrefetchingCursor.prefetchLiveness(merged, tree);
                cursor = entries.advanceEntry() ? entries : null;
            }
            return cursor;
        }
    }
}
