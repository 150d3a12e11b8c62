package io.wharf.engine.retention;

import static io.wharf.sql.parser.Keywords.quoteIdentifier;

import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.commit.CommitService;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RowRetention;
import io.wharf.data.TableDefinition;
import io.wharf.data.format.TextFormat;
import io.wharf.engine.api.InternalSession;
import io.wharf.engine.api.SqlService;
import io.wharf.engine.api.SqlSession;
import io.wharf.table.ColumnRange;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.state.TableState;
import io.wharf.table.write.TableErrors;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One DELETE of the expired rows of {@code table}, which has an enabled retention. */
record RetentionStep(SqlService engine, CommitService commits, DatabaseRecord database, TableDefinition table) {
    /** A backlog is deleted in steps of about this many whole files, the oldest first. */
    private static final int MAX_FILE_COUNT = 1024;

    private static final Map<String, String> SETTINGS =
            Map.of("application_name", "retention", "session_replication_role", "origin");

    /** @param cutoff the value before which all rows were deleted, in text format */
    record Result(String cutoff, long rowCount, boolean hasBacklog) {}

    /** Deletes rows that have expired at {@code nowMicros}. It is error 40001 if the table has another definition by then. */
    Result deleteRows(long nowMicros) {
        RowRetention retention = Objects.requireNonNull(table.retention());
        ColumnDefinition column = table.getColumnById(retention.columnId());
        long finalCutoff = retention.computeCutoff(column.type().kind(), nowMicros);
        long cutoff =
                findBacklogCutoff(ColumnRange.createBefore(column, finalCutoff)).orElse(finalCutoff);
        Catalog catalog = new Catalog(commits.getEnvironment().store());
        try (InternalSession session =
                new InternalSession(engine, catalog::readAccessPolicy, "", database.name(), SETTINGS)) {
            // In a block, the name means one table until the commit, and any concurrent DDL of it is a conflict.
            session.beginChanges(InternalSession.formatName(table) + " WHERE false");
            if (!session.peekCatalog().findRelation(table.id()).equals(Optional.of(table))) {
                throw TableErrors.createSerializationFailure("concurrent schema change");
            }
            // The actions of foreign keys evaluate expressions, which must not run as a superuser.
            if (session.peekCatalog().listReferences(table.id()).stream()
                    .anyMatch(reference -> reference.parent().id() == table.id())) {
                session.assumeOwner(table);
            }
            SqlSession.StatementResult result = session.executeWithheld(
                    "DELETE FROM %s WHERE %s < $1"
                            .formatted(InternalSession.formatName(table), quoteIdentifier(column.name())),
                    cutoff);
            session.executeSql("COMMIT");
            return new Result(
                    TextFormat.formatValue(cutoff, column.type(), ZoneOffset.UTC),
                    Long.parseLong(result.getCommandTag(0).substring("DELETE ".length())),
                    cutoff < finalCutoff);
        }
    }

    /** Returns the end of the oldest files, if {@code expired} has more whole files than one step takes. */
    private OptionalLong findBacklogCutoff(ColumnRange expired) {
        try (PinnedSnapshot pin = commits.getDatabase(database).acquireSnapshot(0, true)) {
            TableState state = pin.getState().findTableState(table.id());
            return state == null
                    ? OptionalLong.empty()
                    : state.selectSegments(expired::mayContainRows).stream()
                            .filter(segment -> expired.containsAllRows(segment.data()))
                            .map(segment -> ((DataFile) segment.data())
                                    .findStatistics(expired.column().id()))
                            .mapToLong(RetentionStep::getEndTime)
                            .sorted()
                            .skip(MAX_FILE_COUNT)
                            .findFirst();
        }
    }

    private static long getEndTime(@Nullable ColumnStatistics statistics) {
        return (Long) Objects.requireNonNull(Objects.requireNonNull(statistics).upperBound()) + 1;
    }
}
