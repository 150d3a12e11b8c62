package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.engine.transaction.SessionDatabase;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.FlushedRows;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bounds the flushed rows that a node's open transactions keep on its heap, by ending the sessions that have been idle longest. */
public final class SnapshotHeapLimit {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotHeapLimit.class);

    private record OpenSnapshot(SessionState session, SessionDatabase database, DatabaseState state, long idleNanos) {}

    private SnapshotHeapLimit() {}

    public static void enforceLimit(SessionRegistry sessions, MemoryAccount account) {
        // A pool that is full for a moment must end no session with an ordinary snapshot.
        long limitBytes = Math.max(account.getUsedBytes() + account.getFreeBytes(), account.getLimitBytes() / 2);
        Map<DatabaseState, Map<Object, Long>> buffersByState = new HashMap<>();
        Set<Object> keptBuffers = new HashSet<>();
        long keptBytes = 0;
        for (OpenSnapshot snapshot : listSnapshots(sessions.getSessions())) {
            Map<Object, Long> buffers = buffersByState.computeIfAbsent(snapshot.state, _ -> measureBuffers(snapshot));
            long addedBytes = buffers.entrySet().stream()
                    .filter(entry -> !keptBuffers.contains(entry.getKey()))
                    .mapToLong(Map.Entry::getValue)
                    .sum();
            // The owner's limit of unflushed rows already bounds a single snapshot.
            if (keptBytes == 0 || addedBytes == 0 || keptBytes + addedBytes <= limitBytes) {
                keptBuffers.addAll(buffers.keySet());
                keptBytes += addedBytes;
            } else {
                LOGGER.warn(
                        "Ending session {}, because the snapshots of open transactions exceed {} bytes",
                        snapshot.session.processId,
                        limitBytes);
                snapshot.session.client.terminateSession(new WharfException(
                                SqlState.INSUFFICIENT_RESOURCES,
                                "terminating connection because the snapshots of open transactions exceed this node's limit of %d bytes"
                                        .formatted(limitBytes))
                        .withHint(
                                "The transaction was not applied. End idle transactions sooner, or increase heap_mb."));
            }
        }
        account.setUsedBytes(keptBytes);
    }

    /** Running statements come first, the oldest of them before the others. */
    private static List<OpenSnapshot> listSnapshots(Collection<SessionState> sessions) {
        return sessions.stream()
                .flatMap(session -> Stream.concat(Stream.of(session.database), session.otherDatabases.streamDatabases())
                        .flatMap(database -> database.listOpenSnapshots().stream()
                                .map(state -> new OpenSnapshot(
                                        session, database, state, session.activeStatement.getIdleNanos()))))
                .sorted(Comparator.comparingLong(OpenSnapshot::idleNanos)
                        .thenComparingLong(snapshot -> snapshot.state.getVersion()))
                .toList();
    }

    private static Map<Object, Long> measureBuffers(OpenSnapshot snapshot) {
        try {
            return FlushedRows.measureBuffers(
                    snapshot.state, snapshot.database.getDatabase().peekState());
        } catch (WharfException e) {
            LOGGER.debug("The database of session {} is not available", snapshot.session.processId, e);
            return Map.of();
        }
    }
}
