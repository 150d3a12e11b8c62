package io.wharf.connectors.load;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Locale;
import org.apache.commons.csv.CSVRecord;

/** Recognizes the header of a concatenated file: a record in which each field names another column, in any order. */
final class RepeatedHeaderCheck {
    private static final CharMatcher IGNORED_CHARACTERS =
            CharMatcher.anyOf("\uFEFF\"_-").or(CharMatcher.whitespace());

    private final int fieldCount;
    private final Multiset<String> columnNames = HashMultiset.create();

    RepeatedHeaderCheck(CsvHeader header, TargetTable table) {
        fieldCount = header.names().size();
        header.names().forEach(name -> columnNames.add(normalizeName(name)));
        table.columns().forEach(column -> columnNames.setCount(normalizeName(column.name()), 0, 1));
        table.skippedFieldNames().forEach(name -> columnNames.setCount(normalizeName(name), 0, 1));
    }

    /** A single column can have its own name as a value. */
    boolean isHeader(CSVRecord record) {
        Multiset<String> seenNames = HashMultiset.create();
        for (int index = 0; index < fieldCount; index++) {
            String name = normalizeName(Strings.nullToEmpty(record.get(index)));
            if (seenNames.count(name) == columnNames.count(name)) {
                return false;
            }
            seenNames.add(name);
        }
        return fieldCount > 1;
    }

    private static String normalizeName(String name) {
        return IGNORED_CHARACTERS.removeFrom(name).toLowerCase(Locale.ROOT);
    }
}
