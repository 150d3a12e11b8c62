package io.wharf.pgwire;

import com.google.common.collect.Comparators;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The open connections of a server, by process id, and the limits on their number. */
final class ConnectionRegistry {
    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

    /** Sessions end at about this interval, so that their logins do not overload the remaining nodes. */
    private static final Duration DRAIN_INTERVAL = Duration.ofMillis(2);

    private static final Duration MAX_REFUSAL_DRAIN_DURATION = Duration.ofSeconds(1);

    private record Drain(long startNanos, int durationMillis) {}

    private volatile @Nullable Drain drain;
    private volatile boolean refusesSessions;
    private final Map<Integer, ClientConnection> connections = new ConcurrentHashMap<>();

    private final ProtocolOptions options;
    private final Semaphore sessionPermits;
    private final MemoryAccount messageAccount;
    private final MemoryAccount bufferAccount = MemoryPool.HEAP.openAccount(MemoryUse.CONNECTION_BUFFERS);

    ConnectionRegistry(ProtocolOptions options) {
        this.options = options;
        this.sessionPermits = new Semaphore(options.maxConnectionCount());
        this.messageAccount = MemoryPool.HEAP.openAccount(MemoryUse.MESSAGES, options.maxMessageHeapBytes());
    }

    MemoryAccount getBufferAccount() {
        return bufferAccount;
    }

    MemoryAccount getMessageAccount() {
        return messageAccount;
    }

    /** Returns the connection's process id. Throws 53300 if too many connections have not logged in yet. */
    int addConnection(ClientConnection connection, IntSupplier processIds) {
        if (connections.size() - getSessionCount() >= options.maxUnauthenticatedCount()) {
            throw createLimitError("unauthenticated connections", options.maxUnauthenticatedCount());
        }
        while (true) {
            int processId = processIds.getAsInt();
            if (connections.putIfAbsent(processId, connection) == null) {
                return processId;
            }
        }
    }

    void removeConnection(int processId) {
        connections.remove(processId);
    }

    /** Throws 53300 if the node has its maximum number of sessions, and 57P03 while it refuses all. */
    void acquireSessionPermit() {
        if (refusesSessions) {
            throw new WharfException(SqlState.CANNOT_CONNECT_NOW, "this node's machine is short of CPU")
                    .withHint("Connect to another node of the group.");
        }
        if (!sessionPermits.tryAcquire()) {
            throw createLimitError("connections", options.maxConnectionCount());
        }
    }

    void releaseSessionPermit() {
        sessionPermits.release();
    }

    int getSessionCount() {
        return options.maxConnectionCount() - sessionPermits.availablePermits();
    }

    void closeExpiredConnections() {
        long nowNanos = System.nanoTime();
        connections.values().forEach(connection -> connection.closeIfExpired(nowNanos));
    }

    /** Makes each session end at its first transaction after a random time within the returned duration. */
    Duration startDrain(Duration maxDuration) {
        Duration duration = Comparators.min(DRAIN_INTERVAL.multipliedBy(getSessionCount()), maxDuration);
        drain = new Drain(System.nanoTime(), (int) duration.toMillis());
        return duration;
    }

    void setRefusingSessions(boolean refuses) {
        refusesSessions = refuses;
        if (refuses) {
            var _ = startDrain(MAX_REFUSAL_DRAIN_DURATION);
        } else {
            drain = null;
        }
    }

    /** {@code randomKey} is a random number that is constant for the connection. */
    boolean isDrained(int randomKey) {
        Drain current = drain;
        return current != null
                && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - current.startNanos)
                        >= Math.floorMod(randomKey, current.durationMillis + 1);
    }

    boolean hasConnections() {
        return !connections.isEmpty();
    }

    boolean hasTransactions() {
        return connections.values().stream().anyMatch(ClientConnection::isInTransaction);
    }

    void drainAllConnections() {
        connections.values().forEach(ClientConnection::drainConnection);
    }

    void closeAllConnections() {
        connections.values().forEach(ClientConnection::closeConnection);
    }

    private static WharfException createLimitError(String subject, int limit) {
        return new WharfException(
                        SqlState.TOO_MANY_CONNECTIONS, "too many " + subject + ": the limit of this node is " + limit)
                .withHint("retry_after_ms=" + RETRY_AFTER.toMillis());
    }
}
