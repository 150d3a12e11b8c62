package io.wharf.executor.local.runtime;

/** An operator of EXPLAIN ANALYZE. {@code measurement} runs {@code operator}, whose form the planner can still see. */
public record MeasuredOperator(Operator operator, Operator measurement) implements Operator {
    @Override
    public Rows execute(Execution execution) {
        return measurement.execute(execution);
    }
}
