package io.wharf.engine.session;

import io.wharf.common.WharfException;
import io.wharf.engine.access.SessionAccess;
import java.util.HashMap;
import java.util.Map;

/**
 * The roles that have written in a session's latest transaction. A catch-up or a deferred check reports the violation of any of
 * their statements later, when another role is current, so each of them must be allowed to read its row. Thread-safe.
 */
final class ViolationReaders {
    private final Map<String, SessionAccess> writersByRoleId = new HashMap<>(2);
    private boolean isFinished;

    synchronized void addWriter(SessionAccess writer) {
        if (isFinished) {
            writersByRoleId.clear();
            isFinished = false;
        }
        writersByRoleId.put(writer.getRoleId(), writer);
    }

    /** The writers stay until the next write, because the error of a commit is reported after its transaction has ended. */
    synchronized void finishTransaction() {
        isFinished = true;
    }

    /** See {@link SessionAccess#redactViolation}. */
    synchronized WharfException redactViolation(WharfException error, SessionAccess current) {
        WharfException redacted = current.redactViolation(error);
        for (SessionAccess writer : writersByRoleId.values()) {
            redacted = writer.redactViolation(redacted);
        }
        return redacted;
    }
}
