package io.wharf.table;

import io.wharf.data.ColumnDefinition;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An immutable Parquet file in the object store. Its columns are named {@code c<column id>}. */
public non-sealed interface DataFile extends SegmentData, StatisticsSource {
    /** Returns the object key, which is never reused and so identifies the content. */
    String getObjectKey();

    /** Like {@link #getObjectKey}, but caches nothing. It suits a pass over many files. */
    String readObjectKey();

    long getSizeBytes();

    /** Returns the size without the slots, which is the most that scans read and cache. */
    long getColumnBytes();

    /** Returns whether a row can be read with one small request. */
    boolean hasRowSlots();

    /** Returns the version of the layout of the Parquet columns. */
    int getLayoutVersion();

    /** Returns whether {@link DataFileCache#readRows} decodes only the pages of the chosen rows, instead of the whole file. */
    boolean isPaged();

    /** Returns whether this file reached half of the writer's byte limit, or a rewrite ended it and continued in another. */
    boolean isFull();

    /** Returns the estimated mean size of a value of a variable-length column if that is large, and otherwise 0. */
    int estimateLargeValueBytes(int columnId);

    /** Like {@link #estimateLargeValueBytes(int)}, but also for a column that was added later. */
    @Override
    default int estimateLargeValueBytes(ColumnDefinition column) {
        String missingValue = column.missingValueText();
        if (missingValue != null && inheritsColumn(column)) {
            return Math.max(missingValue.length(), estimateLargeValueBytes(column.id()));
        }
        return missingValue != null && findStatistics(column.id()) == null
                ? missingValue.length()
                : estimateLargeValueBytes(column.id());
    }

    /** Returns null if the file was written before the column was added, and {@link ColumnStatistics#UNKNOWN} if it inherits the column. */
    @Override
    @Nullable
    ColumnStatistics findStatistics(int columnId);

    /** Returns about how many rows the pages have that hold this file's base rows, in the bases whose object keys {@code isCounted} accepts. */
    long estimateBasePageRows(Predicate<String> isCounted);
}
