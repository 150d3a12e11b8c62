package io.wharf.data;

import org.jspecify.annotations.Nullable;

/**
 * An aggregate of one or two floating-point arguments, which both executors run. The state of a group is a fixed number of
 * doubles, initially 0. The caller skips rows with a NULL argument.
 */
public interface FloatAggregate {
    int getArgumentCount();

    int getStateLength();

    /** Adds a row to the state at index {@code offset} of {@code states}. With one argument, {@code second} is ignored. */
    void addRow(double[] states, int offset, double first, double second);

    /** Adds the rows of the state {@code source} to the state {@code target}. */
    void mergeState(double[] target, double[] source);

    /** Returns the result for the state at index {@code offset} of {@code states}. */
    @Nullable
    Double computeResult(double[] states, int offset);
}
