package io.wharf.sql.function;

import io.wharf.data.Sketch;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import java.lang.foreign.MemorySegment;
import org.apache.datasketches.kll.KllLongsSketch;

/** A KLL sketch of doubles. It holds them as longs with the same order, because the library's sketch of doubles ignores NaN. */
final class QuantileSketch implements Sketch {
    /** The rank error is under 0.7% with a probability of 99%. Up to this many values, quantiles are exact. */
    private static final int LEVEL_CAPACITY = 400;

    private static final int OBJECT_BYTES = 192;

    /** The capacities of the levels are a geometric series with this sum. */
    private static final int MAX_ITEM_COUNT = 3 * LEVEL_CAPACITY;

    private final KllLongsSketch sketch = KllLongsSketch.newHeapInstance(LEVEL_CAPACITY);

    static double estimateQuantile(byte[] serializedSketch, double fraction) {
        KllLongsSketch decoded = decodeSketch(serializedSketch);
        // The middle of the row that percentile_disc selects, so that the library's rounding cannot select its
        // neighbor.
        double rank = Math.max(0, Math.ceil(fraction * decoded.getN()) - 0.5) / decoded.getN();
        return Double.longBitsToDouble(flipNegativeBits(decoded.getQuantile(rank)));
    }

    @Override
    public void addValue(ColumnVector values, int index) {
        sketch.update(flipNegativeBits(Double.doubleToLongBits(((DoubleVector) values).getDouble(index))));
    }

    @Override
    public void mergeSketch(byte[] serializedSketch) {
        sketch.merge(decodeSketch(serializedSketch));
    }

    @Override
    public byte[] toByteArray() {
        return sketch.toByteArray();
    }

    @Override
    public int estimateHeapBytes() {
        return OBJECT_BYTES + Long.BYTES * (sketch.isEstimationMode() ? MAX_ITEM_COUNT : LEVEL_CAPACITY);
    }

    private static KllLongsSketch decodeSketch(byte[] serializedSketch) {
        return KllLongsSketch.heapify(MemorySegment.ofArray(serializedSketch));
    }

    /** Maps the bits of a double to a long with the same order, and back. */
    private static long flipNegativeBits(long bits) {
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }
}
