package io.wharf.table.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.encoding.ZstdFrames;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.proto.IndexPartBlock;
import io.wharf.table.proto.IndexRunRecord;
import java.util.ArrayList;
import java.util.List;

/** {@link #PART_COUNT} consecutive parts of a run, compressed in the heap. Only the last one is always decoded. Immutable; compared by identity. */
final class PartBlock {
    static final int PART_COUNT = 32;

    /** This object, its record and its hash. */
    private static final int OVERHEAD_BYTES = 240;

    private static final long MAX_DECODED_BYTES = 96 << 20;

    private static final Cache<PartBlock, List<RunPart>> DECODED_PARTS = MemoryPool.HEAP.registerCache(
            MemoryUse.INDEX_PARTS,
            Caffeine.newBuilder()
                    .weakKeys()
                    .maximumWeight(Math.min(MemoryUse.INDEX_PARTS.getLimitBytes(), MAX_DECODED_BYTES))
                    .<PartBlock, List<RunPart>>weigher(
                            (block, _) -> (int) (PART_COUNT * block.lastPart.estimateHeapBytes()))
                    .executor(Runnable::run)
                    .build());

    private final IndexPartBlock record;
    private final RunPart lastPart;
    private final HashCode hash;

    PartBlock(IndexPartBlock stored) {
        lastPart = new RunPart(stored.getLastPart());
        record = stored.toBuilder().setLastPart(lastPart.getDescriptor()).build();
        hash = Hashing.murmur3_128()
                .newHasher()
                .putBytes(record.getFrame().asReadOnlyByteBuffer())
                .putBytes(record.getLastPart().toByteArray())
                .hash();
    }

    static PartBlock packParts(List<RunPart> parts) {
        List<IndexPart> descriptors = Lists.transform(parts, RunPart::getDescriptor);
        byte[] content = IndexRunRecord.newBuilder()
                .addAllParts(descriptors.subList(0, PART_COUNT - 1))
                .build()
                .toByteArray();
        ByteWriter frame = new ByteWriter(content.length);
        ZstdFrames.writeFrame(frame, content, 0, content.length);
        return new PartBlock(IndexPartBlock.newBuilder()
                .setEntryCount(
                        descriptors.stream().mapToLong(IndexPart::getEntryCount).sum())
                .setObjectBytes(descriptors.stream()
                        .mapToLong(part -> part.getObject().getSizeBytes())
                        .sum())
                .setContentBytes(content.length)
                .setFrame(ByteString.copyFrom(frame.getContent()))
                .setLastPart(descriptors.getLast())
                .build());
    }

    IndexPartBlock getRecord() {
        return record;
    }

    HashCode getHash() {
        return hash;
    }

    long getHeapBytes() {
        return OVERHEAD_BYTES + record.getFrame().size() + lastPart.estimateHeapBytes();
    }

    RunPart getPart(int index) {
        return index == PART_COUNT - 1
                ? lastPart
                : DECODED_PARTS
                        .get(
                                this,
                                _ -> decodeFirstParts().stream()
                                        .map(RunPart::new)
                                        .toList())
                        .get(index);
    }

    /** Returns the descriptors of all parts, and caches nothing. */
    List<IndexPart> readDescriptors() {
        List<IndexPart> descriptors = new ArrayList<>(decodeFirstParts());
        descriptors.add(lastPart.getDescriptor());
        return descriptors;
    }

    private List<IndexPart> decodeFirstParts() {
        try {
            return IndexRunRecord.parseFrom(ZstdFrames.readFrame(
                            new ByteReader(record.getFrame().asReadOnlyByteBuffer()), record.getContentBytes()))
                    .getPartsList();
        } catch (InvalidProtocolBufferException exception) {
            throw new WharfException(SqlState.DATA_CORRUPTED, "a block of index parts cannot be parsed", exception);
        }
    }
}
