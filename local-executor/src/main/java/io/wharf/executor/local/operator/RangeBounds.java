package io.wharf.executor.local.operator;

import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.WindowCall;
import java.util.List;
import java.util.Set;

/** The bounds of RANGE frames with an offset, over {@code rows} that are sorted as {@code order} describes. */
record RangeBounds(SortKey key, Rows rows, WindowOrder order, Execution execution) {
    private static final Set<TypeKind> TIMESTAMP_KINDS =
            Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    static boolean isSupported(SqlType keyType, Expression offset) {
        return switch (offset) {
            case Expression.Constant(var _, Long distance) -> Vectors.isInteger(keyType) && distance >= 0;
            case Expression.Constant(var _, Interval(var months, var days, var micros)) ->
                TIMESTAMP_KINDS.contains(keyType.kind()) && months >= 0 && days >= 0 && micros >= 0;
            default -> false;
        };
    }

    /** Returns for each row the index at which its frame starts or, if {@code isEnd}, ends. As in PostgreSQL, it never decreases. */
    int[] findIndexes(WindowCall.BoundKind kind, Expression offset, boolean isEnd) {
        RowBatch columns =
                evaluateKeysAndLimits((kind == WindowCall.BoundKind.FOLLOWING) == key.descending() ? "-" : "+", offset);
        LongVector keys = (LongVector) columns.getColumn(0);
        LongVector limits = (LongVector) columns.getColumn(1);

        int[] indexes = new int[keys.size()];
        for (int index = 0, position = 0; index < indexes.length; index++) {
            if (keys.isNull(index)) {
                position = order.getPeers().ends()[index];
                indexes[index] = isEnd ? position : order.getPeers().starts()[index];
                continue;
            }
            position = Math.max(position, order.getPartitions().starts()[index]);
            while (position < order.getPartitions().ends()[index]
                    && !keys.isNull(position)
                    && precedesLimit(keys.getLong(position), limits.getLong(index), isEnd)) {
                position++;
            }
            indexes[index] = position;
        }
        return indexes;
    }

    private boolean precedesLimit(long value, long limit, boolean inclusive) {
        return value == limit ? inclusive : (value > limit) == key.descending();
    }

    private RowBatch evaluateKeysAndLimits(String operator, Expression offset) {
        boolean isInteger = Vectors.isInteger(offset.type());
        SqlType type = isInteger
                ? SqlType.BIGINT
                : key.symbol().type().kind() == TypeKind.TIMESTAMPTZ ? SqlType.TIMESTAMPTZ : SqlType.TIMESTAMP;
        Expression value = new Expression.Cast(type, new Expression.Column(key.symbol()), CastContext.IMPLICIT);
        Expression distance = isInteger ? new Expression.Cast(type, offset, CastContext.IMPLICIT) : offset;
        Expression limit = new Expression.Call(
                FunctionCatalog.resolveOperator(operator, List.of(type, distance.type())), List.of(value, distance));
        try {
            return Evaluator.evaluateVectors(List.of(value, limit), rows, execution);
        } catch (WharfException overflow) {
            throw new FallbackException("the limit of a RANGE frame overflows");
        }
    }
}
