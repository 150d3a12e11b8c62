package io.wharf.executor.local.column;

import io.wharf.common.cost.BreakEven;
import io.wharf.common.cost.ReadCosts;
import io.wharf.data.vector.LongVector;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link Bounds} of each {@link Zone} of a LONG column. It is also valid for any prefix of the rows that it covers. */
public final class ZoneMap {
    public static final ZoneMap EMPTY = new ZoneMap(0, new Bounds[Zone.LEVEL_COUNT][0]);

    /** In unordered data a leaf's maximum exceeds its predecessor's half of the time. */
    private static final double ORDERED_FRACTION = 0.7;

    /** Its bounds, and its flags in {@link Outliers}. */
    private static final int BYTES_PER_ZONE = 48;

    private final int rowCount;
    private final Bounds[][] levels;
    private final boolean ordered;
    private final int overlappingLeafCount;
    private final BreakEven scatteredTests = BreakEven.createCumulative();
    private volatile @Nullable Outliers outliers;

    private ZoneMap(int rowCount, Bounds[][] levels) {
        this.rowCount = rowCount;
        this.levels = levels;
        Bounds[] leaves = levels[0];
        int ascendingCount = 0;
        int descendingCount = 0;
        int overlapCount = 0;
        for (int index = 1; index < leaves.length; index++) {
            overlapCount += index > 1
                            && leaves[index].minimum() < leaves[index - 2].maximum()
                            && leaves[index].maximum() > leaves[index - 2].minimum()
                    ? 1
                    : 0;
            ascendingCount += leaves[index].maximum() > leaves[index - 1].maximum() ? 1 : 0;
            descendingCount += leaves[index].minimum() < leaves[index - 1].minimum() ? 1 : 0;
        }
        this.overlappingLeafCount = overlapCount;
        this.ordered = Math.max(ascendingCount, descendingCount) >= ORDERED_FRACTION * (leaves.length - 1);
    }

    /** Returns the map of {@code column}, of which this map covers a prefix. */
    public ZoneMap extendTo(LongVector column) {
        return extendTo(
                column.size(), leaf -> Bounds.computeBounds(column, leaf.getStart(), leaf.getEnd(column.size())));
    }

    ZoneMap extendTo(int newRowCount, Function<Zone, Bounds> leafBounds) {
        Bounds[][] extended = new Bounds[Zone.LEVEL_COUNT][];
        for (int level = 0; level < Zone.LEVEL_COUNT; level++) {
            int sizeBits = Zone.getSizeBits(level);
            extended[level] = Arrays.copyOf(levels[level], ((newRowCount - 1) >> sizeBits) + 1);
            for (int index = rowCount >> sizeBits; index < extended[level].length; index++) {
                extended[level][index] =
                        level == 0 ? leafBounds.apply(new Zone(0, index)) : combineChildren(extended[level - 1], index);
            }
        }
        return new ZoneMap(newRowCount, extended);
    }

    private static Bounds combineChildren(Bounds[] children, int parentIndex) {
        Bounds bounds = Bounds.EMPTY;
        int end = Math.min(children.length, (parentIndex + 1) << Zone.FAN_OUT_BITS);
        for (int index = parentIndex << Zone.FAN_OUT_BITS; index < end; index++) {
            bounds = bounds.addBounds(children[index]);
        }
        return bounds;
    }

    public int getRowCount() {
        return rowCount;
    }

    public Bounds getBounds(Zone zone) {
        return levels[zone.level()][zone.index()];
    }

    /**
     * Returns the outliers of {@code column}, whose rows this map covers, before {@code testCount} of its values are tested. Returns
     * null if there are many, and until such tests have cost as much as the search.
     */
    public @Nullable Outliers findOutliers(StoredColumn column, int testCount) {
        if (column.size() == rowCount
                && scatteredTests.reachesCost(
                        testCount * ReadCosts.SCATTERED_READ_NANOS, ReadCosts.estimateCopyNanos(rowCount))) {
            outliers = Outliers.findOutliers(column);
        }
        return outliers;
    }

    /** Returns whether the values mostly rise or mostly fall with the position. */
    public boolean isOrdered() {
        return ordered;
    }

    /** Returns how many leaves overlap a leaf that is not their neighbor. A narrow range may have to scan all of them. */
    int getOverlappingLeafCount() {
        return overlappingLeafCount;
    }

    public long getSizeBytes() {
        return (long) BYTES_PER_ZONE * levels[0].length;
    }
}
