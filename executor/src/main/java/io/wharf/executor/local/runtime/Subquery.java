package io.wharf.executor.local.runtime;

import io.wharf.data.vector.ColumnVector;
import io.wharf.sql.plan.Symbol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/** A compiled subquery. {@code outerSymbols} are the columns of enclosing queries that it refers to. */
public record Subquery(Operator operator, List<Symbol> outerSymbols) {
    /** The fixed cost of one run, in rows. */
    private static final int RUN_COST = 100;

    /** Passes the result for each of {@code outerRows}, and that row's index, to {@code consumer}. */
    public void executeForEachRow(Rows outerRows, Execution execution, ObjIntConsumer<Rows> consumer) {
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
}
