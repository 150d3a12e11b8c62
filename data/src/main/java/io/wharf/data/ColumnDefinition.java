package io.wharf.data;

import org.jspecify.annotations.Nullable;

/**
 * A table column.
 *
 * @param id identifies the column in data files; it survives a rename and is never reused within the table
 * @param defaultSql the text of the DEFAULT expression, or null if there is none
 * @param missingValueText the value, in text format, of rows written before the column was added; null for NULL
 */
public record ColumnDefinition(
        int id,
        String name,
        SqlType type,
        boolean notNull,
        @Nullable String defaultSql,
        @Nullable String missingValueText) {
    public ColumnDefinition(int id, String name, SqlType type, boolean notNull) {
        this(id, name, type, notNull, null, null);
    }
}
