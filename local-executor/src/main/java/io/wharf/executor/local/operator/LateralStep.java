package io.wharf.executor.local.operator;

import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.runtime.Subquery;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A lateral join: it runs its right side once for each input row.
 *
 * @param rightSymbols the outputs of the right side that the query needs
 */
public record LateralStep(Plan.Join join, Subquery right, List<Symbol> rightSymbols) implements Step {
    /** A key hint or a top-N search passes a row through the step several times, and must get the same tied rows. */
    private record FirstResults(Map<List<Expression>, RowBatch> batchesByOuterValues) {}

    @Override
    public List<Object> getDefinition() {
        return List.of(join.right(), join.kind(), join.condition());
    }

    @Override
    public Rows transformRows(Rows left, Execution execution) {
        List<RowBatch> batches = new ArrayList<>(left.getRowCount());
        IntArrayList leftIndexes = new IntArrayList();
        right.executeForEachRow(left, execution, (rows, leftIndex) -> {
            RowBatch batch = right.breaksTies()
                    ? execution
                            .memoize(this, FirstResults.class, () -> new FirstResults(new HashMap<>()))
                            .batchesByOuterValues()
                            .computeIfAbsent(
                                    right.listOuterValues(left, leftIndex, execution),
                                    _ -> rows.getColumns(rightSymbols))
                    : rows.getColumns(rightSymbols);
            batches.add(batch);
            leftIndexes.addAll(Collections.nCopies(batch.rowCount(), leftIndex));
        });
        Rows rightRows = Rows.of(
                rightSymbols,
                RowBatch.concatenate(rightSymbols.stream().map(Symbol::type).toList(), batches));
        return new RowPairs(left, rightRows, leftIndexes, IntArrayList.wrap(Vectors.createIndexes(leftIndexes.size())))
                .joinRows(join.condition(), join.kind() == Plan.JoinKind.LEFT, execution);
    }

    @Override
    public boolean isRedundantFor(Set<Symbol> symbols) {
        return join.kind() == Plan.JoinKind.LEFT && Collections.disjoint(symbols, rightSymbols);
    }
}
