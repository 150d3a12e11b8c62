package io.wharf.table.index;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.cost.BreakEven;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageBatch;
import io.wharf.table.page.PageChecksums;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.LeafCursor;
import io.wharf.table.run.PartDirectory;
import io.wharf.table.run.PartFilter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One object of an {@link IndexRun}, and the reads of it. Thread-safe. */
final class RunPart {
    /** This object, its descriptor and the object key. */
    private static final int OVERHEAD_BYTES = 720;

    private final IndexPart descriptor;
    private final byte[] firstKey;
    private final byte[] lastKey;

    /** The cost of a search without the cached filter, as a number of transferred bytes: a page of the filter, or else a leaf. */
    private static final int PAGED_PROBE_BYTES = 4 << 10;

    private static final int UNPAGED_PROBE_BYTES = 16 << 10;

    private final BreakEven unfilteredReads = BreakEven.createCumulative();

    RunPart(IndexPart descriptor) {
        firstKey = descriptor.getFirstKey().toByteArray();
        lastKey = descriptor.getLastKey().toByteArray();
        // The parsed keys would keep their whole log entry in the heap.
        IndexPart.Builder detached = descriptor.toBuilder();
        if (descriptor.hasPages()) {
            detached.getPagesBuilder()
                    .setRoot(ByteString.copyFrom(descriptor.getPages().getRoot().asReadOnlyByteBuffer()));
        }
        this.descriptor = detached.setFirstKey(UnsafeByteOperations.unsafeWrap(firstKey))
                .setLastKey(UnsafeByteOperations.unsafeWrap(lastKey))
                .build();
    }

    IndexPart getDescriptor() {
        return descriptor;
    }

    long estimateHeapBytes() {
        return (long) OVERHEAD_BYTES
                + firstKey.length
                + lastKey.length
                + descriptor.getPages().getSerializedSize();
    }

    boolean endsBefore(KeySpan span) {
        return Arrays.compareUnsigned(lastKey, span.start()) < 0;
    }

    boolean endsAfter(KeySpan span) {
        return Arrays.compareUnsigned(lastKey, span.end()) >= 0;
    }

    boolean startsAfter(KeySpan span) {
        return Arrays.compareUnsigned(firstKey, span.end()) >= 0;
    }

    boolean isPaged() {
        return descriptor.hasPages();
    }

    /** Returns about how many entries {@code leafBytes} of the leaves have. */
    long estimateEntryCount(long leafBytes) {
        return leafBytes * descriptor.getEntryCount() / descriptor.getObject().getSizeBytes();
    }

    Sections parseSections() {
        return new Sections();
    }

    private PartDirectory loadFooter(TableStorage storage) {
        ObjectReference object = descriptor.getObject();
        ByteRange range =
                ByteRange.createRange(object.getSizeBytes() - descriptor.getDirectoryBytes(), object.getSizeBytes());
        return storage.getObjectReader()
                .loadMetadata(
                        object,
                        PartDirectory.class,
                        () -> PartDirectory.parseFooter(storage.getObjectReader()
                                .readRanges(object, List.of(range))
                                .getFirst()),
                        PartDirectory::estimateHeapBytes);
    }

    /** Returns the wait for the leaves at {@code ranges}, which can be called once. They join {@code pages} if the part has pages. */
    Supplier<List<LeafCursor>> startLeafRead(TableStorage storage, PageBatch pages, List<ByteRange> ranges) {
        if (!isPaged()) {
            Supplier<List<ByteBuffer>> leaves = storage.getObjectReader().startRead(descriptor.getObject(), ranges);
            return () -> leaves.get().stream().map(this::openLeaf).toList();
        }
        List<Supplier<ByteBuffer>> leaves =
                ranges.stream().map(range -> addPage(pages, range)).toList();
        return () -> leaves.stream().map(leaf -> openLeaf(leaf.get())).toList();
    }

    /** Reads the adjacent, ascending {@code ranges} for a sequential pass, whose leaves are not cached. */
    List<LeafCursor> readLeavesOnce(TableStorage storage, List<ByteRange> ranges) {
        ByteRange whole = ByteRange.createRange(
                ranges.getFirst().offset(), ranges.getLast().getEndOffset());
        ByteBuffer content = storage.getObjectReader()
                .readRangesOnce(descriptor.getObject(), List.of(whole))
                .getFirst();
        return ranges.stream()
                .map(range -> content.slice((int) (range.offset() - whole.offset()), range.length()))
                .map(leaf -> openLeaf(isPaged() ? PageChecksums.sliceContent(leaf) : leaf))
                .toList();
    }

    private LeafCursor openLeaf(ByteBuffer content) {
        return new LeafCursor(content, descriptor.getRowIdOffset());
    }

    private Supplier<ByteBuffer> addPage(PageBatch pages, ByteRange range) {
        return pages.addPage(new PageAddress(
                descriptor.getObject(), descriptor.getPages().getChecksumSeed(), range.offset(), range.length()));
    }

    /** Adds the filter's pages for {@code keyHashes} to {@code pages}, and returns the test of those hashes, which waits for them. */
    LongPredicate startFilterRead(PageBatch pages, long[] keyHashes) {
        Map<ByteRange, Supplier<ByteBuffer>> contents = new HashMap<>();
        for (long keyHash : keyHashes) {
            contents.computeIfAbsent(
                    PartFilter.getPageRange(descriptor, keyHash),
                    range -> Suppliers.memoize(addPage(pages, range)::get));
        }
        return keyHash -> PartFilter.mayContain(
                descriptor,
                Objects.requireNonNull(contents.get(PartFilter.getPageRange(descriptor, keyHash)))
                        .get(),
                keyHash);
    }

    /** Returns the cost of a search for {@code keyCount} keys without the cached filter, as a number of transferred bytes. */
    long estimateProbeBytes(int keyCount) {
        return (long) keyCount * (isPaged() ? PAGED_PROBE_BYTES : UNPAGED_PROBE_BYTES);
    }

    /** Returns the searches without the cached filter. */
    BreakEven getUnfilteredReads() {
        return unfilteredReads;
    }

    PartFilter readFilter(TableStorage storage) {
        return new PartFilter(
                descriptor,
                storage.getObjectReader()
                        .readRangesOnce(descriptor.getObject(), List.of(PartFilter.getStoredRange(descriptor)))
                        .getFirst());
    }

    /** The consecutive groups of leaves that each have a directory. A part without pages has one. */
    final class Sections {
        private final @Nullable PartDirectory root = isPaged()
                ? PartDirectory.parseDirectory(descriptor.getPages().getRoot().asReadOnlyByteBuffer())
                : null;

        List<byte[]> listSeparators() {
            return root == null ? List.of(new byte[0]) : root.listSeparators();
        }

        int findFirstSection(KeySpan span) {
            return root == null ? 0 : root.findFirstChild(span);
        }

        int findLastSection(KeySpan span) {
            return root == null ? 0 : root.findLastChild(span);
        }

        /** Returns the wait for the directory of a section, which can be called once. */
        Supplier<PartDirectory> startDirectoryRead(TableStorage storage, PageBatch pages, int sectionIndex) {
            if (root == null) {
                return storage.getObjectReader()
                        .startAfterMetadata(
                                descriptor.getObject(),
                                PartDirectory.class,
                                () -> Suppliers.ofInstance(loadFooter(storage)));
            }
            Supplier<ByteBuffer> page = addPage(pages, root.getChildRange(sectionIndex));
            return () -> PartDirectory.parseDirectory(page.get());
        }
    }
}
