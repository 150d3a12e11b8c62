package io.wharf.executor.local.scan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query with a limit, which can take a table's rows in its order from a stored index. */
public interface FirstRowConsumer {
    /** Returns the sort keys, of which there may be none. */
    List<SortField> getOrder();

    int getLimit();

    /** Returns whether a few segments are likely to yield all first rows. */
    boolean mayStopEarly();

    /** Takes rows that sort after all earlier ones, and returns whether the limit is reached. */
    boolean addZones(List<ZoneScan> zones);

    /** Forgets all rows, because the scan will yield them again. */
    void discardRows();

    /** Returns a probe for the rows that do not sort after those that it has, or null if zone maps serve that purpose. */
    @Nullable
    IndexProbe findBound();
}
