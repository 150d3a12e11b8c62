package io.wharf.connectors.load;

import com.google.common.base.CharMatcher;
import io.wharf.common.UsageException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The record near the start of a CSV file that names the most columns of the table.
 *
 * @param endLineNumber the number of the header's last line; a quoted name may contain line breaks
 * @param padded whether a space follows each delimiter, so that the spaces around all fields are padding
 * @param fieldCount the number of fields, including the empty ones after the last name
 * @param precedingLines the lines above the record
 */
record CsvHeader(
        int endLineNumber,
        char delimiter,
        boolean padded,
        List<String> names,
        int fieldCount,
        List<String> precedingLines) {
    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
    private static final int MAX_LINE_NUMBER = 20;
    private static final int SEARCH_LENGTH = 1 << 17;
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final CharMatcher EMPTY_ROW = CharMatcher.anyOf(",;|\"").or(CharMatcher.whitespace());

    /** Within an unquoted field, this shows that the record has another delimiter. */
    private static final Pattern OPENING_QUOTE = Pattern.compile("(^|[,;\t|]) *\"");

    /** Leaves {@code reader} at the line after the header. */
    static CsvHeader readHeader(BufferedReader reader, TargetTable table) throws IOException {
        List<String> lines =
                peekText(reader).replace(BYTE_ORDER_MARK, "").lines().toList();
        CsvHeader best = new CsvHeader(0, ',', false, List.of(), 0, List.of());
        List<CsvHeader> records = new ArrayList<>();
        int lineIndex = 0;
        while (lineIndex < Math.min(lines.size(), MAX_LINE_NUMBER)) {
            String text = String.join("\n", lines.subList(lineIndex, lines.size()));
            int nextLineIndex = lineIndex + 1;
            for (char delimiter : DELIMITERS) {
                CsvHeader candidate = parseRecord(text, lines.subList(0, lineIndex), delimiter)
                        .orElse(best);
                records.add(candidate);
                nextLineIndex = Math.max(nextLineIndex, candidate.endLineNumber);
                if (candidate.countMatches(table) > best.countMatches(table)) {
                    best = candidate;
                }
            }
            lineIndex = nextLineIndex;
        }
        if (best.names.isEmpty()) {
            throw new UsageException(
                    lines.isEmpty()
                            ? "the file is empty"
                            : "none of the first " + MAX_LINE_NUMBER + " lines is a header that names a column; "
                                    + table.describeColumns());
        }
        best.rejectEarlierRows(records, lines, table);
        for (int lineNumber = 1; lineNumber <= best.endLineNumber; lineNumber++) {
            reader.readLine();
        }
        return best;
    }

    /** Returns the number and text of each line above the header that is not an empty row. */
    List<String> describeTitleLines() {
        return IntStream.range(0, precedingLines.size())
                .filter(index -> !EMPTY_ROW.matchesAllOf(precedingLines.get(index)))
                .mapToObj(index -> "line " + (index + 1) + ": " + precedingLines.get(index))
                .toList();
    }

    /** Throws if one of {@code records} above this header is a row of data, by its values or by a header of its own. */
    private void rejectEarlierRows(List<CsvHeader> records, List<String> lines, TargetTable table) {
        List<CsvHeader> earlierHeaders = new ArrayList<>();
        for (CsvHeader record : records) {
            if (record.endLineNumber >= endLineNumber || record.names.isEmpty()) {
                continue;
            }
            boolean isSeparated =
                    precedingLines.stream().skip(record.endLineNumber).anyMatch(EMPTY_ROW::matchesAllOf);
            if (TitleLines.isDataRow(record, lines.get(record.endLineNumber - 1), isSeparated, this, table)
                    || earlierHeaders.stream()
                            .anyMatch(header -> header.endLineNumber < record.endLineNumber
                                    && header.delimiter == record.delimiter
                                    && (header.names.size() > 1 || record.names.size() == 1))) {
                throw new UsageException(
                        "line %d is a row of data, or a title that fits the columns, and is above the header in line %d; remove it, or split the file before line %d"
                                .formatted(record.endLineNumber, endLineNumber, endLineNumber));
            }
            if (record.countMatches(table) >= Math.min(2, record.names.size())) {
                earlierHeaders.add(record);
            }
        }
    }

    private long countMatches(TargetTable table) {
        return names.stream()
                .filter(name -> table.isSkipped(name) || table.findColumn(name).isPresent())
                .distinct()
                .count();
    }

    private static String peekText(BufferedReader reader) throws IOException {
        CharBuffer text = CharBuffer.allocate(SEARCH_LENGTH);
        reader.mark(SEARCH_LENGTH);
        int readCount = 0;
        while (readCount >= 0 && text.hasRemaining()) {
            readCount = reader.read(text);
        }
        reader.reset();
        return text.flip().toString();
    }

    /** Returns the first record of {@code text}, or empty if its quotes are invalid with {@code delimiter}. */
    private static Optional<CsvHeader> parseRecord(String text, List<String> precedingLines, char delimiter) {
        Matcher field = Pattern.compile(
                        "\\G(?: *+\"(?<quoted>(?:[^\"]++|\"\")*+)\" *+|(?<plain>[^#\n]*+))(?<end>[#\n]|\\z)"
                                .replace('#', delimiter))
                .matcher(text);
        List<String> names = new ArrayList<>();
        boolean padded = true;
        while (field.find()) {
            String plainName = field.group("plain");
            if (plainName != null && OPENING_QUOTE.matcher(plainName).find()) {
                return Optional.empty();
            }
            String name = plainName == null ? field.group("quoted").replace("\"\"", "\"") : plainName.strip();
            padded &= names.isEmpty() || name.isBlank() || field.group().startsWith(" ");
            names.add(name);
            if (field.group("end").indexOf(delimiter) < 0) {
                // Trailing delimiters leave empty names.
                List<String> usedNames = names.reversed().stream()
                        .dropWhile(String::isBlank)
                        .toList()
                        .reversed();
                int lineCount = (int) text.substring(0, field.end()).lines().count();
                return Optional.of(new CsvHeader(
                        precedingLines.size() + lineCount,
                        delimiter,
                        padded && usedNames.size() > 1,
                        usedNames,
                        names.size(),
                        precedingLines));
            }
        }
        return Optional.empty();
    }
}
