package io.wharf.sql.command;

import io.wharf.data.SqlType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Two columns are equal if their names and types are, so a prepared statement survives the replacement of its table.
 *
 * @param modifiers those that the client is told, encoded by {@link SqlType#encodeModifiers}. Those of {@code type} may be inferred
 * @param tableOid the table that holds the column, or 0
 * @param columnNumber its {@code attnum} there, or 0
 */
public record ResultColumn(String name, SqlType type, int modifiers, long tableOid, int columnNumber) {
    public ResultColumn(String name, SqlType type) {
        this(name, type, type.encodeModifiers(), 0, 0);
    }

    public ResultColumn withModifiers(int newModifiers) {
        return new ResultColumn(name, type, newModifiers, tableOid, columnNumber);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ResultColumn column && name.equals(column.name) && type.equals(column.type);
    }

    @Override
    public int hashCode() {
        return Objects.hash(name, type);
    }
}
