package io.wharf.pgwire.copy;

import static io.wharf.data.format.ByteWords.matchBytes;

import io.wharf.data.format.ByteWords;
import io.wharf.sql.command.CopyOptions;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits the text and CSV formats. All rows must end as the first does: with LF, CRLF or CR. */
final class DelimitedSplitter extends RowSplitter {
    /** In the text format, a backslash and a letter stand for the control character at the same index. */
    static final String ESCAPE_LETTERS = "bfnrtv";

    static final String CONTROL_CHARACTERS = "\b\f\n\r\t\u000b";

    private final CopyOptions options;
    private final boolean csv;
    private final byte delimiter;
    /** The byte that suspends the meaning of delimiters: the quote in CSV, the backslash in text. */
    private final byte marker;

    private final byte[] nullBytes;
    private @Nullable String lineEnding;
    private long embeddedLineCount;
    private boolean atHeader;

    DelimitedSplitter(int columnCount, CopyOptions options) {
        super(columnCount);
        this.options = options;
        csv = options.format() == CopyOptions.Format.CSV;
        delimiter = (byte) options.delimiter();
        marker = (byte) (csv ? options.quote() : '\\');
        nullBytes = options.nullText().getBytes(StandardCharsets.UTF_8);
        atHeader = options.header() != CopyOptions.Header.ABSENT;
    }

    @Override
    int splitRow(byte[] bytes, int start, int limit, boolean endOfInput) {
        fieldCount = 0;
        long markedFields = 0;
        int fieldStart = start;
        int index = start;
        while (true) {
            index = findSpecialByte(bytes, index, limit, delimiter);
            if (index < limit && bytes[index] == delimiter) {
                addField(fieldStart, index - fieldStart);
                fieldStart = ++index;
            } else if (index < limit && bytes[index] == marker) {
                markedFields |= 1L << fieldCount;
                index = skipMarkedText(bytes, index, limit, endOfInput);
            } else {
                break;
            }
        }
        if (!endOfInput && (index == limit || (index == limit - 1 && bytes[index] == '\r'))) {
            return INCOMPLETE;
        }
        if (!csv && index - start == 2 && bytes[start] == '\\' && bytes[start + 1] == '.') {
            return END_OF_DATA;
        }
        if (index > start || fieldOffsets.length > 0) {
            addField(fieldStart, index - fieldStart);
        }
        decodeFields(bytes, markedFields);
        atHeader = false;
        return index == limit ? limit : skipLineEnding(bytes, index, limit);
    }

    @Override
    RowSpan findCompleteRows(byte[] bytes, int start, int limit) {
        int end = start;
        int rowCount = 0;
        int index = findSpecialByte(bytes, start, limit, marker);
        while (index < limit) {
            if (bytes[index] == marker) {
                index = skipMarkedText(bytes, index, limit, false);
            } else if (bytes[index++] == '\n' || (index < limit && bytes[index] != '\n')) {
                end = index;
                rowCount++;
            }
            index = findSpecialByte(bytes, index, limit, marker);
        }
        return new RowSpan(end, rowCount);
    }

    @Override
    RowSplitter createSuccessor() {
        DelimitedSplitter successor = new DelimitedSplitter(fieldOffsets.length, options);
        successor.lineEnding = lineEnding;
        successor.atHeader = false;
        return successor;
    }

    @Override
    long getEmbeddedLineCount() {
        return embeddedLineCount;
    }

    /** Returns the offset of the first marker, line break or {@code otherByte}, or {@code limit}. */
    private int findSpecialByte(byte[] bytes, int start, int limit, byte otherByte) {
        int index = start;
        for (; index <= limit - Long.BYTES; index += Long.BYTES) {
            long word = ByteWords.readWord(bytes, index);
            long matches = matchBytes(word, '\n')
                    | matchBytes(word, '\r')
                    | matchBytes(word, marker & 0xFF)
                    | matchBytes(word, otherByte & 0xFF);
            if (matches != 0) {
                return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
            }
        }
        while (index < limit
                && bytes[index] != marker
                && bytes[index] != otherByte
                && bytes[index] != '\n'
                && bytes[index] != '\r') {
            index++;
        }
        return index;
    }

    /** Returns the offset after the quoted text or the escape that starts at {@code markerOffset}. */
    private int skipMarkedText(byte[] bytes, int markerOffset, int limit, boolean endOfInput) {
        return csv ? skipQuotedText(bytes, markerOffset + 1, limit, endOfInput) : Math.min(markerOffset + 2, limit);
    }

    /** Returns the offset after the closing quote, or {@code limit} if more input is needed. */
    private int skipQuotedText(byte[] bytes, int start, int limit, boolean endOfInput) {
        for (int index = start; index < limit; index++) {
            if (isEscapeAt(bytes, index, limit)) {
                index++;
            } else if (bytes[index] == marker) {
                return index + 1;
            }
        }
        if (endOfInput) {
            throw createFormatError("unterminated CSV quoted field");
        }
        return limit;
    }

    private boolean isEscapeAt(byte[] bytes, int index, int limit) {
        return bytes[index] == options.escape()
                && index + 1 < limit
                && (bytes[index + 1] == marker || bytes[index + 1] == options.escape());
    }

    private int skipLineEnding(byte[] bytes, int index, int limit) {
        String ending = bytes[index] == '\n' ? "\n" : index + 1 < limit && bytes[index + 1] == '\n' ? "\r\n" : "\r";
        if (lineEnding == null) {
            lineEnding = ending;
        } else if (!lineEnding.equals(ending)) {
            throw createFormatError((csv ? "unquoted " : "literal ")
                            + (ending.equals("\n") ? "newline" : "carriage return") + " found in data")
                    .withHint("All lines must end alike. " + (csv ? "Quote" : "Escape")
                            + " a line break that is part of a value.");
        }
        return index + ending.length();
    }

    /** {@code markedFields} has a bit for each field with a marker, at its index modulo 64. */
    private void decodeFields(byte[] bytes, long markedFields) {
        for (int field = 0; field < Math.min(fieldCount, fieldOffsets.length); field++) {
            int start = fieldOffsets[field];
            int end = start + fieldLengths[field];
            if (isNullText(bytes, start, end)
                    && (atHeader || !options.forceNotNull().contains(field))) {
                fieldLengths[field] = NULL_LENGTH;
            } else if ((markedFields >>> field & 1) != 0) {
                end = csv ? removeQuotes(bytes, start, end) : removeEscapes(bytes, start, end);
                boolean forcedNull = isNullText(bytes, start, end)
                        && !atHeader
                        && fieldLengths[field] != end - start
                        && options.forceNull().contains(field);
                fieldLengths[field] = forcedNull ? NULL_LENGTH : end - start;
            }
        }
    }

    private boolean isNullText(byte[] bytes, int start, int end) {
        return end - start == nullBytes.length && Arrays.equals(bytes, start, end, nullBytes, 0, nullBytes.length);
    }

    private int removeQuotes(byte[] bytes, int start, int end) {
        int outputEnd = start;
        boolean quoted = false;
        for (int index = start; index < end; index++) {
            if (quoted && isEscapeAt(bytes, index, end)) {
                bytes[outputEnd++] = bytes[++index];
            } else if (bytes[index] == marker) {
                quoted = !quoted;
            } else {
                embeddedLineCount += bytes[index] == '\n' ? 1 : 0;
                bytes[outputEnd++] = bytes[index];
            }
        }
        return outputEnd;
    }

    private static int removeEscapes(byte[] bytes, int start, int end) {
        int outputEnd = start;
        int index = start;
        while (index < end) {
            if (bytes[index++] != '\\') {
                bytes[outputEnd++] = bytes[index - 1];
            } else if (index < end) {
                index = decodeEscape(bytes, index, end, outputEnd++);
            }
        }
        return outputEnd;
    }

    /** Stores the byte that the escape after a backslash stands for, and returns the offset after the escape. */
    private static int decodeEscape(byte[] bytes, int start, int end, int outputOffset) {
        byte letter = bytes[start];
        if (letter == '.') {
            throw createFormatError("end-of-copy marker is not alone on its line");
        }
        int radix = letter == 'x' ? 16 : 8;
        int firstDigitOffset = letter == 'x' ? start + 1 : start;
        int index = firstDigitOffset;
        int value = 0;
        for (; index < Math.min(end, start + 3) && Character.digit(bytes[index], radix) >= 0; index++) {
            value = value * radix + Character.digit(bytes[index], radix);
        }
        if (index > firstDigitOffset) {
            bytes[outputOffset] = (byte) value;
            return index;
        }
        int letterIndex = ESCAPE_LETTERS.indexOf(letter);
        bytes[outputOffset] = letterIndex < 0 ? letter : (byte) CONTROL_CHARACTERS.charAt(letterIndex);
        return start + 1;
    }
}
