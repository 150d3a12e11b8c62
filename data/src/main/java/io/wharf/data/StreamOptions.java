package io.wharf.data;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Marks a view as a stream, which has the changes of its only dependency since a position.
 *
 * @param isAppendOnly whether it omits updated and deleted rows
 * @param retention how long the position outlasts the database's history while it has unprocessed changes
 */
public record StreamOptions(boolean isAppendOnly, Duration retention) {
    public static final Duration DEFAULT_RETENTION = Duration.ofDays(14);
    public static final Duration MAX_RETENTION = Duration.ofDays(90);

    /** The columns that follow those of the table in its changes. */
    public static final ImmutableList<ColumnDefinition> METADATA_COLUMNS = ImmutableList.of(
            new ColumnDefinition(0, "metadata$action", SqlType.TEXT, false),
            new ColumnDefinition(0, "metadata$isupdate", SqlType.BOOLEAN, false));

    /** Returns the columns of the changes of {@code table}, which are numbered like those of any view. */
    public static List<ColumnDefinition> listColumns(TableDefinition table) {
        List<ColumnDefinition> columns = new ArrayList<>();
        for (ColumnDefinition column : Iterables.concat(table.columns(), METADATA_COLUMNS)) {
            columns.add(new ColumnDefinition(
                    columns.size() + 1,
                    column.name(),
                    column.type(),
                    false,
                    null,
                    null,
                    column.hasAsciiCollation(),
                    null,
                    column.domainId(),
                    null));
        }
        return List.copyOf(columns);
    }
}
