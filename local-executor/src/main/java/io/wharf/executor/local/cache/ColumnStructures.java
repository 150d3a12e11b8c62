package io.wharf.executor.local.cache;

import io.wharf.executor.local.column.ColumnFunction;
import io.wharf.executor.local.column.EqualityIndex;
import io.wharf.executor.local.column.FunctionIndex;
import io.wharf.executor.local.column.OrderedIndex;
import io.wharf.executor.local.column.RangeIndex;
import io.wharf.executor.local.column.StoredColumn;
import io.wharf.executor.local.column.ZoneMap;
import io.wharf.table.SegmentData;
import org.jspecify.annotations.Nullable;

/** What a node derives from one column of one file or tail buffer, on first use. None of it depends on deletions. Thread-safe. */
interface ColumnStructures {
    /** Returns the values of {@code data}, which is the file, or any prefix of the buffer. */
    StoredColumn getValues(SegmentData data);

    /** Returns a map that covers {@code data}, or an empty one if the column is not LONG. */
    ZoneMap getZoneMap(SegmentData data);

    /** The index of a buffer that still grows may cover more or fewer rows than {@code data} has. */
    EqualityIndex getIndex(SegmentData data);

    /** Returns null for a buffer that still grows, and where the zone map suffices. */
    @Nullable
    RangeIndex findRangeIndex(SegmentData data);

    /** Returns null for a buffer that still grows. */
    @Nullable
    OrderedIndex findOrderedIndex(SegmentData data);

    /** Like {@link #getIndex}. Returns null if the column has too many such indexes. */
    @Nullable
    FunctionIndex findFunctionIndex(SegmentData data, ColumnFunction function);
}
