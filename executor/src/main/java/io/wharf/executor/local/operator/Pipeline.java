package io.wharf.executor.local.operator;

import io.wharf.data.ColumnDefinition;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.LosslessCasts;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.KeyFilter;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.local.scan.TableRows;
import io.wharf.sql.plan.Expression;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table scan followed by steps. Because steps work row by row, any subset of the table's rows can pass through them. */
public record Pipeline(TableAccess access, List<Step> steps) implements Operator {
    /** Returns {@code input} followed by {@code step}. */
    public static Operator appendStep(Operator input, Step step) {
        if (input instanceof Pipeline pipeline) {
            return new Pipeline(
                    pipeline.access,
                    Stream.concat(pipeline.steps.stream(), Stream.of(step)).toList());
        }
        return execution -> step.transformRows(input.execute(execution), execution);
    }

    @Override
    public Rows execute(Execution execution) {
        return executeFiltered(execution, null);
    }

    Rows executeFiltered(Execution execution, @Nullable KeyFilter filter) {
        TableRows.Builder rows = access.createBuilder();
        access.readChunks(access.bindScan(execution, filter).listZones(), execution, rows::addRows);
        return applySteps(rows.build(), execution);
    }

    /** Returns whether a step calls a volatile function. */
    public boolean isVolatile() {
        return steps.stream().anyMatch(Step::isVolatile);
    }

    Rows applySteps(Rows tableRows, Execution execution) {
        Rows rows = tableRows;
        for (Step step : steps) {
            rows = step.transformRows(rows, execution);
        }
        return rows;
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
