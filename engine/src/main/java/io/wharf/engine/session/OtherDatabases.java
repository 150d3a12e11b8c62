package io.wharf.engine.session;

import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.access.SessionAccess;
import io.wharf.engine.transaction.SessionDatabase;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The other databases that one session has read, and the access of its roles to them. */
final class OtherDatabases {
    /** One role's access to another database. */
    record Connection(SessionDatabase database, SessionAccess access) {}

    private record Entry(SessionDatabase database, Map<String, SessionAccess> accessByRoleId) {}

    private final SessionState session;
    private final Map<String, Entry> entriesByName = new ConcurrentHashMap<>();

    OtherDatabases(SessionState session) {
        this.session = session;
    }

    /** Any thread may call this. */
    Stream<SessionDatabase> streamDatabases() {
        return entriesByName.values().stream().map(Entry::database);
    }

    /** Passes the database {@code name} to {@code reader}. Throws 3D000 if it does not exist, and 42501 unless the role of {@code access} has CONNECT. */
    <T> T readDatabase(String name, SessionAccess access, Function<Connection, T> reader) {
        if (session.isAdministrative()) {
            throw AdministrativeSessions.createRefusal(session.getDatabaseName());
        }
        CommitService commits = session.services.commitService();
        Database cached = commits.getTopology()
                .findDatabase(name)
                .map(commits::getDatabase)
                .orElse(null);
        if (cached != null) {
            try {
                return reader.apply(connectDatabase(cached, access));
            } catch (WharfException error) {
                // The cached topology may lack a new database with the same name.
                if (error.getSqlState() != SqlState.DATABASE_DROPPED) {
                    throw error;
                }
            }
        }
        return translateDrop(() -> reader.apply(connectDatabase(commits.openDatabase(name), access)));
    }

    private Connection connectDatabase(Database database, SessionAccess access) {
        Entry entry = entriesByName.get(database.getName());
        if (entry == null || !entry.database.getDatabase().getId().equals(database.getId())) {
            entry = new Entry(
                    session.database.openOtherDatabase(session.services.admission(), database), new HashMap<>(2));
            entriesByName.put(database.getName(), entry);
        }
        SessionDatabase reader = entry.database;
        SessionAccess otherAccess =
                entry.accessByRoleId.computeIfAbsent(access.getRoleId(), _ -> access.openOtherDatabase(reader));
        otherAccess.requireConnect();
        reader.observeNodeCommits();
        return new Connection(reader, otherAccess);
    }

    /** Runs {@code work} on another database. Its drop is error 3D000, because 57P04 ends a session. */
    static <T> T translateDrop(Supplier<T> work) {
        try {
            return work.get();
        } catch (WharfException error) {
            throw error.getSqlState() == SqlState.DATABASE_DROPPED
                    ? new WharfException(SqlState.INVALID_CATALOG_NAME, String.valueOf(error.getMessage()), error)
                    : error;
        }
    }
}
