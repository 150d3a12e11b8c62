package io.wharf.table.run;

import com.google.common.collect.Lists;
import com.google.common.io.CountingOutputStream;
import com.google.protobuf.ByteString;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.page.PageChecksums;
import io.wharf.table.proto.IndexPart;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Writes one part from a cursor of ascending entries: its leaves, its filter and its directory. */
public final class PartWriter {
    /** The footer of a part with pages is only this version, which releases that would misread the part refuse. */
    private static final int PAGED_VERSION = 2;

    /** A search of a unique index needs one entry of a leaf. */
    private static final int UNIQUE_LEAF_BYTES = 2 << 10;

    private static final int PAGED_LEAF_BYTES = 4 << 10;
    private static final int MIN_SECTION_LEAF_COUNT = 128;
    private static final int MAX_SECTION_COUNT = 32;

    /** The root is in the descriptor, and so in the heap of every node. */
    private static final int MAX_ROOT_BYTES = 512;

    private final EntryCursor source;
    private final long maxEntryCount;
    private final long maxSizeBytes;
    private final PartFilter.@Nullable Settings filterSettings;
    private final boolean isPaged;
    private final int checksumSeed = ThreadLocalRandom.current().nextInt();
    private final IndexPart.Builder descriptor = IndexPart.newBuilder();

    /** For each leaf, a string from the last key before it to its first key. That of the first leaf is empty. */
    private final List<byte[]> separators = new ArrayList<>(List.of(new byte[0]));

    private final LongArrayList leafOffsets = LongArrayList.of(0);
    private final LongArrayList keyHashes = new LongArrayList();
    private final byte[] previousKey = new byte[KeyFields.MAX_KEY_BYTES];
    private int previousLength;
    private boolean hasMoreEntries = true;

    /**
     * {@code source} is at the part's first entry. Without {@code filterSettings}, the part has no filter.
     *
     * @param isPaged whether the part consists of pages, which needs cluster format version 7
     */
    public PartWriter(
            EntryCursor source,
            long maxEntryCount,
            long maxSizeBytes,
            PartFilter.@Nullable Settings filterSettings,
            boolean isPaged) {
        this.source = source;
        this.maxEntryCount = maxEntryCount;
        this.maxSizeBytes = maxSizeBytes;
        this.filterSettings = filterSettings;
        this.isPaged = isPaged;
    }

    /** Writes entries until the part is full or the cursor ends, and returns the length of the footer. */
    public int writePart(OutputStream file) throws IOException {
        CountingOutputStream output = new CountingOutputStream(file);
        descriptor.setFirstKey(ByteString.copyFrom(source.getKey(), 0, source.getKeyLength()));
        writeLeaves(output);
        descriptor.setLastKey(ByteString.copyFrom(previousKey, 0, previousLength));
        if (filterSettings != null) {
            writeFilter(PartFilter.encodeFilter(keyHashes, filterSettings.keysPerBlock()), output);
        }
        ByteWriter footer = new ByteWriter(1024);
        if (isPaged) {
            descriptor.getPagesBuilder().setChecksumSeed(checksumSeed).setRoot(writeSections(output));
            footer.writeVarint(PAGED_VERSION);
        } else {
            footer.writeVarint(FormatVersions.INDEX_PART);
            footer.writeVarint(leafOffsets.topLong());
            for (byte[] separator : separators.subList(1, separators.size())) {
                footer.writeVarint(separator.length);
                footer.reserveBytes(separator.length).put(separator);
            }
        }
        descriptor.setDirectoryBytes(footer.getSize());
        footer.finishBytes().writeTo(output);
        output.flush();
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

    private void writeLeaves(CountingOutputStream output) throws IOException {
        int pagedLeafBytes = filterSettings != null && filterSettings.isUnique() ? UNIQUE_LEAF_BYTES : PAGED_LEAF_BYTES;
        int maxLeafBytes = isPaged ? pagedLeafBytes - PageChecksums.CHECKSUM_BYTES : LeafWriter.BLOCK_LEAF_BYTES;
        LeafWriter leaf = new LeafWriter(maxLeafBytes);
        long entryCount = 0;
        long lastRowId = 0;
        for (; hasMoreEntries && entryCount < maxEntryCount; hasMoreEntries = source.advanceEntry()) {
            int keyLength = source.getKeyLength();
            int mismatch = Arrays.mismatch(previousKey, 0, previousLength, source.getKey(), 0, keyLength);
            int commonLength = mismatch < 0 ? keyLength : mismatch;
            if (!leaf.tryAddEntry(source, commonLength)) {
                if (output.getCount() + maxLeafBytes >= maxSizeBytes) {
                    break;
                }
                writeLeaf(leaf, isPaged ? leaf.getSizeBytes() : maxLeafBytes, output);
                separators.add(Arrays.copyOf(source.getKey(), Math.min(commonLength + 1, keyLength)));
                leaf = new LeafWriter(maxLeafBytes);
                var _ = leaf.tryAddEntry(source, 0);
            }
            if (filterSettings != null && mismatch >= 0) {
                long keyHash = PartFilter.hashKey(
                        source.getKey(),
                        filterSettings.isUnique()
                                ? KeyFields.measureIdentity(source.getKey(), keyLength, filterSettings.fieldCount())
                                : KeyFields.measureOrder(source.getKey(), keyLength, filterSettings.fieldCount()));
                if (keyHashes.isEmpty() || keyHashes.topLong() != keyHash) {
                    keyHashes.add(keyHash);
                }
            }
            System.arraycopy(source.getKey(), commonLength, previousKey, commonLength, keyLength - commonLength);
            previousLength = keyLength;
            lastRowId = source.getRowId();
            entryCount++;
        }
        writeLeaf(leaf, leaf.getSizeBytes(), output);
        descriptor.setEntryCount(entryCount).setLastRowId(lastRowId);
    }

    private void writeLeaf(LeafWriter leaf, int paddedBytes, CountingOutputStream output) throws IOException {
        writeContent(leaf.finishLeaf(), 0, paddedBytes, output);
        leafOffsets.add(output.getCount());
    }

    private void writeFilter(byte[] filter, CountingOutputStream output) throws IOException {
        descriptor.setFilterOffset(output.getCount()).setFilterBytes(filter.length);
        for (int offset = 0; offset < filter.length; offset += PartFilter.PAGE_CONTENT_BYTES) {
            writeContent(filter, offset, Math.min(PartFilter.PAGE_CONTENT_BYTES, filter.length - offset), output);
        }
    }

    /** Writes a directory page for each section of the leaves, and returns the directory of those pages. */
    private ByteString writeSections(CountingOutputStream output) throws IOException {
        int sectionLeafCount = Math.max(MIN_SECTION_LEAF_COUNT, Math.ceilDiv(separators.size(), MAX_SECTION_COUNT));
        while (listSectionSeparators(sectionLeafCount).stream()
                        .mapToInt(separator -> separator.length)
                        .sum()
                > MAX_ROOT_BYTES) {
            sectionLeafCount *= 2;
        }
        LongArrayList sectionOffsets = LongArrayList.of(output.getCount());
        for (int start = 0; start < separators.size(); start += sectionLeafCount) {
            int end = Math.min(separators.size(), start + sectionLeafCount);
            ByteWriter section = new ByteWriter(1024);
            PartDirectory.writeDirectory(leafOffsets.subList(start, end + 1), separators.subList(start, end), section);
            writeContent(section.finishBytes().toByteArray(), 0, section.getSize(), output);
            sectionOffsets.add(output.getCount());
        }
        ByteWriter root = new ByteWriter(MAX_ROOT_BYTES);
        PartDirectory.writeDirectory(sectionOffsets, listSectionSeparators(sectionLeafCount), root);
        return ByteString.copyFrom(root.getContent());
    }

    private List<byte[]> listSectionSeparators(int sectionLeafCount) {
        return Lists.transform(Lists.partition(separators, sectionLeafCount), List::getFirst);
    }

    /** Writes the bytes as a page if the part has pages. */
    private void writeContent(byte[] bytes, int offset, int length, CountingOutputStream output) throws IOException {
        if (!isPaged) {
            output.write(bytes, offset, length);
            return;
        }
        byte[] page = new byte[PageChecksums.CHECKSUM_BYTES + length];
        System.arraycopy(bytes, offset, page, PageChecksums.CHECKSUM_BYTES, length);
        PageChecksums.writeChecksum(ByteBuffer.wrap(page), checksumSeed, output.getCount());
        output.write(page);
    }
}
