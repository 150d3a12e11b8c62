package io.wharf.executor.local.summary;

import io.wharf.data.Sketch;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.function.SketchAggregates;
import io.wharf.sql.plan.Plan;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate call for all groups of a summary. Unlike a scan's accumulator, it can be copied and subtracted. */
abstract class Measure {
    /** The number of non-NULL values of each group. */
    long[] counts = LongArrays.EMPTY_ARRAY;

    /** Whether {@link #counts} is the summary's array of row counts, which the summary updates before the measure. */
    private boolean sharesCounts;

    /** Returns null if {@code call} has no measure. */
    static @Nullable Supplier<Measure> findFactory(Plan.AggregateCall call) {
        SqlType argumentType = call.arguments().isEmpty()
                ? SqlType.BOOLEAN
                : call.arguments().getFirst().type();
        SqlType resultType = call.function().resultType();
        String name = call.function().name();
        boolean isFloat = resultType.kind() == TypeKind.DOUBLE && argumentType.getVectorKind() == VectorKind.DOUBLE;
        Supplier<Measure> factory = switch (name) {
            case "count" -> Count::new;
            case "min", "bool_and", "every" -> () -> new ExtremumMeasure(-1, argumentType);
            case "max", "bool_or" -> () -> new ExtremumMeasure(1, argumentType);
            case "sum", "avg" -> {
                if (Vectors.isInteger(argumentType) || argumentType.kind() == TypeKind.NUMERIC) {
                    yield argumentType.getVectorKind() == VectorKind.LONG
                            ? () -> new LongSumMeasure(
                                    Math.max(argumentType.scale(), 0), resultType, name.equals("avg"))
                            : () -> new DecimalSumMeasure(name.equals("avg"));
                }
                yield isFloat ? () -> new FloatMeasure(name) : null;
            }
            case "variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop" ->
                isFloat ? () -> new FloatMeasure(name) : null;
            default -> {
                Supplier<Sketch> sketchFactory = SketchAggregates.findFactory(call.function());
                yield sketchFactory == null ? null : () -> new SketchMeasure(sketchFactory);
            }
        };
        if (factory == null || !call.distinct()) {
            return factory;
        }
        // Of equal values such as 1.0 and 1.00, the one that was stored first may have been deleted.
        return name.equals("count") || Vectors.hasExactEquality(argumentType)
                ? () -> new DistinctMeasure(argumentType, factory.get())
                : null;
    }

    /** Uses {@code rowCounts}, which is at least as long, for {@link #counts}, until a row has no value. */
    final void shareCounts(long[] rowCounts) {
        if (rowCounts.length > counts.length) {
            resizeValues(rowCounts.length);
        }
        counts = rowCounts;
        sharesCounts = true;
    }

    final boolean hasSharedCounts() {
        return sharesCounts;
    }

    /** Must precede a change of the row counts that does not apply to this measure. */
    final void separateCounts() {
        if (sharesCounts) {
            counts = counts.clone();
            sharesCounts = false;
        }
    }

    /** Grows the arrays to at least {@code groupCount} entries. */
    final void reserveGroups(int groupCount) {
        if (groupCount > counts.length) {
            counts = LongArrays.grow(counts, groupCount);
            resizeValues(counts.length);
        }
    }

    /** Adds each value to the group with the same index in {@code groupIds}. No value is NULL. */
    final void addValues(int[] groupIds, ColumnVector values) {
        for (int index = 0; !sharesCounts && index < groupIds.length; index++) {
            counts[groupIds[index]]++;
        }
        accumulateValues(groupIds, values);
    }

    /** Adds ({@code sign} 1) or subtracts ({@code sign} -1) each group {@code sourceIds[i]} of {@code source} at {@code targetIds[i]}. */
    final void mergeGroups(int[] targetIds, Measure source, int[] sourceIds, int sign) {
        for (int index = 0; !sharesCounts && index < targetIds.length; index++) {
            counts[targetIds[index]] += sign * source.counts[sourceIds[index]];
        }
        mergeValues(targetIds, source, sourceIds, sign);
    }

    final Measure createCopy() {
        Measure copy = copyValues();
        copy.counts = counts.clone();
        return copy;
    }

    /** Returns a copy for the copy of the summary that has {@code rowCounts}. */
    final Measure createCopy(long[] rowCounts) {
        if (!sharesCounts) {
            return createCopy();
        }
        Measure copy = copyValues();
        copy.counts = rowCounts;
        copy.sharesCounts = true;
        return copy;
    }

    final long getCountBytes() {
        return sharesCounts ? 0 : (long) Long.BYTES * counts.length;
    }

    /** See {@link Summary#isExact}. */
    boolean isExact() {
        return true;
    }

    /** Returns the number of entries besides the groups. */
    int getEntryCount() {
        return 0;
    }

    /** Returns values that sort like the results of {@code groupIds} and are cheaper to compute, or null. */
    @Nullable
    ColumnVector findSortValues(int[] groupIds) {
        return null;
    }

    abstract Measure createEmpty();

    abstract void resizeValues(int groupCount);

    abstract void accumulateValues(int[] groupIds, ColumnVector values);

    /** {@link #counts} already includes the change. */
    abstract void mergeValues(int[] targetIds, Measure source, int[] sourceIds, int sign);

    abstract Measure copyValues();

    abstract @Nullable Object getResult(int groupId);

    abstract long getSizeBytes();

    private static final class Count extends Measure {
        @Override
        Measure createEmpty() {
            return new Count();
        }

        @Override
        void resizeValues(int groupCount) {}

        @Override
        void accumulateValues(int[] groupIds, ColumnVector values) {}

        @Override
        void mergeValues(int[] targetIds, Measure source, int[] sourceIds, int sign) {}

        @Override
        Measure copyValues() {
            return new Count();
        }

        @Override
        Object getResult(int groupId) {
            return counts[groupId];
        }

        @Override
        long getSizeBytes() {
            return getCountBytes();
        }
    }
}
