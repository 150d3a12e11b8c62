package io.wharf.executor.local.runtime;

import io.wharf.data.PartialSession;
import io.wharf.data.SessionContext;
import java.time.ZoneId;

/** The part of a session that the expressions of a summary or an index can read after their statement has ended. */
public record DetachedSession(
        ZoneId getTimeZone,
        long getTransactionStartMicros,
        long getStatementStartMicros,
        String getUserName,
        String getDatabaseName,
        int getProcessId)
        implements PartialSession {

    public static DetachedSession copySession(SessionContext session) {
        return new DetachedSession(
                session.getTimeZone(),
                session.getTransactionStartMicros(),
                session.getStatementStartMicros(),
                session.getUserName(),
                session.getDatabaseName(),
                session.getProcessId());
    }

    @Override
    public RuntimeException createUnavailableError(String stateName) {
        return new FallbackException(stateName + " is unavailable in a detached session");
    }
}
