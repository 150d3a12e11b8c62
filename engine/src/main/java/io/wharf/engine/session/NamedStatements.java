package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.admission.SessionMemory;
import io.wharf.engine.api.NamedObjects;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.statement.StatementHandle;
import org.jspecify.annotations.Nullable;

/** The statements that one session has created with PREPARE. */
final class NamedStatements {
    private static final int MAX_STATEMENT_COUNT = 10_000;

    private final NamedObjects<StatementHandle> statements =
            new NamedObjects<>("prepared statements", MAX_STATEMENT_COUNT, _ -> {});
    private final SessionMemory memory;

    NamedStatements(SessionMemory memory) {
        this.memory = memory;
    }

    void addStatement(String name, StatementHandle statement) {
        if (statements.findObject(name) != null) {
            throw new WharfException(
                    SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"%s\" already exists".formatted(name));
        }
        statements.addObject(name, statement, () -> memory.retainStatement(statement, name.length()));
    }

    StatementHandle getStatement(String name) {
        StatementHandle statement = statements.findObject(name);
        if (statement == null) {
            throw new WharfException(
                    SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"%s\" does not exist".formatted(name));
        }
        return statement;
    }

    /** Forgets one statement or, if {@code name} is null, all. Those of the protocol share the namespace. */
    void deallocateStatement(@Nullable String name, SessionClient client) {
        if (name == null) {
            removeAllStatements();
            client.deallocateStatement(null);
        } else if (!statements.removeObject(name)) {
            client.deallocateStatement(name);
        }
    }

    void removeAllStatements() {
        statements.removeObjects(_ -> true);
    }
}
