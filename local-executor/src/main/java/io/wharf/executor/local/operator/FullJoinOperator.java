package io.wharf.executor.local.operator;

import io.wharf.data.SqlType;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.sql.plan.Symbol;
import java.util.BitSet;
import java.util.List;

/** A full join: the result of {@code leftJoin}, whose right operator comes from {@link #numberRows}, and the unmatched right rows. */
public record FullJoinOperator(Operator left, JoinStep leftJoin, List<Symbol> outputs) implements Operator {
    /** No plan has a negative symbol id. */
    private static final Symbol ORDINAL = new Symbol(-2, SqlType.BIGINT);

    /** Returns an operator that computes the rows of {@code input} once, and numbers them. */
    public static Operator numberRows(Operator input) {
        return execution -> execution.memoize(
                input, Rows.class, () -> input.execute(execution).addOrdinals(ORDINAL));
    }

    @Override
    public Rows execute(Execution execution) {
        Rows leftRows = left.execute(execution);
        Rows rightRows = leftJoin.getRight().execute(execution);
        Rows joined = leftJoin.transformRows(leftRows, execution);
        LongVector ordinals = (LongVector) joined.getColumn(ORDINAL);
        BitSet unmatched = new BitSet();
        unmatched.set(0, rightRows.getRowCount());
        for (int index = 0; index < ordinals.size(); index++) {
            if (!ordinals.isNull(index)) {
                unmatched.clear((int) ordinals.getLong(index));
            }
        }
        int unmatchedCount = unmatched.cardinality();
        Rows padded = Rows.combineColumns(
                leftRows.selectRows(new int[0], 0)
                        .gatherRows(unmatched.stream().map(_ -> -1).toArray(), unmatchedCount),
                rightRows.selectRows(unmatched.stream().toArray(), unmatchedCount));
        return Rows.of(
                outputs,
                RowBatch.concatenate(
                        outputs.stream().map(Symbol::type).toList(),
                        List.of(joined.getColumns(outputs), padded.getColumns(outputs))));
    }
}
