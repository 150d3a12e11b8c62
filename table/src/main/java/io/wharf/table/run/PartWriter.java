package io.wharf.table.run;

import com.google.protobuf.ByteString;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.proto.IndexPart;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes one part from a cursor of ascending entries: its leaves, its filter and its directory. */
public final class PartWriter {
    private final EntryCursor source;
    private final long maxEntryCount;
    private final long maxSizeBytes;
    private final PartFilter.@Nullable Settings filterSettings;
    private final IndexPart.Builder descriptor = IndexPart.newBuilder();
    private final ByteWriter separators = new ByteWriter(1024);
    private final LongArrayList keyHashes = new LongArrayList();
    private final byte[] previousKey = new byte[KeyFields.MAX_KEY_BYTES];
    private int previousLength;
    private boolean hasMoreEntries = true;

    /** {@code source} is at the part's first entry. Without {@code filterSettings}, the part has no filter. */
    public PartWriter(
            EntryCursor source, long maxEntryCount, long maxSizeBytes, PartFilter.@Nullable Settings filterSettings) {
        this.source = source;
        this.maxEntryCount = maxEntryCount;
        this.maxSizeBytes = maxSizeBytes;
        this.filterSettings = filterSettings;
    }

    /** Writes entries until the part is full or the cursor ends, and returns the length of the directory. */
    public int writePart(OutputStream output) throws IOException {
        descriptor.setFirstKey(ByteString.copyFrom(source.getKey(), 0, source.getKeyLength()));
        long leafBytes = writeLeaves(output);
        descriptor.setLastKey(ByteString.copyFrom(previousKey, 0, previousLength));
        if (filterSettings != null) {
            byte[] filter = PartFilter.encodeFilter(keyHashes, filterSettings.keysPerBlock());
            output.write(filter);
            descriptor.setFilterOffset(leafBytes).setFilterBytes(filter.length);
        }
        ByteWriter directory = new ByteWriter(separators.getSize() + 16);
        directory.writeVarint(FormatVersions.INDEX_PART);
        directory.writeVarint(leafBytes);
        directory.reserveBytes(separators.getSize()).put(separators.getContent());
        descriptor.setDirectoryBytes(directory.getSize());
        directory.finishBytes().writeTo(output);
        return descriptor.getDirectoryBytes();
    }

    /** Returns the descriptor of the written part, without its object. */
    public IndexPart.Builder getDescriptor() {
        return descriptor;
    }

    /** Returns whether the cursor is at an entry that did not fit. */
    public boolean hasMoreEntries() {
        return hasMoreEntries;
    }

    /** Returns the size of the leaves. */
    private long writeLeaves(OutputStream output) throws IOException {
        LeafWriter leaf = new LeafWriter();
        long fullLeafBytes = 0;
        long entryCount = 0;
        long lastRowId = 0;
        for (; hasMoreEntries && entryCount < maxEntryCount; hasMoreEntries = source.advanceEntry()) {
            int keyLength = source.getKeyLength();
            int mismatch = Arrays.mismatch(previousKey, 0, previousLength, source.getKey(), 0, keyLength);
            int commonLength = mismatch < 0 ? keyLength : mismatch;
            if (!leaf.tryAddEntry(source, commonLength)) {
                if (fullLeafBytes + LeafWriter.LEAF_BYTES >= maxSizeBytes) {
                    break;
                }
                output.write(leaf.finishLeaf());
                fullLeafBytes += LeafWriter.LEAF_BYTES;
                int separatorLength = Math.min(commonLength + 1, keyLength);
                separators.writeVarint(separatorLength);
                separators.reserveBytes(separatorLength).put(source.getKey(), 0, separatorLength);
                leaf = new LeafWriter();
                var _ = leaf.tryAddEntry(source, 0);
            }
            if (filterSettings != null && mismatch >= 0) {
                keyHashes.add(PartFilter.hashKey(
                        source.getKey(),
                        KeyFields.measureIdentity(source.getKey(), keyLength, filterSettings.fieldCount())));
            }
            System.arraycopy(source.getKey(), commonLength, previousKey, commonLength, keyLength - commonLength);
            previousLength = keyLength;
            lastRowId = source.getRowId();
            entryCount++;
        }
        output.write(leaf.finishLeaf(), 0, leaf.getSizeBytes());
        descriptor.setEntryCount(entryCount).setLastRowId(lastRowId);
        return fullLeafBytes + leaf.getSizeBytes();
    }
}
