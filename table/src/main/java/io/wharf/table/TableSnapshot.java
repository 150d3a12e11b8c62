package io.wharf.table;

import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import java.util.List;
import java.util.function.Predicate;

/** One table at one version. Immutable; an unchanged table keeps its identity from snapshot to snapshot. */
public interface TableSnapshot {
    /** What {@link #findKeys} returns for a key that no live row has. */
    long ABSENT = -1;

    TableDefinition getDefinition();

    /** Returns the segments, ordered by first row id. */
    List<Segment> getSegments();

    /** Returns the rows of all segments, deleted ones included, in constant time. */
    long getRowCount();

    /**
     * Returns, in order, the segments with live rows that are in memory or whose statistics {@code mayMatch} accepts. It
     * is also given the union of consecutive files' statistics, and rejecting that skips all of those files.
     */
    List<Segment> selectSegments(Predicate<StatisticsSource> mayMatch);

    /** Returns the committed inline rows' segments, from the first one that is in memory. */
    List<Segment> getTail();

    /**
     * Returns, in ascending order, the indexes of the segments that {@code other} does not have, and those at which its
     * own segments are missing, which may be the segment count. The time depends on the number of differences.
     */
    int[] findChangedIndexes(TableSnapshot other);

    /** Takes time in the number of unflushed segments. */
    TableSize measureSize();

    /** Returns the number of segments whose first row id is below {@code rowId}. */
    int countSegmentsBefore(long rowId);

    /** Returns the segment that holds {@code rowAddress}. */
    Segment getSegment(long rowAddress);

    /**
     * Returns for each row of {@code keys} the address of the live row with that primary key, or {@link #ABSENT}. It may
     * block to read key indexes. {@code keys} has the types of the key columns; a key with a NULL is absent.
     */
    long[] findKeys(RowBatch keys);

    /** Returns, in constant time, whether a segment is {@link SegmentData#isPartial partial}. */
    boolean hasPartialRows();
}
