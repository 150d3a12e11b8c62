package io.wharf.table.projection.run;

import com.google.common.collect.Iterators;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.SignedRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the entries of some key ranges of one run, in either direction. It leaves the loading of pages to its {@link EntryMerge}. */
final class RunCursor {
    /** An unloaded node takes this share of a window, so that several are loaded together. */
    private static final int NODES_PER_WINDOW = 16;

    /** A leaf with a large value counts as several. */
    private static final int BYTES_PER_WEIGHT = 16 << 10;

    private static final class Item {
        final KeyRange range;
        final Part part;
        final Node.Reference reference;
        PageLoader.@Nullable Request request;

        Item(KeyRange range, Part part, Node.Reference reference) {
            this.range = range;
            this.part = part;
            this.reference = reference;
        }

        boolean isLoadedLeaf() {
            return reference.isLeaf() && request != null && request.isLoaded();
        }
    }

    private final PageLoader loader;
    private final boolean isDescending;
    private final int maxWindow;
    private final int blockLeafCount;
    private final List<Integer> columnIndexes;
    private final List<SqlType> types;

    /** The unread subtrees, in the order of the cursor. */
    private final Deque<Item> items = new ArrayDeque<>();

    /** The parts after {@link #items}. */
    private final Iterator<Item> roots;

    /** How many leaves the next request has. It doubles with each block. */
    private int window;

    RunCursor(PageLoader loader, ProjectionRun run, EntryMerge.Request request, int maxWindow, int blockLeafCount) {
        this.blockLeafCount = blockLeafCount;
        this.loader = loader;
        this.maxWindow = maxWindow;
        isDescending = request.isDescending();
        columnIndexes = request.columnIndexes();
        types = loader.getLayout().selectTypes(columnIndexes);
        window = Math.min(request.firstLeafCount(), maxWindow);
        List<KeyRange> ranges = request.ranges();
        roots = Iterators.concat(Iterators.transform(
                (isDescending ? ranges.reversed() : ranges).iterator(),
                range -> iterateRoots(run, range.restrictTo(run))));
    }

    private Iterator<Item> iterateRoots(ProjectionRun run, KeyRange range) {
        List<Part> parts = range.selectParts(run);
        return Iterators.transform(
                Iterators.filter((isDescending ? parts.reversed() : parts).iterator(), range::mayOverlapTimes),
                part -> new Item(range, part, part.getRoot()));
    }

    boolean isExhausted() {
        return items.isEmpty() && !roots.hasNext();
    }

    long estimateHeapBytes() {
        return 2L * window * RunOptions.DEFAULT.leafBytes();
    }

    boolean hasLoadedBlock() {
        return !items.isEmpty() && items.getFirst().isLoadedLeaf();
    }

    /** Returns whether the cursor will probably need more pages soon, so that it should join another cursor's round trip. */
    boolean needsReadAhead() {
        return window > 2
                && items.stream().takeWhile(Item::isLoadedLeaf).limit(window).count() < window / 2;
    }

    /** Requests the next pages. It descends through the nodes that are loaded. */
    void requestPages() {
        List<Item> requestedItems = new ArrayList<>();
        int weight = 0;
        while (weight < window && !isExhausted()) {
            Item item = items.isEmpty() ? roots.next() : items.removeFirst();
            if (item.request == null) {
                item.request = loader.requestChild(item.part, item.reference);
            }
            if (!item.reference.isLeaf() && item.request.isLoaded()) {
                expandNode(item, item.request.getNode(item.reference));
            } else {
                requestedItems.add(item);
                weight += item.reference.isLeaf()
                        ? Math.ceilDiv(item.reference.page().length(), BYTES_PER_WEIGHT)
                        : Math.ceilDiv(window, NODES_PER_WINDOW);
            }
        }
        requestedItems.reversed().forEach(items::addFirst);
    }

    /** Returns the selected entries of the next loaded leaves, in ascending order. */
    SignedRows takeBlock() {
        List<Entries.Slice> slices = new ArrayList<>();
        for (int leafCount = 0; leafCount < Math.min(window, blockLeafCount) && hasLoadedBlock(); leafCount++) {
            slices.add(selectEntries(items.removeFirst()));
        }
        window = Math.min(2 * window, maxWindow);
        return Entries.concatenateSlices(types, isDescending ? slices.reversed() : slices);
    }

    private void expandNode(Item item, Node node) {
        int start = item.range.findStart(node.keys, 1) - 1;
        int end = Math.min(item.range.findEnd(node.keys, start), node.getChildCount());
        for (int index = 0; index < end - start; index++) {
            int child = isDescending ? start + index : end - 1 - index;
            if (node.ordinals[child + 1] > item.part.getFirstOrdinal()
                    && node.ordinals[child] < item.part.getEndOrdinal()
                    && item.range.mayOverlapKeys(node.keys, child)) {
                items.addFirst(new Item(item.range, item.part, node.getChild(child)));
            }
        }
    }

    private Entries.Slice selectEntries(Item item) {
        RunLayout layout = loader.getLayout();
        ColumnPage leaf = Objects.requireNonNull(item.request).getLeaf();
        List<ColumnVector> columns = new ArrayList<>(columnIndexes.size());
        columnIndexes.forEach(index -> columns.add(leaf.getColumn(index)));
        SignedRows entries = new SignedRows(
                new RowBatch(columns, leaf.getRowCount()),
                leaf.getLongs(layout.getTypes().size()));
        int baseOrdinal = item.reference.firstOrdinal();
        int start = item.range.findStart(entries.rows(), Math.max(0, item.part.getFirstOrdinal() - baseOrdinal));
        int end = Math.min(item.range.findEnd(entries.rows(), start), item.part.getEndOrdinal() - baseOrdinal);
        if (start >= end || item.range.includesAllTimes(item.part)) {
            return new Entries.Slice(entries, start, Math.max(start, end));
        }
        int[] rows = new int[end - start];
        int rowCount = item.range
                .times()
                .selectRows(layout.getTimes(entries.rows()), start, end, rows, new int[rows.length], 0);
        return rowCount == rows.length
                ? new Entries.Slice(entries, start, end)
                : new Entries.Slice(Entries.gatherEntries(entries, rows, rowCount));
    }
}
