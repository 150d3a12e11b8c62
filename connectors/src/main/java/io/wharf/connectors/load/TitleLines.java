package io.wharf.connectors.load;

import com.google.common.base.CharMatcher;
import io.wharf.common.UsageException;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.command.ResultColumn;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Distinguishes the titles above a CSV header from rows of data. */
final class TitleLines {
    /** How a field relates to the type of its column. */
    private enum FieldMatch {
        EMPTY,
        /** The column accepts any text. */
        TEXT,
        VALID,
        INVALID
    }

    private static final CsvDialect DEFAULT_DIALECT = new CsvDialect(StandardCharsets.UTF_8, null, null);
    private static final Pattern NUMBER_OR_DATE = Pattern.compile("[-+.]?\\d[-+\\d.,/: TZeE]*");
    /** A number with any separators, sign or currency symbol. */
    private static final Pattern FORMATTED_NUMBER =
            Pattern.compile("[-+−(.,\\p{Sc}\\h]*+\\d[\\d.,'’\\h]*+([eE][-+]?\\d++)?[-)%\\p{Sc}]*+");
    /** A comment, or a spreadsheet's declaration of the delimiter. */
    private static final Pattern DIRECTIVE = Pattern.compile("# .*|sep=.");

    private TitleLines() {}

    /**
     * Returns whether {@code record}, which ends with {@code lastLine} and is above {@code header}, may be a row of data.
     *
     * @param isSeparated whether an empty row lies between the record and the header, as it does below a block of titles
     */
    static boolean isDataRow(
            CsvHeader record, String lastLine, boolean isSeparated, CsvHeader header, TargetTable table) {
        List<String> fields = record.names();
        int columnCount = header.names().size();
        List<FieldMatch> matches = IntStream.range(0, Math.min(fields.size(), columnCount))
                .mapToObj(index -> matchField(
                        fields.get(index),
                        table.findColumn(header.names().get(index))
                                .map(ResultColumn::type)
                                .orElse(SqlType.TEXT),
                        fields.size() == columnCount))
                .toList();
        int validCount = Collections.frequency(matches, FieldMatch.VALID);
        int invalidCount = Collections.frequency(matches, FieldMatch.INVALID);
        if (!isSeparated
                && invalidCount == 0
                && hasFieldsOfRow(record, header, table)
                && !DIRECTIVE.matcher(lastLine).matches()) {
            return true;
        }
        if (fields.getFirst().endsWith(":")) {
            return false;
        }
        // In a sentence, a space follows each comma.
        boolean isSentence = record.padded() && !header.padded();
        boolean endsWithEmptyField =
                CharMatcher.anyOf("\" ").trimTrailingFrom(lastLine).endsWith(String.valueOf(record.delimiter()));
        if (matches.getFirst() == FieldMatch.VALID && fields.size() > 1 && !isSentence) {
            return true;
        }
        if (record.delimiter() != header.delimiter() || (fields.size() < columnCount && !endsWithEmptyField)) {
            return false;
        }
        if (isSentence) {
            return validCount > 0 && invalidCount == 0 && fields.size() <= columnCount;
        }
        if (validCount > 0) {
            return matches.getFirst() != FieldMatch.INVALID || validCount > invalidCount;
        }
        return invalidCount == 0 && Collections.frequency(matches, FieldMatch.TEXT) > 1 && !lastLine.startsWith("# ");
    }

    /** Returns whether {@code record} has a field for each name of {@code header}, and a value for each NOT NULL column. */
    private static boolean hasFieldsOfRow(CsvHeader record, CsvHeader header, TargetTable table) {
        List<String> fields = record.names();
        return record.delimiter() == header.delimiter()
                && record.fieldCount() >= header.names().size()
                && fields.size() <= header.names().size()
                && IntStream.range(0, header.names().size())
                        .filter(index ->
                                index >= fields.size() || fields.get(index).isBlank())
                        .mapToObj(index -> table.findColumn(header.names().get(index)))
                        .flatMap(Optional::stream)
                        .noneMatch(column -> table.requiredColumnNames().contains(column.name()));
    }

    private static FieldMatch matchField(String field, SqlType type, boolean isCompleteRecord) {
        TypeFamily family = TypeFamily.classifyKind(type.kind());
        if (field.isBlank()) {
            return FieldMatch.EMPTY;
        }
        if (family == TypeFamily.TEXT || (family == TypeFamily.BINARY && !field.startsWith("\\x"))) {
            return FieldMatch.TEXT;
        }
        if ((isCompleteRecord && NUMBER_OR_DATE.matcher(field).matches())
                || (family.isNumber() && FORMATTED_NUMBER.matcher(field).matches())) {
            return FieldMatch.VALID;
        }
        try {
            String text =
                    family == TypeFamily.DATE_TIME ? DEFAULT_DIALECT.convertText(field, type, ZoneOffset.UTC) : field;
            TextFormat.parseValue(text, family.isNumber() ? SqlType.DOUBLE : type, ZoneOffset.UTC);
            return FieldMatch.VALID;
        } catch (UsageException _) {
            // The field is a date, but an ambiguous one.
            return FieldMatch.VALID;
        } catch (WharfException _) {
            return FieldMatch.INVALID;
        }
    }
}
