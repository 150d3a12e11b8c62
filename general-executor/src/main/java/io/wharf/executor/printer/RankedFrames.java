package io.wharf.executor.printer;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.executor.printer.SelectBlock.Clause;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints the RANGE frames of one window node whose sort key or offset is an unconstrained numeric, which no native type of DuckDB
 * holds exactly. All keys and frame limits are ranked together, and each frame becomes a range of ranks.
 */
final class RankedFrames {
    private final ExpressionPrinter expressions;
    private final List<Expression> values = new ArrayList<>();

    RankedFrames(ExpressionPrinter expressions) {
        this.expressions = expressions;
    }

    /** Returns those of the sort key and the RANGE offsets of {@code call} that may have over 20 fractional digits. */
    static List<Expression> listLongNumerics(WindowCall call) {
        WindowCall.Frame frame = call.frame();
        return Stream.of(frame.start(), frame.end())
                .filter(_ -> frame.unit() == WindowCall.FrameUnit.RANGE)
                .flatMap(bound -> Stream.ofNullable(bound.offset()))
                .flatMap(offset -> Stream.of(
                        ComparisonPrinter.narrowNumeric(offset),
                        new Expression.Column(call.orderBy().getFirst().symbol())))
                .filter(value -> NumericTypes.isUnconstrained(value.type()))
                .distinct()
                .toList();
    }

    /** Returns the test of whether a row needs ranks, which are several times slower than native frames. It is empty if no row can. */
    String printCondition(List<WindowCall> calls) {
        return calls.stream()
                .flatMap(call -> listLongNumerics(call).stream())
                .map(value -> "struct_extract(%s, 'excess') <> ''".formatted(expressions.printExpression(value)))
                .collect(Collectors.joining(" OR "));
    }

    String printKey(SortKey key) {
        return addRank(widenValue(new Expression.Column(key.symbol())));
    }

    /** Returns the distance in ranks from {@code key} to its frame limit. It is NULL if {@code offset} is. */
    String printOffset(SortKey key, WindowCall.BoundKind kind, Expression offset) {
        boolean subtracts = Lowering.subtractsOffset(key, kind);
        String keyRank = printKey(key);
        String limitRank = addRank(Lowering.applyOperator(
                subtracts ? "-" : "+", widenValue(new Expression.Column(key.symbol())), widenValue(offset)));
        return "CASE WHEN %1$s IS NULL THEN 0 WHEN %2$s < %3$s THEN error('22013:frame offset must not be negative') ELSE %2$s - %3$s END"
                .formatted(keyRank, subtracts ? keyRank : limitRank, subtracts ? limitRank : keyRank);
    }

    /** Returns {@code input} with the columns {@link #listColumnNames}. Each row is expanded to one row for each value, ranked, and collapsed again. */
    SelectBlock addColumns(SelectBlock input) {
        if (values.isEmpty()) {
            return input;
        }
        return input.addClause(
                        Clause.SELECT,
                        "*, row_number() OVER () AS frame_row, [%s] AS frame_values"
                                .formatted(joinItems(index -> expressions.printExpression(values.get(index)))))
                .addClause(
                        Clause.SELECT,
                        "* EXCLUDE (frame_values), unnest(frame_values) AS frame_value, unnest([%s]) AS frame_index"
                                .formatted(joinItems(Integer::toString)))
                .addClause(
                        Clause.SELECT,
                        "* EXCLUDE (frame_value), CASE WHEN frame_value IS NOT NULL THEN dense_rank() OVER (ORDER BY %s) END AS frame_rank"
                                .formatted(ExpressionPrinter.printKey("frame_value", SqlType.NUMERIC)))
                .addClause(
                        Clause.SELECT,
                        "* EXCLUDE (frame_row, frame_rank), "
                                + joinItems(index ->
                                        "max(CASE WHEN frame_index = %d THEN frame_rank END) OVER (PARTITION BY frame_row) AS %s"
                                                .formatted(index, formatColumnName(index))))
                .addClause(Clause.WHERE, "frame_index = 0")
                .addClause(Clause.SELECT, "* EXCLUDE (frame_index)");
    }

    List<String> listColumnNames() {
        return IntStream.range(0, values.size())
                .mapToObj(RankedFrames::formatColumnName)
                .toList();
    }

    private String addRank(Expression value) {
        if (!values.contains(value)) {
            values.add(value);
        }
        return formatColumnName(values.indexOf(value));
    }

    private String joinItems(IntFunction<String> printItem) {
        return IntStream.range(0, values.size()).mapToObj(printItem).collect(Collectors.joining(", "));
    }

    private static String formatColumnName(int valueIndex) {
        return "frame_rank_" + valueIndex;
    }

    private static Expression widenValue(Expression value) {
        return value.type().equals(SqlType.NUMERIC)
                ? value
                : new Expression.Cast(SqlType.NUMERIC, value, CastContext.IMPLICIT);
    }
}
