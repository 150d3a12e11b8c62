package io.wharf.executor.local.operator;

import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;

/** A step on the whole result of an operator that is no {@link Pipeline}. */
public record StepOperator(Operator input, Step step) implements Operator {
    @Override
    public Rows execute(Execution execution) {
        return step.transformRows(input.execute(execution), execution);
    }
}
