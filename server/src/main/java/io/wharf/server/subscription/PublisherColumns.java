package io.wharf.server.subscription;

import java.util.List;
import java.util.Optional;

/**
 * The current columns of a table on the publisher, in their order and including dropped ones. A change has only the names that its
 * columns had, in the same order, so a column whose name is gone is one of those between its neighbors.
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

    /** Returns the column that was {@code earlierNames.get(index)}, or empty if that is ambiguous. Any dropped one represents the others. */
    Optional<Column> findColumn(List<String> earlierNames, int index) {
        List<Integer> currentIndexes = earlierNames.stream()
                .map(name -> columns.indexOf(new Column(name, false)))
                .toList();
        if (currentIndexes.get(index) >= 0) {
            return Optional.of(columns.get(currentIndexes.get(index)));
        }
        List<Integer> retainedIndexes =
                currentIndexes.stream().filter(current -> current >= 0).toList();
        if (!retainedIndexes.equals(retainedIndexes.stream().sorted().toList())) {
            return Optional.empty();
        }
        int firstIndex = index;
        while (firstIndex > 0 && currentIndexes.get(firstIndex - 1) < 0) {
            firstIndex--;
        }
        int endIndex = index;
        while (endIndex < currentIndexes.size() && currentIndexes.get(endIndex) < 0) {
            endIndex++;
        }
        List<Column> candidates = columns.subList(
                firstIndex == 0 ? 0 : currentIndexes.get(firstIndex - 1) + 1,
                endIndex == currentIndexes.size() ? columns.size() : currentIndexes.get(endIndex));
        if (candidates.size() == endIndex - firstIndex) {
            return Optional.of(candidates.get(index - firstIndex));
        }
        return candidates.stream().allMatch(Column::isDropped)
                ? candidates.stream().findFirst()
                : Optional.empty();
    }
}
