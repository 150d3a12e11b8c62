package io.wharf.table;

import org.jspecify.annotations.Nullable;

/** One file or several, whose values have known bounds. */
public interface StatisticsSource {
    /** Returns null if nothing is known of the column. */
    @Nullable
    ColumnStatistics findStatistics(int columnId);
}
