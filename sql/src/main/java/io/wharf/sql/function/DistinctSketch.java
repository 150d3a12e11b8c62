package io.wharf.sql.function;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.wharf.data.Sketch;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import java.math.BigDecimal;
import java.util.Objects;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.hll.TgtHllType;

/** A HyperLogLog sketch. Its estimate depends only on the set of values, and not on their order or their division among sketches. */
final class DistinctSketch implements Sketch {
    /** The relative standard error is 1.04 / sqrt(2^12), or 1.6%. */
    private static final int LOG_REGISTER_COUNT = 12;

    private static final int OBJECT_BYTES = 128;

    /** The sketch would ignore an empty string, so it gets the hashes of strings. */
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final HllUnion union = new HllUnion(LOG_REGISTER_COUNT);

    static long estimateCount(byte[] serializedSketch) {
        // Unlike the default estimator, the composite one is a function of the registers.
        return Math.round(HllSketch.heapify(serializedSketch).getCompositeEstimate());
    }

    @Override
    public void addValue(ColumnVector values, int index) {
        switch (values) {
            case LongVector longs when longs.getType().kind() != TypeKind.NUMERIC -> union.update(longs.getLong(index));
            case DoubleVector doubles -> union.update(doubles.getDouble(index));
            case BytesVector strings -> {
                int offset = strings.getOffsets()[index];
                union.update(
                        HASHER.hashBytesToLong(strings.getBytes(), offset, strings.getOffsets()[index + 1] - offset));
            }
            default ->
                union.update(((BigDecimal) Objects.requireNonNull(values.getValue(index)))
                        .stripTrailingZeros()
                        .toString());
        }
    }

    @Override
    public void mergeSketch(byte[] serializedSketch) {
        union.update(HllSketch.heapify(serializedSketch));
    }

    /** Synchronized because the union updates its counters when it is read. */
    @Override
    public synchronized byte[] toByteArray() {
        return union.getResult(TgtHllType.HLL_8).toCompactByteArray();
    }

    @Override
    public int estimateHeapBytes() {
        return OBJECT_BYTES + union.getUpdatableSerializationBytes();
    }
}
