package io.wharf.executor.local.operator;

import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.sql.plan.Symbol;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A filter by {@code EXISTS}, or by {@code NOT EXISTS} if {@code negated}.
 *
 * @param filter runs the subquery for each row, and stops at its first match
 * @param join reads all matches of all rows at once
 * @param readsTotals whether {@code join} reads one row for each key, from the totals of a projection
 */
public record ExistsStep(Step.Filter filter, JoinStep join, boolean negated, boolean readsTotals) implements Step {
    /** Few rows may have many matches each, as the rows of a dimension table do. */
    private static final int MAX_ROW_BY_ROW_COUNT = 200;

    @Override
    public Rows transformRows(Rows rows, Execution execution) {
        if (!readsTotals
                && rows.getRowCount()
                        <= (searchesProjection() ? JoinStep.MAX_LOOKUP_KEY_COUNT : MAX_ROW_BY_ROW_COUNT)) {
            return filter.transformRows(rows, execution);
        }
        BitSet matched = join.findMatchedRows(rows, execution);
        if (negated) {
            matched.flip(0, rows.getRowCount());
        }
        return rows.selectRows(matched.stream().toArray(), matched.cardinality());
    }

    /** Returns whether a key is the first of a projection, which has any number of rows for a value and finds one of them at once. */
    private boolean searchesProjection() {
        return join.getRight() instanceof Pipeline right
                && join.getRightKeys().stream()
                        .anyMatch(key -> right.access().getProjections().coversScanByKey(right.inlineProjections(key)));
    }

    /** Returns the rows of {@code keyQuery}, or null unless computing them costs less than testing the rows of {@code outer}. */
    public static @Nullable RowBatch findHintKeys(Pipeline outer, BoundedQuery keyQuery, Execution execution) {
        Optional<?> keys = execution.memoize(keyQuery, Optional.class, () -> {
            long candidateCount = outer.countCandidates(execution);
            return Optional.ofNullable(
                            candidateCount <= MAX_ROW_BY_ROW_COUNT
                                    ? null
                                    : keyQuery.tryExecute(new RowBatch(List.of(), 0), candidateCount, execution))
                    .map(rows -> {
                        GroupTable distinctKeys = new GroupTable(
                                keyQuery.outputs().stream().map(Symbol::type).toList());
                        distinctKeys.addGroups(rows.getColumns(keyQuery.outputs()));
                        return distinctKeys.getKeys();
                    })
                    .filter(batch -> batch.rowCount() <= JoinStep.MAX_LOOKUP_KEY_COUNT);
        });
        return (RowBatch) keys.orElse(null);
    }

    @Override
    public List<Object> getDefinition() {
        return filter.getDefinition();
    }
}
