package io.wharf.table.state;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowStream;
import io.wharf.table.SegmentData;
import io.wharf.table.encoding.RowIds;
import io.wharf.table.key.FilterMembership;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.key.KeyLookup;
import io.wharf.table.key.KeyRange;
import io.wharf.table.proto.ObjectReference;
import java.util.List;
import java.util.function.IntPredicate;

/** What this module needs from the rows of a segment, beyond {@link SegmentData}. */
public sealed interface SegmentRows permits StoredFile, MemoryChunk {
    SegmentData asSegmentData();

    /** Returns the ids of the rows. The position of a row is the rank of its id. */
    RowIds getRowIds();

    KeyRange getKeyRange();

    /** Gives each pending key in {@code [fromRank, toRank)} that has a live row here the address of that row. */
    void findKeys(KeyLookup lookup, int fromRank, int toRank, IntPredicate isDeleted);

    /** Returns the sorted index of the keys, which may need a download or a sort. */
    KeyIndex loadKeyIndex();

    FilterMembership getFilterMembership();

    /** Reads {@code columns} at all positions, in order. */
    RowStream readColumns(List<ColumnDefinition> columns);

    /** Returns the same rows, indexed by {@code keyColumns}. */
    SegmentRows withKeyColumns(List<ColumnDefinition> keyColumns);

    /** Returns whether a position that both instances have holds the same row in both. */
    boolean hasSamePositions(SegmentRows other);

    /** Adds the data files from which the rows inherit. */
    void addBaseObjects(List<ObjectReference> objects);
}
