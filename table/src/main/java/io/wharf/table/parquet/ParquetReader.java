package io.wharf.table.parquet;

import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.parquet.PageBuffers.Page;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads chosen rows of a file that {@link ParquetWriter} wrote, and only the pages that hold them. One thread uses it. */
public final class ParquetReader {
    /** Supplies stored pages. */
    public interface PageSource {
        /** Copies {@code range} of the file to the start of {@code target}. */
        void copyRange(ByteRange range, byte[] target);
    }

    private record DecodedDictionary(ByteRange range, ColumnVector entries) {}

    private final PageIndex pageIndex;
    private final PageSource source;
    private final Map<Integer, DecodedDictionary> lastDictionaries = new HashMap<>();

    public ParquetReader(PageIndex pageIndex, PageSource source) {
        this.pageIndex = pageIndex;
        this.source = source;
    }

    /** Returns the values at {@code positions}, which ascend and may repeat. */
    public ColumnVector readColumn(String name, SqlType type, int[] positions) {
        FileSchema schema = pageIndex.getSchema();
        ColumnLayout layout = schema.getLayout(name, type);
        try (PageBuffers buffers = PageBuffers.acquireBuffers()) {
            return layout.joinLeaves(field -> readLeaf(
                    buffers,
                    schema.getFirstLeafIndex(name) + field,
                    layout.getLeafType(field),
                    layout.optional(),
                    positions));
        }
    }

    /** Passes all {@code rowCount} values of a column to {@code consumer}, and returns whether it accepted them. */
    public boolean streamColumn(String name, SqlType type, int rowCount, ColumnConsumer consumer) {
        ColumnLayout layout = pageIndex.getSchema().getLayout(name, type);
        int leafIndex = pageIndex.getSchema().getFirstLeafIndex(name);
        PageIndex.LeafPages leaf = pageIndex.getLeaf(leafIndex);
        boolean hasOneLeaf = layout.listFields().size() == 1;
        boolean accepted = true;
        for (int start = 0, end; accepted && start < rowCount; start = end) {
            int pageNumber = leaf.findPage(start);
            // The pages of several leaves share only these boundaries.
            end = hasOneLeaf
                    ? leaf.getEndRow(pageNumber, rowCount)
                    : Math.min(rowCount, start + ParquetWriter.PAGE_ROW_COUNT);
            if (type.getVectorKind() != VectorKind.OBJECT) {
                try (PageBuffers buffers = PageBuffers.acquireBuffers()) {
                    accepted = streamPage(buffers, leafIndex, pageNumber, layout, consumer);
                }
            } else {
                accepted = consumer.addValues(readColumn(name, type, Indexes.createRange(start, end)));
            }
        }
        return accepted;
    }

    private boolean streamPage(
            PageBuffers buffers, int leafIndex, int pageNumber, ColumnLayout layout, ColumnConsumer consumer) {
        PageIndex.LeafPages leaf = pageIndex.getLeaf(leafIndex);
        PageIndex.Chunk chunk = leaf.getChunk(pageNumber);
        ColumnVector dictionary = loadDictionary(buffers, leafIndex, chunk, layout.type());
        Page page = buffers.readPage(source, leaf.getRange(pageNumber), chunk.compressed());
        ColumnVector values = buffers.getDecoder()
                .decodePage(page.header(), page.content(), layout.type(), layout.optional(), dictionary);
        return dictionary instanceof BytesVector strings
                ? consumer.addCodes(strings, (LongVector) values)
                : consumer.addValues(values);
    }

    private ColumnVector readLeaf(PageBuffers buffers, int leafIndex, SqlType type, boolean optional, int[] positions) {
        PageIndex.LeafPages leaf = pageIndex.getLeaf(leafIndex);
        List<RowBatch> parts = new ArrayList<>();
        for (int start = 0; start < positions.length; ) {
            int pageNumber = leaf.findPage(positions[start]);
            int[] rowIndexes = subtractFirstRow(
                    positions, start, leaf.findPageEnd(pageNumber, positions, start), leaf.getFirstRow(pageNumber));
            PageIndex.Chunk chunk = leaf.getChunk(pageNumber);
            ColumnVector dictionary =
                    loadDictionary(buffers, leafIndex, chunk, Objects.requireNonNullElse(type.elementType(), type));
            Page page = buffers.readPage(source, leaf.getRange(pageNumber), chunk.compressed());
            parts.add(new RowBatch(
                    List.of(buffers.getDecoder()
                            .decodeRows(
                                    page.header(),
                                    page.content(),
                                    type,
                                    optional,
                                    dictionary,
                                    rowIndexes,
                                    rowIndexes.length)),
                    rowIndexes.length));
            start += rowIndexes.length;
        }
        return (parts.size() == 1 ? parts.getFirst() : RowBatch.concatenate(List.of(type), parts)).getColumn(0);
    }

    /** Inside {@link #readLeaf}, this loop would run unoptimized until that large method is compiled. */
    private static int[] subtractFirstRow(int[] positions, int start, int end, int firstRow) {
        int[] rowIndexes = new int[end - start];
        for (int index = 0; index < rowIndexes.length; index++) {
            rowIndexes[index] = positions[start + index] - firstRow;
        }
        return rowIndexes;
    }

    private @Nullable ColumnVector loadDictionary(
            PageBuffers buffers, int leafIndex, PageIndex.Chunk chunk, SqlType type) {
        ByteRange range = chunk.dictionary();
        if (range == null) {
            return null;
        }
        DecodedDictionary dictionary = lastDictionaries.get(leafIndex);
        if (dictionary == null || !dictionary.range.equals(range)) {
            Page page = buffers.readPage(source, range, chunk.compressed());
            int entryCount = page.header().valueCount();
            dictionary = new DecodedDictionary(
                    range,
                    PlainEncoding.decodeValues(type, page.content(), Indexes.createRange(0, entryCount), entryCount));
            lastDictionaries.put(leafIndex, dictionary);
        }
        return dictionary.entries;
    }
}
