package io.wharf.sql.function;

import io.wharf.data.SqlType;
import java.util.List;

/** One overload of a set-returning function, resolved for concrete argument types. */
public record SetFunction(String name, List<SqlType> argumentTypes, List<Column> columns) {
    /** {@code values} computes, from the function's arguments, the array of this column's values. */
    public record Column(String name, SqlType type, ScalarFunction values) {}
}
