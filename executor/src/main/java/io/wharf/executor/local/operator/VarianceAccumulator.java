package io.wharf.executor.local.operator;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.executor.local.runtime.FallbackException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The variance or standard deviation of floating-point values, by the method of Youngs and Cramer, as in PostgreSQL. */
final class VarianceAccumulator extends Accumulator {
    private final boolean isSample;
    private final boolean takesRoot;
    private double[] sums = new double[0];
    private double[] squaredDeviations = new double[0];

    VarianceAccumulator(String functionName) {
        this.isSample = !functionName.endsWith("_pop");
        this.takesRoot = functionName.startsWith("stddev");
    }

    @Override
    void resizeValues(int groupCount) {
        sums = Arrays.copyOf(sums, groupCount);
        squaredDeviations = Arrays.copyOf(squaredDeviations, groupCount);
    }

    @Override
    void addValue(int groupId, ColumnVector values, int index) {
        double value = ((DoubleVector) values).getDouble(index);
        double count = (double) counts[groupId];
        sums[groupId] += value;
        if (count > 0) {
            double deviation = value * (count + 1) - sums[groupId];
            squaredDeviations[groupId] += deviation * deviation / ((count + 1) * count);
        }
    }

    @Override
    @Nullable
    Object getResult(int groupId) {
        return isSample && counts[groupId] == 1 ? null : super.getResult(groupId);
    }

    @Override
    Object computeResult(int groupId) {
        double variance = squaredDeviations[groupId] / (counts[groupId] - (isSample ? 1 : 0));
        if (!Double.isFinite(variance) || !Double.isFinite(sums[groupId])) {
            throw new FallbackException("a variance may have overflowed");
        }
        return takesRoot ? Math.sqrt(variance) : variance;
    }
}
