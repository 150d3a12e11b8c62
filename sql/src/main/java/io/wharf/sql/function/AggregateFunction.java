package io.wharf.sql.function;

import io.wharf.data.SqlType;
import java.util.List;

/**
 * One overload of an aggregate or window function, resolved for concrete argument types. {@code count(*)} has no
 * arguments. An ordered-set aggregate lists its direct arguments, then its WITHIN GROUP arguments.
 */
public record AggregateFunction(String name, List<SqlType> argumentTypes, SqlType resultType) {}
