package io.wharf.executor.local;

import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.sql.plan.ConstantRows;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import java.util.List;

/** The operators whose rows the statement or its caller lists. */
final class ListOperators {
    /** Rows that the caller has already materialized are cheaper to process here than to copy to DuckDB, up to a join or two. */
    private static final int BUDGET_PER_INPUT_ROW = 2;

    private ListOperators() {}

    static Operator compileValues(Plan.Values values) {
        if (values.rows() instanceof ConstantRows constants) {
            return _ -> Rows.of(values.outputs(), constants.getBatch());
        }

        return execution -> {
            List<VectorBuilder> builders = values.outputs().stream()
                    .map(symbol ->
                            new VectorBuilder(symbol.type(), values.rows().size()))
                    .toList();
            for (List<Expression> row : values.rows()) {
                for (int columnIndex = 0; columnIndex < builders.size(); columnIndex++) {
                    builders.get(columnIndex).appendValue(Evaluator.evaluateScalar(row.get(columnIndex), execution));
                }
            }
            return Rows.of(
                    values.outputs(),
                    new RowBatch(
                            builders.stream().map(VectorBuilder::build).toList(),
                            values.rows().size()));
        };
    }

    static Operator compileInput(Plan.InputRelation input) {
        List<SqlType> types = input.getOutputTypes();
        return execution -> {
            RowBatch rows =
                    RowBatch.concatenate(types, execution.getContext().inputs().apply(input.name()));
            execution.extendBudget((long) BUDGET_PER_INPUT_ROW * rows.rowCount());
            return Rows.of(input.outputs(), rows);
        };
    }
}
