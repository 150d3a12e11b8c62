package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.access.Principal;
import io.wharf.engine.api.RunningStatement;
import io.wharf.engine.transaction.TransactionManager;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The open sessions of a node, by process id. Thread-safe. */
public final class SessionRegistry {
    private final Map<Integer, SessionState> sessionsByProcessId = new ConcurrentHashMap<>();

    void addSession(SessionState session) {
        sessionsByProcessId.put(session.processId, session);
    }

    void removeSession(SessionState session) {
        sessionsByProcessId.remove(session.processId, session);
    }

    Collection<SessionState> getSessions() {
        return sessionsByProcessId.values();
    }

    public List<RunningStatement> listRunningStatements() {
        List<RunningStatement> statements = new ArrayList<>();
        for (SessionState session : getSessions()) {
            StatementRun run = session.activeStatement.findRun();
            if (run != null) {
                long elapsedMicros = TransactionManager.readClockMicros() - run.getStatementStartMicros();
                statements.add(new RunningStatement(
                        session.processId,
                        session.getDatabaseName(),
                        session.userName,
                        elapsedMicros,
                        run.getChangedRowCount(),
                        run.getDisplayText()));
            }
        }
        return statements;
    }

    /** Cancels the statement of a session, or ends the session, as {@code user}. Returns false if there is none. */
    boolean cancelStatement(int processId, boolean disconnect, Principal user) {
        SessionState session = sessionsByProcessId.get(processId);
        if (session == null) {
            return false;
        }
        if (!user.actsAs(session.userName)) {
            throw new WharfException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied to " + (disconnect ? "terminate process" : "cancel query"));
        }
        if (disconnect) {
            session.client.closeConnection();
        } else {
            session.activeStatement.cancelRun();
        }
        return true;
    }
}
