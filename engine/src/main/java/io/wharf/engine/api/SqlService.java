package io.wharf.engine.api;

import io.wharf.catalog.ScramVerifier;
import java.util.Map;
import java.util.Optional;

/** What a compute node offers to a client protocol. Errors are {@link io.wharf.common.WharfException}s. */
public interface SqlService {
    /** Returns empty if the role does not exist or cannot log in. */
    Optional<ScramVerifier> findVerifier(String userName);

    /** Returns a positive process id that no open session in the cluster has. */
    int allocateProcessId();

    /** Cancels the statement of the session {@code processId} on any node, if its client has {@code secretKey}. */
    void cancelStatement(int processId, int secretKey);

    /** Opens a session for an authenticated user, and reports each initial setting to {@code client}. */
    SqlSession openSession(
            String userName, String databaseName, int processId, Map<String, String> settings, SessionClient client);
}
