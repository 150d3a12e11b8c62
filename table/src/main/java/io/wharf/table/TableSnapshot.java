package io.wharf.table;

import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import java.util.List;

/** One table at one version. Immutable; an unchanged table keeps its identity from snapshot to snapshot. */
public interface TableSnapshot {
    /** What {@link #findKeys} returns for a key that no live row has. */
    long ABSENT = -1;

    TableDefinition getDefinition();

    /** Returns the segments, ordered by first row id. */
    List<Segment> getSegments();

    /** Returns the segment that holds {@code rowAddress}. */
    Segment getSegment(long rowAddress);

    /**
     * Returns for each row of {@code keys} the address of the live row with that primary key, or {@link #ABSENT}. It may
     * block to read key indexes. {@code keys} has the types of the key columns; a key with a NULL is absent.
     */
    long[] findKeys(RowBatch keys);
}
