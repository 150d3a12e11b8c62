package io.wharf.table.projection.run;

import java.util.List;
import java.util.LongSummaryStatistics;

/** Sorted, signed entries of one projection. Immutable and thread-safe. */
public abstract sealed class ProjectionRun permits MemoryRun, StoredRun {
    private final List<Part> parts;
    private final long timeFloor;
    private final long entryCount;
    private final long minTime;
    private final long maxTime;
    private final boolean hasNullTimes;

    ProjectionRun(List<Part> parts, long timeFloor) {
        this.parts = parts;
        this.timeFloor = timeFloor;
        entryCount = parts.stream()
                .mapToLong(part -> part.getEndOrdinal() - part.getFirstOrdinal())
                .sum();
        LongSummaryStatistics times = new LongSummaryStatistics();
        for (Part part : parts) {
            if (part.getDescriptor().getMinTime() <= part.getDescriptor().getMaxTime()) {
                times.accept(part.getDescriptor().getMinTime());
                times.accept(part.getDescriptor().getMaxTime());
            }
        }
        minTime = Math.max(timeFloor, times.getMin());
        maxTime = times.getMax();
        hasNullTimes = parts.stream().anyMatch(part -> part.getDescriptor().getHasNullTimes());
    }

    /** Returns a lower bound of the times that count. If there are none, it exceeds {@link #getMaxTime}. */
    final long getMinTime() {
        return minTime;
    }

    final long getMaxTime() {
        return maxTime;
    }

    final boolean hasNullTimes() {
        return hasNullTimes;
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
