package io.wharf.server.load;

import com.google.common.io.CountingInputStream;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.server.UsageException;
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
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** A CSV file. Lines above its header, and rows without any value, are skipped. */
final class CsvFile implements InputFile {
    private static final int BATCH_ROW_COUNT = 4096;

    private record Field(int index, ResultColumn column, DecimalPointCheck pointCheck) {}

    private final CsvDialect dialect;
    private final ZoneId timeZone;
    private final long sizeBytes;
    private final CountingInputStream input;
    private final CsvHeader header;
    private final RepeatedHeaderCheck repeatedHeaderCheck;
    private final List<Field> fields;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;
    /** The line number minus the row number, at each row where that difference changes. */
    private final TreeMap<Long, Long> lineOffsets = new TreeMap<>(Map.of(0L, 0L));

    private long rowCount;
    private long emptyRowCount;
    private long lineNumber;

    CsvFile(
            InputStream content,
            long sizeBytes,
            boolean compressed,
            TargetTable table,
            CsvDialect dialect,
            ZoneId timeZone)
            throws IOException {
        this.timeZone = timeZone;
        this.dialect = dialect;
        this.sizeBytes = sizeBytes;
        input = new CountingInputStream(content);
        BufferedReader reader = new BufferedReader(new InputStreamReader(
                compressed
                        ? GzipCompressorInputStream.builder()
                                .setInputStream(input)
                                .setDecompressConcatenated(true)
                                .get()
                        : input,
                dialect.encoding().newDecoder()));
        try {
            header = CsvHeader.readHeader(reader, table);
        } catch (CharacterCodingException exception) {
            throw createEncodingError(exception);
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
                .parse(reader);
        records = parser.iterator();
    }

    @Override
    public List<ResultColumn> getColumns() {
        return fields.stream().map(Field::column).toList();
    }

    @Override
    public double getProgress() {
        return (double) input.getCount() / (double) Math.max(1, sizeBytes);
    }

    @Override
    public String describeRow(long rowNumber) {
        return "line " + (rowNumber + lineOffsets.floorEntry(rowNumber).getValue());
    }

    @Override
    public @Nullable RowBatch readBatch() {
        List<List<@Nullable String>> rows = new ArrayList<>();
        while (rows.size() < BATCH_ROW_COUNT && hasNextRecord()) {
            CSVRecord record = records.next();
            if (isEmptyRow(record)) {
                emptyRowCount++;
            } else {
                rows.add(convertRecord(record));
                rowCount++;
                if (lineOffsets.lastEntry().getValue() != lineNumber - rowCount) {
                    lineOffsets.put(rowCount, lineNumber - rowCount);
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
        return record.stream().allMatch(CsvFile::isBlank)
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
                case CharacterCodingException cause -> createEncodingError(cause);
                case CSVException _ ->
                    new UsageException("line " + lineNumber + ": a quoted field is malformed or never ends", exception);
                case null, default ->
                    new UsageException(
                            "line " + lineNumber + ": the file cannot be read: " + InputFile.describeError(exception),
                            exception);
            };
        }
    }

    private List<@Nullable String> convertRecord(CSVRecord record) {
        int fieldCount = header.names().size();
        if (record.size() < fieldCount || !record.stream().skip(fieldCount).allMatch(CsvFile::isBlank)) {
            throw new UsageException("line " + lineNumber + ": there are " + record.size()
                    + " fields, but the header has " + fieldCount);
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
            try {
                row.add(dialect.convertField(text, field.column().type(), timeZone));
            } catch (UsageException | WharfException exception) {
                throw InputFile.createValueError("line " + lineNumber, field.column(), exception);
            }
        }
        return row;
    }

    private static boolean isBlank(@Nullable String field) {
        return field == null || field.isBlank();
    }

    private UsageException createEncodingError(CharacterCodingException cause) {
        return new UsageException(
                "the file is not valid " + dialect.encoding()
                        + "; add --encoding, such as --encoding windows-1252 or --encoding utf-16",
                cause);
    }
}
