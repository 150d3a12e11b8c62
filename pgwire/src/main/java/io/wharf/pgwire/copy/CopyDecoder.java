package io.wharf.pgwire.copy;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.format.BinaryFormat;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes COPY input into batches as they are read. An error's context names the line and column. */
public final class CopyDecoder implements RowStream {
    static final int MAX_ROW_BYTES = 64 << 20;

    private static final int MAX_BATCH_ROW_COUNT = 32_768;
    private static final int MAX_BATCH_BYTES = 4 << 20;
    private static final int FIRST_BATCH_CAPACITY = 512;
    private static final int MIN_READ_BYTES = 64 << 10;
    private static final int MAX_QUOTED_VALUE_BYTES = 100;

    private final CopySource source;
    private final String tableName;
    private final List<ResultColumn> columns;
    private final CopyOptions options;
    private final ZoneId timeZone;
    private final boolean binary;
    private final RowSplitter splitter;
    private final OutputBuffer input = new OutputBuffer(0);
    private int position;
    private long consumedBytes;
    private long recordNumber;
    private boolean atHeader;
    private boolean endOfInput;
    private boolean endOfData;
    private int expectedRowCount = FIRST_BATCH_CAPACITY;

    public CopyDecoder(
            CopySource source, String tableName, List<ResultColumn> columns, CopyOptions options, ZoneId timeZone) {
        this.source = source;
        this.tableName = tableName;
        this.columns = columns;
        this.options = options;
        this.timeZone = timeZone;
        binary = options.format() == CopyOptions.Format.BINARY;
        splitter = binary ? new BinarySplitter(columns.size()) : new DelimitedSplitter(columns.size(), options);
        atHeader = binary || options.header() != CopyOptions.Header.ABSENT;
        recordNumber = binary ? -1 : 0;
    }

    @Override
    public @Nullable RowBatch readBatch() {
        if (endOfData) {
            return null;
        }
        VectorBuilder[] builders = new VectorBuilder[columns.size()];
        Arrays.setAll(builders, index -> new VectorBuilder(columns.get(index).type(), expectedRowCount));
        long byteLimit = consumedBytes + MAX_BATCH_BYTES;
        int rowCount = 0;
        try {
            while (rowCount < MAX_BATCH_ROW_COUNT && consumedBytes < byteLimit && splitNextRow()) {
                if (atHeader) {
                    checkHeader();
                    atHeader = false;
                } else {
                    appendRow(builders);
                    rowCount++;
                }
            }
        } catch (WharfException error) {
            throw error.getContext() == null ? error.withContext(describeLine()) : error;
        }
        expectedRowCount = rowCount;
        return rowCount == 0 && endOfData
                ? null
                : new RowBatch(Arrays.stream(builders).map(VectorBuilder::build).toList(), rowCount);
    }

    private boolean splitNextRow() {
        recordNumber++;
        while (position < input.size() || !endOfInput || (binary && atHeader)) {
            int end = splitter.splitRow(input.getBytes(), position, input.size(), endOfInput);
            if (end >= 0) {
                consumedBytes += end - position;
                position = end;
                return true;
            }
            if (end == RowSplitter.END_OF_DATA) {
                discardInput();
                break;
            }
            if (endOfInput) {
                throw RowSplitter.createFormatError("unexpected EOF in COPY data");
            }
            readInput();
        }
        endOfData = true;
        return false;
    }

    /** At least doubles the unread bytes, so that scanning a long row again and again takes linear time in total. */
    private void readInput() {
        int unreadLength = input.size() - position;
        if (unreadLength > MAX_ROW_BYTES) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a row of COPY input exceeds the limit of " + MAX_ROW_BYTES + " bytes");
        }
        System.arraycopy(input.getBytes(), position, input.getBytes(), 0, unreadLength);
        input.truncate(unreadLength);
        position = 0;
        while (!endOfInput && input.size() < Math.clamp(2L * unreadLength, MIN_READ_BYTES, MAX_ROW_BYTES + 1)) {
            endOfInput = !source.readChunk(input);
        }
        if (consumedBytes > 0) {
            Carriers.yieldCarrier();
        }
    }

    private void discardInput() {
        while (!endOfInput) {
            input.truncate(0);
            endOfInput = !source.readChunk(input);
        }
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

    private void appendRow(VectorBuilder[] builders) {
        if (splitter.fieldCount > builders.length) {
            throw RowSplitter.createFormatError("extra data after last expected column");
        }
        byte[] bytes = input.getBytes();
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
            throw error.withContext(
                    describeLine() + ", column " + columns.get(index).name()
                            + (binary ? "" : ": \"" + getFieldText(index, MAX_QUOTED_VALUE_BYTES) + "\""));
        }
        if (index < builders.length) {
            throw RowSplitter.createFormatError(
                    "missing data for column \"" + columns.get(index).name() + "\"");
        }
    }

    private String getFieldText(int index, int maxLength) {
        return new String(
                input.getBytes(),
                splitter.fieldOffsets[index],
                Math.clamp(splitter.fieldLengths[index], 0, maxLength),
                StandardCharsets.UTF_8);
    }

    private String describeLine() {
        return "COPY " + tableName + ", line " + (recordNumber + splitter.getEmbeddedLineCount());
    }
}
