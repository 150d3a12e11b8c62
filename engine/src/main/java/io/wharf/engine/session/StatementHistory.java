package io.wharf.engine.session;

import io.wharf.engine.access.Principal;
import io.wharf.engine.history.QueryHistory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The last statements of a node. Slow and failed ones have their own ring buffer, where a stream of fast
 * statements does not overwrite them. Thread-safe and lock-free.
 */
public final class StatementHistory {
    private static final int CAPACITY = 1024;

    /** It holds no reference to the session, its plan or its parameters. */
    record Entry(
            int processId,
            String databaseName,
            String userName,
            String roleId,
            long startMicros,
            long durationMicros,
            long changedRowCount,
            boolean failed,
            String text) {}

    private static final class RingBuffer {
        private final AtomicReferenceArray<Entry> entries = new AtomicReferenceArray<>(CAPACITY);
        private final AtomicInteger nextIndex = new AtomicInteger();

        void addEntry(Entry entry) {
            entries.setRelease(Math.floorMod(nextIndex.getAndIncrement(), CAPACITY), entry);
        }

        Stream<Entry> streamEntries() {
            return IntStream.range(0, CAPACITY).mapToObj(entries::get).filter(Objects::nonNull);
        }
    }

    private final RingBuffer fastStatements = new RingBuffer();
    private final RingBuffer slowOrFailedStatements = new RingBuffer();

    void addEntry(Entry entry) {
        boolean fast = !entry.failed() && entry.durationMicros() < QueryHistory.SLOW_STATEMENT_MICROS;
        (fast ? fastStatements : slowOrFailedStatements).addEntry(entry);
    }

    /** Returns the rows of {@code wharf_statement_history} whose user {@code viewer} acts as. */
    List<Map<String, Object>> listRows(Principal viewer) {
        return Stream.concat(fastStatements.streamEntries(), slowOrFailedStatements.streamEntries())
                .filter(entry -> viewer.actsAsRoleId(entry.roleId()))
                .map(entry -> Map.<String, Object>ofEntries(
                        Map.entry("pid", entry.processId()),
                        Map.entry("datname", entry.databaseName()),
                        Map.entry("usename", entry.userName()),
                        Map.entry("query_start", entry.startMicros()),
                        Map.entry("duration_ms", entry.durationMicros() / 1e3),
                        Map.entry("changed_rows", entry.changedRowCount()),
                        Map.entry("failed", entry.failed()),
                        Map.entry("query", entry.text())))
                .toList();
    }
}
