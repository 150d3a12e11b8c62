package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.admission.SessionMemory;
import io.wharf.engine.api.NamedObjects;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.api.SqlSession.PreparedStatement;
import io.wharf.engine.statement.StatementHandle;
import org.jspecify.annotations.Nullable;

/** The statements that one session has created with PREPARE. Those of the protocol share the namespace. */
final class NamedStatements {
    private static final int MAX_STATEMENT_COUNT = 10_000;

    private final NamedObjects<StatementHandle> statements =
            new NamedObjects<>("prepared statements", MAX_STATEMENT_COUNT, _ -> {});
    private final SessionMemory memory;
    private final SessionClient client;

    NamedStatements(SessionMemory memory, SessionClient client) {
        this.client = client;
        this.memory = memory;
    }

    void addStatement(String name, StatementHandle statement) {
        if (statements.findObject(name) != null || client.findStatement(name) != null) {
            throw new WharfException(
                    SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"%s\" already exists".formatted(name));
        }
        statements.addObject(name, statement, () -> memory.retainStatement(statement, name.length()));
    }

    @Nullable
    PreparedStatement findSqlStatement(String name) {
        return statements.findObject(name);
    }

    PreparedStatement getStatement(String name) {
        PreparedStatement sqlStatement = findSqlStatement(name);
        PreparedStatement statement = sqlStatement != null ? sqlStatement : client.findStatement(name);
        if (statement == null) {
            throw new WharfException(
                    SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"%s\" does not exist".formatted(name));
        }
        return statement;
    }

    /** Forgets one statement or, if {@code name} is null, all. */
    void deallocateStatement(@Nullable String name) {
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
