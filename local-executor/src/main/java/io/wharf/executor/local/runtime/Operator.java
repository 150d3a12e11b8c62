package io.wharf.executor.local.runtime;

/** A compiled plan node. It is immutable, and computes its whole result at once. */
@FunctionalInterface
public interface Operator {
    Rows execute(Execution execution);
}
