package io.wharf.table.state;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.FormatFeature;
import io.wharf.data.TableDefinition;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.MemoryRows;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.index.StoredIndex;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.TableSubset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds snapshots from chosen segments of another snapshot, on the same node or on another. Such a snapshot serves only
 * scans: it has no catalog. Its files stay readable for as long as the original is pinned.
 */
public final class TableSubsets {
    private TableSubsets() {}

    /** Returns {@code snapshot} with only {@code segments} left in the table that has {@code tableId}. */
    public static DatabaseSnapshot restrictTable(DatabaseSnapshot snapshot, long tableId, List<Segment> segments) {
        DatabaseState state = (DatabaseState) snapshot;
        SegmentTree tree = SegmentTree.EMPTY;
        for (Segment segment : segments) {
            tree = tree.putSegment(unwrapSegment(segment));
        }
        return state.withTable(state.getTableState(tableId).withTree(tree));
    }

    /** Returns {@code snapshot} with {@code table} in place of its own version of that table. */
    public static DatabaseSnapshot replaceTable(DatabaseSnapshot snapshot, TableSnapshot table) {
        return ((DatabaseState) snapshot).withTable((TableState) table);
    }

    /** Returns {@code snapshot} with the table {@code tableId} of {@code source} added under {@code scanId}, but not to its catalog. */
    public static DatabaseSnapshot addTable(
            DatabaseSnapshot snapshot, DatabaseState source, long tableId, long scanId) {
        TableState table = source.getTableState(tableId);
        return ((DatabaseState) snapshot)
                .withTable(TableState.createEmpty(table.getDefinition().withId(scanId))
                        .withTree(table.getTree())
                        .withIndexes(table.getIndexes())
                        .withProjections(table.getProjections()));
    }

    /**
     * Returns {@code snapshot} with the table {@code tableId} of {@code source}, which is another database, under {@code scanId}. With equal ids
     * the table keeps its lineage, and so shares its caches with the sessions of that database.
     */
    public static DatabaseSnapshot importTable(
            DatabaseSnapshot snapshot, DatabaseSnapshot source, long tableId, long scanId) {
        DatabaseState state = (DatabaseState) source;
        DatabaseSnapshot renamed = tableId == scanId ? state : addTable(state, state, tableId, scanId);
        return ((DatabaseState) snapshot).importTable(state, (TableState) renamed.getTable(scanId));
    }

    /**
     * Returns the one of {@code snapshots} with the lineage of the first of {@code tables}, and with those of the rest imported from the
     * others where it lacks them. Returns null if no snapshot has the lineage of some table.
     */
    public static @Nullable DatabaseSnapshot findSnapshot(
            List<DatabaseSnapshot> snapshots, List<TableSnapshot> tables) {
        DatabaseSnapshot result = null;
        for (TableSnapshot table : tables) {
            if (result != null && TableDifference.containsLineage(result, table)) {
                continue;
            }
            DatabaseSnapshot source =
                    Iterables.find(snapshots, snapshot -> TableDifference.containsLineage(snapshot, table), null);
            if (source == null) {
                return null;
            }
            long tableId = table.getDefinition().id();
            result = result == null ? source : importTable(result, source, tableId, tableId);
        }
        return result;
    }

    /** Encodes file descriptors, deletion masks and in-memory rows. Row addresses are preserved, but row ids are not. */
    public static ByteString encodeSubset(TableDefinition table, List<Segment> segments) {
        return encodeSubset(table, segments, null);
    }

    /** Like the other overload. With the table's {@code primaryIndex}, the receiver searches its runs, and the files keep their row ids. */
    public static ByteString encodeSubset(
            TableDefinition table, List<Segment> segments, @Nullable StoredIndex primaryIndex) {
        // Without a primary key, the receiver builds no key index for the in-memory rows.
        boolean hasMemoryRows = segments.stream().anyMatch(segment -> segment.data() instanceof MemoryRows);
        TableSubset.Builder subset = TableSubset.newBuilder()
                .setDefinition(DefinitionEncoding.encodeRelation(
                        hasMemoryRows
                                ? new TableDefinition(
                                        table.id(),
                                        table.schemaName(),
                                        table.name(),
                                        table.columns(),
                                        List.of(),
                                        table.nextColumnId())
                                : table));
        if (primaryIndex != null) {
            subset.setPrimaryIndex(primaryIndex.encodeIndex());
        }
        List<TableSegment> packedFiles = new ArrayList<>();
        for (Segment segment : segments) {
            TableSegment sent = unwrapSegment(segment);
            if (primaryIndex == null && sent.getRows() instanceof StoredFile file) {
                sent = sent.withRows(file.withRowIds(RowIdSet.createRange(file.getFirstRowId(), file.getRowCount())));
            }
            if (sent.getRows() instanceof StoredFile file
                    && file.getStorage().getClusterFormat().allowsFeature(FormatFeature.PACKED_DESCRIPTORS)) {
                packedFiles.add(sent);
            } else {
                subset.addSegments(SegmentEncoding.encodeSegment(table, sent));
            }
        }
        if (!packedFiles.isEmpty()) {
            subset.setPackedFiles(PackedFiles.encodeChunk(packedFiles));
        }
        return subset.build().toByteString();
    }

    public static DatabaseSnapshot decodeSnapshot(TableStorage storage, List<ByteString> subsets)
            throws InvalidProtocolBufferException {
        DatabaseState state = DatabaseState.createEmpty(storage, "");
        for (ByteString bytes : subsets) {
            state = state.withTable(decodeTable(storage, bytes));
        }
        return state;
    }

    public static TableState decodeTable(TableStorage storage, ByteString bytes) throws InvalidProtocolBufferException {
        TableSubset subset = TableSubset.parseFrom(bytes);
        TableState table =
                TableState.createEmpty((TableDefinition) DefinitionEncoding.decodeRelation(subset.getDefinition()));
        SegmentTree tree = SegmentTree.EMPTY;
        for (SegmentRecord segment : subset.getSegmentsList()) {
            tree = tree.putSegment(SegmentEncoding.decodeSegment(storage, table, segment));
        }
        for (TableSegment file :
                PackedFiles.decodeChunk(storage, table, subset.getPackedFiles()).toList()) {
            tree = tree.putSegment(file);
        }
        // A key lookup visits the uncommitted rows only if their counter has advanced.
        TableSegment last = tree.findFloor(Long.MAX_VALUE);
        long nextStagedId = Math.max(RowIdSpace.STAGED.firstId, last == null ? 0 : last.getEndRowId());
        return table.withTree(tree)
                .withIndexes(table.getIndexes()
                        .addContent(subset.hasPrimaryIndex() ? List.of(subset.getPrimaryIndex()) : List.of(), 0))
                .withCounters(
                        new RowIdCounters(
                                RowIdSpace.INLINE.endId,
                                RowIdSpace.UPDATED.endId,
                                RowIdSpace.PARTIAL.endId,
                                RowIdSpace.BULK.endId,
                                nextStagedId,
                                RowIdSpace.PARTIAL.firstId,
                                0),
                        0);
    }

    private static TableSegment unwrapSegment(Segment segment) {
        return new TableSegment((SegmentRows) segment.data(), (PagedMask) segment.deletions());
    }
}
