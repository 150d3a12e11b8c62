package io.wharf.executor.local.runtime;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.vector.Vectors;
import io.wharf.sql.plan.Expression;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** Evaluates AND, OR, CASE and COALESCE. A later operand sees only the rows that are still undecided. */
final class Conditionals {
    private final Execution execution;
    private Rows pendingRows;
    /** For each pending row, its index among all rows. */
    private final int[] pendingIndexes;

    private final ColumnVector[] resultVectors;
    private final int[] resultIndexes;

    private Conditionals(Rows rows, Execution execution) {
        this.execution = execution;
        this.pendingRows = rows;
        this.pendingIndexes = Vectors.createIndexes(rows.getRowCount());
        this.resultVectors = new ColumnVector[rows.getRowCount()];
        this.resultIndexes = new int[rows.getRowCount()];
    }

    /** Evaluates OR if {@code decisiveValue} is true, otherwise AND. */
    static ColumnVector evaluateConnective(
            List<Expression> operands, boolean decisiveValue, Rows rows, Execution execution) {
        Conditionals state = new Conditionals(rows, execution);
        Booleans result = new Booleans(rows.getRowCount());
        for (int index = 0; index < rows.getRowCount(); index++) {
            result.setValue(index, !decisiveValue);
        }
        for (Expression operand : operands) {
            ColumnVector values = state.evaluatePending(operand);
            for (int index = 0; index < values.size(); index++) {
                if (values.isNull(index)) {
                    result.setNull(state.pendingIndexes[index]);
                } else if (Booleans.isTrue(values, index) == decisiveValue) {
                    result.setValue(state.pendingIndexes[index], decisiveValue);
                }
            }
            state.retainPending(index -> values.isNull(index) || Booleans.isTrue(values, index) != decisiveValue);
        }
        return result.build();
    }

    static ColumnVector evaluateCase(Expression.Case expression, Rows rows, Execution execution) {
        // Null for as long as all rows take the same branch.
        Conditionals state = null;
        for (Expression.When when : expression.whens()) {
            ColumnVector flags =
                    Evaluator.evaluateVector(when.condition(), state == null ? rows : state.pendingRows, execution);
            if (state == null) {
                int trueCount = countTrue(flags);
                if (trueCount == 0) {
                    continue;
                }
                if (trueCount == flags.size()) {
                    return Evaluator.evaluateVector(when.result(), rows, execution);
                }
                state = new Conditionals(rows, execution);
            }
            state.decideRows(when.result(), index -> Booleans.isTrue(flags, index));
        }
        if (state == null) {
            return Evaluator.evaluateVector(expression.otherwise(), rows, execution);
        }
        state.decideRows(expression.otherwise(), _ -> true);
        return state.buildResult(expression.type());
    }

    static ColumnVector evaluateCoalesce(Expression.Coalesce expression, Rows rows, Execution execution) {
        Conditionals state = new Conditionals(rows, execution);
        for (Expression operand : expression.operands()) {
            ColumnVector values = Vectors.convertExactly(state.evaluatePending(operand), expression.type());
            for (int index = 0; index < values.size(); index++) {
                state.setResult(index, values, index);
            }
            state.retainPending(values::isNull);
        }
        return state.buildResult(expression.type());
    }

    private static int countTrue(ColumnVector flags) {
        int count = 0;
        for (int index = 0; index < flags.size(); index++) {
            count += Booleans.isTrue(flags, index) ? 1 : 0;
        }
        return count;
    }

    private ColumnVector evaluatePending(Expression expression) {
        return Evaluator.evaluateVector(expression, pendingRows, execution);
    }

    private void decideRows(Expression result, IntPredicate isChosen) {
        IntArrayList chosen = findPending(isChosen);
        ColumnVector values = Evaluator.evaluateVector(result, selectPending(chosen), execution);
        for (int index = 0; index < chosen.size(); index++) {
            setResult(chosen.getInt(index), values, index);
        }
        retainPending(isChosen.negate());
    }

    private void setResult(int pendingIndex, ColumnVector values, int valueIndex) {
        resultVectors[pendingIndexes[pendingIndex]] = values;
        resultIndexes[pendingIndexes[pendingIndex]] = valueIndex;
    }

    private void retainPending(IntPredicate isRetained) {
        IntArrayList retained = findPending(isRetained);
        pendingRows = selectPending(retained);
        for (int index = 0; index < retained.size(); index++) {
            pendingIndexes[index] = pendingIndexes[retained.getInt(index)];
        }
    }

    private IntArrayList findPending(IntPredicate predicate) {
        IntArrayList indexes = new IntArrayList(pendingRows.getRowCount());
        for (int index = 0; index < pendingRows.getRowCount(); index++) {
            if (predicate.test(index)) {
                indexes.add(index);
            }
        }
        return indexes;
    }

    private Rows selectPending(IntArrayList indexes) {
        return indexes.size() == pendingRows.getRowCount()
                ? pendingRows
                : pendingRows.selectRows(indexes.elements(), indexes.size());
    }

    private ColumnVector buildResult(SqlType type) {
        if (resultVectors[0].size() == resultVectors.length
                && Arrays.stream(resultVectors).allMatch(resultVectors[0]::equals)) {
            return resultVectors[0];
        }
        VectorBuilder builder = new VectorBuilder(type, resultVectors.length);
        for (int index = 0; index < resultVectors.length; index++) {
            builder.appendFrom(resultVectors[index], resultIndexes[index]);
        }
        return builder.build();
    }
}
