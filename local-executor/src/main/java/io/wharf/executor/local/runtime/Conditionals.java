package io.wharf.executor.local.runtime;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Evaluates AND, OR, CASE and COALESCE. A later operand sees only the rows that are still undecided. */
final class Conditionals {
    private final Execution execution;
    private Rows pendingRows;

    /** For each pending row, its index among all rows. */
    private final int[] pendingIndexes;

    private final List<ColumnVector> results = new ArrayList<>();

    /** For each row, the index of its value in the concatenation of {@code results}. */
    private final int[] resultIndexes;

    private int resultCount;

    private Conditionals(Rows rows, Execution execution) {
        this.execution = execution;
        this.pendingRows = rows;
        this.pendingIndexes = Vectors.createIndexes(rows.getRowCount());
        this.resultIndexes = new int[rows.getRowCount()];
    }

    /** Evaluates OR if {@code decisiveValue} is true, otherwise AND. */
    static ColumnVector evaluateConnective(
            List<Expression> operands, boolean decisiveValue, Rows rows, Execution execution) {
        Conditionals state = new Conditionals(rows, execution);
        long undecidedSlot = decisiveValue ? 0 : 1;
        boolean[] hasNullOperand = null;
        for (Expression operand : operands) {
            if (decisiveValue && isAlwaysFalse(operand, rows)) {
                continue;
            }
            LongVector values = (LongVector) state.evaluatePending(operand);
            boolean[] nulls = values.getNulls();
            for (int index = 0; nulls != null && index < values.size(); index++) {
                hasNullOperand = hasNullOperand == null ? new boolean[rows.getRowCount()] : hasNullOperand;
                hasNullOperand[state.pendingIndexes[index]] |= nulls[index];
            }
            state.retainPending(
                    decisiveValue
                            ? Booleans.findSlots(values, 0)
                            : Booleans.findSlots(Booleans.negateVector(values), 0));
        }
        long[] slots = new long[rows.getRowCount()];
        boolean[] nulls = hasNullOperand == null ? null : new boolean[slots.length];
        Arrays.fill(slots, 1 - undecidedSlot);
        for (int index = 0; index < state.pendingRows.getRowCount(); index++) {
            int rowIndex = state.pendingIndexes[index];
            slots[rowIndex] = undecidedSlot;
            if (nulls != null && hasNullOperand != null) {
                nulls[rowIndex] = hasNullOperand[rowIndex];
            }
        }
        return Arithmetic.createVector(SqlType.BOOLEAN, slots, nulls);
    }

    static ColumnVector evaluateCase(Expression.Case expression, Rows rows, Execution execution) {
        if (expression.whens().stream().allMatch(when -> isAlwaysFalse(when.condition(), rows))) {
            return Evaluator.evaluateVector(expression.otherwise(), rows, execution);
        }
        Conditionals state = new Conditionals(rows, execution);
        for (Expression.When when : expression.whens()) {
            ColumnVector flags = state.evaluatePending(when.condition());
            IntArrayList chosen = Booleans.findSlots(flags, 1);
            if (chosen.isEmpty()) {
                continue;
            }
            if (chosen.size() == rows.getRowCount()) {
                return state.evaluatePending(when.result());
            }
            state.addResult(
                    Evaluator.evaluateVector(when.result(), state.selectPending(chosen), execution), chosen.elements());
            state.retainPending(Booleans.findSlots(flags, 0));
        }
        ColumnVector values = state.evaluatePending(expression.otherwise());
        state.addResult(values, Vectors.createIndexes(values.size()));
        return state.buildResult(expression.type());
    }

    static ColumnVector evaluateCoalesce(Expression.Coalesce expression, Rows rows, Execution execution) {
        Conditionals state = new Conditionals(rows, execution);
        for (Expression operand : expression.operands()) {
            ColumnVector values = Vectors.convertExactly(state.evaluatePending(operand), expression.type());
            state.addResult(values, Vectors.createIndexes(values.size()));
            state.retainPending(Booleans.findSlots(Booleans.testNulls(values), 1));
        }
        return state.buildResult(expression.type());
    }

    /** A write has such a test for each NOT NULL column. */
    private static boolean isAlwaysFalse(Expression condition, Rows rows) {
        return condition instanceof Expression.IsNull(Expression.Column column) && !rows.mayHaveNulls(column.symbol());
    }

    private ColumnVector evaluatePending(Expression expression) {
        return Evaluator.evaluateVector(expression, pendingRows, execution);
    }

    /** Makes each of {@code values} the result of the pending row with the corresponding one of {@code indexes}. */
    private void addResult(ColumnVector values, int[] indexes) {
        for (int index = 0; index < values.size(); index++) {
            resultIndexes[pendingIndexes[indexes[index]]] = resultCount + index;
        }
        if (values.size() > 0) {
            results.add(values);
            resultCount += values.size();
        }
    }

    private void retainPending(IntArrayList retained) {
        pendingRows = selectPending(retained);
        int[] indexes = retained.elements();
        for (int index = 0; index < retained.size(); index++) {
            pendingIndexes[index] = pendingIndexes[indexes[index]];
        }
    }

    private Rows selectPending(IntArrayList indexes) {
        return indexes.size() == pendingRows.getRowCount()
                ? pendingRows
                : pendingRows.selectRows(indexes.elements(), indexes.size());
    }

    private ColumnVector buildResult(SqlType type) {
        if (results.size() == 1) {
            return results.getFirst();
        }
        VectorBuilder builder = new VectorBuilder(type, resultCount);
        for (ColumnVector values : results) {
            builder.appendRange(values, 0, values.size());
        }
        return builder.build().gather(resultIndexes, resultIndexes.length);
    }
}
