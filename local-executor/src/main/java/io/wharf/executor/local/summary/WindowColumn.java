package io.wharf.executor.local.summary;

import com.google.common.math.LongMath;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.scan.ColumnRange;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The column by which a summary is divided into buckets. Its range conditions are not part of the summary's shape.
 *
 * @param bounds a scan with only those conditions
 */
record WindowColumn(Symbol symbol, TableAccess bounds) {
    private static final Set<TypeKind> TEMPORAL_KINDS = Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    /** Chooses among the temporal and integer columns with a range condition the one whose bounds most likely move, or returns null. */
    static @Nullable WindowColumn findColumn(TableAccess access) {
        Map<ColumnDefinition, List<Expression>> conditionsByColumn = new LinkedHashMap<>();
        for (Expression condition : access.getConditions()) {
            ColumnDefinition column = condition instanceof Expression.Comparison comparison
                            && comparison.operator() != ComparisonOperator.EQUAL
                    ? access.findRangeColumn(condition)
                    : null;
            if (column != null && (isTemporal(column) || Vectors.isInteger(column.type()))) {
                conditionsByColumn
                        .computeIfAbsent(column, _ -> new ArrayList<>())
                        .add(condition);
            }
        }
        Plan.TableScan scan = access.getScan();
        return conditionsByColumn.entrySet().stream()
                .max(Comparator.comparingInt(entry -> (isTemporal(entry.getKey()) ? 2 : 0)
                        + (entry.getValue().stream().anyMatch(WindowColumn::hasVariableBound) ? 1 : 0)))
                .map(entry -> new WindowColumn(
                        scan.columns().get(scan.table().columns().indexOf(entry.getKey())),
                        access.withConditions(entry.getValue())))
                .orElse(null);
    }

    /** Returns a column without NULLs by which the summary of a query without a window can be divided, or null. */
    static @Nullable WindowColumn findUnboundedColumn(TableAccess access, Set<Symbol> liveSymbols) {
        Plan.TableScan scan = access.getScan();
        List<ColumnDefinition> columns = scan.table().columns();
        return IntStream.range(0, columns.size())
                .filter(index -> columns.get(index).notNull())
                .filter(index -> isTemporal(columns.get(index))
                        || (Vectors.isInteger(columns.get(index).type())
                                && scan.table().primaryKey().contains(index)))
                .mapToObj(scan.columns()::get)
                .max(Comparator.comparing(liveSymbols::contains))
                .map(symbol -> new WindowColumn(symbol, access.withConditions(List.of())))
                .orElse(null);
    }

    private static boolean isTemporal(ColumnDefinition column) {
        return TEMPORAL_KINDS.contains(column.type().kind());
    }

    private static boolean hasVariableBound(Expression condition) {
        return Expressions.getVolatility(condition) != Volatility.IMMUTABLE
                || Expressions.anyMatch(condition, Expression.Parameter.class::isInstance);
    }

    /** Returns null if the window is empty, or excludes only {@link Long#MAX_VALUE}, which a {@link ValueRange} cannot express. */
    @Nullable
    ValueRange bindWindow(Execution execution) {
        if (bounds.getConditions().isEmpty()) {
            return ValueRange.ALL;
        }
        ColumnRange range = bounds.bindRanges(execution).getFirst();
        long end = LongMath.saturatedAdd(range.maximum(), 1);
        return range.minimum() >= end || range.maximum() == Long.MAX_VALUE - 1
                ? null
                : new ValueRange(range.minimum(), end);
    }

    /** Returns {@code access}, restricted to the rows whose value is in {@code range}. */
    TableAccess restrictAccess(TableAccess access, ValueRange range) {
        if (bounds.getConditions().isEmpty() && range.equals(ValueRange.ALL)) {
            return access;
        }
        List<Expression> conditions = new ArrayList<>(access.getConditions());
        conditions.addAll(createBounds(symbol, range));
        return access.withConditions(conditions);
    }

    /** Returns the conditions that the column {@code symbol} is in {@code range}. */
    static List<Expression> createBounds(Symbol symbol, ValueRange range) {
        Expression lower = createBound(symbol, ComparisonOperator.GREATER_OR_EQUAL, range.start());
        return range.end() == Long.MAX_VALUE
                ? List.of(lower)
                : List.of(lower, createBound(symbol, ComparisonOperator.LESS, range.end()));
    }

    private static Expression createBound(Symbol symbol, ComparisonOperator operator, long value) {
        SqlType type = Vectors.isInteger(symbol.type()) ? SqlType.BIGINT : symbol.type();
        return new Expression.Comparison(operator, new Expression.Column(symbol), new Expression.Constant(type, value));
    }
}
