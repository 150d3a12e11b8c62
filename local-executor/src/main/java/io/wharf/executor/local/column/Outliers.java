package io.wharf.executor.local.column;

import com.google.common.math.LongMath;
import io.wharf.executor.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The few blocks of a LONG column that hold a value far from the others, such as the timestamp of a late row, and the bounds of
 * the other values. Such rows widen the bounds of every zone, so that a zone map decides no range.
 */
public final class Outliers {
    private static final int BLOCK_BITS = 4;
    private static final int BLOCKS_PER_WORD = Long.SIZE >> BLOCK_BITS;
    private static final int SAMPLE_COUNT = 64;
    private static final int CHUNK_ROW_COUNT = 1024;

    private final Bounds inlierBounds;

    /** A flag for each block of 16 positions. */
    private final long[] blockFlags;

    private Outliers(Bounds inlierBounds, long[] blockFlags) {
        this.inlierBounds = inlierBounds;
        this.blockFlags = blockFlags;
    }

    /** An outlier is a NULL, or a value more than one interquartile range beyond a quartile. Returns null if most blocks have one. */
    static @Nullable Outliers findOutliers(StoredColumn column) {
        int[] samplePositions = column.samplePositions(Math.max(1, column.size() / SAMPLE_COUNT))
                .toArray();
        long[] samples = new long[samplePositions.length];
        column.gatherSlots(samplePositions, 0, samples.length, samples);
        Arrays.sort(samples);
        long lowerQuartile = samples[samples.length / 4];
        long upperQuartile = samples[3 * samples.length / 4];
        long distance = LongMath.saturatedSubtract(upperQuartile, lowerQuartile);
        Outliers outliers = scanColumn(
                column,
                LongMath.saturatedSubtract(lowerQuartile, distance),
                LongMath.saturatedAdd(upperQuartile, distance));
        long blockCount = Arrays.stream(outliers.blockFlags).map(Long::bitCount).sum();
        return blockCount << BLOCK_BITS > column.size() / 2 ? null : outliers;
    }

    private static Outliers scanColumn(StoredColumn column, long lowestInlier, long highestInlier) {
        long[] blockFlags = new long[Math.ceilDiv(column.size(), Long.SIZE << BLOCK_BITS)];
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        int[] positions = Vectors.createIndexes(CHUNK_ROW_COUNT);
        long[] slots = new long[CHUNK_ROW_COUNT];
        boolean hasNulls = column.hasNulls();
        for (int start = 0; start < column.size(); start += CHUNK_ROW_COUNT) {
            int count = Math.min(CHUNK_ROW_COUNT, column.size() - start);
            column.gatherSlots(positions, 0, count, slots);
            for (int index = 0; index < count; index++) {
                long value = slots[index];
                if (value < lowestInlier || value > highestInlier || (hasNulls && column.isNull(start + index))) {
                    int block = (start + index) >> BLOCK_BITS;
                    blockFlags[block / Long.SIZE] |= 1L << block;
                } else {
                    minimum = Math.min(minimum, value);
                    maximum = Math.max(maximum, value);
                }
                positions[index] += CHUNK_ROW_COUNT;
            }
        }
        return new Outliers(new Bounds(minimum, maximum, false), blockFlags);
    }

    public Bounds getInlierBounds() {
        return inlierBounds;
    }

    /** Returns whether any of the 64 positions from {@code start}, a multiple of 64, holds an outlier. */
    public boolean hasOutlier(int start) {
        int block = start >> BLOCK_BITS;
        return (blockFlags[block >>> 6] >>> block & ((1 << BLOCKS_PER_WORD) - 1)) != 0;
    }

    /**
     * Like {@link StoredColumn#retainInRange} for a range that has all inliers if {@code inliersMatch}, and otherwise none. It
     * reads {@code column} only at those of {@code rows} whose {@code positions} are in blocks with outliers.
     */
    public int retainInRange(
            StoredColumn column, IntArrayList rows, int[] positions, long minimum, long maximum, boolean inliersMatch) {
        int count = rows.size();
        int[] candidateRows = new int[Math.min(count, Long.SIZE)];
        int matchCount = 0;
        for (int start = 0; start < count; start += Long.SIZE) {
            int end = Math.min(count, start + Long.SIZE);
            long candidateFlags = matchBlocks(positions, start, end);
            long flags = inliersMatch ? ~candidateFlags & -1L >>> (start - end) : 0;
            int candidateCount = 0;
            for (long remaining = candidateFlags; remaining != 0; remaining &= remaining - 1) {
                candidateRows[candidateCount++] = rows.getInt(start + Long.numberOfTrailingZeros(remaining));
            }
            if (candidateCount > 0) {
                flags |= Long.expand(
                        column.matchRange(candidateRows, 0, candidateCount, minimum, maximum), candidateFlags);
            }
            matchCount = Positions.moveFlagged(rows.elements(), start, flags, matchCount);
        }
        return matchCount;
    }

    private long matchBlocks(int[] positions, int start, int end) {
        long[] words = blockFlags;
        long flags = 0;
        for (int index = end - 1; index >= start; index--) {
            int block = positions[index] >> BLOCK_BITS;
            flags = flags << 1 | (words[block >>> 6] >>> block & 1);
        }
        return flags;
    }
}
