package io.wharf.pgwire.copy;

import io.wharf.common.WharfException;
import io.wharf.data.format.BinaryFormat;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes one block of whole rows of COPY input. The blocks of one input may be decoded concurrently. */
final class BlockDecoder {
    /**
     * The rows of a block.
     *
     * @param lineCount the lines of the block, or those up to and including the one with the error
     * @param endOfData whether the block holds the marker after which the input is ignored
     * @param error its context, if any, is the part that follows the line number
     */
    record Result(
            RowBatch rows,
            long lineCount,
            boolean endOfData,
            @Nullable WharfException error,
            @Nullable RowOrigins origins) {}

    private static final int MAX_QUOTED_VALUE_BYTES = 100;

    private final List<ResultColumn> columns;
    private final CopyOptions options;
    private final ZoneId timeZone;
    private final boolean binary;
    private final RowSplitter splitter;
    private final byte[] bytes;
    private final boolean keepsBadRows;

    /** Decoding overwrites {@code bytes}. See {@link CopyDecoder#keepBadRows} for {@code keepsBadRows}. */
    BlockDecoder(
            List<ResultColumn> columns,
            CopyOptions options,
            ZoneId timeZone,
            RowSplitter splitter,
            byte[] bytes,
            boolean keepsBadRows) {
        this.keepsBadRows = keepsBadRows;
        this.columns = columns;
        this.options = options;
        this.timeZone = timeZone;
        this.binary = options.format() == CopyOptions.Format.BINARY;
        this.splitter = splitter;
        this.bytes = bytes;
    }

    /** Decodes the first {@code length} bytes, which start with the input's header if {@code isFirstBlock}. */
    Result decodeRows(int length, int expectedRowCount, boolean isFirstBlock) {
        VectorBuilder[] builders = new VectorBuilder[columns.size()];
        Arrays.setAll(builders, index -> new VectorBuilder(columns.get(index).type(), expectedRowCount));
        boolean atHeader = isFirstBlock && (binary || options.header() != CopyOptions.Header.ABSENT);
        long recordCount = binary && atHeader ? -1 : 0;
        int rowCount = 0;
        int position = 0;
        RowOrigins origins = keepsBadRows ? new RowOrigins(Arrays.copyOf(bytes, length)) : null;
        try {
            for (; position < length || (binary && atHeader); atHeader = false) {
                recordCount++;
                int rowOffset = position;
                long lineNumber = recordCount + splitter.getEmbeddedLineCount();
                position = splitter.splitRow(bytes, position, length, true);
                if (position == RowSplitter.END_OF_DATA) {
                    break;
                } else if (position == RowSplitter.INCOMPLETE) {
                    throw RowSplitter.createFormatError("unexpected EOF in COPY data");
                } else if (atHeader) {
                    checkHeader();
                } else if (origins != null) {
                    origins.addRow(rowOffset, position, (int) lineNumber);
                    appendRowOrNulls(builders, rowCount++, origins);
                } else {
                    appendRow(builders);
                    rowCount++;
                }
            }
        } catch (WharfException error) {
            return new Result(
                    new RowBatch(List.of(), 0), recordCount + splitter.getEmbeddedLineCount(), false, error, null);
        }
        return new Result(
                new RowBatch(Arrays.stream(builders).map(VectorBuilder::build).toList(), rowCount),
                recordCount + splitter.getEmbeddedLineCount(),
                position == RowSplitter.END_OF_DATA,
                null,
                origins);
    }

    private void checkHeader() {
        if (binary || options.header() != CopyOptions.Header.MATCH) {
            return;
        }
        if (splitter.fieldCount != columns.size()) {
            throw RowSplitter.createFormatError("wrong number of fields in header line: got %d, expected %d"
                    .formatted(splitter.fieldCount, columns.size()));
        }
        for (int index = 0; index < columns.size(); index++) {
            String name = getFieldText(index, Integer.MAX_VALUE);
            if (!name.equals(columns.get(index).name())) {
                throw RowSplitter.createFormatError(
                        "column name mismatch in header line field %d: got \"%s\", expected \"%s\""
                                .formatted(index + 1, name, columns.get(index).name()));
            }
        }
    }

    private void appendRowOrNulls(VectorBuilder[] builders, int rowIndex, RowOrigins origins) {
        try {
            appendRow(builders);
        } catch (WharfException error) {
            List<VectorBuilder> unfilled = Arrays.stream(builders)
                    .filter(builder -> builder.size() == rowIndex)
                    .toList();
            unfilled.forEach(VectorBuilder::appendNull);
            origins.getErrors()
                    .put(
                            rowIndex,
                            new RowOrigins.RowError(
                                    error.getContext() == null
                                            ? null
                                            : columns.get(builders.length - unfilled.size())
                                                    .name(),
                                    error));
        }
    }

    private void appendRow(VectorBuilder[] builders) {
        if (splitter.fieldCount > builders.length) {
            throw RowSplitter.createFormatError("extra data after last expected column");
        }
        int index = 0;
        try {
            for (; index < splitter.fieldCount; index++) {
                int length = splitter.fieldLengths[index];
                if (length == RowSplitter.NULL_LENGTH) {
                    builders[index].appendNull();
                } else if (binary) {
                    BinaryFormat.appendValue(bytes, splitter.fieldOffsets[index], length, builders[index]);
                } else {
                    TextFormat.appendValue(bytes, splitter.fieldOffsets[index], length, builders[index], timeZone);
                }
            }
        } catch (WharfException error) {
            throw error.withContext(", column " + columns.get(index).name()
                    + (binary ? "" : ": \"" + getFieldText(index, MAX_QUOTED_VALUE_BYTES) + "\""));
        }
        if (index < builders.length) {
            throw RowSplitter.createFormatError(
                    "missing data for column \"" + columns.get(index).name() + "\"");
        }
    }

    private String getFieldText(int index, int maxLength) {
        return new String(
                bytes,
                splitter.fieldOffsets[index],
                Math.clamp(splitter.fieldLengths[index], 0, maxLength),
                StandardCharsets.UTF_8);
    }
}
