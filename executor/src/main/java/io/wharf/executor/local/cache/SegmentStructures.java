package io.wharf.executor.local.cache;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** What a node has derived from the rows of one file or tail buffer. None of it depends on deletions. */
final class SegmentStructures {
    private static final AtomicLong NEXT_ID = new AtomicLong();

    /** The structures of one column. Threads read the fields freely, and build them under {@code lock}. */
    static final class ColumnStructures {
        final ReentrantLock lock = new ReentrantLock();
        final AtomicBoolean prefetchClaimed = new AtomicBoolean();
        /** Set for a file only: a tail buffer holds its own values. */
        volatile @Nullable StoredColumn values;

        volatile ZoneMap zoneMap = ZoneMap.EMPTY;
        volatile EqualityIndex index = EqualityIndex.EMPTY;
        volatile @Nullable RangeIndex rangeIndex;
    }

    final long id = NEXT_ID.incrementAndGet();
    private final Map<Integer, ColumnStructures> columns = new ConcurrentHashMap<>();
    /** In units of {@link ColumnCache#getClockSeconds}. */
    volatile long lastUseSeconds;

    @Nullable
    ColumnStructures findColumn(int columnId) {
        return columns.get(columnId);
    }

    ColumnStructures addColumn(int columnId) {
        return columns.computeIfAbsent(columnId, _ -> new ColumnStructures());
    }

    long getSizeBytes() {
        long sizeBytes = 0;
        for (ColumnStructures column : columns.values()) {
            StoredColumn values = column.values;
            RangeIndex rangeIndex = column.rangeIndex;
            sizeBytes += rangeIndex == null ? 0 : rangeIndex.getSizeBytes();
            sizeBytes += (values == null ? 0 : values.getSizeBytes())
                    + column.zoneMap.getSizeBytes()
                    + column.index.getSizeBytes();
        }
        return sizeBytes;
    }
}
