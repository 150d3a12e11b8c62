package io.wharf.table.projection.run;

import java.util.List;

/** Sorted, signed entries of one projection. Immutable and thread-safe. */
public abstract sealed class ProjectionRun permits MemoryRun, StoredRun {
    private final List<Part> parts;
    private final long timeFloor;
    private final long entryCount;

    ProjectionRun(List<Part> parts, long timeFloor) {
        this.parts = parts;
        this.timeFloor = timeFloor;
        entryCount = parts.stream()
                .mapToLong(part -> part.getEndOrdinal() - part.getFirstOrdinal())
                .sum();
    }

    /** Returns the number of entries, with those below the time floor that are still stored. */
    public final long getEntryCount() {
        return entryCount;
    }

    /** Returns the parts in key order. */
    final List<Part> getParts() {
        return parts;
    }

    /** Returns the time before which entries do not count. */
    final long getTimeFloor() {
        return timeFloor;
    }
}
