package io.wharf.executor.local.operator;

import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** DISTINCT ON: the first row of each key. */
public record DistinctOnOperator(Plan.DistinctOn plan, Operator input) implements Operator {
    @Override
    public Rows execute(Execution execution) {
        Rows rows = input.execute(execution);
        GroupTable groups =
                new GroupTable(plan.keys().stream().map(Symbol::type).toList());
        int[] groupIds = groups.addGroups(rows.getColumns(plan.keys()));
        RowOrder order = new RowOrder(rows, plan.orderBy());
        IntArrayList firstRows = new IntArrayList(groups.getGroupCount());
        for (int index = 0; index < groupIds.length; index++) {
            if (groupIds[index] == firstRows.size()) {
                firstRows.add(index);
            } else if (order.compare(index, firstRows.getInt(groupIds[index])) < 0) {
                firstRows.set(groupIds[index], index);
            }
        }
        return rows.selectRows(firstRows.elements(), firstRows.size());
    }
}
