package io.wharf.executor.local.column;

import java.util.ArrayList;
import java.util.List;

/** An aligned range of a segment's positions. A zone of level 0 has 1,024 positions; each further level has 32 times more. */
public record Zone(int level, int index) {
    static final int LEVEL_COUNT = 5;
    static final int FAN_OUT_BITS = 5;
    static final int LEAF_BITS = 10;

    /** Returns the smallest zone that covers {@code rowCount} positions. */
    public static Zone getRoot(int rowCount) {
        int level = 0;
        while (rowCount > 1 << getSizeBits(level)) {
            level++;
        }
        return new Zone(level, 0);
    }

    static int getSizeBits(int level) {
        return LEAF_BITS + FAN_OUT_BITS * level;
    }

    public int getStart() {
        return index << getSizeBits(level);
    }

    /** Returns the exclusive end of the zone in a segment of {@code rowCount} positions. */
    public int getEnd(int rowCount) {
        return Math.min(rowCount, (index + 1) << getSizeBits(level));
    }

    public int countChildren(int rowCount) {
        return Math.ceilDiv(getEnd(rowCount) - getStart(), 1 << getSizeBits(level - 1));
    }

    /** Returns the zones of the next lower level that hold any of the first {@code rowCount} positions. */
    public List<Zone> getChildren(int rowCount) {
        int lastIndex = (index << FAN_OUT_BITS) + countChildren(rowCount) - 1;
        List<Zone> children = new ArrayList<>(1 << FAN_OUT_BITS);
        for (int childIndex = index << FAN_OUT_BITS; childIndex <= lastIndex; childIndex++) {
            children.add(new Zone(level - 1, childIndex));
        }
        return children;
    }
}
