package io.wharf.table.write;

import com.google.common.collect.Sets;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableSnapshot;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.index.MergedFileRuns;
import io.wharf.table.index.RecentKeys;
import io.wharf.table.index.SharedIndexes;
import io.wharf.table.partial.PartialRow;
import io.wharf.table.partial.PartialRowEncoding;
import io.wharf.table.partial.PartialRowList;
import io.wharf.table.partial.RowResolver;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.reference.StepKeys;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.SegmentSetEncoding;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableDifference;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.pcollections.ConsPStack;
import org.pcollections.HashTreePSet;
import org.pcollections.PSet;
import org.pcollections.PStack;

/**
 * What a workspace knows about a table that it changed, besides the table's view.
 *
 * @param replacesRows whether the transaction created or truncated the table, so that no committed row matters
 * @param sourceVersions for the object key of each staged file that is shared with another table, that table's version
 * @param sharedIndexes present if the table shares the runs of those files too
 * @param movedChunk the last chunk that was replaced by a copy of its live rows
 * @param replacedChunkKeys the {@link TransientKeys} of the chunks that are no longer in the view
 * @param stepKeys the keys of unique indexes and foreign keys that the view does not show
 * @param baseVersions each base of the uncommitted partial rows is referenced by one of these versions
 * @param mergedRuns replace the runs of uncommitted files in the commit
 */
record StagedTable(
        StagedDeletes deletes,
        boolean replacesRows,
        Map<String, Long> sourceVersions,
        @Nullable SharedIndexes sharedIndexes,
        @Nullable TableSegment movedChunk,
        PStack<RowBatch> replacedChunkKeys,
        StepKeys stepKeys,
        PSet<Long> baseVersions,
        PStack<MergedFileRuns> mergedRuns) {
    static final StagedTable UNCHANGED = new StagedTable(
            StagedDeletes.EMPTY,
            false,
            Map.of(),
            null,
            null,
            ConsPStack.empty(),
            StepKeys.EMPTY,
            HashTreePSet.empty(),
            ConsPStack.empty());
    static final StagedTable REPLACED = new StagedTable(
            StagedDeletes.EMPTY,
            true,
            Map.of(),
            null,
            null,
            ConsPStack.empty(),
            StepKeys.EMPTY,
            HashTreePSet.empty(),
            ConsPStack.empty());

    StagedTable withDeletes(StagedDeletes newDeletes) {
        return new StagedTable(
                newDeletes,
                replacesRows,
                sourceVersions,
                sharedIndexes,
                movedChunk,
                replacedChunkKeys,
                stepKeys,
                baseVersions,
                mergedRuns);
    }

    StagedTable withMovedChunk(TableSegment chunk) {
        return new StagedTable(
                deletes,
                replacesRows,
                sourceVersions,
                sharedIndexes,
                chunk,
                replacedChunkKeys,
                stepKeys,
                baseVersions,
                mergedRuns);
    }

    StagedTable addReplacedChunkKeys(List<RowBatch> batches) {
        Set<RowBatch> distinctBatches = Sets.newIdentityHashSet();
        distinctBatches.addAll(replacedChunkKeys);
        distinctBatches.addAll(batches);
        return new StagedTable(
                deletes,
                replacesRows,
                sourceVersions,
                sharedIndexes,
                movedChunk,
                ConsPStack.from(distinctBatches),
                stepKeys,
                baseVersions,
                mergedRuns);
    }

    StagedTable withStepKeys(StepKeys newKeys) {
        return new StagedTable(
                deletes,
                replacesRows,
                sourceVersions,
                sharedIndexes,
                movedChunk,
                replacedChunkKeys,
                newKeys,
                baseVersions,
                mergedRuns);
    }

    StagedTable withBaseVersion(long version) {
        return new StagedTable(
                deletes,
                replacesRows,
                sourceVersions,
                sharedIndexes,
                movedChunk,
                replacedChunkKeys,
                stepKeys,
                HashTreePSet.singleton(version),
                mergedRuns);
    }

    StagedTable addBaseVersion(long version) {
        return new StagedTable(
                deletes,
                replacesRows,
                sourceVersions,
                sharedIndexes,
                movedChunk,
                replacedChunkKeys,
                stepKeys,
                baseVersions.plus(version),
                mergedRuns);
    }

    StagedTable addMergedRuns(MergedFileRuns runs) {
        return new StagedTable(
                deletes,
                replacesRows,
                sourceVersions,
                sharedIndexes,
                movedChunk,
                replacedChunkKeys,
                stepKeys,
                baseVersions,
                mergedRuns.plus(runs));
    }

    /** Returns whether the staged rows of {@code view} and the rows of {@code committed} are under one primary key. */
    boolean sharesKeys(@Nullable TableState committed, TableState view) {
        return committed != null
                && !replacesRows
                && view.hasPrimaryKey()
                && ColumnLists.haveSameKeyEncoding(view.getKeyColumns(), committed.getKeyColumns());
    }

    /** Returns whether the row at {@code address} was copied from {@code movedChunk}. */
    boolean isMovedRow(long address) {
        return movedChunk != null
                && address >= movedChunk.getFirstRowId()
                && address < movedChunk.getEndRowId()
                && !movedChunk.getMask().isDeleted((int) (address - movedChunk.getFirstRowId()));
    }

    boolean hasUploads(TableState view) {
        return deletes.hasUploads()
                || view.listSegments(RowIdSpace.STAGED).stream()
                        .anyMatch(segment -> segment.getRows() instanceof StoredFile);
    }

    /**
     * Returns the write that turns {@code committed} into {@code view}, or empty if there is nothing to apply or check.
     *
     * @param committed null if the transaction created the table
     */
    Optional<TableWrite> encodeWrite(@Nullable TableState committed, TableState view, EncodedSegments segments) {
        TableWrite.Builder write =
                TableWrite.newBuilder().setTableId(view.getDefinition().id());
        if (committed != null) {
            write.setValidated(committed.encodeCounters())
                    .setAddsConstraints(!replacesRows
                            && (ConstraintChecks.addsConstraints(committed.getDefinition(), view.getDefinition())
                                    || !view.getIndexes()
                                            .listUncommittedIndexes()
                                            .isEmpty()));
        }
        if (committed != null && !deletes.isEmpty()) {
            deletes.encodeInto(view, committed, segments, write);
        }
        new TransientKeys(this, committed, view).encodeInto(write);
        for (TableSegment segment : view.listSegments(RowIdSpace.STAGED)) {
            if (segment.getLiveRowCount() == 0) {
                continue;
            }
            if (segment.getRows() instanceof StoredFile file) {
                SegmentRecord.Builder stored = write.addFilesBuilder().setFile(segments.getDescriptor(file));
                SegmentSetEncoding.encodeMask(segment.getMask(), stored);
                Optional.ofNullable(sourceVersions.get(file.getObjectKey())).ifPresent(stored::setSourceVersion);
            } else {
                encodeChunk(committed, view, segment, write);
            }
        }
        mergedRuns.forEach(runs -> runs.replaceRuns(write.getFilesBuilderList()));
        if (write.getFilesOrBuilderList().stream()
                .anyMatch(file -> file.getFile().hasBases() || (committed != null && file.hasSourceVersion()))) {
            write.addAllBaseVersions(new TreeSet<>(baseVersions));
        }
        if (sharedIndexes != null) {
            sharedIndexes.encodeInto(write);
        }
        if (!replacesRows) {
            stepKeys.encodeUniqueKeys(view, write);
        }
        boolean hasEffect = write.getAddsConstraints()
                || write.getUniqueKeyHashesCount() > 0
                || write.getHasUnlistedAbsentKeys()
                || !write.getAbsentKeys().isEmpty()
                || Changes.deletesRows(write)
                || write.getFilesCount() > 0
                || !write.getInlineRows().isEmpty();
        return hasEffect ? Optional.of(write.build()) : Optional.empty();
    }

    /** The owner does not check the keys of partial rows. After DDL, they may differ from those of the replaced rows. */
    static boolean keepsDefinition(@Nullable TableState committed, TableState view) {
        return committed != null && TableDifference.getLineage(committed).equals(TableDifference.getLineage(view));
    }

    private void encodeChunk(
            @Nullable TableState committed, TableState view, TableSegment chunk, TableWrite.Builder write) {
        TableDefinition table = view.getDefinition();
        PartialRowList rows = ((MemoryChunk) chunk.getRows()).findPartialRows();
        if (rows == null) {
            encodeInlineRows(committed, view, chunk.loadLiveRows(table.columns(), 0), 0, write);
            return;
        }
        boolean keepsDefinition = keepsDefinition(committed, view);
        List<PartialRow> partialRows = new ArrayList<>();
        List<PartialRow> completedRows = new ArrayList<>();
        for (PartialRow row : rows.selectRows(chunk.streamLivePositions(0, rows.size()))) {
            (keepsDefinition && row.replacedRowId() != PartialRow.NO_ROW_ID ? partialRows : completedRows).add(row);
        }
        if (!completedRows.isEmpty()) {
            encodeInlineRows(
                    committed, view, RowResolver.readRows(completedRows, table.columns()), partialRows.size(), write);
        }
        if (!partialRows.isEmpty()) {
            write.setPartialRows(PartialRowEncoding.encodeForCommit(
                    partialRows, table, Objects.requireNonNull(committed).getTree()));
        }
        if (!partialRows.isEmpty() && table.hasUniqueIndex()) {
            List<Integer> hashes = new IntArrayList(write.getUniqueKeyHashesList());
            hashes.addAll(RecentKeys.hashKeys(view, PartialRowEncoding.expandRows(partialRows, table)));
            hashes.sort(null);
            write.clearUniqueKeyHashes().addAllUniqueKeyHashes(hashes);
        }
    }

    /** Puts last the rows for {@link RowIdSpace#UPDATED}. The choice affects only speed, and a single segment needs none. */
    private void encodeInlineRows(
            @Nullable TableState committed,
            TableState view,
            RowBatch rows,
            int partialRowCount,
            TableWrite.Builder write) {
        RowBatch orderedRows = rows;
        if (committed != null && committed.getTree().size() > 1 && !deletes.isEmpty()) {
            long replacedRowCount = deletes.countInlineRows() - partialRowCount;
            if (deletes.hasUploads() || replacedRowCount >= rows.rowCount()) {
                write.setUpdatedRowCount(rows.rowCount());
            } else if (replacedRowCount > 0
                    && view.hasPrimaryKey()
                    && view.getKeyColumns().equals(committed.getKeyColumns())) {
                long[] addresses = committed.findKeys(
                        rows.selectColumns(view.getDefinition().primaryKey()));
                IntArrayList newIndexes = new IntArrayList(addresses.length);
                IntArrayList updatedIndexes = new IntArrayList();
                for (int index = 0; index < addresses.length; index++) {
                    (addresses[index] == TableSnapshot.ABSENT ? newIndexes : updatedIndexes).add(index);
                }
                write.setUpdatedRowCount(updatedIndexes.size());
                newIndexes.addAll(updatedIndexes);
                orderedRows = rows.gather(newIndexes.elements(), addresses.length);
            }
        }
        write.setInlineRows(RowBatchEncoding.encodeRows(orderedRows))
                .addAllUniqueKeyHashes(RecentKeys.hashKeys(view, rows));
    }
}
