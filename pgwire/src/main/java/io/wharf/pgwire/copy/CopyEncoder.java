package io.wharf.pgwire.copy;

import io.wharf.data.SqlType;
import io.wharf.data.format.BinaryFormat;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Encodes rows in the text, CSV or binary format of COPY. */
public final class CopyEncoder {
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

    private final List<ResultColumn> columns;
    private final CopyOptions options;
    private final ZoneId timeZone;
    private final byte[] nullBytes;
    private final boolean escapesByteOrderMarks;
    private final OutputBuffer field = new OutputBuffer(64);

    public CopyEncoder(List<ResultColumn> columns, CopyOptions options, ZoneId timeZone) {
        this(columns, options, timeZone, false);
    }

    private CopyEncoder(
            List<ResultColumn> columns, CopyOptions options, ZoneId timeZone, boolean escapesByteOrderMarks) {
        this.escapesByteOrderMarks = escapesByteOrderMarks;
        this.columns = columns;
        this.options = options;
        this.timeZone = timeZone;
        nullBytes = options.nullText().getBytes(StandardCharsets.UTF_8);
    }

    /** Also quotes or escapes a value that starts with U+FEFF, which the reader of a file would take for a byte order mark. */
    public static CopyEncoder createForFile(List<ResultColumn> columns, CopyOptions options, ZoneId timeZone) {
        return new CopyEncoder(columns, options, timeZone, true);
    }

    public static void writeBinaryTrailer(OutputBuffer output) {
        output.writeShort(-1);
    }

    public boolean hasHeader() {
        return options.format() == CopyOptions.Format.BINARY || options.header() != CopyOptions.Header.ABSENT;
    }

    public void writeHeader(OutputBuffer output) {
        if (options.format() == CopyOptions.Format.BINARY) {
            output.writeBytes(BinarySplitter.SIGNATURE.getBytes(StandardCharsets.ISO_8859_1));
            output.writeInt(0); // flags
            output.writeInt(0); // length of the header extension
        } else {
            List<String> names = columns.stream().map(ResultColumn::name).toList();
            writeLine(
                    RowBatch.of(Collections.nCopies(names.size(), SqlType.TEXT), List.of(names)), 0, Set.of(), output);
        }
    }

    public void writeRow(RowBatch batch, int rowIndex, OutputBuffer output) {
        if (options.format() == CopyOptions.Format.BINARY) {
            output.writeShort(columns.size());
            for (ColumnVector column : batch.columns()) {
                BinaryFormat.writeField(column, rowIndex, output);
            }
        } else {
            writeLine(batch, rowIndex, options.forceQuote(), output);
        }
    }

    private void writeLine(RowBatch batch, int rowIndex, Set<Integer> quotedColumns, OutputBuffer output) {
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            if (columnIndex > 0) {
                output.writeByte(options.delimiter());
            }
            if (batch.getColumn(columnIndex).isNull(rowIndex)) {
                output.writeBytes(nullBytes);
                continue;
            }
            field.truncate(0);
            TextFormat.writeValue(batch.getColumn(columnIndex), rowIndex, timeZone, field);
            if (options.format() == CopyOptions.Format.TEXT) {
                writeEscapedField(output);
            } else if (quotedColumns.contains(columnIndex) || needsQuotes()) {
                writeQuotedField(output);
            } else {
                output.writeBytes(field.getBytes(), 0, field.size());
            }
        }
        output.writeByte('\n');
    }

    private boolean resemblesByteOrderMark() {
        return escapesByteOrderMarks
                && field.size() >= BYTE_ORDER_MARK.length
                && Arrays.equals(
                        field.getBytes(), 0, BYTE_ORDER_MARK.length, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length);
    }

    private void writeEscapedField(OutputBuffer output) {
        if (resemblesByteOrderMark()) {
            output.writeByte('\\');
        }
        byte[] bytes = field.getBytes();
        int runStart = 0;
        for (int index = 0; index < field.size(); index++) {
            byte value = bytes[index];
            int letterIndex = value >= 0 && value < ' ' ? DelimitedSplitter.CONTROL_CHARACTERS.indexOf(value) : -1;
            if (letterIndex >= 0 || value == '\\' || value == options.delimiter()) {
                output.writeBytes(bytes, runStart, index - runStart);
                output.writeByte('\\');
                output.writeByte(letterIndex >= 0 ? DelimitedSplitter.ESCAPE_LETTERS.charAt(letterIndex) : value);
                runStart = index + 1;
            }
        }
        output.writeBytes(bytes, runStart, field.size() - runStart);
    }

    private boolean needsQuotes() {
        byte[] bytes = field.getBytes();
        for (int index = 0; index < field.size(); index++) {
            byte value = bytes[index];
            if (value == options.delimiter() || value == options.quote() || value == '\n' || value == '\r') {
                return true;
            }
        }
        boolean isEndMarker = columns.size() == 1 && field.size() == 2 && bytes[0] == '\\' && bytes[1] == '.';
        return isEndMarker
                || resemblesByteOrderMark()
                || Arrays.equals(bytes, 0, field.size(), nullBytes, 0, nullBytes.length);
    }

    private void writeQuotedField(OutputBuffer output) {
        output.writeByte(options.quote());
        for (int index = 0; index < field.size(); index++) {
            byte value = field.getBytes()[index];
            if (value == options.quote() || value == options.escape()) {
                output.writeByte(options.escape());
            }
            output.writeByte(value);
        }
        output.writeByte(options.quote());
    }
}
