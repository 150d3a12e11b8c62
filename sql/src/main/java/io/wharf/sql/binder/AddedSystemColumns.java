package io.wharf.sql.binder;

import io.wharf.data.RelationDefinition;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Hides the columns that a release has appended to a system relation from the views and policies that were stored earlier. They would shift the
 * columns after a star, join a NATURAL JOIN, and capture names. A comment in the stored text has the column count, because the previous
 * release cannot read a dependency on a system relation.
 */
final class AddedSystemColumns {
    /** The column counts for a text without the comment. Add a relation here when it first gains a column. */
    private static final Map<String, Integer> INITIAL_COUNTS_BY_NAME =
            Map.of("pg_stat_activity", 11, "wharf_index_storage", 7, "wharf_index_advice", 5);

    private AddedSystemColumns() {}

    /** Returns the comment for a new text that reads the system relation {@code relation}, if it needs one. */
    static Optional<String> formatComment(RelationDefinition relation) {
        return INITIAL_COUNTS_BY_NAME.containsKey(relation.name())
                ? Optional.of("/* %s has %d columns */ "
                        .formatted(relation.name(), relation.columns().size()))
                : Optional.empty();
    }

    /** Returns how many of the {@code columnCount} columns of the system relation {@code name} the stored text {@code sql} sees. */
    static int countVisibleColumns(String name, int columnCount, String sql) {
        Integer initialCount = INITIAL_COUNTS_BY_NAME.get(name);
        if (initialCount == null) {
            return columnCount;
        }
        Matcher comment =
                Pattern.compile("/\\* " + name + " has (\\d{1,4}) columns \\*/").matcher(sql);
        return Math.min(columnCount, comment.find() ? Integer.parseInt(comment.group(1)) : initialCount);
    }
}
