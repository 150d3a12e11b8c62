package io.wharf.executor.local.operator;

import io.wharf.common.AllocationBudget;
import io.wharf.data.FloatAggregate;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FloatAggregates;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.ScalarFunction;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The aggregate functions that a {@link CollectedCall} computes. */
final class Finishers {
    private Finishers() {}

    /** Returns null if {@code function} is not one of them. */
    static CollectedCall.@Nullable Finisher findFinisher(AggregateFunction function) {

        return switch (function.name()) {
            case "array_agg" -> (arguments, _) -> arguments.getFirst();
            case "string_agg" -> (arguments, _) -> joinTexts(arguments.getFirst(), arguments.getLast());
            case "percentile_disc" ->
                applyForm(
                        function,
                        arguments -> Arrays.asList(
                                mapFractions(arguments.getFirst().getFirst(), fraction -> fraction),
                                arguments.getLast()));
            case "var_samp", "variance", "var_pop", "stddev_samp", "stddev", "stddev_pop" ->
                function.resultType().kind() == TypeKind.NUMERIC
                        ? applyForm(
                                FunctionCatalog.resolveAggregate(function.name(), List.of(SqlType.NUMERIC)),
                                List::copyOf)
                        : null;
            case "mode", "json_agg", "wharf_json_row_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg" ->
                applyForm(function, List::copyOf);
            default -> {
                FloatAggregate aggregate = FloatAggregates.findAggregate(function);
                yield aggregate != null && aggregate.getArgumentCount() == 2
                        ? (arguments, _) -> aggregatePairs(aggregate, arguments.getFirst(), arguments.getLast())
                        : null;
            }
        };
    }

    private static @Nullable Double aggregatePairs(
            FloatAggregate aggregate, List<@Nullable Object> firstValues, List<@Nullable Object> secondValues) {
        double[] state = new double[aggregate.getStateLength()];
        for (int index = 0; index < firstValues.size(); index++) {
            if (firstValues.get(index) instanceof Double first && secondValues.get(index) instanceof Double second) {
                aggregate.addRow(state, 0, first, second);
            }
        }
        return aggregate.computeResult(state, 0);
    }

    /** Reuses the Java function with which the general executor finishes the lists that DuckDB has collected. */
    private static CollectedCall.Finisher applyForm(
            AggregateFunction function, Function<List<List<@Nullable Object>>, List<?>> listParts) {
        ScalarFunction finisher = FunctionCatalog.getAggregateForm(function).finisher();
        return (arguments, session) ->
                finisher.applyFunction(listParts.apply(arguments).toArray(), session);
    }

    private static @Nullable String joinTexts(List<@Nullable Object> texts, List<@Nullable Object> separators) {
        StringBuilder result = null;
        for (int index = 0; index < texts.size(); index++) {
            if (texts.get(index) != null) {
                result = result == null
                        ? new StringBuilder()
                        : result.append(Objects.requireNonNullElse(separators.get(index), ""));
                result.append(texts.get(index));
                AllocationBudget.checkBufferSize(result.length());
            }
        }
        return result == null ? null : result.toString();
    }

    /** Applies {@code percentile} to a fraction, or to each element of an array of fractions that is not NULL. */
    static Object mapFractions(@Nullable Object fractions, DoubleFunction<Object> percentile) {
        return fractions instanceof List<?> elements
                ? elements.stream()
                        .map(element -> element == null ? null : percentile.apply(getFraction(element)))
                        .toList()
                : percentile.apply(getFraction(fractions));
    }

    /** Returns NULL, the percentile of no values, if {@code fractions} are valid. */
    static @Nullable Object checkFractions(@Nullable Object fractions) {
        mapFractions(fractions, fraction -> fraction);
        return null;
    }

    private static double getFraction(@Nullable Object value) {
        if (value instanceof Double fraction && fraction >= 0 && fraction <= 1) {
            return fraction;
        }
        throw new FallbackException("the fraction of a percentile is " + value);
    }
}
