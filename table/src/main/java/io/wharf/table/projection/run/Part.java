package io.wharf.table.projection.run;

import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.BitPacking;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageChecksums;
import io.wharf.table.proto.ProjectionPart;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The entries in one range of ordinals of one tree of pages, which is an object or an array. Thread-safe. */
final class Part {
    private final ProjectionPart descriptor;
    private final int endOrdinal;
    private final byte @Nullable [] heapContent;

    /** The decoded nodes of {@link #heapContent}, by their offset. */
    private final @Nullable Map<Long, Node> heapNodes;

    private volatile @Nullable RowBatch keyBounds;

    Part(ProjectionPart descriptor, int endOrdinal, byte @Nullable [] heapContent) {
        this.descriptor = descriptor;
        this.endOrdinal = endOrdinal;
        this.heapContent = heapContent;
        heapNodes = heapContent == null ? null : new ConcurrentHashMap<>();
    }

    /** Returns the entries with the ordinals from {@code start} to before {@code end}. */
    Part sliceEntries(int start, int end) {
        return new Part(descriptor.toBuilder().setFirstOrdinal(start).build(), end, heapContent);
    }

    ProjectionPart getDescriptor() {
        return descriptor;
    }

    int getFirstOrdinal() {
        return descriptor.getFirstOrdinal();
    }

    int getEndOrdinal() {
        return endOrdinal;
    }

    long getHeapContentBytes() {
        return heapContent == null ? 0 : heapContent.length;
    }

    Node.Reference getRoot() {
        checkVersion();
        return new Node.Reference(
                new PageWriter.Location(descriptor.getRootOffset(), descriptor.getRootLength()),
                Node.Reference.ROOT_HEIGHT,
                0,
                descriptor.getEntryCount());
    }

    /** Returns the first and the last key of the whole tree. */
    RowBatch getKeyBounds(RunLayout layout) {
        RowBatch keys = keyBounds;
        if (keys == null) {
            checkVersion();
            ByteBuffer content = ByteBuffer.allocate(descriptor.getKeyBounds().size() + BitPacking.PADDING_BYTES);
            descriptor.getKeyBounds().copyTo(content);
            keys = new ColumnPage(content.clear(), layout.getKeyTypes())
                    .getLeadingColumns(layout.getKeyTypes().size());
            keyBounds = keys;
        }
        return keys;
    }

    PageAddress createAddress(PageWriter.Location page) {
        return new PageAddress(descriptor.getObject(), descriptor.getChecksumSeed(), page.offset(), page.length());
    }

    /** Returns the content of {@code page}, or null if the part is an object. */
    @Nullable
    ByteBuffer findHeapPage(PageWriter.Location page) {
        return heapContent == null
                ? null
                : PageChecksums.sliceContent(ByteBuffer.wrap(heapContent, (int) page.offset(), page.length()));
    }

    /** Returns null if the part is an object. */
    @Nullable
    Node findHeapNode(RunLayout layout, Node.Reference node) {
        return heapNodes == null
                ? null
                : heapNodes.computeIfAbsent(
                        node.page().offset(),
                        _ -> new Node(layout, Objects.requireNonNull(findHeapPage(node.page())), node.firstOrdinal()));
    }

    private void checkVersion() {
        FormatVersions.checkVersion("projection part", descriptor.getFormatVersion(), PartWriter.FORMAT_VERSION);
    }
}
