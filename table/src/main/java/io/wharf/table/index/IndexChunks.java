package io.wharf.table.index;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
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

    /** Returns the object of the chunk that {@code hash} identifies, after uploading {@code content} if there is none. */
    public interface ChunkStore {
        ObjectReference storeChunk(ByteString hash, Supplier<CheckpointChunk.Builder> content);
    }

    private IndexChunks() {}

    public static List<IndexRecord> writeIndexes(TableIndexes indexes, ChunkStore store) {
        return indexes.encodeContent(run -> writeRun(run, store));
    }

    /** Chunks end at multiples of a part number, so a merge changes only the first chunk of an input. */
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
            readChunks.apply(run.getPartChunksList()).forEach(chunk -> complete.addAllParts(chunk.getIndexPartsList()));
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
