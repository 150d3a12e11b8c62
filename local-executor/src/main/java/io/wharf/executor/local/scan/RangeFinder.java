package io.wharf.executor.local.scan;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.optimizer.placement.ErrorCapture;
import io.wharf.optimizer.pruning.ColumnComparison;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the ranges of the LONG columns of {@code scan} that conditions select. */
record RangeFinder(Plan.TableScan scan) {
    /** {@code binder} returns the range for an execution, or null if the column is not restricted in it. */
    record Source(ColumnDefinition column, Function<Execution, @Nullable ColumnRange> binder) {}

    /** Returns the range that holds exactly the rows for which {@code condition} is TRUE, or null. */
    @Nullable
    Source findExactRange(Expression condition) {
        ColumnComparison comparison = ColumnComparison.findComparison(scan, condition);
        ColumnDefinition column =
                comparison == null ? null : ScanColumns.findColumn(scan, stripDateCast(comparison.operand()));
        if (comparison == null
                || column == null
                || !comparison.selectsRange()
                || column.type().getVectorKind() != VectorKind.LONG) {
            return null;
        }
        return new Source(
                column,
                execution -> ColumnRange.createRange(
                        column,
                        comparison.operator(),
                        Evaluator.evaluateInAdvance(comparison.value(), execution),
                        comparison.value().type(),
                        execution.getContext().session().getTimeZone()));
    }

    /** Returns ranges that hold all rows for which {@code condition} is TRUE, and perhaps others. */
    List<Source> listImpliedRanges(Expression condition) {
        return switch (condition) {
            case Expression.And and ->
                and.operands().stream()
                        .flatMap(operand -> listImpliedRanges(operand).stream())
                        .toList();
            case Expression.Or or -> listHulls(Disjunction.splitOperands(scan, or));
            case Expression.Call call
            when ErrorCapture.isRelaxedCondition(call) -> listImpliedRanges(new Expression.Or(call.arguments()));
            default -> {
                Source exact = findExactRange(condition);
                yield Stream.ofNullable(exact == null ? TimeBuckets.findImpliedRange(scan, condition) : exact)
                        .toList();
            }
        };
    }

    /** This serves a row comparison, such as that of keyset pagination, which is bound as an OR. */
    private List<Source> listHulls(Disjunction disjunction) {
        List<List<Source>> operands = disjunction.rowConditions().stream()
                .map(this::listImpliedRanges)
                .toList();
        List<Source> hulls = new ArrayList<>();
        for (ColumnDefinition column : operands.stream()
                .flatMap(List::stream)
                .map(Source::column)
                .distinct()
                .toList()) {
            List<Source> sources = operands.stream()
                    .flatMap(ranges -> ranges.stream()
                            .filter(range -> range.column().equals(column))
                            .limit(1))
                    .toList();
            if (sources.size() == operands.size()) {
                hulls.add(new Source(column, execution -> {
                    List<ColumnRange> ranges = disjunction.bindOperands(
                            sources, source -> source.binder().apply(execution), execution);
                    return ranges == null
                            ? null
                            : ranges.stream().reduce(ColumnRange::spanRange).orElseThrow();
                }));
            }
        }
        return hulls;
    }

    /** A cast from date to a timestamp keeps the order, which is all that a range needs. */
    private static Expression stripDateCast(Expression expression) {
        return expression instanceof Expression.Cast cast
                        && cast.operand().type().kind() == TypeKind.DATE
                        && (cast.type().kind() == TypeKind.TIMESTAMP
                                || cast.type().kind() == TypeKind.TIMESTAMPTZ)
                ? cast.operand()
                : expression;
    }
}
