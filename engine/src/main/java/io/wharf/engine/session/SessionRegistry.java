package io.wharf.engine.session;

import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Role;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.api.RunningStatement;
import io.wharf.engine.transaction.TransactionManager;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The open sessions of a node, by process id. The high bits of a process id are the node's number. Thread-safe. */
public final class SessionRegistry {
    private static final int SEQUENCE_BIT_COUNT = Integer.SIZE - 1 - NodeRecord.NUMBER_BIT_COUNT;
    private static final int SEQUENCE_COUNT = 1 << SEQUENCE_BIT_COUNT;

    private final Map<Integer, SessionState> sessionsByProcessId = new ConcurrentHashMap<>();

    /** It starts at random, so that a restarted node is unlikely to repeat the ids of its previous process. */
    private final AtomicInteger sequence =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());

    static int getNodeNumber(int processId) {
        return processId >> SEQUENCE_BIT_COUNT;
    }

    /** Returns a process id that no open session has, or throws 53300. */
    public int allocateProcessId(int nodeNumber) {
        for (int attemptCount = 0; attemptCount < SEQUENCE_COUNT; attemptCount++) {
            int processId = nodeNumber * SEQUENCE_COUNT + Math.floorMod(sequence.incrementAndGet(), SEQUENCE_COUNT);
            if (!sessionsByProcessId.containsKey(processId)) {
                return processId;
            }
        }
        throw new WharfException(
                SqlState.TOO_MANY_CONNECTIONS, "all " + SEQUENCE_COUNT + " process ids of this node are in use");
    }

    @Nullable
    SessionState findSession(int processId) {
        return sessionsByProcessId.get(processId);
    }

    /** Throws 53300 if the session would exceed the connection limit of {@code role}. Sessions that the node opens itself do not count. */
    synchronized void addSession(SessionState session, Role role) {
        Integer limit = role.connectionLimit();
        if (limit != null && !role.superuser() && session.client.isConnection() && countConnections(role) >= limit) {
            throw new WharfException(
                            SqlState.TOO_MANY_CONNECTIONS,
                            "too many connections for role \"%s\"".formatted(role.name()))
                    .withDetail("Its connection limit is %d on each node.".formatted(limit));
        }
        sessionsByProcessId.put(session.processId, session);
    }

    private long countConnections(Role role) {
        return getSessions().stream()
                .filter(session -> session.client.isConnection()
                        && session.loginAccess.getRoleId().equals(role.id()))
                .count();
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
            ClusterActivity.Statement statement = session.activeStatement.describeStatement();
            if (statement != null) {
                long elapsedMicros = TransactionManager.readClockMicros() - statement.startMicros();
                statements.add(new RunningStatement(
                        session.processId,
                        session.getDatabaseName(),
                        session.userName,
                        session.loginAccess.getRoleId(),
                        elapsedMicros,
                        statement.changedRowCount(),
                        statement.text()));
            }
        }
        return statements;
    }
}
