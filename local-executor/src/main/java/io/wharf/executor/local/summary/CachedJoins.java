package io.wharf.executor.local.summary;

import io.wharf.data.SqlType;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Symbol;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The plan of a {@link JoinCache}: an aggregated pipeline whose joins only select rows and supply grouping keys.
 *
 * @param inputs the columns of {@code localSteps} that {@code joinSteps} read
 * @param outputs the grouping keys that {@code joinSteps} compute
 * @param layout groups by {@link #OUTPUT_ID} in place of {@code outputs}
 */
record CachedJoins(
        List<Step> localSteps,
        List<Step> joinSteps,
        List<Symbol> inputs,
        List<Symbol> outputs,
        AggregateSummary.Layout layout) {
    /** Identifies the values of {@code outputs}. No plan has a negative symbol id. */
    static final Symbol OUTPUT_ID = new Symbol(Integer.MIN_VALUE, SqlType.BIGINT);

    /** Returns null if {@code pipeline} has no join, an aggregate reads a joined table, or equal keys can print differently. */
    static @Nullable CachedJoins splitPipeline(Pipeline pipeline, AggregateSummary.Layout layout) {
        PipelineSplitter splitter = new PipelineSplitter(pipeline.access().getScan(), false);
        pipeline.steps().forEach(splitter::addStep);
        List<Symbol> outputs = layout.keys().stream()
                .filter(key -> !splitter.isLocalSymbol(key))
                .toList();
        List<Symbol> inputs = splitter.listInputs(outputs);
        if (!splitter.canDeferSteps(layout)
                || inputs.isEmpty()
                || !Stream.concat(inputs.stream(), outputs.stream())
                        .allMatch(symbol ->
                                Vectors.isComparable(symbol.type()) && Vectors.hasExactEquality(symbol.type()))) {
            return null;
        }
        List<Symbol> keys = Stream.concat(
                        layout.keys().stream().filter(splitter::isLocalSymbol),
                        outputs.isEmpty() ? Stream.empty() : Stream.of(OUTPUT_ID))
                .toList();
        return new CachedJoins(
                splitter.getRetainedSteps(),
                splitter.getDeferredSteps(),
                inputs,
                outputs,
                new AggregateSummary.Layout(keys, layout.calls(), layout.factories(), layout.maxGroupCount()));
    }
}
