package io.wharf.connectors.load;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.google.common.base.Ascii;
import io.wharf.common.UsageException;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.JsonText;
import io.wharf.data.format.TextFormat;
import io.wharf.data.format.Utf8;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.sql.command.ResultColumn;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A UTF-8 file with one JSON object on each line, whose keys name columns. Blank lines, comments and Markdown fences are skipped. */
final class JsonLinesFile implements InputFile {
    private static final int BATCH_ROW_COUNT = 4096;
    private static final int BATCH_BYTES = 1 << 19;
    private static final JsonFactory JSON_FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build();
    private static final CsvDialect NUMBER_DIALECT = new CsvDialect(StandardCharsets.UTF_8, null, null);
    private static final Pattern NON_FINITE = Pattern.compile("NaN|[-+]?(INF|Infinity)");
    private static final int SKIPPED_INDEX = -1;

    private final InputStream input;
    private final TargetTable table;
    private final List<ResultColumn> columns;
    private final CsvDialect dialect;
    private final ZoneId timeZone;
    private final RowErrors errors;
    private final ObjectMeter meter;
    private final List<DecimalPointCheck> pointChecks;
    private final Map<String, Integer> columnIndexesByKey = new HashMap<>();
    private final BitSet[] absentRows;
    private final long[] lineNumbers = new long[BATCH_ROW_COUNT];
    private final int[] lineOffsets = new int[BATCH_ROW_COUNT];

    /** It holds the lines of the last batch, which end at {@link #position}. */
    private byte[] buffer = new byte[BATCH_BYTES];

    private int position;
    private int limit;
    private boolean endOfInput;
    private long lineNumber;

    JsonLinesFile(
            InputStream input,
            TargetTable table,
            CsvDialect dialect,
            ZoneId timeZone,
            RowErrors errors,
            ObjectMeter meter) {
        this.input = input;
        this.table = table;
        this.dialect = dialect;
        this.timeZone = timeZone;
        this.errors = errors;
        this.meter = meter;
        columns = table.columns();
        pointChecks = columns.stream()
                .map(column -> new DecimalPointCheck(column, false, dialect))
                .toList();
        absentRows = columns.stream().map(_ -> new BitSet()).toArray(BitSet[]::new);
    }

    @Override
    public List<ResultColumn> getColumns() {
        return columns;
    }

    @Override
    public long getLineNumber(int rowIndex) {
        return lineNumbers[rowIndex];
    }

    @Override
    public String formatRow(int rowIndex) {
        int offset = lineOffsets[rowIndex];
        return new String(buffer, offset, findLineEnd(offset) - offset, StandardCharsets.UTF_8).strip();
    }

    @Override
    public BitSet getAbsentRows(int columnIndex) {
        return absentRows[columnIndex];
    }

    @Override
    public @Nullable RowBatch readBatch() {
        int maxRowCount = table.limitBatchRowCount(BATCH_ROW_COUNT);
        List<VectorBuilder> builders = columns.stream()
                .map(_ -> new VectorBuilder(SqlType.TEXT, maxRowCount))
                .toList();
        Arrays.stream(absentRows).forEach(BitSet::clear);
        // A file may spell its keys in any number of ways.
        columnIndexesByKey.clear();
        int rowCount = 0;
        try {
            while (rowCount < maxRowCount && (position < limit || !endOfInput)) {
                int lineEnd = findLineEnd(position);
                // A CR at the end of the buffer may be followed by an LF.
                if (lineEnd + 1 < limit || endOfInput) {
                    lineNumbers[rowCount] = ++lineNumber;
                    lineOffsets[rowCount] = position;
                    rowCount += appendLine(lineEnd, rowCount, builders) ? 1 : 0;
                    boolean isCrLf = lineEnd + 1 < limit && buffer[lineEnd] == '\r' && buffer[lineEnd + 1] == '\n';
                    position = lineEnd + (isCrLf ? 2 : 1);
                } else if (rowCount == 0) {
                    fillBuffer();
                } else {
                    break;
                }
            }
        } catch (CharacterCodingException exception) {
            throw dialect.createEncodingError(exception);
        } catch (IOException exception) {
            throw new UsageException(
                    "the file cannot be read after line " + lineNumber + ": " + InputFile.describeError(exception),
                    exception);
        }
        if (rowCount == 0) {
            pointChecks.forEach(DecimalPointCheck::checkEndOfFile);
            return null;
        }
        return new RowBatch(builders.stream().map(VectorBuilder::build).toList(), rowCount);
    }

    private int findLineEnd(int offset) {
        int index = offset;
        while (index < limit && buffer[index] != '\n' && buffer[index] != '\r') {
            index++;
        }
        return index;
    }

    private void fillBuffer() throws IOException {
        limit -= position;
        System.arraycopy(buffer, position, buffer, 0, limit);
        position = 0;
        int length = Math.max(BATCH_BYTES, 2 * limit);
        buffer = length == buffer.length ? buffer : Arrays.copyOf(buffer, length);
        limit += input.readNBytes(buffer, limit, length - limit);
        endOfInput = limit < length;
    }

    private boolean isComment(int lineEnd) {
        return position < lineEnd
                && buffer[position] != '{'
                && FileFormat.JSON_COMMENT
                        .matcher(new String(buffer, position, lineEnd - position, StandardCharsets.UTF_8))
                        .matches();
    }

    /** Returns false if the line has no row. */
    private boolean appendLine(int lineEnd, int rowIndex, List<VectorBuilder> builders) throws IOException {
        if (isComment(lineEnd)) {
            return false;
        }
        ResultColumn column = null;
        try {
            if (!Utf8.isValidText(buffer, position, lineEnd - position)) {
                throw new UsageException(
                        "the line is not valid UTF-8; add --encoding, such as --encoding windows-1252");
            }
            try (JsonParser parser = JSON_FACTORY.createParser(buffer, position, lineEnd - position)) {
                if (parser.nextToken() == null) {
                    return false;
                }
                if (parser.currentToken() != JsonToken.START_OBJECT) {
                    throw new UsageException("the line is not a JSON object");
                }
                for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
                    Integer knownIndex = columnIndexesByKey.get(key);
                    int columnIndex =
                            knownIndex != null ? knownIndex : columnIndexesByKey.computeIfAbsent(key, this::resolveKey);
                    parser.nextToken();
                    if (columnIndex == SKIPPED_INDEX) {
                        parser.skipChildren();
                        continue;
                    }
                    column = columns.get(columnIndex);
                    if (builders.get(columnIndex).size() > rowIndex) {
                        throw new UsageException("the object has several keys for the column");
                    }
                    if (!isVerbatim(parser.currentToken(), column.type())
                            || !tryAppendAscii(parser, builders.get(columnIndex))) {
                        builders.get(columnIndex)
                                .appendValue(readValue(parser, column.type(), pointChecks.get(columnIndex)));
                    }
                    column = null;
                }
                if (parser.nextToken() != null) {
                    throw new UsageException("the line has several JSON values");
                }
            }
        } catch (JsonProcessingException exception) {
            errors.addError(
                    rowIndex,
                    "line " + lineNumber,
                    column,
                    new UsageException(
                            "the line is not one complete JSON object: "
                                    + exception
                                            .getOriginalMessage()
                                            .replaceFirst("(?s) \\((start marker|for \\w+ starting) at .*", ""),
                            exception));
        } catch (UsageException | WharfException exception) {
            errors.addError(rowIndex, "line " + lineNumber, column, exception);
        }
        for (int columnIndex = 0; columnIndex < absentRows.length; columnIndex++) {
            if (builders.get(columnIndex).size() == rowIndex) {
                builders.get(columnIndex).appendNull();
                absentRows[columnIndex].set(rowIndex);
            }
        }
        return true;
    }

    /** Returns whether {@link #readValue} would return the text of {@code token} unchanged. */
    private static boolean isVerbatim(JsonToken token, SqlType type) {
        return switch (TypeFamily.classifyKind(type.kind())) {
            case INTEGER -> token == JsonToken.VALUE_NUMBER_INT;
            case FRACTIONAL -> token.isNumeric();
            case TEXT -> token == JsonToken.VALUE_STRING;
            default -> false;
        };
    }

    /** Appends the current token's text without creating a string, unless it has a NUL or non-ASCII character. */
    private static boolean tryAppendAscii(JsonParser parser, VectorBuilder builder) throws IOException {
        char[] characters = parser.getTextCharacters();
        int offset = parser.getTextOffset();
        int length = parser.getTextLength();
        byte[] target = builder.reserveBytes(length, 1);
        int targetOffset = builder.getByteCount();
        for (int index = 0; index < length; index++) {
            char character = characters[offset + index];
            if (character == 0 || character > Ascii.MAX) {
                return false;
            }
            target[targetOffset + index] = (byte) character;
        }
        builder.appendReservedBytes(length);
        return true;
    }

    private int resolveKey(String key) {
        return table.isSkipped(key) ? SKIPPED_INDEX : columns.indexOf(table.getColumn(key));
    }

    /** Returns the current value of {@code parser} in the input syntax of {@code type}. */
    private @Nullable String readValue(JsonParser parser, SqlType type, DecimalPointCheck pointCheck)
            throws IOException {
        JsonToken token = parser.currentToken();
        TypeFamily family = TypeFamily.classifyKind(type.kind());
        SqlType elementType = type.elementType();
        if (token == JsonToken.VALUE_NULL) {
            return null;
        }
        if (token == JsonToken.VALUE_STRING) {
            String text = JsonText.checkString(parser.getText());
            pointCheck.checkField(text, "line", lineNumber);
            meter.reserveElements(text, type);
            return family == TypeFamily.JSON
                    ? ScalarConversions.quoteJson(text)
                    : dialect.convertText(text, type, timeZone);
        }
        if (token == JsonToken.VALUE_NUMBER_FLOAT
                && NON_FINITE.matcher(parser.getText()).matches()
                && family != TypeFamily.FRACTIONAL) {
            return convertNonFinite(parser.getText(), type);
        }
        if (token.isScalarValue()) {
            if (family == TypeFamily.DATE_TIME
                    || family == TypeFamily.BINARY
                    || (family == TypeFamily.OTHER && type.kind() != TypeKind.BOOLEAN)) {
                throw new UsageException("the JSON value " + parser.getText() + " has no equivalent in type " + type
                        + ", which needs a string");
            }
            return NUMBER_DIALECT.convertText(parser.getText(), type, timeZone);
        }
        if (token == JsonToken.START_ARRAY && elementType != null) {
            List<@Nullable String> elements = new ArrayList<>();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                elements.add(readValue(parser, elementType, pointCheck));
                meter.reserveObjects(elements.size());
            }
            return TextFormat.formatValue(elements, SqlType.createArray(SqlType.TEXT), timeZone);
        }
        if (family != TypeFamily.JSON && family != TypeFamily.TEXT) {
            throw new UsageException(
                    "a JSON array or object has no equivalent in type " + type + "; use a jsonb column");
        }
        int startOffset = (int) parser.currentTokenLocation().getByteOffset();
        int endOffset = (int) parser.skipChildren().currentLocation().getByteOffset();
        // The parser's offsets count from the start of the line.
        return new String(buffer, position + startOffset, endOffset - startOffset, StandardCharsets.UTF_8);
    }

    /** Python writes NaN for a missing value of any type. */
    private static @Nullable String convertNonFinite(String text, SqlType type) {
        if (text.equals("NaN")) {
            return null;
        }
        throw new UsageException("the JSON value " + text + " has no equivalent in type " + type);
    }
}
