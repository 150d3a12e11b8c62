package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.access.Principal;
import io.wharf.engine.access.SessionAccess;
import io.wharf.engine.transaction.OtherSnapshots;
import io.wharf.engine.transaction.Transaction;
import io.wharf.executor.ExecutionContext;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.DatabaseReads;
import io.wharf.sql.binder.SchemaHistory;
import io.wharf.sql.command.Command;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.TableSubsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The other databases that one execution of a statement reads. Each has the same snapshot in all runs of it, so a catch-up finds no change there. */
final class StatementDatabases {
    private record Source(String databaseId, SessionAccess access, OtherSnapshots.Use snapshot) {}

    private final SessionState session;
    private final SessionAccess access;
    private final Transaction transaction;
    private final boolean isWrite;
    private final Map<String, Source> sourcesByName = new HashMap<>(2);
    private @Nullable BoundStatement statement;

    StatementDatabases(SessionState session, SessionAccess access, Transaction transaction, boolean isWrite) {
        this.session = session;
        this.access = access;
        this.transaction = transaction;
        this.isWrite = isWrite;
    }

    SchemaHistory.DatabaseCatalog openDatabase(String name) {
        Source source = sourcesByName.computeIfAbsent(
                name,
                _ -> session.otherDatabases.readDatabase(
                        name,
                        access,
                        connection -> new Source(
                                connection.database().getDatabase().getId(),
                                connection.access(),
                                transaction.pinOtherDatabase(connection.database(), isWrite))));
        return new SchemaHistory.DatabaseCatalog(source.databaseId, source.snapshot.getCatalog());
    }

    /**
     * Throws 42501 unless the role may read what {@code bound} reads in other databases. Returns false if the roles have changed since
     * {@code user} was read, so that the caller must select the policies and check again.
     */
    boolean checkReads(BoundStatement bound, Principal user) {
        boolean hasSameRoles = true;
        for (DatabaseReads reads : bound.otherDatabases()) {
            hasSameRoles &= checkReads(reads).getPolicy().equals(user.getPolicy());
        }
        return hasSameRoles;
    }

    private Principal checkReads(DatabaseReads reads) {
        Source source = getSource(reads);
        return OtherDatabases.translateDrop(() -> {
            source.access.requireConnect();
            Principal reader =
                    source.access.checkStatement(reads.statement(), source.snapshot.getCatalog(), source.snapshot);
            return source.access.confirmPolicyRoles(reader, reads.statement().uses(), false);
        });
    }

    /** Repeats the checks for a commit. The drop of a database since its read does not prevent that. */
    void recheckReads(BoundStatement bound) {
        for (DatabaseReads reads : bound.otherDatabases()) {
            try {
                var _ = checkReads(reads);
            } catch (WharfException error) {
                if (error.getSqlState() != SqlState.INVALID_CATALOG_NAME) {
                    throw error;
                }
            }
        }
    }

    boolean canReadViewSources(BoundStatement bound) {
        try {
            return bound.otherDatabases().stream().allMatch(reads -> {
                Source source = getSource(reads);
                return source.access.canReadViewSources(
                        reads.statement(), source.snapshot.getCatalog(), source.snapshot);
            });
        } catch (WharfException _) {
            // The grants of a dropped database are unknown.
            return false;
        }
    }

    void setBoundStatement(BoundStatement bound) {
        statement = bound;
    }

    /** Returns {@code context} with the tables that the statement scans in other databases. */
    ExecutionContext addTables(ExecutionContext context) {
        if (statement == null) {
            return context;
        }
        DatabaseSnapshot snapshot = context.snapshot();
        for (DatabaseReads reads : statement.otherDatabases()) {
            DatabaseSnapshot source = getSource(reads).snapshot.getState();
            if (statement.command() instanceof Command.Query
                    && reads.statement().readTableIds().containsAll(statement.readTableIds())
                    && reads.tableIdsByScanId().keySet().containsAll(statement.readTableIds())) {
                // The caches recognize an unchanged snapshot by its identity.
                return context.withSnapshot(source);
            }
            for (Map.Entry<Long, Long> table : reads.tableIdsByScanId().entrySet()) {
                snapshot = TableSubsets.importTable(snapshot, source, table.getValue(), table.getKey());
            }
        }
        return context.withSnapshot(snapshot);
    }

    private Source getSource(DatabaseReads reads) {
        return Objects.requireNonNull(sourcesByName.get(reads.databaseName()));
    }
}
