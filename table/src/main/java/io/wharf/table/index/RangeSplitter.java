package io.wharf.table.index;

import com.google.common.collect.Comparators;
import io.wharf.table.TableStorage;
import io.wharf.table.page.PageBatch;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.run.PartDirectory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Cuts the entries of some runs into ranges of about equal size. It divides their parts into sections, and those into leaves, until the
 * pieces are small enough. The result depends only on the arguments, so all nodes compute the same. One thread uses it once.
 */
final class RangeSplitter {
    /** All pieces that a bound cuts may together have this part of a range. */
    private static final int PRECISION_DIVISOR = 4;

    private static final int SAMPLED_LEAVES_PER_RANGE = 1024;

    /** A part, a section or a leaf. */
    private record Piece(EntryPosition start, long entryCount, int runIndex, RunPart part, int sectionIndex) {
        Piece createChild(byte[] separator, long childEntryCount, int childSectionIndex) {
            return new Piece(
                    Comparators.max(start, estimatePosition(separator, part)),
                    childEntryCount,
                    runIndex,
                    part,
                    childSectionIndex);
        }
    }

    private final TableStorage storage;
    private final List<IndexRun> runs;
    private final EntryPosition start;
    private final long rangeEntryCount;
    private final int maxRangeCount;

    /** The pieces describe all entries before this position. */
    private EntryPosition limit = EntryPosition.END;

    private RangeSplitter(
            TableStorage storage, List<IndexRun> runs, EntryPosition start, long rangeEntryCount, int maxRangeCount) {
        this.storage = storage;
        this.runs = runs;
        this.start = start;
        this.rangeEntryCount = rangeEntryCount;
        this.maxRangeCount = maxRangeCount;
    }

    /** Returns 1 to {@code maxRangeCount} consecutive ranges from {@code start} on. If they cover all entries, the last has the end {@link EntryPosition#END}. */
    static List<EntryRange> splitRuns(
            TableStorage storage, List<IndexRun> runs, EntryPosition start, long rangeEntryCount, int maxRangeCount) {
        if (runs.stream().mapToLong(IndexRun::getEntryCount).sum() < rangeEntryCount * 3 / 2) {
            return List.of(new EntryRange(start, EntryPosition.END));
        }
        RangeSplitter splitter = new RangeSplitter(storage, runs, start, rangeEntryCount, maxRangeCount);
        List<Piece> pieces = splitter.selectFirstPieces(splitter.listParts());
        pieces = splitter.selectFirstPieces(listSections(pieces));
        if (splitter.sumLargestPieces(pieces) > rangeEntryCount / PRECISION_DIVISOR) {
            pieces = splitter.selectFirstPieces(splitter.sampleLeaves(pieces));
        }
        return splitter.createRanges(pieces);
    }

    /** Runs have mostly disjoint ranges of row ids, so any id of a part spreads the pieces of a frequent key. */
    private static EntryPosition estimatePosition(byte[] key, RunPart part) {
        IndexPart descriptor = part.getDescriptor();
        return new EntryPosition(key, descriptor.getLastRowId() + descriptor.getRowIdOffset());
    }

    private List<Piece> listParts() {
        List<Piece> pieces = new ArrayList<>();
        for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
            EntryPosition previousEnd = EntryPosition.START;
            long entryCount = 0;
            for (RunPart part : runs.get(runIndex).getParts()) {
                IndexPart descriptor = part.getDescriptor();
                EntryPosition first = Comparators.max(
                        previousEnd, estimatePosition(descriptor.getFirstKey().toByteArray(), part));
                if (entryCount > rangeEntryCount * maxRangeCount) {
                    limit = Comparators.min(limit, first);
                    break;
                }
                pieces.add(new Piece(first, descriptor.getEntryCount(), runIndex, part, 0));
                entryCount += first.compareTo(start) > 0 ? descriptor.getEntryCount() : 0;
                previousEnd = EntryPosition.createAfter(descriptor);
            }
        }
        return pieces;
    }

    private static List<Piece> listSections(List<Piece> parts) {
        List<Piece> sections = new ArrayList<>();
        for (Piece part : parts) {
            List<byte[]> separators = part.part.parseSections().listSeparators();
            for (int index = 0; index < separators.size(); index++) {
                sections.add(part.createChild(
                        separators.get(index), Math.ceilDiv(part.entryCount, separators.size()), index));
            }
        }
        return sections;
    }

    private List<Piece> sampleLeaves(List<Piece> sections) {
        PageBatch pages = new PageBatch(storage.getPageReader());
        List<Supplier<PartDirectory>> directories = sections.stream()
                .map(section -> section.part.parseSections().startDirectoryRead(storage, pages, section.sectionIndex))
                .toList();
        Random random = new Random(0);
        List<Piece> leaves = new ArrayList<>();
        for (int index = 0; index < sections.size(); index++) {
            List<byte[]> separators = directories.get(index).get().listSeparators();
            long entryCount = Math.ceilDiv(sections.get(index).entryCount, separators.size());
            int stride = Math.clamp(rangeEntryCount / SAMPLED_LEAVES_PER_RANGE / entryCount, 1, separators.size());
            for (int leaf = random.nextInt(stride); leaf < separators.size(); leaf += stride) {
                leaves.add(sections.get(index).createChild(separators.get(leaf), stride * entryCount, 0));
            }
        }
        return leaves;
    }

    /** Returns, in order, the pieces that the ranges need, and lowers {@link #limit} to the first other one. */
    private List<Piece> selectFirstPieces(List<Piece> pieces) {
        pieces.sort(Comparator.comparing(Piece::start));
        long remainingCount = rangeEntryCount * maxRangeCount + sumLargestPieces(pieces);
        Piece[] piecesAtStart = new Piece[runs.size()];
        List<Piece> selected = new ArrayList<>();
        for (Piece piece : pieces) {
            if (piece.start.compareTo(start) <= 0) {
                piecesAtStart[piece.runIndex] = piece;
            } else if (remainingCount <= 0 || piece.start.compareTo(limit) >= 0) {
                limit = Comparators.min(limit, piece.start);
                break;
            } else {
                selected.add(piece);
                remainingCount -= piece.entryCount;
            }
        }
        selected.addAll(0, Arrays.stream(piecesAtStart).filter(Objects::nonNull).toList());
        return selected;
    }

    private long sumLargestPieces(List<Piece> pieces) {
        long[] entryCounts = new long[runs.size()];
        pieces.forEach(piece -> entryCounts[piece.runIndex] = Math.max(entryCounts[piece.runIndex], piece.entryCount));
        return Arrays.stream(entryCounts).sum();
    }

    private List<EntryRange> createRanges(List<Piece> pieces) {
        pieces.removeIf(piece -> piece.start.compareTo(start) <= 0);
        long remainingCount = pieces.stream().mapToLong(Piece::entryCount).sum();
        List<EntryRange> ranges = new ArrayList<>();
        EntryPosition rangeStart = start;
        long entryCount = 0;
        for (Piece piece : pieces) {
            if (entryCount >= rangeEntryCount
                    && remainingCount >= rangeEntryCount / 2
                    && piece.start.compareTo(rangeStart) > 0) {
                ranges.add(new EntryRange(rangeStart, piece.start));
                if (ranges.size() == maxRangeCount) {
                    return ranges;
                }
                rangeStart = piece.start;
                entryCount = 0;
            }
            entryCount += piece.entryCount;
            remainingCount -= piece.entryCount;
        }
        ranges.add(new EntryRange(rangeStart, limit));
        return ranges;
    }
}
