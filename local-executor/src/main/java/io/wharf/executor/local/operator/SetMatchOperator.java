package io.wharf.executor.local.operator;

import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.sql.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** INTERSECT and EXCEPT. */
public record SetMatchOperator(Plan.SetOperation plan, Operator left, Operator right) implements Operator {
    @Override
    public Rows execute(Execution execution) {
        RowBatch leftRows = left.execute(execution).getColumns(plan.left().outputs());
        GroupTable groups = new GroupTable(plan.getOutputTypes());
        int[] leftGroups = groups.addGroups(leftRows);
        int[] rightCounts = new int[groups.getGroupCount()];
        for (int groupId : groups.findGroups(
                right.execute(execution).getColumns(plan.right().outputs()))) {
            if (groupId != GroupTable.ABSENT) {
                rightCounts[groupId]++;
            }
        }
        int[] leftCounts = new int[rightCounts.length];
        IntArrayList indexes = new IntArrayList();
        for (int index = 0; index < leftGroups.length; index++) {
            int occurrence = leftCounts[leftGroups[index]]++;
            boolean isMatched = occurrence < rightCounts[leftGroups[index]];
            if ((plan.all() || occurrence == 0) && isMatched == (plan.operator() == Plan.SetOperator.INTERSECT)) {
                indexes.add(index);
            }
        }
        return Rows.of(plan.outputs(), leftRows.gather(indexes.elements(), indexes.size()));
    }
}
