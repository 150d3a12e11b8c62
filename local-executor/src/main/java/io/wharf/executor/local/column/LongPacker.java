package io.wharf.executor.local.column;

import io.wharf.data.SqlType;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.table.encoding.CheckedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packs longs whose bounds are not known in advance. Until the end it packs each leaf {@link Zone} by its own bounds, which
 * needs less memory than an array of all values.
 */
final class LongPacker {
    /** A multiple of the block size of {@link PackedLongs}. */
    private static final int LEAF_SIZE = 1 << Zone.getSizeBits(0);

    private static final int[] LEAF_INDEXES = Indexes.createRange(0, LEAF_SIZE);

    private final long[] pendingValues = new long[LEAF_SIZE];
    private final boolean[] pendingNulls = new boolean[LEAF_SIZE];
    private final List<PackedLongs> leaves = new ArrayList<>();
    private final List<Bounds> leafBounds = new ArrayList<>();
    private boolean mayHaveNulls;
    private int size;

    /** Adds the first {@code count} of {@code values}. Those that {@code nulls} flags become arbitrary. */
    void addLongs(long[] values, boolean @Nullable [] nulls, int count) {
        for (int start = 0; start < count; ) {
            int pendingCount = size % LEAF_SIZE;
            int stepCount = Math.min(count - start, LEAF_SIZE - pendingCount);
            System.arraycopy(values, start, pendingValues, pendingCount, stepCount);
            if (nulls != null) {
                System.arraycopy(nulls, start, pendingNulls, pendingCount, stepCount);
                mayHaveNulls = true;
            }
            start += stepCount;
            size += stepCount;
            if (size % LEAF_SIZE == 0) {
                packLeaf(LEAF_SIZE);
            }
        }
    }

    /** Returns the content of a {@link PackedLongs} of all values. It is called once. */
    ByteBuffer finishBuffer() {
        if (size % LEAF_SIZE > 0) {
            packLeaf(size % LEAF_SIZE);
        }
        Bounds bounds = leafBounds.stream().reduce(Bounds.EMPTY, Bounds::addBounds);
        return PackedLongs.packValues(size, bounds.minimum(), bounds.maximum(), (start, length, block) -> {
            Bounds leaf = leafBounds.get(start / LEAF_SIZE);
            if (leaf.minimum() > leaf.maximum()) {
                Arrays.fill(block, bounds.minimum());
            } else {
                int leafStart = start % LEAF_SIZE;
                leaves.get(start / LEAF_SIZE)
                        .gatherLongs(LEAF_INDEXES, leafStart, leafStart + length, 0, pendingValues);
                System.arraycopy(pendingValues, leafStart, block, 0, length);
            }
        });
    }

    /** Requires that {@link #finishBuffer} has run. */
    ZoneMap createZoneMap() {
        return ZoneMap.EMPTY.extendTo(size, leaf -> leafBounds.get(leaf.index()));
    }

    private void packLeaf(int count) {
        Bounds bounds = Bounds.computeBounds(
                new LongVector(SqlType.BIGINT, count, mayHaveNulls ? pendingNulls : null, pendingValues), 0, count);
        for (int index = 0; bounds.hasNull() && index < count; index++) {
            pendingValues[index] = pendingNulls[index] ? bounds.minimum() : pendingValues[index];
            pendingNulls[index] = false;
        }
        mayHaveNulls = false;
        leaves.add(new PackedLongs(CheckedBuffer.wrapBuffer(PackedLongs.packValues(
                count,
                bounds.minimum(),
                bounds.maximum(),
                (start, length, block) -> System.arraycopy(pendingValues, start, block, 0, length)))));
        leafBounds.add(bounds);
    }
}
