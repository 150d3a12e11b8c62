package io.wharf.executor.printer;

import io.wharf.data.SqlType;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** A subplan as a common table, which DuckDB computes once. {@code scan} reads it, and has the outputs of the subplan. */
record MaterializedSubplan(Plan.CommonTable table, Plan scan) {
    /** An output that is not among {@code neededSymbols} becomes NULL, so that computing it cannot fail. */
    static MaterializedSubplan materializePlan(
            Plan subplan, Set<Symbol> neededSymbols, Function<SqlType, Symbol> createSymbol) {
        List<Symbol> storedSymbols = new ArrayList<>();
        List<Symbol> scannedSymbols = new ArrayList<>();
        List<Plan.Assignment> outputs = new ArrayList<>();
        for (Symbol output : subplan.outputs()) {
            Expression value = new Expression.Constant(output.type(), null);
            if (subplan instanceof Plan.Project project
                    && project.assignments().get(outputs.size()).expression() instanceof Expression.Constant constant) {
                // DuckDB requires a constant, not a stored column, as the separator or percentile of an aggregate.
                value = constant;
            } else if (neededSymbols.contains(output)) {
                storedSymbols.add(output);
                scannedSymbols.add(createSymbol.apply(output.type()));
                value = new Expression.Column(scannedSymbols.getLast());
            }
            outputs.add(new Plan.Assignment(output, value));
        }
        int tableId = createSymbol.apply(SqlType.INTEGER).id();
        return new MaterializedSubplan(
                new Plan.CommonTable(tableId, Plans.selectOutputs(subplan, storedSymbols), false),
                new Plan.Project(new Plan.CommonTableScan(tableId, scannedSymbols), outputs));
    }
}
