package io.wharf.connectors.subscription;

import java.util.List;
import java.util.Optional;

/**
 * The current columns of a table on the publisher, in their order and including dropped ones. A change has only the names that its
 * columns had, in the same order, so their positions are certain only if it has as many columns.
 *
 * @param hasTablePrivilege whether the role can read system columns, which column privileges do not include
 */
record PublisherColumns(List<Column> columns, boolean hasTablePrivilege) {
    /**
     * @param isRecent whether it may have been added, renamed or dropped since the position of the slot
     * @param mayBeUnpublished whether it is generated, or a column list of the subscription's publications lacks it
     */
    record Column(String name, boolean isDropped, boolean isRecent, boolean mayBeUnpublished) {}

    static PublisherColumns readColumns(PublisherCatalog catalog, Subscription subscription, int oid) {
        // Only the creation of a table writes the rows of its system columns.
        List<List<String>> rows = catalog.runSql(
                """
                SELECT attname, attisdropped,
                    EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = ? AND age(a.xmin) BETWEEN 0 AND age(catalog_xmin))
                        AND a.xmin <> (SELECT xmin FROM pg_attribute WHERE attrelid = a.attrelid AND attnum = -1),
                    attgenerated <> '' OR EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
                        WHERE prrelid = attrelid AND pubname = ANY (?::name[]) AND attnum <> ALL (prattrs)),
                    has_table_privilege(attrelid, 'SELECT') IS TRUE
                FROM pg_attribute a WHERE attrelid = ?::oid AND attnum > 0 ORDER BY attnum""",
                subscription.getSlotName(),
                PublisherCatalog.formatNameArray(subscription.publicationNames().stream()),
                Integer.toUnsignedString(oid));
        return new PublisherColumns(
                rows.stream()
                        .map(row -> new Column(
                                row.getFirst(),
                                row.get(1).equals("t"),
                                row.get(2).equals("t"),
                                row.get(3).equals("t")))
                        .toList(),
                rows.stream().allMatch(row -> row.getLast().equals("t")));
    }

    /** Returns the column that was {@code earlierNames.get(index)}, or empty if neither its position nor its name identifies it. */
    Optional<Column> findColumn(List<String> earlierNames, int index) {
        if (earlierNames.size() == columns.size()) {
            return Optional.of(columns.get(index));
        }
        return columns.stream()
                .filter(column -> column.name().equals(earlierNames.get(index)))
                .findAny()
                .filter(column -> !column.isRecent() || followsColumns(column, earlierNames.subList(0, index)));
    }

    /** Returns whether the columns before {@code column} match {@code precedingNames}. Otherwise it may have taken the name of a renamed column. */
    private boolean followsColumns(Column column, List<String> precedingNames) {
        int matchCount = 0;
        for (Column preceding : columns.subList(0, columns.indexOf(column))) {
            if (precedingNames.contains(preceding.name())) {
                matchCount++;
            } else if (preceding.isRecent()) {
                if (!preceding.isDropped() && !preceding.mayBeUnpublished()) {
                    return false;
                }
                matchCount++;
            }
        }
        return matchCount >= precedingNames.size();
    }
}
