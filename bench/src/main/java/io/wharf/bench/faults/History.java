package io.wharf.bench.faults;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The requests to one database, and their replies. Thread-safe. */
final class History {
    final String database;
    final Queue<Write> writes = new ConcurrentLinkedQueue<>();
    final Queue<Read> reads = new ConcurrentLinkedQueue<>();
    final Queue<Call> calls = new ConcurrentLinkedQueue<>();
    /** Whether a write that ended in 40003 committed, by write id, if the lookup of its transaction id decided that. */
    final Map<Long, Boolean> lookups = new ConcurrentHashMap<>();

    private final AtomicLong lastId = new AtomicLong();
    private final AtomicInteger lastWriterId = new AtomicInteger();

    History(String database) {
        this.database = database;
    }

    /** Returns a new positive id for a write or a session. */
    long createId() {
        return lastId.incrementAndGet();
    }

    int createWriterId() {
        return lastWriterId.incrementAndGet();
    }
}
