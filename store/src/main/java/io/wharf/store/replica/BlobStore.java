package io.wharf.store.replica;

import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore.Range;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.DiskUsage;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node's blobs. Thread-safe. */
public interface BlobStore {
    /** Returns whether the blob is sealed and not known to be corrupt. */
    boolean hasBlob(ByteString blobId);

    /** Returns whether the blob predates the node's start, and has not been read whole since. */
    boolean needsVerification(ByteString blobId);

    void markVerified(ByteString blobId);

    /** Stores a chunk, and returns true if all chunks have arrived, in any order, and the blob is durable. */
    boolean writeChunk(BlobBlocks chunk);

    /** Lets the chunks of an unsealed blob be dropped sooner than those of an idle upload, because its writer was refused. */
    default void expireUpload(ByteString blobId) {}

    /** Returns the verified, encoded data of the blocks, or null if it is absent or corrupt. */
    @Nullable
    ByteString readBlocks(BlobBlocks blocks);

    /** Returns the concatenated results of {@link #readBlocks} for {@code chunks} of one blob, or null if one of them is. */
    default @Nullable ByteString readChunks(List<BlobBlocks> chunks) {
        List<ByteString> contents = chunks.stream()
                .map(this::readBlocks)
                .takeWhile(Objects::nonNull)
                .toList();
        return contents.size() == chunks.size() ? ByteString.copyFrom(contents) : null;
    }

    /** Returns the content of {@code ranges} without reading their blocks' checksums, or null if the blob is absent or unreadable. */
    @Nullable
    List<ByteString> readUnverifiedRanges(ByteString blobId, List<Range> ranges);

    /** Removes the blob if it exists, without waiting for the disk. */
    void removeBlob(ByteString blobId);

    /** Takes time in proportion to the number of blobs. */
    DiskUsage measureDiskUsage();

    boolean hasSpace();

    /** Like {@link #hasSpace()}, except that the blob of {@code key} may be entitled to reserved space. */
    default boolean hasSpace(ByteString key) {
        return hasSpace();
    }
}
