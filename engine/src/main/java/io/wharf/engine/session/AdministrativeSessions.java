package io.wharf.engine.session;

import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Privilege;
import io.wharf.engine.access.Principal;
import io.wharf.engine.access.Securable;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.command.Command;
import java.util.Collections;
import java.util.Comparator;
import java.util.Set;

/**
 * Tools such as createdb connect to the database {@code postgres} or {@code template1}. If it does not exist, their session uses the
 * snapshots of another database, but sees none of its objects.
 */
public final class AdministrativeSessions {
    private static final Set<String> DATABASE_NAMES = Set.of("postgres", "template1");
    private static final Set<String> DATABASE_VIEW_NAMES = Set.of(
            "pg_catalog.wharf_commits",
            "pg_catalog.wharf_history",
            "pg_catalog.wharf_index_storage",
            "pg_catalog.wharf_ownership_history",
            "pg_catalog.wharf_privileges",
            "pg_catalog.wharf_retention",
            "pg_catalog.wharf_table_storage");

    private AdministrativeSessions() {}

    /** Returns the database whose snapshots a session on {@code databaseName} uses, or throws 3D000. */
    public static Database openDatabase(NodeServices services, String userName, String databaseName) {
        CommitService commits = services.commitService();
        try {
            return commits.openDatabase(databaseName);
        } catch (WharfException e) {
            if (e.getSqlState() != SqlState.INVALID_CATALOG_NAME || !DATABASE_NAMES.contains(databaseName)) {
                throw e;
            }
            Principal user = new Principal(services.policies().getPolicy(), userName);
            // The initial database is the least likely to be dropped during the session.
            return commits.getTopology().getLiveDatabases().stream()
                    .filter(record -> user.hasPrivilege(
                            Securable.createForDatabase(record.id(), record.name()), Privilege.CONNECT))
                    .max(Comparator.comparing(record -> record.name().equals("wharf")))
                    .map(commits::getDatabase)
                    .orElseThrow(() -> e);
        }
    }

    static void checkStatement(BoundStatement statement, String databaseName) {
        if (!(statement.command() instanceof Command.Query)
                || !Collections.disjoint(statement.inputRelationNames(), DATABASE_VIEW_NAMES)) {
            throw createRefusal(databaseName);
        }
    }

    static WharfException createRefusal(String databaseName) {
        return WharfException.createUnsupported("this statement in database \"%s\"".formatted(databaseName))
                .withHint("It serves only to manage roles and databases. Connect to another database.");
    }
}
