package io.wharf.executor.local.operator;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.IndexProbe;
import io.wharf.executor.local.scan.KeyFilter;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.local.scan.TableRows;
import io.wharf.executor.local.scan.ZoneScan;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table scan followed by steps. Because steps work row by row, any subset of the table's rows can pass through them. */
public record Pipeline(TableAccess access, List<Step> steps) implements Operator {
    private static final int MAX_HINT_ROW_COUNT = 1000;

    /** Returns {@code input} followed by {@code step}. */
    public static Operator appendStep(Operator input, Step step) {
        if (input instanceof Pipeline pipeline) {
            return new Pipeline(
                    pipeline.access,
                    Stream.concat(pipeline.steps.stream(), Stream.of(step)).toList());
        }
        return new StepOperator(input, step);
    }

    @Override
    public Rows execute(Execution execution) {
        return executeFiltered(execution, null);
    }

    /** Returns the output for the table's rows with the keys of {@code filter}, and perhaps for others. */
    public Rows executeFiltered(Execution execution, @Nullable KeyFilter filter) {
        Rows entries = access.getProjections().tryReadRows(filter, execution);
        if (entries != null) {
            return applySteps(entries, execution);
        }
        if (filter == null && !access.hasEqualityCondition() && !access.hasRangeCondition()) {
            // Before the columns are loaded in vain.
            execution.requireBudget(access.getTable(execution).getRowCount());
        }
        return readZones(
                access.bindScan(execution, filter == null ? null : new IndexProbe.Keys(filter))
                        .listZones(),
                execution);
    }

    /** Returns the distinct values of {@code key} in the output, or null if the scan is not selective enough for a cheap hint. */
    public @Nullable RowBatch findFewKeys(Expression key, Execution execution) {
        List<ZoneScan> zones = access.bindScan(execution, null).listZones();
        if (ZoneScan.countCandidates(zones) > MAX_HINT_ROW_COUNT) {
            return null;
        }
        GroupTable keys = new GroupTable(List.of(key.type()));
        keys.addGroups(Evaluator.evaluateVectors(List.of(key), readZones(zones, execution), execution));
        return keys.getKeys();
    }

    /** Returns an upper bound of the number of rows that the scan yields. */
    long countCandidates(Execution execution) {
        long entryCount = access.getProjections().countRows(execution);
        if (entryCount >= 0) {
            return entryCount;
        }
        return access.hasEqualityCondition() || access.hasRangeCondition()
                ? ZoneScan.countCandidates(access.bindScan(execution, null).listZones())
                : access.getTable(execution).getRowCount();
    }

    private Rows readZones(List<ZoneScan> zones, Execution execution) {
        TableRows.Builder rows = access.createBuilder();
        access.readChunks(zones, execution, rows::addRows);
        return applySteps(rows.build(), execution);
    }

    /** Returns whether a step calls a volatile function. */
    public boolean isVolatile() {
        return steps.stream().anyMatch(Step::isVolatile);
    }

    /** Returns this pipeline without the outer joins on which neither {@code symbols} nor a later step depends. */
    public Pipeline removeRedundantSteps(List<Symbol> symbols) {
        Set<Symbol> needed = new HashSet<>(symbols);
        List<Step> retained = new ArrayList<>();
        for (Step step : steps.reversed()) {
            if (!step.isRedundantFor(needed)) {
                step.addReferencedSymbols(needed);
                retained.addFirst(step);
            }
        }
        return new Pipeline(access, retained);
    }

    public Rows applySteps(Rows tableRows, Execution execution) {
        return Step.applySteps(steps, tableRows, execution);
    }

    /** Returns the definition of {@code expression} if it is a column that a step computes. */
    public Expression inlineProjections(Expression expression) {
        Expression inlined = expression;
        for (Step step : steps.reversed()) {
            if (step instanceof Step.Project project && inlined instanceof Expression.Column(Symbol symbol)) {
                inlined = Objects.requireNonNullElse(project.findExpression(symbol), inlined);
            }
        }
        return inlined;
    }

    /** Returns the column of the scanned table that an expression over the pipeline's output is, or null. */
    public @Nullable ColumnDefinition findColumn(Expression expression) {
        Expression source = LosslessCasts.stripCasts(expression);
        for (Step step : steps.reversed()) {
            if (step instanceof Step.Project project && source instanceof Expression.Column column) {
                source = LosslessCasts.stripCasts(
                        Objects.requireNonNullElse(project.findExpression(column.symbol()), source));
            }
        }
        return access.findColumn(source);
    }
}
