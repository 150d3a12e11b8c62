package io.wharf.server.load;

import com.google.common.io.CountingInputStream;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.server.UsageException;
import io.wharf.sql.command.ResultColumn;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file. Its header is the line near its start that names the most columns of the table, and also decides the
 * delimiter. Lines above the header, and rows without any value, are skipped. If the header has spaces after its
 * delimiters, the spaces around all fields are padding.
 */
final class CsvFile implements InputFile {
    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
    private static final int MAX_HEADER_LINE = 20;
    private static final int HEADER_SEARCH_LENGTH = 1 << 16;
    private static final int BATCH_ROW_COUNT = 4096;
    private static final char BYTE_ORDER_MARK = '\uFEFF';

    private record Header(int lineIndex, char delimiter, boolean padded, List<String> names, long matchCount) {}

    private final CsvDialect dialect;
    private final long sizeBytes;
    private final CountingInputStream input;
    private final Header header;
    private final Map<Integer, ResultColumn> columnsByFieldIndex;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;
    /** The line number minus the row number, at each row where that difference changes. */
    private final TreeMap<Long, Long> lineOffsets = new TreeMap<>(Map.of(0L, 0L));

    private long rowCount;
    private long lineNumber;

    CsvFile(Path path, TargetTable table, CsvDialect dialect) throws IOException {
        this.dialect = dialect;
        sizeBytes = Files.size(path);
        input = new CountingInputStream(Files.newInputStream(path));
        boolean compressed = path.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
        BufferedReader reader = new BufferedReader(new InputStreamReader(
                compressed ? new GZIPInputStream(input) : input,
                dialect.encoding().newDecoder()));
        try {
            header = readHeader(reader, table);
            columnsByFieldIndex = table.matchColumns(header.names);
        } catch (CharacterCodingException exception) {
            throw createEncodingError(exception);
        }
        // With this quote mode, an empty field is NULL only if it has no quotes.
        parser = CSVFormat.RFC4180
                .builder()
                .setDelimiter(header.delimiter)
                .setIgnoreSurroundingSpaces(header.padded)
                .setNullString("")
                .setQuoteMode(QuoteMode.ALL_NON_NULL)
                .get()
                .parse(reader);
        records = parser.iterator();
    }

    @Override
    public List<ResultColumn> getColumns() {
        return List.copyOf(columnsByFieldIndex.values());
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
            if (!record.stream().allMatch(CsvFile::isBlank)) {
                rows.add(convertRecord(record));
                rowCount++;
                if (lineOffsets.lastEntry().getValue() != lineNumber - rowCount) {
                    lineOffsets.put(rowCount, lineNumber - rowCount);
                }
            }
        }
        return rows.isEmpty() ? null : RowBatch.of(Collections.nCopies(columnsByFieldIndex.size(), SqlType.TEXT), rows);
    }

    @Override
    public void close() {
        try {
            parser.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private boolean hasNextRecord() {
        lineNumber = header.lineIndex + 2 + parser.getCurrentLineNumber();
        try {
            return records.hasNext();
        } catch (UncheckedIOException exception) {
            throw switch (exception.getCause()) {
                case CharacterCodingException cause -> createEncodingError(cause);
                case CSVException _ ->
                    new UsageException("line " + lineNumber + ": a quoted field is malformed or never ends", exception);
                case null, default ->
                    new UsageException(
                            "line " + lineNumber + ": the file cannot be read: " + exception.getMessage(), exception);
            };
        }
    }

    private List<@Nullable String> convertRecord(CSVRecord record) {
        int fieldCount = header.names.size();
        if (record.size() < fieldCount || !record.stream().skip(fieldCount).allMatch(CsvFile::isBlank)) {
            throw new UsageException("line " + lineNumber + ": there are " + record.size()
                    + " fields, but the header has " + fieldCount);
        }
        List<@Nullable String> row = new ArrayList<>(fieldCount);
        for (Map.Entry<Integer, ResultColumn> entry : columnsByFieldIndex.entrySet()) {
            ResultColumn column = entry.getValue();
            String field = record.get(entry.getKey());
            try {
                row.add(field == null ? null : dialect.convertField(field, column.type(), header.delimiter));
            } catch (UsageException exception) {
                throw new UsageException(
                        "line " + lineNumber + ", column " + column.name() + ": " + exception.getMessage(), exception);
            }
        }
        return row;
    }

    /** Leaves {@code reader} at the line after the header. */
    private static Header readHeader(BufferedReader reader, TargetTable table) throws IOException {
        char[] prefix = new char[HEADER_SEARCH_LENGTH];
        reader.mark(prefix.length);
        int length = Math.max(0, reader.read(prefix));
        reader.reset();
        List<String> lines = new String(prefix, 0, length)
                .replace(String.valueOf(BYTE_ORDER_MARK), "")
                .lines()
                .limit(MAX_HEADER_LINE)
                .toList();
        Header best = new Header(0, ',', false, List.of(), 0);
        for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
            for (char delimiter : DELIMITERS) {
                List<String> names = splitHeader(lines.get(lineIndex), delimiter);
                long matchCount = names.stream()
                        .map(table::findColumn)
                        .flatMap(Optional::stream)
                        .distinct()
                        .count();
                if (matchCount > best.matchCount) {
                    best = new Header(
                            lineIndex, delimiter, lines.get(lineIndex).contains(delimiter + " "), names, matchCount);
                }
            }
        }
        if (best.matchCount == 0) {
            throw new UsageException("none of the first " + MAX_HEADER_LINE + " lines is a header that names a column; "
                    + table.describeColumns());
        }
        for (int lineIndex = 0; lineIndex <= best.lineIndex; lineIndex++) {
            reader.readLine();
        }
        return best;
    }

    /** Drops the empty names that trailing delimiters leave. */
    private static List<String> splitHeader(String line, char delimiter) throws IOException {
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(true)
                .setLenientEof(true)
                .setTrailingData(true)
                .get();
        try (CSVParser lineParser = CSVParser.parse(line, format)) {
            return lineParser.stream().flatMap(CSVRecord::stream).toList().reversed().stream()
                    .dropWhile(String::isBlank)
                    .toList()
                    .reversed();
        }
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
