package io.wharf.executor.local.operator;

import io.wharf.data.Sketch;
import io.wharf.data.vector.ColumnVector;
import io.wharf.executor.local.runtime.FallbackException;
import java.util.Arrays;
import java.util.function.Supplier;

/** Computes a serialized {@link Sketch} of each group. */
final class SketchAccumulator extends Accumulator {
    /** A sketch takes up to 10 kB. */
    private static final int MAX_SKETCH_COUNT = 1000;

    private final Supplier<Sketch> factory;
    private Sketch[] sketches = new Sketch[0];
    private int sketchCount;

    SketchAccumulator(Supplier<Sketch> factory) {
        this.factory = factory;
    }

    @Override
    void resizeValues(int groupCount) {
        sketches = Arrays.copyOf(sketches, groupCount);
    }

    @Override
    void addValue(int groupId, ColumnVector values, int index) {
        if (counts[groupId] == 0) {
            if (++sketchCount > MAX_SKETCH_COUNT) {
                throw FallbackException.createCostLimit("the query has over " + MAX_SKETCH_COUNT + " sketches");
            }
            sketches[groupId] = factory.get();
        }
        sketches[groupId].addValue(values, index);
    }

    @Override
    Object computeResult(int groupId) {
        return sketches[groupId].toByteArray();
    }
}
