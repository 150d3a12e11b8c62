package io.wharf.table.index;

import io.wharf.table.RowIdSpace;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.RowIds;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.TableCounters;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.state.RowIdCounters;
import io.wharf.table.state.SegmentSetEncoding;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets a clone or a restored table share the runs of its source. Its files then keep the row ids that they have there, plus one
 * offset, which places them above all ids that the target has assigned.
 */
public record SharedIndexes(TableCounters sourceCounters, Map<String, RowIds> rowIdsByObjectKey, TableIndexes indexes) {
    /** Returns null if {@code source} has no runs. */
    public static @Nullable SharedIndexes tryShareIndexes(TableState source) {
        if (!source.getIndexes().hasContent()) {
            return null;
        }
        Map<String, RowIds> rowIdsByObjectKey = new HashMap<>();
        for (TableSegment segment : source.getTree().listSegments(0, RowIdSpace.STAGED.firstId)) {
            if (segment.getRows() instanceof StoredFile file) {
                rowIdsByObjectKey.put(file.getObjectKey(), file.getRowIds());
            }
        }
        return new SharedIndexes(source.encodeCounters(), rowIdsByObjectKey, source.getIndexes());
    }

    /** Adds the runs to {@code write} if that has a shared file, whose source version protects them from garbage collection too. */
    public void encodeInto(TableWrite.Builder write) {
        for (SegmentRecord.Builder file : write.getFilesBuilderList()) {
            RowIds rowIds = rowIdsByObjectKey.get(file.getFile().getObject().getKey());
            if (rowIds != null) {
                SegmentSetEncoding.encodeIds(rowIds, file);
                write.setSourceCounters(sourceCounters);
            }
        }
        if (write.hasSourceCounters()) {
            write.addAllSourceIndexes(indexes.encodeContent());
        }
    }

    /** Adds to {@code emptyTable} the runs of {@code write}, and those of its files that have row ids. */
    public static TableState addSharedFiles(TableStorage storage, TableState emptyTable, TableWrite write) {
        List<SegmentRecord> files =
                write.getFilesList().stream().filter(SegmentSetEncoding::hasIds).toList();
        List<RowIds> sourceIds = files.stream()
                .map(file -> SegmentSetEncoding.decodeIds(storage, file))
                .toList();
        RowIdCounters counters = emptyTable.getCounters();
        long wordOffset = 0;
        for (RowIds rowIds : sourceIds) {
            long nextId = counters.getNextId(RowIdSpace.findSpace(rowIds.getFirstId()));
            wordOffset = Math.max(wordOffset, Math.ceilDiv(nextId - rowIds.getFirstId(), Long.SIZE));
        }
        SegmentTree tree = emptyTable.getTree();
        for (int index = 0; index < files.size(); index++) {
            SegmentRecord file = files.get(index);
            // Runs that the transaction built for a shared file hold positions, which no offset maps to these ids.
            tree = tree.putSegment(new TableSegment(
                    new StoredFile(
                            storage,
                            file.getFile().toBuilder().clearIndexes().build(),
                            sourceIds.get(index).shiftByWords(wordOffset),
                            emptyTable.getKeyColumns()),
                    SegmentSetEncoding.decodeMask(storage, file, emptyTable.getChangeCount())));
        }
        long rowIdOffset = wordOffset * Long.SIZE;
        RowIdCounters source = TableState.decodeCounters(write.getSourceCounters());
        for (RowIdSpace space : RowIdSpace.COMMITTED) {
            // Earlier releases replay this commit too, and have no counter of partial rows.
            if (space != RowIdSpace.PARTIAL || source.nextPartialId() > space.firstId) {
                counters = counters.withNextId(
                        space, Math.max(counters.getNextId(space), source.getNextId(space) + rowIdOffset));
            }
        }
        return emptyTable
                .withTree(tree)
                .withCounters(counters, emptyTable.getChangeCount())
                .withIndexes(emptyTable.getIndexes().addContent(write.getSourceIndexesList(), rowIdOffset));
    }
}
