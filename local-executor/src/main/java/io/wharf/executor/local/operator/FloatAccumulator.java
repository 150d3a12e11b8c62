package io.wharf.executor.local.operator;

import io.wharf.data.FloatAggregate;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Runs a {@link FloatAggregate} of one argument. */
final class FloatAccumulator extends Accumulator {
    private final FloatAggregate aggregate;
    private final int stateLength;
    private double[] states = new double[0];

    FloatAccumulator(FloatAggregate aggregate) {
        this.aggregate = aggregate;
        this.stateLength = aggregate.getStateLength();
    }

    @Override
    void resizeValues(int groupCount) {
        states = Arrays.copyOf(states, groupCount * stateLength);
    }

    @Override
    void addValue(int groupId, ColumnVector values, int index) {
        aggregate.addRow(states, groupId * stateLength, ((DoubleVector) values).getDouble(index), 0);
    }

    @Override
    @Nullable
    Object computeResult(int groupId) {
        return aggregate.computeResult(states, groupId * stateLength);
    }
}
