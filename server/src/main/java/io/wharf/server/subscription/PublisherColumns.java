package io.wharf.server.subscription;

import java.util.List;
import java.util.Optional;

/**
 * The current columns of a table on the publisher, in their order and including dropped ones. A change has only the names that its
 * columns had, in the same order, so their positions are certain only if it has as many columns.
 *
 * @param hasTablePrivilege whether the role can read system columns, which column privileges do not include
 */
record PublisherColumns(List<Column> columns, boolean hasTablePrivilege) {
    record Column(String name, boolean isDropped) {}

    static PublisherColumns readColumns(PublisherCatalog catalog, int oid) {
        List<List<String>> rows = catalog.runSql("""
                SELECT attname, attisdropped, has_table_privilege(attrelid, 'SELECT') IS TRUE FROM pg_attribute
                WHERE attrelid = ?::oid AND attnum > 0 ORDER BY attnum""", Integer.toUnsignedString(oid));
        return new PublisherColumns(
                rows.stream()
                        .map(row -> new Column(row.getFirst(), row.get(1).equals("t")))
                        .toList(),
                rows.stream().allMatch(row -> row.getLast().equals("t")));
    }

    /** Returns the column that was {@code earlierNames.get(index)}, or empty if neither its position nor its name identifies it. */
    Optional<Column> findColumn(List<String> earlierNames, int index) {
        if (earlierNames.size() == columns.size()) {
            return Optional.of(columns.get(index));
        }
        return Optional.of(new Column(earlierNames.get(index), false)).filter(columns::contains);
    }
}
