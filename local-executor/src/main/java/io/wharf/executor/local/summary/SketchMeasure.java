package io.wharf.executor.local.summary;

import com.google.common.base.Preconditions;
import io.wharf.data.Sketch;
import io.wharf.data.vector.ColumnVector;
import io.wharf.executor.local.runtime.FallbackException;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link Sketch} of each group. A sketch cannot remove values, so a subtraction makes the measure inexact unless it empties the group. */
final class SketchMeasure extends Measure {
    /** A sketch takes up to 10 kB. */
    private static final int MAX_SKETCH_COUNT = 1000;

    private final Supplier<Sketch> factory;
    private final Int2ObjectOpenHashMap<Sketch> sketchesByGroupId = new Int2ObjectOpenHashMap<>();

    /** The groups whose sketches no copy of this measure shares. */
    private BitSet ownedGroupIds = new BitSet();

    private boolean exact = true;

    SketchMeasure(Supplier<Sketch> factory) {
        this.factory = factory;
    }

    @Override
    SketchMeasure createEmpty() {
        return new SketchMeasure(factory);
    }

    @Override
    void resizeValues(int groupCount) {}

    @Override
    void accumulateValues(int[] groupIds, ColumnVector values) {
        for (int index = 0; index < groupIds.length; index++) {
            getOwnedSketch(groupIds[index]).addValue(values, index);
        }
    }

    @Override
    void mergeValues(int[] targetIds, Measure source, int[] sourceIds, int sign) {
        SketchMeasure other = (SketchMeasure) source;
        exact &= other.exact;
        for (int index = 0; index < targetIds.length; index++) {
            Sketch sketch = other.sketchesByGroupId.get(sourceIds[index]);
            if (sketch == null) {
                continue;
            }
            if (sign > 0) {
                getOwnedSketch(targetIds[index]).mergeSketch(sketch.toByteArray());
            } else if (counts[targetIds[index]] == 0) {
                sketchesByGroupId.remove(targetIds[index]);
            } else {
                exact = false;
            }
        }
    }

    private Sketch getOwnedSketch(int groupId) {
        Sketch previous = sketchesByGroupId.get(groupId);
        if (previous != null && ownedGroupIds.get(groupId)) {
            return previous;
        }
        Sketch sketch = factory.get();
        if (previous != null) {
            sketch.mergeSketch(previous.toByteArray());
        } else if (sketchesByGroupId.size() >= MAX_SKETCH_COUNT) {
            throw FallbackException.createCostLimit("the summary has over " + MAX_SKETCH_COUNT + " sketches");
        }
        sketchesByGroupId.put(groupId, sketch);
        ownedGroupIds.set(groupId);
        return sketch;
    }

    @Override
    Measure copyValues() {
        SketchMeasure copy = createEmpty();
        copy.sketchesByGroupId.putAll(sketchesByGroupId);
        copy.exact = exact;
        ownedGroupIds = new BitSet();
        return copy;
    }

    @Override
    boolean isExact() {
        return exact;
    }

    @Override
    @Nullable
    Object getResult(int groupId) {
        Preconditions.checkState(exact, "the sketch of group %s has removed values", groupId);
        Sketch sketch = sketchesByGroupId.get(groupId);
        return sketch == null ? null : sketch.toByteArray();
    }

    @Override
    long getSizeBytes() {
        return getCountBytes()
                + sketchesByGroupId.values().stream()
                        .mapToLong(Sketch::estimateHeapBytes)
                        .sum();
    }
}
