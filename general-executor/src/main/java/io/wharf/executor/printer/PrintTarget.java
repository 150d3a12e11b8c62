package io.wharf.executor.printer;

import io.wharf.data.vector.RowBatch;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.List;

/** Supplies the parts of a query that depend on the DuckDB instance and the snapshot. */
public interface PrintTarget {
    /** Returns a query with one column for each of {@code symbols}, which are outputs of {@code scan}; any one if none. */
    String printScan(Plan.TableScan scan, List<Symbol> symbols);

    /** Returns a FROM item with the rows of {@code input}. */
    String printInput(Plan.InputRelation input);

    /** Returns a FROM item with {@code rows}. */
    String printRows(RowBatch rows);

    /** Returns an expression that evaluates {@code call} on the SQL expressions {@code arguments}. */
    String printJavaCall(JavaCall call, List<String> arguments);
}
