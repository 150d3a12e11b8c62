package io.wharf.engine.transaction;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.data.RelationDefinition;
import io.wharf.table.MemoryRows;
import io.wharf.table.state.DatabaseState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The earlier snapshots of a READ COMMITTED transaction: their pins, and an estimate of the heap that references to them retain. */
final class OlderSnapshots {
    /** Open transactions share most of these rows, so their limits do not add up. */
    private static final long MAX_FLUSHED_BYTES = 32 << 20;

    /** A chunk shares its buffer with the rows that were appended after the snapshot, whose size is unknown. */
    private static final long APPENDED_BYTES_PER_CHUNK = 2 << 20;

    private final List<Runnable> pinReleases = new ArrayList<>(0);
    private long flushedBytes;

    /** Keeps the files of {@code pin} until {@link #releasePins}, but not its in-memory rows. */
    void retainPin(PinnedSnapshot pin) {
        pinReleases.add(pin.detachPin());
    }

    void releasePins() {
        pinReleases.forEach(Runnable::run);
        pinReleases.clear();
    }

    /** Counts the in-memory rows of {@code older} that {@code newer} lacks. If it returns true, the caller drops its references to earlier states. */
    boolean exceedsHeapLimit(DatabaseState older, DatabaseState newer) {
        for (RelationDefinition relation : older.getCatalog().getRelations()) {
            if (older.getTailBytes(relation.id()) > 0) {
                flushedBytes += computeFlushedBytes(older, newer, relation.id());
            }
        }
        if (flushedBytes <= MAX_FLUSHED_BYTES) {
            return false;
        }
        flushedBytes = 0;
        return true;
    }

    private static long computeFlushedBytes(DatabaseState older, DatabaseState newer, long tableId) {
        if (newer.getTailBytes(tableId) == 0) {
            return older.getTailBytes(tableId) + APPENDED_BYTES_PER_CHUNK;
        }
        Set<Long> unflushedIds = newer.getTable(tableId).getTail().stream()
                .map(segment -> segment.data().getFirstRowId())
                .collect(Collectors.toSet());
        return older.getTable(tableId).getTail().stream()
                .filter(segment -> !unflushedIds.contains(segment.data().getFirstRowId()))
                .mapToLong(segment -> ((MemoryRows) segment.data()).getSizeBytes() + APPENDED_BYTES_PER_CHUNK)
                .sum();
    }
}
