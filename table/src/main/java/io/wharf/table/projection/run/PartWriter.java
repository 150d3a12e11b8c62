package io.wharf.table.projection.run;

import com.google.protobuf.ByteString;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.projection.SignedRows;
import io.wharf.table.proto.ProjectionPart;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the pages of one part from sorted, distinct entries. */
final class PartWriter {
    static final int FORMAT_VERSION = 1;

    private static final int MAX_LEAF_ENTRY_COUNT = 1024;
    private static final int MAX_LEAF_STRING_BYTES = 64 << 10;

    /** A node holds the cells of up to this fraction of a full node's entries. So a query that covers a node rarely reads it. */
    private static final int CELLS_PER_NODE = 6;

    /** The children of an unwritten node. */
    private static final class OpenNode {
        final List<Node.Reference> children = new ArrayList<>();
        final List<RowBatch> firstKeys = new ArrayList<>();
    }

    private final RunLayout layout;
    private final RunOptions options;
    private final PageWriter pages;
    private final CellBuilder cells;
    private final List<Integer> keyColumns;
    private final List<OpenNode> openNodes = new ArrayList<>();
    private final ProjectionPart.Builder descriptor =
            ProjectionPart.newBuilder().setMinTime(Long.MAX_VALUE).setMaxTime(Long.MIN_VALUE);

    /** The entries that are in no leaf yet. The first has the ordinal {@link #writtenCount}. */
    private Entries.@Nullable Slice buffered;

    /** How many of the buffered entries {@link #cells} has consumed. */
    private int consumedCount;

    private int writtenCount;
    private int leafEntryCount;
    private @Nullable RowBatch firstKey;
    private @Nullable RowBatch lastKey;

    PartWriter(RunLayout layout, RunOptions options, PageWriter pages) {
        this.layout = layout;
        this.options = options;
        this.pages = pages;
        cells = new CellBuilder(layout, options, pages);
        keyColumns = IntStream.rangeClosed(0, layout.getPrefixCount()).boxed().toList();
        leafEntryCount =
                Math.max(1, options.leafBytes() / (2 * layout.getTypes().size()));
    }

    int getEntryCount() {
        return descriptor.getEntryCount();
    }

    long measureHeapBytes() {
        return cells.measureHeapBytes() + (buffered == null ? 0 : Entries.getSizeBytes(buffered.entries()));
    }

    void addEntries(SignedRows entries) {
        descriptor.setEntryCount(Math.addExact(getEntryCount(), Entries.countEntries(entries)));
        updateTimeBounds(layout.getTimes(entries.rows()));
        Entries.Slice added = new Entries.Slice(entries);
        buffered = buffered == null
                ? added
                : new Entries.Slice(Entries.concatenateSlices(layout.getTypes(), List.of(buffered, added)));
        writeLeaves(buffered, false);
    }

    /** Returns the descriptor, without its object. There must be an entry. */
    ProjectionPart finishPart() {
        writeLeaves(Objects.requireNonNull(buffered), true);
        for (int index = 0; index < openNodes.size() - 1; index++) {
            if (!openNodes.get(index).children.isEmpty()) {
                closeNode(index, false);
            }
        }
        Node.Reference root = writeNode(openNodes.getLast(), cells.takeCells(_ -> true));
        ByteWriter keyBounds = new ByteWriter(64);
        RowBatch keys = RowBatch.concatenate(
                layout.getKeyTypes(), List.of(Objects.requireNonNull(firstKey), Objects.requireNonNull(lastKey)));
        pages.getEncoder().writePage(keys.columns(), 0, 2, keyBounds);
        return descriptor
                .setFormatVersion(FORMAT_VERSION)
                .setChecksumSeed(pages.getChecksumSeed())
                .setRootOffset(root.page().offset())
                .setRootLength(root.page().length())
                .setKeyBounds(ByteString.copyFrom(keyBounds.getContent()))
                .build();
    }

    private void updateTimeBounds(LongVector times) {
        long minTime = descriptor.getMinTime();
        long maxTime = descriptor.getMaxTime();
        for (int row = 0; row < times.size(); row++) {
            if (times.isNull(row)) {
                descriptor.setHasNullTimes(true);
            } else {
                minTime = Math.min(minTime, times.getLong(row));
                maxTime = Math.max(maxTime, times.getLong(row));
            }
        }
        descriptor.setMinTime(minTime).setMaxTime(maxTime);
    }

    private void writeLeaves(Entries.Slice slice, boolean isLast) {
        SignedRows entries = slice.entries();
        int limit = cells.addEntries(entries, slice.start() + consumedCount, writtenCount - slice.start(), isLast);
        List<ColumnVector> columns = new ArrayList<>(entries.rows().columns());
        columns.add(Entries.createVector(entries.counts(), slice.end()));
        RowBatch keys = entries.rows().selectColumns(keyColumns);
        int start = slice.start();
        while (start < limit && (isLast || start + leafEntryCount <= limit)) {
            int count = limitStringBytes(columns, start, Math.min(leafEntryCount, limit - start));
            ByteWriter page = PageWriter.startPage(options.leafBytes() * 5 / 4);
            pages.getEncoder().writePage(columns, start, start + count, page);
            leafEntryCount = Math.clamp((long) count * options.leafBytes() / page.getSize(), 1, MAX_LEAF_ENTRY_COUNT);
            if (page.getSize() > 2 * options.leafBytes() && count > 1) {
                continue;
            }
            RowBatch key = keys.gather(new int[] {start}, 1);
            firstKey = firstKey == null ? key : firstKey;
            if (!openNodes.isEmpty() && openNodes.getFirst().children.size() == options.leafFanout()) {
                closeNode(0, true);
            }
            addChild(0, new Node.Reference(pages.finishPage(page), 0, writtenCount, writtenCount + count), key);
            lastKey = keys.gather(new int[] {start + count - 1}, 1);
            writtenCount += count;
            start += count;
        }
        buffered = new Entries.Slice(entries, start, slice.end());
        consumedCount = limit - start;
    }

    /** Returns how many of {@code maxCount} entries a leaf can have, whose decoded strings may be much larger than it. */
    private static int limitStringBytes(List<ColumnVector> columns, int start, int maxCount) {
        int count = maxCount;
        for (ColumnVector column : columns) {
            if (column instanceof BytesVector strings) {
                // A large value must start a leaf. At the end of one, it would be encoded again for each entry before
                // it.
                int[] offsets = strings.getOffsets();
                count = Entries.findFirst(
                        1, count, index -> offsets[start + index + 1] - offsets[start] > MAX_LEAF_STRING_BYTES);
            }
        }
        return count;
    }

    private void addChild(int nodeIndex, Node.Reference child, RowBatch key) {
        if (nodeIndex == openNodes.size()) {
            openNodes.add(new OpenNode());
        }
        openNodes.get(nodeIndex).children.add(child);
        openNodes.get(nodeIndex).firstKeys.add(key);
    }

    /** Writes the open node that ends with {@link #lastKey}, and then its parent if that is full and {@code closesFullParent}. */
    private void closeNode(int nodeIndex, boolean closesFullParent) {
        OpenNode node = openNodes.set(nodeIndex, new OpenNode());
        int firstOrdinal = node.children.getFirst().firstOrdinal();
        int fanout = nodeIndex == 0 ? options.leafFanout() : options.nodeFanout();
        long maxCellCount = (long) (writtenCount - firstOrdinal) * fanout / node.children.size() / CELLS_PER_NODE;
        List<CellBuilder.Cell> nodeCells = cells.takeCells(cell -> cell.firstOrdinal() >= firstOrdinal
                && cell.endOrdinal() <= writtenCount
                && cell.endOrdinal() - cell.firstOrdinal() <= maxCellCount);
        addChild(nodeIndex + 1, writeNode(node, nodeCells), node.firstKeys.getFirst());
        if (closesFullParent && openNodes.get(nodeIndex + 1).children.size() == options.nodeFanout()) {
            closeNode(nodeIndex + 1, true);
        }
    }

    private Node.Reference writeNode(OpenNode node, List<CellBuilder.Cell> nodeCells) {
        List<RowBatch> keys = new ArrayList<>(node.firstKeys);
        keys.add(Objects.requireNonNull(lastKey));
        return Node.writeNode(
                layout, pages, RowBatch.concatenate(layout.getKeyTypes(), keys), node.children, nodeCells);
    }
}
