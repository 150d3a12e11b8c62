package io.wharf.table.state;

import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeWidening;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.StatisticsSource;
import io.wharf.table.TableSize;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.LazyRows;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.index.PrimaryKeySearch;
import io.wharf.table.index.TableIndexes;
import io.wharf.table.partial.PartialRow;
import io.wharf.table.projection.state.TableProjections;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.TableCounters;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One table at one version, with the operations that derive the next. Immutable. */
public final class TableState implements TableSnapshot {
    private final Schema schema;
    private final SegmentTree segments;
    private final RowIdCounters counters;
    private final TableIndexes indexes;
    private final TableProjections projections;

    /** Grows with every commit that may change what a query reads; a rewrite leaves it as it is. */
    private final long changeCount;

    private record Schema(TableDefinition definition, List<SqlType> columnTypes, List<ColumnDefinition> keyColumns) {
        Schema(TableDefinition definition) {
            this(definition, definition.getColumnTypes(), ColumnLists.listKeyColumns(definition));
        }
    }

    private TableState(
            Schema schema,
            SegmentTree segments,
            RowIdCounters counters,
            long changeCount,
            TableIndexes indexes,
            TableProjections projections) {
        this.projections = projections;
        this.schema = schema;
        this.indexes = indexes;
        this.segments = segments;
        this.counters = counters;
        this.changeCount = changeCount;
    }

    public static TableState createEmpty(TableDefinition definition) {
        return new TableState(
                new Schema(definition),
                SegmentTree.EMPTY,
                RowIdCounters.INITIAL,
                0,
                TableIndexes.NONE.adaptToDefinition(definition),
                TableProjections.NONE.adaptToDefinition(definition, SegmentTree.EMPTY));
    }

    public static RowIdCounters decodeCounters(TableCounters stored) {
        return new RowIdCounters(
                stored.getNextInlineRowId(),
                RowIdSpace.UPDATED.firstId + stored.getUpdatedRowCount(),
                RowIdSpace.PARTIAL.firstId + stored.getPartialRowCount(),
                stored.getNextBulkRowId(),
                RowIdSpace.STAGED.firstId,
                RowIdSpace.PARTIAL.firstId + stored.getFinalPartialRowCount(),
                stored.getMinBaseVersion());
    }

    public TableCounters encodeCounters() {
        return TableCounters.newBuilder()
                .setChangeCount(changeCount)
                .setNextInlineRowId(counters.nextInlineId())
                .setUpdatedRowCount(counters.nextUpdatedId() - RowIdSpace.UPDATED.firstId)
                .setPartialRowCount(counters.nextPartialId() - RowIdSpace.PARTIAL.firstId)
                .setFinalPartialRowCount(counters.endFinalPartialId() - RowIdSpace.PARTIAL.firstId)
                .setMinBaseVersion(counters.minBaseVersion())
                .setNextBulkRowId(counters.nextBulkId())
                .build();
    }

    @Override
    public TableDefinition getDefinition() {
        return schema.definition;
    }

    @Override
    public List<Segment> getSegments() {
        return new AbstractList<>() {
            @Override
            public Segment get(int index) {
                return segments.getSegmentAt(index).asSegment();
            }

            @Override
            public int size() {
                return segments.size();
            }

            @Override
            public Iterator<Segment> iterator() {
                return segments.iterateSegments();
            }
        };
    }

    @Override
    public long getRowCount() {
        return segments.getRowCount();
    }

    @Override
    public List<Segment> selectSegments(Predicate<StatisticsSource> mayMatch) {
        return segments.selectSegments(mayMatch);
    }

    @Override
    public List<Segment> getTail() {
        return segments.listMemorySegments(RowIdSpace.BULK.firstId).stream()
                .map(TableSegment::asSegment)
                .toList();
    }

    @Override
    public int[] findChangedIndexes(TableSnapshot other) {
        return segments.listDifferences(((TableState) other).segments).stream()
                .mapToInt(segment -> segments.countSegmentsBefore(segment.getFirstRowId()))
                .sorted()
                .distinct()
                .toArray();
    }

    @Override
    public TableSize measureSize() {
        List<TableSegment> chunks = segments.listMemorySegments(Long.MAX_VALUE);
        return new TableSize(
                segments.getLiveRowCount(),
                segments.size() - chunks.size(),
                segments.getFileBytes(),
                chunks.stream().mapToLong(TableSegment::getRowCount).sum(),
                segments.getMemoryBytes());
    }

    @Override
    public int countSegmentsBefore(long rowId) {
        return segments.countSegmentsBefore(rowId);
    }

    @Override
    public Segment getSegment(long rowAddress) {
        return getSegmentOfAddress(rowAddress).asSegment();
    }

    @Override
    public long[] findKeys(RowBatch keys) {
        return PrimaryKeySearch.findKeys(this, keys);
    }

    public TableSegment getSegmentOfAddress(long rowAddress) {
        TableSegment segment = segments.findFloor(rowAddress);
        if (segment == null || rowAddress - segment.getFirstRowId() >= segment.getRowCount()) {
            throw new IllegalArgumentException("table %s has no row at address %d"
                    .formatted(getDefinition().name(), rowAddress));
        }
        return segment;
    }

    public long getRowId(long rowAddress) {
        TableSegment segment = getSegmentOfAddress(rowAddress);
        return segment.getRows().getRowIds().getId((int) (rowAddress - segment.getFirstRowId()));
    }

    public boolean isLive(long rowAddress) {
        TableSegment segment = getSegmentOfAddress(rowAddress);
        return !segment.getMask().isDeleted((int) (rowAddress - segment.getFirstRowId()));
    }

    public List<SqlType> getColumnTypes() {
        return schema.columnTypes;
    }

    public List<ColumnDefinition> getKeyColumns() {
        return schema.keyColumns;
    }

    @Override
    public boolean hasPartialRows() {
        return segments.hasPartialRows();
    }

    public boolean hasPrimaryKey() {
        return !schema.keyColumns.isEmpty();
    }

    public SegmentTree getTree() {
        return segments;
    }

    public RowIdCounters getCounters() {
        return counters;
    }

    public long getChangeCount() {
        return changeCount;
    }

    public List<TableSegment> listSegments(RowIdSpace space) {
        return segments.listSegments(space.firstId, space.endId);
    }

    /** Returns the segments with committed rows whose ids had not been assigned at {@code earlier}. */
    public List<TableSegment> listSegmentsAddedSince(RowIdCounters earlier) {
        List<TableSegment> added = new ArrayList<>();
        for (RowIdSpace space : RowIdSpace.COMMITTED) {
            added.addAll(segments.listSegments(earlier.getNextId(space), space.endId));
        }
        return added;
    }

    /** Returns the last segment of {@code space} if it is in memory. */
    public @Nullable TableSegment findLastChunk(RowIdSpace space) {
        TableSegment last = segments.findFloor(space.endId - 1);
        return last != null && last.getFirstRowId() >= space.firstId && last.getRows() instanceof MemoryChunk
                ? last
                : null;
    }

    public TableState withTree(SegmentTree newSegments) {
        return new TableState(schema, newSegments, counters, changeCount, indexes, projections);
    }

    public TableIndexes getIndexes() {
        return indexes;
    }

    public TableState withIndexes(TableIndexes newIndexes) {
        return new TableState(schema, segments, counters, changeCount, newIndexes, projections);
    }

    public TableProjections getProjections() {
        return projections;
    }

    public TableState withProjections(TableProjections newProjections) {
        return newProjections.equals(projections)
                ? this
                : new TableState(schema, segments, counters, changeCount, indexes, newProjections);
    }

    /** Returns this table without rows. Its counters continue. */
    public TableState removeAllRows() {
        return new TableState(
                schema, SegmentTree.EMPTY, counters, changeCount, indexes.clearContent(), projections.clearContent());
    }

    public TableState withCounters(RowIdCounters newCounters, long newChangeCount) {
        return new TableState(schema, segments, newCounters, newChangeCount, indexes, projections);
    }

    public TableState countChange() {
        return withCounters(counters, changeCount + 1);
    }

    /** Appends {@code rows}, which has the table's columns, to the open chunk of {@code space} or to a new one. */
    public TableState appendRows(RowIdSpace space, RowBatch rows) {
        return appendRows(space, LazyRows.wrapRows(rows));
    }

    TableState appendRows(RowIdSpace space, LazyRows rows) {
        if (rows.rowCount() == 0) {
            return this;
        }
        TableSegment last = findLastChunk(space);
        MemoryChunk chunk = last == null ? null : (MemoryChunk) last.getRows();
        if (chunk != null && chunk.isPartial() && !chunk.isSealed()) {
            // Only a transaction's chunk has both kinds of rows.
            MemoryChunk base = MemoryChunk.createChunk(null, 0, getDefinition().columns(), List.of(), rows);
            return appendPartialRows(space, PartialRow.referenceRows(base), base.getSizeBytes());
        }
        TableSegment appended = last != null && chunk != null && !chunk.isSealed()
                ? last.withRows(chunk.appendRows(rows))
                : new TableSegment(
                        MemoryChunk.createChunk(
                                chunk,
                                counters.getNextId(space),
                                getDefinition().columns(),
                                schema.keyColumns,
                                rows),
                        PagedMask.EMPTY);
        return new TableState(
                schema,
                segments.putSegment(appended),
                counters.advanceCounter(space, rows.rowCount()),
                changeCount,
                indexes,
                projections);
    }

    /** Like {@link #appendRows}. Each of {@code rows} stores its key. */
    public TableState appendPartialRows(RowIdSpace space, List<PartialRow> rows) {
        return rows.isEmpty() ? this : appendPartialRows(space, rows, PartialRow.estimateSizeBytes(rows));
    }

    private TableState appendPartialRows(RowIdSpace space, List<PartialRow> rows, long sizeBytes) {
        TableSegment last = findLastChunk(space);
        MemoryChunk chunk = last == null ? null : (MemoryChunk) last.getRows();
        if (space != RowIdSpace.STAGED && chunk != null && !chunk.isSealed() && chunk.becomesTooSparse(rows)) {
            return sealChunk(space).appendPartialRows(space, rows, sizeBytes);
        }
        TableSegment appended = last != null && chunk != null && !chunk.isSealed()
                ? last.withRows(chunk.appendPartialRows(rows, sizeBytes))
                : new TableSegment(
                        MemoryChunk.createPartialChunk(
                                chunk, counters.getNextId(space), schema.keyColumns, rows, sizeBytes),
                        PagedMask.EMPTY);
        return new TableState(
                schema,
                segments.putSegment(appended),
                counters.advanceCounter(space, rows.size()),
                changeCount,
                indexes,
                projections);
    }

    /** Appends a file, whose rows get the next ids of {@code space}. A commit moves its runs to the indexes. */
    public TableState appendFile(RowIdSpace space, TableStorage storage, DataFileDescriptor file, PagedMask mask) {
        RowIdSet rowIds = RowIdSet.createRange(counters.getNextId(space), file.getRowCount());
        boolean movesRuns = space != RowIdSpace.STAGED && file.getIndexesCount() > 0;
        DataFileDescriptor descriptor =
                movesRuns ? file.toBuilder().clearIndexes().build() : file;
        TableSegment appended = new TableSegment(new StoredFile(storage, descriptor, rowIds, schema.keyColumns), mask);
        return new TableState(
                schema,
                segments.putSegment(appended),
                counters.advanceCounter(space, file.getRowCount()),
                changeCount,
                movesRuns ? indexes.addContent(file.getIndexesList(), rowIds.getFirstId()) : indexes,
                projections);
    }

    /** Deletes the rows with {@code ids}, or returns empty if one of them is not live. */
    public Optional<TableState> deleteIds(RowIdSet ids) {
        return deleteRows(ids, ids.size(), segment -> segment.deleteIds(ids));
    }

    /** Like {@link #deleteIds}, for ids that are in no layer and in no file with stored ids. It reads no storage. */
    Optional<TableState> deleteValidatedIds(RowIdSet ids) {
        return deleteRows(ids, ids.size(), segment -> segment.deleteValidatedIds(ids));
    }

    /** Deletes the rows in {@code file} that are not among {@code restoredIds}, or returns empty if one is not live. */
    Optional<TableState> deleteIds(DeleteFile file, RowIdSet restoredIds) {
        int restoredCount =
                restoredIds.size() - restoredIds.subtract(file.getIds()).size();
        return deleteRows(
                file.getIds(), file.getIds().size() - restoredCount, segment -> file.deleteRows(segment, restoredIds));
    }

    void prepareDeletes(DeleteFile file) {
        listSegmentsWithIds(file.getIds()).forEach(file::mergeWithMask);
    }

    private Optional<TableState> deleteRows(
            RowIdSet ids, int expectedCount, UnaryOperator<TableSegment> deleteFromSegment) {
        List<TableSegment> affected = listSegmentsWithIds(ids);
        int deletedCount = 0;
        for (int index = 0; index < affected.size(); index++) {
            TableSegment edited = deleteFromSegment.apply(affected.get(index));
            deletedCount += affected.set(index, edited).getLiveRowCount() - edited.getLiveRowCount();
        }
        return deletedCount == expectedCount
                ? Optional.of(withTree(segments.replaceSegments(affected)))
                : Optional.empty();
    }

    /** Returns, in order, the segments whose ranges of ids have one of {@code ids}. */
    public List<TableSegment> listSegmentsWithIds(RowIdSet ids) {
        List<TableSegment> found = new ArrayList<>();
        long nextId = ids.getFirstId();
        while (nextId < ids.getEndId()) {
            nextId = Math.max(nextId, ids.getWordIndex(ids.findSlot(nextId >>> 6)) << 6);
            TableSegment segment = segments.findFirstEndingAfter(nextId);
            if (segment == null) {
                break;
            }
            if (ids.intersectsRange(segment.getFirstRowId(), segment.getEndRowId())) {
                found.add(segment);
            }
            nextId = segment.getEndRowId();
        }
        return found;
    }

    /** Seals the open chunk of each space. */
    TableState sealChunks() {
        return sealChunk(RowIdSpace.INLINE)
                .sealChunk(RowIdSpace.UPDATED)
                .sealChunk(RowIdSpace.PARTIAL)
                .sealChunk(RowIdSpace.STAGED);
    }

    private TableState sealChunk(RowIdSpace space) {
        TableSegment last = findLastChunk(space);
        return last != null && last.getRows() instanceof MemoryChunk chunk && !chunk.isSealed()
                ? withTree(segments.putSegment(last.withRows(chunk.sealChunk())))
                : this;
    }

    /** Replaces the definition. No row is rewritten: columns are matched by id when they are read. */
    TableState alterDefinition(TableDefinition definition) {
        if (segments.size() > 0) {
            checkTypesWiden(definition);
        }
        Schema altered = new Schema(definition);
        SegmentTree tree = sealChunks().segments;
        if (!ColumnLists.haveSameKeyEncoding(altered.keyColumns, schema.keyColumns)) {
            List<TableSegment> reindexed = tree.listSegments();
            reindexed.replaceAll(segment -> segment.withRows(segment.getRows().withKeyColumns(altered.keyColumns)));
            tree = tree.replaceSegments(reindexed);
        }
        return new TableState(
                altered,
                tree,
                counters,
                changeCount + 1,
                indexes.adaptToDefinition(definition),
                projections.adaptToDefinition(definition, tree));
    }

    private void checkTypesWiden(TableDefinition altered) {
        for (ColumnDefinition previous : getDefinition().columns()) {
            if (altered.columns().stream()
                    .anyMatch(column ->
                            column.id() == previous.id() && !TypeWidening.isWidening(previous.type(), column.type()))) {
                throw WharfException.createUnsupported(
                        "changing the type of column \"" + previous.name() + "\" without a rewrite");
            }
        }
    }
}
