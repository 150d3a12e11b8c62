package io.wharf.executor.local.operator;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.executor.local.runtime.FallbackException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The variance or standard deviation of floating-point values, by Welford's method. It cannot remove a value. */
final class VarianceAccumulator extends Accumulator {
    private final boolean isSample;
    private final boolean takesRoot;
    private double[] means = new double[0];
    private double[] squaredDeviations = new double[0];

    VarianceAccumulator(String functionName) {
        this.isSample = !functionName.endsWith("_pop");
        this.takesRoot = functionName.startsWith("stddev");
    }

    @Override
    void resizeValues(int groupCount) {
        means = Arrays.copyOf(means, groupCount);
        squaredDeviations = Arrays.copyOf(squaredDeviations, groupCount);
    }

    @Override
    boolean applyValue(int groupId, ColumnVector values, int index, int sign) {
        addSample(groupId, 1, ((DoubleVector) values).getDouble(index), 0);
        return sign > 0;
    }

    @Override
    void mergeValue(int groupId, Accumulator other, int otherId) {
        VarianceAccumulator source = (VarianceAccumulator) other;
        addSample(groupId, source.counts[otherId], source.means[otherId], source.squaredDeviations[otherId]);
    }

    private void addSample(int groupId, long count, double mean, double sampleDeviations) {
        double difference = mean - means[groupId];
        double share = (double) count / (counts[groupId] + count);
        means[groupId] += difference * share;
        squaredDeviations[groupId] += sampleDeviations + difference * difference * share * counts[groupId];
    }

    @Override
    @Nullable
    Object getResult(int groupId) {
        return isSample && counts[groupId] == 1 ? null : super.getResult(groupId);
    }

    @Override
    Object computeResult(int groupId) {
        double variance = squaredDeviations[groupId] / (counts[groupId] - (isSample ? 1 : 0));
        if (!Double.isFinite(variance)) {
            throw new FallbackException("a variance may have overflowed");
        }
        return takesRoot ? Math.sqrt(variance) : variance;
    }
}
