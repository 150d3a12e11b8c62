package io.wharf.data;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The totals that an index of the method {@link #METHOD} declares. Its last key is the time column, and the others are the prefix.
 *
 * @param expressionHash a hash of the index's expressions and predicate that does not depend on the names or ids of columns
 */
public record ProjectionDefinition(
        List<List<IndexDefinition.Key>> groupings, List<Measure> measures, long expressionHash) {
    public static final String METHOD = "projection";
    public static final int MAX_GROUPING_COUNT = 16;
    public static final int MAX_MEASURE_COUNT = 64;

    /**
     * One aggregate call.
     *
     * @param function count, sum, avg, min or max
     * @param argument null for {@code count(*)}
     * @param sumsIntervals whether it is the sum or average of intervals
     */
    public record Measure(
            String function,
            IndexDefinition.@Nullable Key argument,
            @Nullable String filterSql,
            boolean sumsIntervals) {
        public Measure(String function, IndexDefinition.@Nullable Key argument) {
            this(function, argument, null, false);
        }
    }

    ProjectionDefinition mapColumns(UnaryOperator<Integer> idMapper, UnaryOperator<String> sqlMapper) {
        return new ProjectionDefinition(
                groupings.stream()
                        .map(grouping -> grouping.stream()
                                .map(key -> key.mapColumns(idMapper, sqlMapper))
                                .toList())
                        .toList(),
                measures.stream()
                        .map(measure -> new Measure(
                                measure.function,
                                measure.argument == null ? null : measure.argument.mapColumns(idMapper, sqlMapper),
                                measure.filterSql == null ? null : sqlMapper.apply(measure.filterSql),
                                measure.sumsIntervals))
                        .toList(),
                expressionHash);
    }

    Stream<String> streamTexts() {
        return Stream.concat(
                Stream.concat(
                                groupings.stream().flatMap(List::stream),
                                measures.stream().flatMap(measure -> Stream.ofNullable(measure.argument)))
                        .flatMap(key -> Stream.ofNullable(key.expressionSql())),
                measures.stream().flatMap(measure -> Stream.ofNullable(measure.filterSql)));
    }
}
