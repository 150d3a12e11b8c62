package io.wharf.sql.plan;

import io.wharf.data.SqlType;
import org.jspecify.annotations.Nullable;

/**
 * A column that a plan node defines. The id is unique within a statement, so a correlated subquery refers to an outer
 * column like to any other. Binding the same text against the same schema yields the same ids.
 */
public record Symbol(int id, SqlType type) {
    /** The generated method is slow, and planning searches the symbols of every column. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Symbol symbol && id == symbol.id && type.equals(symbol.type);
    }

    @Override
    public int hashCode() {
        return 31 * id + type.hashCode();
    }
}
