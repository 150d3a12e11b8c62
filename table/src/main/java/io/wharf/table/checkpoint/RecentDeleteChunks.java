package io.wharf.table.checkpoint;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.wharf.table.deletes.SparseBitmap;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.index.IndexChunks;
import io.wharf.table.proto.CheckpointChunk;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The recent positions of the files that have few of them, as checkpoint chunks of row addresses. Beside the descriptors, each scattered delete
 * would change a chunk of 128 files. Only a table with stored sets has such chunks, and folds bound their total size.
 */
final class RecentDeleteChunks {
    private static final int MAX_POSITION_COUNT = 4096;
    private static final int ADDRESSES_PER_CHUNK = 1 << 14;

    private RecentDeleteChunks() {}

    /** Returns {@code segment} of {@code tree} as the chunks of descriptors store it. */
    static TableSegment omitPositions(SegmentTree tree, TableSegment segment) {
        return hasSeparatePositions(tree, segment)
                ? segment.withMask(segment.getMask().withRecent(SparseBitmap.EMPTY))
                : segment;
    }

    /** Returns whether the chunks of descriptors store the same for two versions of a segment of {@code tree}. */
    static boolean haveSameRecord(SegmentTree tree, TableSegment first, TableSegment second) {
        return first.getRows().equals(second.getRows())
                && first.getMask().hasSameLayers(second.getMask())
                && hasSeparatePositions(tree, first)
                && hasSeparatePositions(tree, second);
    }

    private static boolean hasSeparatePositions(SegmentTree tree, TableSegment segment) {
        return tree.hasStoredSets()
                && segment.getRows() instanceof StoredFile
                && segment.getMask().getRecent().size() <= MAX_POSITION_COUNT;
    }

    /** Adds to {@code output} the chunks for the files whose first row ids are in {@code [fromRowId, toRowId)}. */
    static void writeChunks(
            SegmentTree tree,
            long fromRowId,
            long toRowId,
            IndexChunks.ChunkStore store,
            List<TableChunks.Chunk> output) {
        if (!tree.hasStoredSets()) {
            return;
        }
        RowIdSet.Builder addresses = new RowIdSet.Builder();
        int addressCount = 0;
        for (TableSegment file : tree.listFoldableFiles(fromRowId, toRowId)) {
            if (file.getFirstRowId() >= fromRowId && hasSeparatePositions(tree, file)) {
                for (int position :
                        PagedMask.EMPTY.withRecent(file.getMask().getRecent()).subtractMask(PagedMask.EMPTY)) {
                    addresses.addId(file.getFirstRowId() + position);
                    addressCount++;
                }
            }
            if (addressCount >= ADDRESSES_PER_CHUNK) {
                output.add(writeChunk(tree, addresses.build(), store));
                addresses = new RowIdSet.Builder();
                addressCount = 0;
            }
        }
        if (addressCount > 0) {
            output.add(writeChunk(tree, addresses.build(), store));
        }
    }

    private static TableChunks.Chunk writeChunk(SegmentTree tree, RowIdSet addresses, IndexChunks.ChunkStore store) {
        ByteString content = addresses.encodeSet();
        ByteString hash = ByteString.copyFrom(
                Hashing.sha256().hashBytes(content.asReadOnlyByteBuffer()).asBytes());
        return new TableChunks.Chunk(
                Objects.requireNonNull(tree.findFloor(addresses.getFirstId())).getFirstRowId(),
                store.storeChunk(hash, () -> CheckpointChunk.newBuilder().setDeletedAddresses(content)),
                hash);
    }

    /** Returns, in order, the files of {@code tree} that {@code chunk} has positions for, with those. No other chunk has any of theirs. */
    static List<TableSegment> listChangedFiles(SegmentTree tree, CheckpointChunk chunk) {
        RowIdSet addresses = RowIdSet.decodeSet(chunk.getDeletedAddresses());
        List<TableSegment> files = new ArrayList<>();
        for (int rank = 0; rank < addresses.size(); ) {
            TableSegment file = Objects.requireNonNull(tree.findFloor(addresses.getId(rank)));
            SparseBitmap positions = TableSegment.findPositions(
                    RowIdSet.createRange(file.getFirstRowId(), file.getRowCount()), addresses);
            files.add(file.withMask(file.getMask().withRecent(positions)));
            rank += Math.max(1, positions.size());
        }
        return files;
    }
}
