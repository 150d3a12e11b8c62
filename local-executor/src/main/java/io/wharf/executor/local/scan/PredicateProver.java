package io.wharf.executor.local.scan;

import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.vector.Vectors;
import io.wharf.optimizer.pruning.ColumnComparison;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides whether every row that one execution of a scan needs satisfies the predicate of a partial index. */
record PredicateProver(Plan.TableScan scan, List<Expression> conditions, ScanBounds bounds, Execution execution) {
    /** Returns false if that is not known. */
    boolean isImplied(Expression predicate) {
        if (predicate.equals(Expressions.TRUE)
                || conditions.stream().anyMatch(condition -> isEqual(condition, predicate))
                || holdsForListedValues(predicate)) {
            return true;
        }
        return switch (predicate) {
            case Expression.And and -> and.operands().stream().allMatch(this::isImplied);
            case Expression.Or or -> or.operands().stream().anyMatch(this::isImplied);
            case Expression.Not(Expression.IsNull(Expression operand)) ->
                conditions.stream().anyMatch(condition -> excludesNull(condition, operand));
            default -> enclosesRange(predicate);
        };
    }

    private boolean isEqual(Expression condition, Expression predicate) {
        ConstantMatches matches = new ConstantMatches();
        return matches.tryMatch(condition, predicate) && matches.holdIn(execution);
    }

    private boolean excludesNull(Expression condition, Expression operand) {
        ColumnComparison comparison = ColumnComparison.findComparison(scan, condition);
        return comparison != null
                && comparison.selectsRange()
                && LosslessCasts.stripCasts(comparison.operand()).equals(operand);
    }

    private boolean enclosesRange(Expression predicate) {
        RangeFinder.Source source = new RangeFinder(scan).findExactRange(predicate);
        ColumnRange scanned = source == null ? null : bounds.findRange(source.column());
        ColumnRange indexed =
                source == null ? null : tryEvaluate(() -> source.binder().apply(execution));
        return scanned != null
                && indexed != null
                && indexed.intersectRange(scanned).equals(scanned);
    }

    /** Evaluates a predicate on one column for each value that the scan lists for that column. */
    private boolean holdsForListedValues(Expression predicate) {
        List<Symbol> symbols = List.copyOf(Expressions.getReferencedSymbols(predicate));
        ColumnDefinition column = symbols.size() == 1 ? ScanColumns.findColumn(scan, symbols.getFirst()) : null;
        RowBatch values =
                column == null || !Vectors.hasExactEquality(column.type()) ? null : bounds.findValues(List.of(column));
        return values != null
                && Objects.equals(
                        values.rowCount(),
                        tryEvaluate(() -> Evaluator.findMatches(predicate, Rows.of(symbols, values), execution)
                                .size()));
    }

    /** An error of the predicate is no error of the query. */
    private static <T> @Nullable T tryEvaluate(Supplier<@Nullable T> evaluation) {
        try {
            return evaluation.get();
        } catch (WharfException _) {
            return null;
        }
    }
}
