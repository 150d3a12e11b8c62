package io.wharf.executor.local.runtime;

import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.executor.local.vector.EncodedBatch;
import io.wharf.executor.local.vector.Encoding;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Symbol;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Evaluates an expression of one BYTES column once for each of the column's value ids that occurs in the rows. */
public final class DictionaryEvaluation {
    private DictionaryEvaluation() {}

    /** Returns the BYTES column that alone determines {@code expression} within a statement, or null. */
    public static @Nullable Symbol findSoleColumn(Expression expression) {
        Set<Symbol> symbols = Expressions.getReferencedSymbols(expression);
        Symbol symbol = symbols.size() == 1 ? symbols.iterator().next() : null;
        return symbol != null
                        && symbol.type().getVectorKind() == VectorKind.BYTES
                        && Expressions.isRepeatable(expression)
                ? symbol
                : null;
    }

    /** Returns null if the expression has another form, or the values seldom repeat. */
    static @Nullable ColumnVector tryEvaluate(Expression expression, Rows rows, Execution execution) {
        int rowCount = rows.getRowCount();
        Symbol symbol = rowCount < EncodedBatch.MIN_ENCODED_ROW_COUNT || expression instanceof Expression.Column
                ? null
                : findSoleColumn(expression);
        long[] ids = symbol == null ? null : rows.findValueIds(symbol);
        Encoding encoding = ids == null ? null : Encoding.encodeIds(ids, rowCount);
        if (encoding == null || !encoding.isCompact()) {
            return null;
        }
        return Evaluator.evaluateVector(
                        expression, rows.selectRows(encoding.firstIndexes(), encoding.codeCount()), execution)
                .gather(encoding.codes(), rowCount);
    }
}
