package io.wharf.executor.local.runtime;

import io.wharf.data.vector.ColumnVector;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Symbol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjIntConsumer;

/** A compiled subquery. {@code outerSymbols} are the columns of enclosing queries that it refers to.
 *
 * @param searchedTableIds the tables that it reads through an index
 * @param breaksTies whether it calls no volatile function, but two runs may choose different rows
 */
public record Subquery(Operator operator, List<Symbol> outerSymbols, List<Long> searchedTableIds, boolean breaksTies) {
    /** The fixed cost of one run, in rows. */
    public static final int RUN_COST = 100;

    /** This many runs take about as long as the general executor needs for a join with a large table. */
    private static final int MAX_EXTRA_RUN_COUNT = 5000;

    /** Passes the result for each of {@code outerRows}, and that row's index, to {@code consumer}. */
    public void executeForEachRow(Rows outerRows, Execution execution, ObjIntConsumer<Rows> consumer) {
        extendBudget(outerRows.getRowCount(), execution);
        execution.requireBudget((long) RUN_COST * outerRows.getRowCount());
        for (int index = 0; index < outerRows.getRowCount(); index++) {
            execution.chargeRows(RUN_COST);
            Map<Symbol, ColumnVector> outerValues = new HashMap<>();
            for (Symbol symbol : outerSymbols) {
                ColumnVector column = Evaluator.getColumn(symbol, outerRows, execution);
                outerValues.put(symbol, column.gather(new int[] {index & Evaluator.getIndexMask(column)}, 1));
            }
            consumer.accept(operator.execute(execution.bindOuterValues(outerValues)), index);
        }
    }

    /** Returns the values of {@link #outerSymbols} in row {@code index} of {@code rows}, as a key of a map. */
    public List<Expression> listOuterValues(Rows rows, int index, Execution execution) {
        return outerSymbols.stream()
                .<Expression>map(symbol -> {
                    ColumnVector column = Evaluator.getColumn(symbol, rows, execution);
                    return new Expression.Constant(
                            symbol.type(), column.getValue(index & Evaluator.getIndexMask(column)));
                })
                .toList();
    }

    /** The first runs may cost as much as the general executor's scans of the searched tables. */
    private void extendBudget(int runCount, Execution execution) {
        if (execution
                .getRoot()
                .memoize(this, AtomicBoolean.class, AtomicBoolean::new)
                .getAndSet(true)) {
            return;
        }
        long tableRowCount = 0;
        for (long tableId : searchedTableIds) {
            tableRowCount += execution.getContext().snapshot().getTable(tableId).getRowCount();
        }
        execution.extendBudget(Math.min((long) RUN_COST * Math.min(runCount, MAX_EXTRA_RUN_COUNT), tableRowCount));
    }
}
