package io.wharf.table.index;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.proto.CheckpointChunk;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.proto.ObjectReference;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Stores indexes in a checkpoint. The parts of a long run are in chunks, which later checkpoints reuse without encoding them. */
public final class IndexChunks {
    private static final int PARTS_PER_CHUNK = 128;
    private static final int BLOCKS_PER_CHUNK = 8;

    /** Returns the object of the chunk that {@code hash} identifies, after uploading {@code content} if there is none. */
    public interface ChunkStore {
        ObjectReference storeChunk(ByteString hash, Supplier<CheckpointChunk.Builder> content);
    }

    private IndexChunks() {}

    /** Writes the blocks of each run as the heap has them, which needs cluster format version 7. */
    public static List<IndexRecord> writePackedIndexes(TableIndexes indexes, ChunkStore store) {
        return indexes.encodeContent(run -> writePackedRun(run, store));
    }

    public static List<IndexRecord> writeIndexes(TableIndexes indexes, ChunkStore store) {
        return indexes.encodeContent(run -> writeRun(run, store));
    }

    /** Chunks end at multiples of a block number, so a merge changes only the first chunk of an input. */
    private static IndexRunRecord.Builder writePackedRun(IndexRun run, ChunkStore store) {
        PartList parts = run.getParts();
        IndexRunRecord.Builder stored = run.encodeRun(parts.countPackedParts())
                .addAllShares(run.getShares())
                .setSkippedPartCount(parts.getSkippedCount());
        int firstBlockNumber = (run.getFirstPartNumber() - parts.getSkippedCount()) / PartBlock.PART_COUNT;
        for (int start = 0, end; start < parts.getBlocks().size(); start = end) {
            end = Math.min(
                    parts.getBlocks().size(), start + BLOCKS_PER_CHUNK - (firstBlockNumber + start) % BLOCKS_PER_CHUNK);
            List<PartBlock> blocks = parts.getBlocks().subList(start, end);
            ByteString hash = ByteString.copyFrom(Hashing.combineOrdered(Lists.transform(blocks, PartBlock::getHash))
                    .asBytes());
            stored.addPartChunkHashes(hash)
                    .addPartChunks(store.storeChunk(
                            hash,
                            () -> CheckpointChunk.newBuilder()
                                    .setFormatVersion(FormatVersions.LATEST_CHECKPOINT_CHUNK)
                                    .addAllIndexPartBlocks(Lists.transform(blocks, PartBlock::getRecord))));
        }
        return stored;
    }

    /** The same with unpacked parts. Chunks end at multiples of a part number. */
    private static IndexRunRecord.Builder writeRun(IndexRun run, ChunkStore store) {
        int chunkedPartCount = Math.max(0, run.getParts().size() - run.getEndPartNumber() % PARTS_PER_CHUNK);
        IndexRunRecord.Builder stored = run.encodeRun(chunkedPartCount).addAllShares(run.getShares());
        for (int start = 0; start < chunkedPartCount; ) {
            int end = start + PARTS_PER_CHUNK - (run.getFirstPartNumber() + start) % PARTS_PER_CHUNK;
            List<IndexPart> parts = Lists.transform(run.getParts().subList(start, end), RunPart::getDescriptor);
            // A part has the same predecessors in every run that holds it.
            ByteString hash = ByteString.copyFrom(Hashing.sha256()
                    .hashBytes(parts.getFirst()
                            .toByteString()
                            .concat(parts.getLast().toByteString())
                            .toByteArray())
                    .asBytes());
            stored.addPartChunkHashes(hash)
                    .addPartChunks(store.storeChunk(
                            hash, () -> CheckpointChunk.newBuilder().addAllIndexParts(parts)));
            start = end;
        }
        return stored;
    }

    /** Returns {@code stored} with the parts of the chunks that {@code readChunks} returns. */
    public static IndexRecord readIndex(
            IndexRecord stored, Function<List<ObjectReference>, List<CheckpointChunk>> readChunks) {
        IndexRecord.Builder index = stored.toBuilder().clearRuns();
        for (IndexRunRecord run : stored.getRunsList()) {
            IndexRunRecord.Builder complete = run.toBuilder().clearParts();
            readChunks
                    .apply(run.getPartChunksList())
                    .forEach(chunk -> complete.addAllParts(chunk.getIndexPartsList())
                            .addAllBlocks(chunk.getIndexPartBlocksList()));
            index.addRuns(complete.addAllParts(run.getPartsList()));
        }
        return index.build();
    }

    /** Passes the hash and the object of each chunk of {@code indexes} to {@code consumer}. */
    public static void visitChunks(List<IndexRecord> indexes, BiConsumer<ByteString, ObjectReference> consumer) {
        for (IndexRecord index : indexes) {
            for (IndexRunRecord run : index.getRunsList()) {
                for (int chunkIndex = 0; chunkIndex < run.getPartChunksCount(); chunkIndex++) {
                    consumer.accept(run.getPartChunkHashes(chunkIndex), run.getPartChunks(chunkIndex));
                }
            }
        }
    }
}
