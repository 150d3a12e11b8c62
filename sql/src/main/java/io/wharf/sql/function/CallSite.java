package io.wharf.sql.function;

import io.wharf.data.SqlType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is known about a call before it runs.
 *
 * @param constants the value of each argument that is a non-NULL constant, by argument index
 */
record CallSite(List<SqlType> argumentTypes, Map<Integer, Object> constants) {
    SqlType getType(int index) {
        return argumentTypes.get(index);
    }

    /** Returns the constant text argument, or null if the argument is not constant. */
    @Nullable
    String findText(int index) {
        return (String) constants.get(index);
    }

    /** Returns the constant integer argument, or null if the argument is not constant. */
    @Nullable
    Long findLong(int index) {
        return (Long) constants.get(index);
    }
}
