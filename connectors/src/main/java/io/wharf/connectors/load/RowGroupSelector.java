package io.wharf.connectors.load;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;

/** Finds the row groups of a Parquet object that start within a range of its bytes. */
final class RowGroupSelector {
    private RowGroupSelector() {}

    /** Replaces {@code file}, the object's footer, with a sparse file whose footer lists only the selected row groups. Without one, the result has no bytes. */
    static ParquetMessage.Selection selectRowGroups(
            Path file, ParquetMessage.SelectRowGroups range, TargetTable table, CsvDialect dialect) throws IOException {
        ParquetFooter footer = new ParquetFooter(file);
        FileMetaData metadata = footer.getMetadata();
        boolean isIndivisible = isIndivisible(footer, table, dialect);
        List<RowGroup> selected = new ArrayList<>();
        long precedingRowCount = 0;
        for (RowGroup group : metadata.getRow_groups()) {
            long offset = isIndivisible ? 0 : Math.clamp(findStartOffset(List.of(group)), 0, range.sizeBytes() - 1);
            if (offset < range.startOffset()) {
                precedingRowCount += group.getNum_rows();
            } else if (offset < range.endOffset() && group.getNum_rows() > 0) {
                selected.add(group);
            }
        }
        long startOffset = findStartOffset(selected);
        long endOffset = streamChunks(selected)
                .mapToLong(chunk -> getStartOffset(chunk) + chunk.getTotal_compressed_size())
                .max()
                .orElse(0);
        if (!selected.isEmpty() && (startOffset < 0 || endOffset <= startOffset || endOffset > range.sizeBytes())) {
            throw ParquetDownload.createFooterError();
        }
        try (FileChannel channel =
                FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
            ParquetFooter.writeFooter(
                    metadata.setRow_groups(selected)
                            .setNum_rows(selected.stream()
                                    .mapToLong(RowGroup::getNum_rows)
                                    .sum()),
                    Channels.newOutputStream(channel.position(endOffset)));
        }
        return new ParquetMessage.Selection(startOffset, endOffset, precedingRowCount);
    }

    /** The values of a range index derive from the positions in the whole file, and a {@link DecimalPointCheck} needs all strings of its column. */
    private static boolean isIndivisible(ParquetFooter footer, TargetTable table, CsvDialect dialect) {
        List<String> names = footer.getColumnNames();
        return IntStream.range(0, names.size())
                .anyMatch(index -> footer.isRangeIndex(index)
                        || (dialect.decimalMark() == null
                                && footer.hasStrings(index)
                                && table.findColumn(names.get(index))
                                        .filter(column -> TypeFamily.classifyScalars(column.type())
                                                .isNumber())
                                        .isPresent()));
    }

    private static long findStartOffset(List<RowGroup> groups) {
        return streamChunks(groups)
                .mapToLong(RowGroupSelector::getStartOffset)
                .min()
                .orElse(0);
    }

    private static Stream<ColumnMetaData> streamChunks(List<RowGroup> groups) {
        return groups.stream()
                .flatMap(group -> group.getColumns().stream())
                .filter(ColumnChunk::isSetMeta_data)
                .map(ColumnChunk::getMeta_data);
    }

    static long getStartOffset(ColumnMetaData chunk) {
        return chunk.getDictionary_page_offset() > 0 ? chunk.getDictionary_page_offset() : chunk.getData_page_offset();
    }
}
