package io.wharf.optimizer.pruning;

import io.wharf.common.WharfException;
import io.wharf.data.Casts;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A column under zero or more {@code casts} that keep its order, innermost first, so that its bounds still apply. */
record BoundedColumn(int columnId, List<Expression.Cast> casts) {
    /** Returns null if {@code expression} is no such column of {@code scan}. */
    static @Nullable BoundedColumn findColumn(Plan.TableScan scan, Expression expression) {
        List<Expression.Cast> casts = new ArrayList<>();
        Expression operand = expression;
        while (operand instanceof Expression.Cast cast
                && preservesOrder(cast.operand().type(), cast.type())) {
            casts.addFirst(cast);
            operand = cast.operand();
        }
        int index = operand instanceof Expression.Column column ? scan.columns().indexOf(column.symbol()) : -1;
        return index < 0
                ? null
                : new BoundedColumn(scan.table().columns().get(index).id(), casts);
    }

    /** Returns the value of the expression for the column value {@code bound}, or null if that bounds nothing. */
    @Nullable
    Object convertBound(@Nullable Object bound, ZoneId timeZone) {
        Object value = bound;
        for (int index = 0; value != null && index < casts.size(); index++) {
            Expression.Cast cast = casts.get(index);
            try {
                value = reordersTimes(cast, timeZone)
                        ? null
                        : Casts.castValue(value, cast.operand().type(), cast.type(), cast.context(), timeZone);
            } catch (WharfException boundOutOfRange) {
                return null;
            }
        }
        return value;
    }

    /** Clocks that are set back or forward reorder local times, but not the starts of days. */
    private static boolean reordersTimes(Expression.Cast cast, ZoneId timeZone) {
        TypeKind from = cast.operand().type().kind();
        return from != TypeKind.DATE
                && (from == TypeKind.TIMESTAMPTZ) != (cast.type().kind() == TypeKind.TIMESTAMPTZ)
                && !timeZone.getRules().isFixedOffset();
    }

    static boolean preservesOrder(SqlType from, SqlType to) {
        Set<TypeKind> targets = switch (from.kind()) {
            case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE ->
                Set.of(TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.NUMERIC, TypeKind.DOUBLE);
            case VARCHAR, CHAR -> Set.of(TypeKind.TEXT);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);
            default -> Set.of();
        };
        return targets.contains(to.kind());
    }
}
