package io.wharf.executor.local.operator;

import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import java.util.BitSet;
import java.util.List;

/**
 * A filter by {@code EXISTS}, or by {@code NOT EXISTS} if {@code negated}.
 *
 * @param filter runs the subquery for each row, and stops at its first match
 * @param join reads all matches of all rows at once
 */
public record ExistsStep(Step.Filter filter, JoinStep join, boolean negated) implements Step {
    /** Few rows may have many matches each, as the rows of a dimension table do. */
    private static final int MAX_ROW_BY_ROW_COUNT = 200;

    @Override
    public Rows transformRows(Rows rows, Execution execution) {
        if (rows.getRowCount() <= MAX_ROW_BY_ROW_COUNT) {
            return filter.transformRows(rows, execution);
        }
        BitSet matched = join.findMatchedRows(rows, execution);
        if (negated) {
            matched.flip(0, rows.getRowCount());
        }
        return rows.selectRows(matched.stream().toArray(), matched.cardinality());
    }

    @Override
    public List<Object> getDefinition() {
        return filter.getDefinition();
    }
}
