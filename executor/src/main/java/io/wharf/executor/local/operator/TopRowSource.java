package io.wharf.executor.local.operator;

import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;

/** Finds rows of a pipeline that include its first ones in a sort order. */
@FunctionalInterface
public interface TopRowSource {
    Rows findRows(int limit, Execution execution);
}
