package io.wharf.engine.api;

import io.wharf.catalog.ScramVerifier;
import io.wharf.common.SqlState;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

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

    /** Adds a login to the history. {@code error} is null for a success. */
    default void recordLogin(String userName, String databaseName, String clientAddress, @Nullable SqlState error) {}
}
