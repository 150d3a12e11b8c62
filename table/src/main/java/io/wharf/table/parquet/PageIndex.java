package io.wharf.table.parquet;

import io.wharf.data.SqlType;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.encoding.RangeReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** The schema of a paged file and the locations of its pages, in a form that is small enough to cache. Immutable. */
public final class PageIndex {
    /** The length of the footer, and the magic number. */
    private static final int FOOTER_SUFFIX_BYTES = 8;

    private static final int HEAP_BYTES_PER_PAGE = 20;
    private static final int HEAP_BYTES_PER_LEAF = 768;

    /**
     * What a read of some rows needs.
     *
     * @param maxPageBytes the estimated memory for decoding the largest of the pages
     */
    public record Selection(List<ByteRange> pages, long maxPageBytes) {
        public long getStoredBytes() {
            return pages.stream().mapToLong(ByteRange::length).sum();
        }
    }

    /** {@code compressionRatio} is the mean of the chunk's pages. */
    record Chunk(
            ByteRange range,
            boolean compressed,
            double compressionRatio,
            @Nullable ByteRange dictionary,
            @Nullable ByteRange pageBounds) {}

    /** The data pages of one leaf column, in all row groups. */
    static final class LeafPages {
        private final List<Chunk> chunks;
        private final int[] firstRows;
        private final long[] offsets;
        private final int[] lengths;

        private LeafPages(List<Chunk> chunks, List<PageLocation> pages) {
            this.chunks = chunks;
            firstRows = pages.stream()
                    .mapToInt(page -> (int) page.getFirst_row_index())
                    .toArray();
            offsets = pages.stream().mapToLong(PageLocation::getOffset).toArray();
            lengths = pages.stream()
                    .mapToInt(PageLocation::getCompressed_page_size)
                    .toArray();
        }

        int findPage(int position) {
            int index = Arrays.binarySearch(firstRows, position);
            return index < 0 ? -index - 2 : index;
        }

        /** Returns the first index after {@code start} at which the ascending {@code positions} are beyond {@code page}. */
        int findPageEnd(int page, int[] positions, int start) {
            int endRow = getEndRow(page, Integer.MAX_VALUE);
            int end = start;
            for (int limit = positions.length; end < limit; ) {
                int middle = (end + limit) >>> 1;
                if (positions[middle] < endRow) {
                    end = middle + 1;
                } else {
                    limit = middle;
                }
            }
            return end;
        }

        int getEndRow(int page, int rowCount) {
            return page + 1 < firstRows.length ? firstRows[page + 1] : rowCount;
        }

        int getFirstRow(int page) {
            return firstRows[page];
        }

        ByteRange getRange(int page) {
            return new ByteRange(offsets[page], lengths[page]);
        }

        Chunk getChunk(int page) {
            return chunks.get(firstRows[page] / ParquetWriter.ROW_GROUP_ROW_COUNT);
        }
    }

    private final FileSchema schema;
    private final List<LeafPages> leaves = new ArrayList<>();

    public PageIndex(RangeReader file, long fileSizeBytes) throws IOException {
        FileMetaData footer = readFooter(file, fileSizeBytes);
        schema = new FileSchema(footer.getSchema());
        List<ByteBuffer> offsetIndexes = file.readRanges(footer.getRow_groups().stream()
                .flatMap(rowGroup -> rowGroup.getColumns().stream())
                .map(chunk -> new ByteRange(chunk.getOffset_index_offset(), chunk.getOffset_index_length()))
                .toList());
        int leafCount = schema.getLeaves().size();
        for (int leafIndex = 0; leafIndex < leafCount; leafIndex++) {
            List<Chunk> chunks = new ArrayList<>();
            List<PageLocation> pages = new ArrayList<>();
            for (int groupIndex = 0; groupIndex < footer.getRow_groupsSize(); groupIndex++) {
                chunks.add(describeChunk(
                        footer.getRow_groups().get(groupIndex).getColumns().get(leafIndex)));
                for (PageLocation page : Util.readOffsetIndex(
                                openStream(offsetIndexes.get(groupIndex * leafCount + leafIndex)))
                        .getPage_locations()) {
                    pages.add(page.setFirst_row_index(
                            page.getFirst_row_index() + (long) groupIndex * ParquetWriter.ROW_GROUP_ROW_COUNT));
                }
            }
            leaves.add(new LeafPages(chunks, pages));
        }
    }

    /** Reads the footer of any Parquet file. */
    public static FileMetaData readFooter(RangeReader file, long fileSizeBytes) throws IOException {
        long suffixOffset = fileSizeBytes - FOOTER_SUFFIX_BYTES;
        int length = suffixOffset < 0
                ? -1
                : file.readRanges(List.of(new ByteRange(suffixOffset, Integer.BYTES)))
                        .getFirst()
                        .getInt(0);
        if (length < 0 || length > suffixOffset) {
            throw new IOException(
                    "the footer length %d does not fit a file of %d bytes".formatted(length, fileSizeBytes));
        }
        return ThriftStructs.readStruct(
                new FileMetaData(),
                openStream(file.readRanges(List.of(new ByteRange(suffixOffset - length, length)))
                        .getFirst()),
                length);
    }

    /** Returns the dictionary and data pages of the columns {@code names}, of {@code types}, at the ascending {@code positions}. */
    public Selection selectPages(List<String> names, List<SqlType> types, int[] positions) {
        Set<ByteRange> ranges = new LinkedHashSet<>();
        long maxPageBytes = 0;
        for (int column = 0; column < names.size(); column++) {
            for (LeafPages leaf : listLeaves(names.get(column), types.get(column))) {
                for (int start = 0; start < positions.length; ) {
                    int page = leaf.findPage(positions[start]);
                    Chunk chunk = leaf.getChunk(page);
                    int storedBytes = leaf.lengths[page];
                    if (chunk.dictionary != null) {
                        ranges.add(chunk.dictionary);
                        storedBytes += chunk.dictionary.length();
                    }
                    ranges.add(leaf.getRange(page));
                    maxPageBytes = Math.max(maxPageBytes, (long) (storedBytes * (1 + chunk.compressionRatio)));
                    start = leaf.findPageEnd(page, positions, start);
                }
            }
        }
        return new Selection(List.copyOf(ranges), maxPageBytes);
    }

    /** Clears the {@code positions} in the pages whose bounds exclude the range. The column {@code name} has integer scalars. */
    public void retainPagesInRange(RangeReader file, String name, long minimum, long maximum, BitSet positions)
            throws IOException {
        LeafPages leaf = leaves.get(schema.getFirstLeafIndex(name));
        if (leaf.chunks.stream().anyMatch(chunk -> chunk.pageBounds == null)) {
            return;
        }
        int page = 0;
        for (ByteBuffer content : file.readRanges(leaf.chunks.stream()
                .map(chunk -> Objects.requireNonNull(chunk.pageBounds))
                .toList())) {
            ColumnIndex bounds = Util.readColumnIndex(openStream(content));
            for (int index = 0; index < bounds.getNull_pagesSize(); index++, page++) {
                if (!PageBounds.overlapsRange(bounds, index, minimum, maximum)) {
                    positions.clear(leaf.getFirstRow(page), leaf.getEndRow(page, Integer.MAX_VALUE));
                }
            }
        }
    }

    /** Returns all pages of a column. */
    public Selection selectColumn(String name, SqlType type) {
        int[] firstRows = listLeaves(name, type).stream()
                .flatMapToInt(leaf -> Arrays.stream(leaf.firstRows))
                .sorted()
                .toArray();
        return selectPages(List.of(name), List.of(type), firstRows);
    }

    /** Returns the chunks of a column in the row groups from {@code startGroup} to before {@code endGroup}, which may exceed their count. */
    public List<ByteRange> listChunks(String name, SqlType type, int startGroup, int endGroup) {
        return listLeaves(name, type).stream()
                .flatMap(leaf -> leaf.chunks.stream().limit(endGroup).skip(startGroup))
                .map(Chunk::range)
                .toList();
    }

    private List<LeafPages> listLeaves(String name, SqlType type) {
        int firstLeafIndex = schema.getFirstLeafIndex(name);
        return leaves.subList(
                firstLeafIndex,
                firstLeafIndex + schema.getLayout(name, type).listFields().size());
    }

    public int estimateHeapBytes() {
        return leaves.stream()
                .mapToInt(leaf -> HEAP_BYTES_PER_LEAF + HEAP_BYTES_PER_PAGE * leaf.lengths.length)
                .sum();
    }

    FileSchema getSchema() {
        return schema;
    }

    LeafPages getLeaf(int leafIndex) {
        return leaves.get(leafIndex);
    }

    private static Chunk describeChunk(ColumnChunk chunk) {
        ColumnMetaData column = chunk.getMeta_data();
        long offset = column.isSetDictionary_page_offset()
                ? column.getDictionary_page_offset()
                : column.getData_page_offset();
        return new Chunk(
                ByteRange.createRange(offset, offset + column.getTotal_compressed_size()),
                column.getCodec() == CompressionCodec.ZSTD,
                (double) column.getTotal_uncompressed_size() / (double) column.getTotal_compressed_size(),
                column.isSetDictionary_page_offset()
                        ? ByteRange.createRange(column.getDictionary_page_offset(), column.getData_page_offset())
                        : null,
                chunk.isSetColumn_index_offset()
                        ? new ByteRange(chunk.getColumn_index_offset(), chunk.getColumn_index_length())
                        : null);
    }

    private static InputStream openStream(ByteBuffer content) {
        byte[] bytes = new byte[content.limit()];
        content.get(0, bytes);
        return new ByteArrayInputStream(bytes);
    }
}
