package io.wharf.executor.local.projection;

import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.ProjectionScan;
import io.wharf.executor.local.scan.ProjectionSelection;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.projection.ProjectionReader.TimeOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A pipeline that runs on the entries of one projection. */
final class EntryPlan {
    static final String FAILURE_REASON = "it lacks the value of an expression for a selected row";

    private final EntryPipeline pipeline;
    private final List<Symbol> symbols;
    private final List<Integer> columnIndexes = new ArrayList<>();

    private EntryPlan(EntryPipeline pipeline, List<Symbol> symbols) {
        this.pipeline = pipeline;
        this.symbols = symbols;
        symbols.forEach(
                symbol -> columnIndexes.add(pipeline.getScan().getSymbols().indexOf(symbol)));
        if (columnIndexes.stream().anyMatch(pipeline::mayFail)) {
            columnIndexes.add(pipeline.getScan().getLayout().getFailureColumnIndex());
        }
    }

    /** Returns the plans that compute {@code outputs} of {@code input}. There is none if {@link #findMissingColumn} finds one. */
    static List<EntryPlan> compilePlans(Pipeline input, ProjectionScan scan, Collection<Symbol> outputs) {
        return EntryPipeline.compileVariants(
                matchesParameters -> {
                    EntryPipeline pipeline = rewritePipeline(input, scan, matchesParameters);
                    List<Symbol> symbols = listSources(pipeline, outputs);
                    return scan.getSymbols().containsAll(symbols) ? new EntryPlan(pipeline, symbols) : null;
                },
                EntryPlan::getPipeline);
    }

    /** Returns a column of the table that {@code outputs} of {@code input} need and {@code scan} lacks, or null. */
    static @Nullable Symbol findMissingColumn(Pipeline input, ProjectionScan scan, Collection<Symbol> outputs) {
        return listSources(rewritePipeline(input, scan, true), outputs).stream()
                .filter(symbol -> !scan.getSymbols().contains(symbol))
                .findFirst()
                .orElse(null);
    }

    /** An expression is evaluated again if the entries have its inputs, because its stored value may have failed. */
    private static EntryPipeline rewritePipeline(Pipeline input, ProjectionScan scan, boolean matchesParameters) {
        return new EntryPipeline(
                input,
                scan,
                columnIndex -> !scan.getSymbols()
                        .containsAll(Expressions.getReferencedSymbols(
                                scan.getEntries().keys().get(columnIndex))),
                matchesParameters);
    }

    private static List<Symbol> listSources(EntryPipeline pipeline, Collection<Symbol> outputs) {
        SourceColumns sources = new SourceColumns(pipeline, false);
        pipeline.listEvaluatedExpressions().forEach(sources::addExpression);
        outputs.forEach(sources::addSymbol);
        return List.copyOf(sources.getSymbols());
    }

    /** Returns the first of {@code plans} that reads {@code selection} and holds in {@code execution}, or null. */
    static @Nullable EntryPlan findPlan(List<EntryPlan> plans, ProjectionSelection selection, Execution execution) {
        for (EntryPlan plan : plans) {
            if (plan.pipeline.getScan().equals(selection.scan()) && plan.pipeline.holdsIn(execution)) {
                return plan;
            }
        }
        return null;
    }

    EntryPipeline getPipeline() {
        return pipeline;
    }

    /** Returns the first columns of the batches of {@link #tryReadEntries}. */
    List<Symbol> getSymbols() {
        return symbols;
    }

    Rows applySteps(Rows entries, Execution execution) {
        return Step.applySteps(pipeline.getSteps(), entries, execution);
    }

    /** As {@link ProjectionSelection#readRows}. Stops and returns false at an entry for which a needed expression has failed. */
    boolean tryReadEntries(
            ProjectionSelection selection,
            TimeOrder order,
            @Nullable Integer expectedRowCount,
            Execution execution,
            Predicate<RowBatch> consumer) {
        boolean[] hasFailure = {false};
        selection.readRows(columnIndexes, order, expectedRowCount, execution, batch -> {
            hasFailure[0] = columnIndexes.size() > symbols.size()
                    && !IntStream.range(0, batch.rowCount()).allMatch(batch.getColumn(symbols.size())::isNull);
            return !hasFailure[0] && consumer.test(batch);
        });
        if (hasFailure[0]) {
            pipeline.getScan().recordRefusal(FAILURE_REASON, execution);
        }
        return !hasFailure[0];
    }
}
