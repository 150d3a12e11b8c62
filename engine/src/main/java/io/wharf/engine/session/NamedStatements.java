package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.statement.StatementHandle;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The statements that one session has created with PREPARE. */
final class NamedStatements {
    private static final int MAX_STATEMENT_COUNT = 10_000;

    private final Map<String, StatementHandle> statementsByName = new HashMap<>();

    void addStatement(String name, StatementHandle statement) {
        if (statementsByName.size() == MAX_STATEMENT_COUNT) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can have at most " + MAX_STATEMENT_COUNT + " prepared statements");
        }
        if (statementsByName.putIfAbsent(name, statement) != null) {
            throw new WharfException(
                    SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"%s\" already exists".formatted(name));
        }
    }

    StatementHandle getStatement(String name) {
        StatementHandle statement = statementsByName.get(name);
        if (statement == null) {
            throw new WharfException(
                    SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"%s\" does not exist".formatted(name));
        }
        return statement;
    }

    /** Forgets one statement or, if {@code name} is null, all. Those of the protocol share the namespace. */
    void deallocateStatement(@Nullable String name, SessionClient client) {
        if (name == null) {
            statementsByName.clear();
            client.deallocateStatement(null);
        } else if (statementsByName.remove(name) == null) {
            client.deallocateStatement(name);
        }
    }
}
