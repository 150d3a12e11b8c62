package io.wharf.table.write;

import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowIdSpace;
import io.wharf.table.RowReader;
import io.wharf.table.TableSnapshot;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.state.ChangeValidator;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The primary keys that a transaction inserted and deleted again. Its commit has no row with them, but its results rest on
 * their absence, so a concurrent insert of one is a conflict.
 */
final class TransientKeys {
    private static final int MAX_PROBE_COUNT = 65_536;

    private final TableState view;
    private final List<RowBatch> replacedChunkKeys;
    private final @Nullable RowBatch chunkKeys;
    /** The staged files with deleted rows. */
    private final List<TableSegment> files = new ArrayList<>(0);

    TransientKeys(StagedTable staged, @Nullable TableState committed, TableState view) {
        this.view = view;
        replacedChunkKeys = staged.sharesKeys(committed, view) ? staged.replacedChunkKeys() : List.of();
        RowBatch keys = null;
        if (staged.sharesKeys(committed, view)) {
            for (TableSegment segment : view.listSegments(RowIdSpace.STAGED)) {
                if (segment.getRows() instanceof MemoryChunk) {
                    keys = findChunkKeys(segment, view, view);
                } else if (segment.getLiveRowCount() < segment.getRowCount()) {
                    files.add(segment);
                }
            }
        }
        chunkKeys = keys;
    }

    /** Returns the keys of the deleted rows of {@code chunk} in {@code view} that {@code other} lacks, or null if there is none. */
    static @Nullable RowBatch findChunkKeys(TableSegment chunk, TableState view, TableState other) {
        if (chunk.getLiveRowCount() == chunk.getRowCount()) {
            return null;
        }
        RowBatch keys = selectKeys(chunk.loadRows(view.getKeyColumns(), 0, chunk.getMask()::isDeleted), other, false);
        return keys.rowCount() == 0 ? null : keys;
    }

    /** The owner compares the keys of one chunk. Only the writer compares the others. */
    void encodeInto(TableWrite.Builder write) {
        if (chunkKeys != null) {
            write.setAbsentKeys(RowBatchEncoding.encodeRows(chunkKeys));
        }
        // A file with live rows is part of the write, and a new row in its key range already requires a revalidation.
        write.setHasUnlistedAbsentKeys(replacedChunkKeys.stream()
                        .anyMatch(keys -> selectKeys(keys, view, false).rowCount() > 0)
                || files.stream().anyMatch(file -> file.getLiveRowCount() == 0));
    }

    /** Throws 40001 if {@code newer} has one of the keys. {@code older} is the committed state of the view. */
    void checkAbsence(TableState older, TableState newer) {
        if (chunkKeys != null) {
            checkKeys(chunkKeys, older, newer);
        }
        replacedChunkKeys.forEach(keys -> checkKeys(keys, older, newer));
        if (files.isEmpty()) {
            return;
        }
        SegmentTree unmaskedFiles = SegmentTree.EMPTY;
        for (TableSegment file : files) {
            unmaskedFiles = unmaskedFiles.putSegment(file.withMask(PagedMask.EMPTY));
        }
        for (TableSegment added : newer.listSegmentsAddedSince(older.getCounters())) {
            if (!unmaskedFiles
                    .listSegments(0, Long.MAX_VALUE, added.getRows().getKeyRange())
                    .isEmpty()) {
                checkAddedRows(
                        added,
                        added.findFirstPositionAddedSince(older.getCounters()),
                        view.withTree(unmaskedFiles),
                        older,
                        newer);
            }
        }
    }

    private void checkAddedRows(
            TableSegment added, int firstPosition, TableState unmaskedFiles, TableState older, TableState newer) {
        for (int start = firstPosition; start < added.getRowCount(); start += MAX_PROBE_COUNT) {
            int[] positions = IntStream.range(start, Math.min(added.getRowCount(), start + MAX_PROBE_COUNT))
                    .toArray();
            RowBatch keys = RowReader.readPositions(added.asSegment().data(), view.getKeyColumns(), positions);
            checkKeys(selectKeys(keys, unmaskedFiles, true), older, newer);
        }
    }

    /** A key that {@code older} has is that of an updated row, whose deletion is validated. */
    private void checkKeys(RowBatch keys, TableState older, TableState newer) {
        RowBatch insertedKeys = selectKeys(selectKeys(keys, newer, true), older, false);
        if (selectKeys(insertedKeys, view, false).rowCount() > 0) {
            throw TableErrors.createSerializationFailure(ChangeValidator.CONCURRENT_INSERT);
        }
    }

    /** Returns those of {@code keys} whose presence in {@code table} equals {@code present}. */
    private static RowBatch selectKeys(RowBatch keys, TableState table, boolean present) {
        if (keys.rowCount() == 0) {
            return keys;
        }
        long[] addresses = table.findKeys(keys);
        IntArrayList indexes = new IntArrayList();
        for (int index = 0; index < addresses.length; index++) {
            if ((addresses[index] != TableSnapshot.ABSENT) == present) {
                indexes.add(index);
            }
        }
        return keys.gather(indexes.elements(), indexes.size());
    }
}
