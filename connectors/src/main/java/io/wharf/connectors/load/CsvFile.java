package io.wharf.connectors.load;

import com.google.common.base.CharMatcher;
import io.wharf.common.UsageException;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.sql.command.ResultColumn;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** A CSV file. Lines above its header, and rows without any value, are skipped. */
final class CsvFile implements InputFile {
    private static final int BATCH_ROW_COUNT = 4096;
    private static final int BATCH_CHARACTER_COUNT = 1 << 19;

    private record Field(int index, ResultColumn column, DecimalPointCheck pointCheck) {}

    private final TargetTable table;
    private final CsvDialect dialect;
    private final ZoneId timeZone;

    private final CsvHeader header;
    private final RepeatedHeaderCheck repeatedHeaderCheck;
    private final List<Field> fields;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;

    private final RowErrors errors;
    private final ObjectMeter meter;
    private final List<CSVRecord> batchRecords = new ArrayList<>();
    private final long[] batchLineNumbers = new long[BATCH_ROW_COUNT];

    private long emptyRowCount;
    private long lineNumber;

    CsvFile(
            InputStream content,
            TargetTable table,
            CsvDialect dialect,
            ZoneId timeZone,
            RowErrors errors,
            ObjectMeter meter)
            throws IOException {
        this.timeZone = timeZone;
        this.dialect = dialect;
        this.errors = errors;
        this.meter = meter;
        this.table = table;
        BufferedReader reader = new BufferedReader(
                new InputStreamReader(content, dialect.encoding().newDecoder()));
        try {
            header = CsvHeader.readHeader(reader, table);
        } catch (CharacterCodingException exception) {
            throw dialect.createEncodingError(exception);
        }
        repeatedHeaderCheck = new RepeatedHeaderCheck(header, table);
        fields = table.matchColumns(header.names()).entrySet().stream()
                .map(entry -> new Field(entry.getKey(), entry.getValue(), createPointCheck(entry.getValue())))
                .toList();
        // With this quote mode, an empty field is NULL only if it has no quotes.
        parser = CSVFormat.RFC4180
                .builder()
                .setDelimiter(header.delimiter())
                .setIgnoreSurroundingSpaces(header.padded())
                .setNullString("")
                .setQuoteMode(QuoteMode.ALL_NON_NULL)
                .get()
                .parse(new FieldCountingReader(reader, header, meter));
        records = parser.iterator();
    }

    @Override
    public List<ResultColumn> getColumns() {
        return fields.stream().map(Field::column).toList();
    }

    @Override
    public long getLineNumber(int rowIndex) {
        return batchLineNumbers[rowIndex];
    }

    @Override
    public String formatRow(int rowIndex) {
        return batchRecords.get(rowIndex).stream()
                .map(this::quoteField)
                .collect(Collectors.joining(String.valueOf(header.delimiter())));
    }

    private String quoteField(@Nullable String text) {
        return text == null
                ? ""
                : text.isEmpty()
                                || CharMatcher.anyOf("\"\r\n" + header.delimiter())
                                        .matchesAnyOf(text)
                        ? '"' + text.replace("\"", "\"\"") + '"'
                        : text;
    }

    @Override
    public @Nullable RowBatch readBatch() {
        List<List<@Nullable String>> rows = new ArrayList<>();
        batchRecords.clear();
        long characterCount = 0;
        int maxRowCount = table.limitBatchRowCount(BATCH_ROW_COUNT);
        while (rows.size() < maxRowCount && characterCount < BATCH_CHARACTER_COUNT && hasNextRecord()) {
            CSVRecord record = records.next();
            if (isEmptyRow(record)) {
                emptyRowCount++;
            } else {
                batchLineNumbers[rows.size()] = lineNumber;
                batchRecords.add(record);
                rows.add(convertRecord(record, rows.size()));
                for (String text : record.values()) {
                    characterCount += text == null ? 1 : text.length() + 1;
                }
            }
        }
        if (rows.isEmpty()) {
            fields.forEach(field -> field.pointCheck().checkEndOfFile());
            return null;
        }
        return RowBatch.of(Collections.nCopies(fields.size(), SqlType.TEXT), rows);
    }

    @Override
    public void close() {
        try {
            parser.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    long getEmptyRowCount() {
        return emptyRowCount;
    }

    long getSkippedRowCount() {
        return header.precedingLines().size() + emptyRowCount;
    }

    List<String> describeTitleLines() {
        return header.describeTitleLines();
    }

    private DecimalPointCheck createPointCheck(ResultColumn column) {
        boolean hasCommaDelimiter = header.delimiter() == ',' && header.names().size() > 1;
        return new DecimalPointCheck(
                column,
                hasCommaDelimiter && TypeFamily.classifyScalars(column.type()) == TypeFamily.FRACTIONAL,
                dialect);
    }

    /** In a record with all fields, {@code ""} is a value, and so is white space in a text column. */
    private boolean isEmptyRow(CSVRecord record) {
        return isBlank(record.get(0))
                && record.stream().allMatch(CsvFile::isBlank)
                && (record.size() < header.names().size()
                        || fields.stream().noneMatch(field -> {
                            String text = record.get(field.index());
                            return text != null
                                    && (text.isEmpty()
                                            || TypeFamily.classifyKind(field.column()
                                                            .type()
                                                            .kind())
                                                    == TypeFamily.TEXT);
                        }));
    }

    private boolean hasNextRecord() {
        lineNumber = header.endLineNumber() + 1L + parser.getCurrentLineNumber();
        try {
            return records.hasNext();
        } catch (UncheckedIOException exception) {
            throw switch (exception.getCause()) {
                case CharacterCodingException cause -> dialect.createEncodingError(cause);
                case CSVException _ ->
                    new UsageException("line " + lineNumber + ": a quoted field is malformed or never ends", exception);
                case null, default ->
                    new UsageException(
                            "line " + lineNumber + ": the file cannot be read: " + InputFile.describeError(exception),
                            exception);
            };
        }
    }

    private List<@Nullable String> convertRecord(CSVRecord record, int rowIndex) {
        int fieldCount = header.names().size();
        if (record.size() < fieldCount
                || (record.size() > fieldCount
                        && !record.stream().skip(fieldCount).allMatch(CsvFile::isBlank))) {
            errors.addError(
                    rowIndex,
                    "line " + lineNumber,
                    null,
                    new UsageException("there are " + record.size() + " fields, but the header has " + fieldCount));
            return Collections.nCopies(fields.size(), null);
        }
        if (repeatedHeaderCheck.isHeader(record)) {
            throw new UsageException(
                    "line " + lineNumber + " repeats the header; remove it, or pass the concatenated files separately");
        }
        List<@Nullable String> row = new ArrayList<>(fieldCount);
        for (Field field : fields) {
            String text = record.get(field.index());
            if (text == null) {
                row.add(null);
                continue;
            }
            field.pointCheck().checkField(text, "line", lineNumber);
            meter.reserveElements(text, field.column().type());
            try {
                row.add(dialect.convertField(text, field.column().type(), timeZone));
            } catch (UsageException | WharfException exception) {
                errors.addError(rowIndex, "line " + lineNumber, field.column(), exception);
                row.add(null);
            }
        }
        return row;
    }

    private static boolean isBlank(@Nullable String field) {
        return field == null || field.isBlank();
    }
}
