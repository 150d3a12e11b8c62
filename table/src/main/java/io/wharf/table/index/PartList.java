package io.wharf.table.index;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.proto.IndexPartBlock;
import io.wharf.table.proto.IndexRunRecord;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The parts of one run: whole {@link PartBlock blocks}, and then fewer parts than a block has. Versions of a run share their blocks, so no
 * change and no search decodes more than a few of them. Immutable.
 */
final class PartList extends AbstractList<RunPart> implements RandomAccess {
    private final List<PartBlock> blocks;

    /** The parts of the first block that the list does not have. */
    private final int skippedCount;

    private final List<RunPart> lastParts;
    private final long entryCount;
    private final long heapBytes;

    private PartList(List<PartBlock> blocks, int skippedCount, List<RunPart> lastParts) {
        this.blocks = List.copyOf(blocks);
        this.skippedCount = skippedCount;
        this.lastParts = List.copyOf(lastParts);
        entryCount = sumValues(IndexPartBlock::getEntryCount, IndexPart::getEntryCount);
        heapBytes = blocks.stream().mapToLong(PartBlock::getHeapBytes).sum()
                + lastParts.stream().mapToLong(RunPart::estimateHeapBytes).sum();
    }

    /** Adds {@code rowIdOffset} to the ids of {@code stored}, which has no blocks unless that is 0. */
    static PartList decodeParts(IndexRunRecord stored, long rowIdOffset) {
        Preconditions.checkArgument(
                rowIdOffset == 0 || stored.getBlocksCount() == 0, "blocks cannot have rowIdOffset %s", rowIdOffset);
        return new PartList(
                        stored.getBlocksList().stream().map(PartBlock::new).toList(),
                        stored.getSkippedPartCount(),
                        List.of())
                .appendParts(Lists.transform(
                        stored.getPartsList(),
                        part -> new RunPart(part.toBuilder()
                                .setRowIdOffset(part.getRowIdOffset() + rowIdOffset)
                                .build())));
    }

    @Override
    public int size() {
        return countPackedParts() + lastParts.size();
    }

    @Override
    public RunPart get(int index) {
        if (Objects.checkIndex(index, size()) >= countPackedParts()) {
            return lastParts.get(index - countPackedParts());
        }
        int position = index + skippedCount;
        return blocks.get(position / PartBlock.PART_COUNT).getPart(position % PartBlock.PART_COUNT);
    }

    int countPackedParts() {
        return blocks.size() * PartBlock.PART_COUNT - skippedCount;
    }

    List<PartBlock> getBlocks() {
        return blocks;
    }

    int getSkippedCount() {
        return skippedCount;
    }

    long getEntryCount() {
        return entryCount;
    }

    long getHeapBytes() {
        return heapBytes;
    }

    long computeObjectBytes() {
        return sumValues(
                IndexPartBlock::getObjectBytes, part -> part.getObject().getSizeBytes());
    }

    private long sumValues(ToLongFunction<IndexPartBlock> getBlockSum, ToLongFunction<IndexPart> getPartValue) {
        return blocks.stream().map(PartBlock::getRecord).mapToLong(getBlockSum).sum()
                + lastParts.stream()
                        .map(RunPart::getDescriptor)
                        .mapToLong(getPartValue)
                        .sum()
                - IntStream.range(0, skippedCount)
                        .mapToLong(index -> getPartValue.applyAsLong(
                                blocks.getFirst().getPart(index).getDescriptor()))
                        .sum();
    }

    PartList appendParts(List<RunPart> added) {
        List<PartBlock> allBlocks = new ArrayList<>(blocks);
        List<RunPart> unpacked = new ArrayList<>(lastParts);
        for (RunPart part : added) {
            unpacked.add(part);
            if (unpacked.size() == PartBlock.PART_COUNT) {
                allBlocks.add(PartBlock.packParts(unpacked));
                unpacked.clear();
            }
        }
        return new PartList(allBlocks, skippedCount, unpacked);
    }

    PartList removeFirstParts(int partCount) {
        if (partCount >= countPackedParts()) {
            return new PartList(List.of(), 0, lastParts.subList(partCount - countPackedParts(), lastParts.size()));
        }
        int position = partCount + skippedCount;
        return new PartList(
                blocks.subList(position / PartBlock.PART_COUNT, blocks.size()),
                position % PartBlock.PART_COUNT,
                lastParts);
    }

    /** Returns the number of parts that {@code isLeading} accepts, all of which precede the others. It decodes at most one block. */
    int countLeadingParts(Predicate<RunPart> isLeading) {
        int blockCount = findFirstRejected(
                0, blocks.size(), index -> isLeading.test(blocks.get(index).getPart(PartBlock.PART_COUNT - 1)));
        int startIndex = blockCount * PartBlock.PART_COUNT - skippedCount;
        return findFirstRejected(
                Math.max(0, startIndex),
                blockCount == blocks.size() ? size() : startIndex + PartBlock.PART_COUNT - 1,
                index -> isLeading.test(get(index)));
    }

    private static int findFirstRejected(int startIndex, int endIndex, IntPredicate isAccepted) {
        int low = startIndex;
        int high = endIndex;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (isAccepted.test(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the blocks of which the list has all parts. */
    List<PartBlock> getWholeBlocks() {
        return blocks.subList(skippedCount == 0 ? 0 : 1, blocks.size());
    }

    /** Visits the descriptors, except those of the {@link #getWholeBlocks whole blocks} in {@code excludedBlocks}. It caches nothing. */
    void visitDescriptors(Set<PartBlock> excludedBlocks, Consumer<IndexPart> visitor) {
        if (skippedCount > 0) {
            blocks.getFirst().readDescriptors().stream().skip(skippedCount).forEach(visitor);
        }
        for (PartBlock block : getWholeBlocks()) {
            if (!excludedBlocks.contains(block)) {
                block.readDescriptors().forEach(visitor);
            }
        }
        lastParts.forEach(part -> visitor.accept(part.getDescriptor()));
    }
}
