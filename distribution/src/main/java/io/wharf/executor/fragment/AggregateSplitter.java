package io.wharf.executor.fragment;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.function.SketchAggregates;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rewrites one aggregation as a partial one, which runs on each part of the input, and a final one. */
public final class AggregateSplitter {
    /** Applying one of these to the partial results yields its value for the whole input. */
    private static final Set<String> SELF_COMBINING_NAMES =
            Set.of("min", "max", "bool_and", "every", "bool_or", "bit_and", "bit_or", "bit_xor");

    private final Plan.Aggregate aggregate;
    private final Set<Symbol> partialKeys;
    private final List<Plan.AggregateCall> partialCalls = new ArrayList<>();
    private final List<Plan.AggregateCall> finalCalls = new ArrayList<>();
    private final List<Plan.Assignment> results = new ArrayList<>();
    private final SymbolAllocator symbols;

    /** Whether each distinct argument of a group is in one row of the partial results. */
    private final boolean splitsDistinctCalls;

    /** Every call of {@code aggregate} must be {@linkplain #isSplittable splittable}. {@code isColocated} tells whether the rows that agree on some symbols are in one part. */
    AggregateSplitter(Plan.Aggregate aggregate, SymbolAllocator symbols, Predicate<List<Symbol>> isColocated) {
        this.splitsDistinctCalls = aggregate.groupingSets().size() <= 1
                && aggregate.calls().stream()
                        .filter(Plan.AggregateCall::distinct)
                        .allMatch(call -> hasPartialForm(call) && isColocated.test(call.arguments()));
        this.aggregate = aggregate;
        this.partialKeys = new LinkedHashSet<>(aggregate.keys());
        this.symbols = symbols;
        aggregate.keys().forEach(key -> results.add(new Plan.Assignment(key, new Expression.Column(key))));
        aggregate.calls().forEach(call -> results.add(new Plan.Assignment(call.symbol(), splitCall(call))));
    }

    public static boolean isSplittable(Plan.AggregateCall call) {
        return call.orderBy().isEmpty() && (call.distinct() ? call.arguments().size() == 1 : hasPartialForm(call));
    }

    /** Returns the argument of all DISTINCT calls, if dividing the partial rows by it lets each part compute those calls. */
    Optional<Symbol> findDistinctPartitionKey() {
        List<Plan.AggregateCall> calls =
                finalCalls.stream().filter(Plan.AggregateCall::distinct).toList();
        List<Symbol> arguments = calls.stream()
                .flatMap(call -> call.arguments().stream())
                .distinct()
                .toList();
        return aggregate.groupingSets().size() <= 1
                        && arguments.size() == 1
                        && Vectors.isComparable(arguments.getFirst().type())
                        && calls.stream().allMatch(AggregateSplitter::hasPartialForm)
                ? Optional.of(arguments.getFirst())
                : Optional.empty();
    }

    /** Partial sums of {@code real} values would be rounded to single precision, so they are excluded. */
    private static boolean hasPartialForm(Plan.AggregateCall call) {
        return switch (call.function().name()) {
            case "count", "grouping" -> true;
            case "sum" -> getArgumentKind(call) != TypeKind.REAL;
            case "avg" -> getArgumentKind(call) != TypeKind.REAL && getArgumentKind(call) != TypeKind.INTERVAL;
            default -> SELF_COMBINING_NAMES.contains(call.function().name()) || returnsSketch(call);
        };
    }

    private static boolean returnsSketch(Plan.AggregateCall call) {
        return SketchAggregates.findFactory(call.function()) != null;
    }

    Plan createPartialPlan(Plan input) {
        List<Symbol> keys = List.copyOf(partialKeys);
        return new Plan.Aggregate(input, keys, List.of(keys), partialCalls);
    }

    /** Returns a plan with the outputs of the original aggregation. */
    Plan.Project createFinalPlan(Plan partialRows) {
        return new Plan.Project(
                new Plan.Aggregate(partialRows, aggregate.keys(), aggregate.groupingSets(), finalCalls), results);
    }

    private static TypeKind getArgumentKind(Plan.AggregateCall call) {
        return call.function().argumentTypes().getFirst().kind();
    }

    private Expression splitCall(Plan.AggregateCall call) {
        String name = call.function().name();
        if ((call.distinct() && !splitsDistinctCalls) || name.equals("grouping")) {
            // As keys of the partial aggregation, all distinct arguments reach the unchanged call.
            partialKeys.addAll(call.arguments());
            Stream.ofNullable(call.filter()).forEach(partialKeys::add);
            finalCalls.add(call);
            return new Expression.Column(call.symbol());
        }
        return switch (name) {
            case "count" -> combineCounts(call);
            case "avg" -> combineAverages(call);
            default ->
                castValue(
                        combineParts(
                                call,
                                name,
                                returnsSketch(call) ? SketchAggregates.getUnionName(call.function()) : name),
                        call.symbol().type());
        };
    }

    /** The final sum has no input if the partial aggregation has keys and no row matched. */
    private Expression combineCounts(Plan.AggregateCall call) {
        return new Expression.Coalesce(
                SqlType.BIGINT,
                List.of(
                        castValue(combineParts(call, "count", "sum"), SqlType.BIGINT),
                        new Expression.Constant(SqlType.BIGINT, 0L)));
    }

    /** If the count is 0, the sum is NULL, and so is the quotient. */
    private Expression combineAverages(Plan.AggregateCall call) {
        SqlType type = call.symbol().type();
        Expression sum = combineParts(call, "sum", "sum");
        Expression count = combineCounts(call);
        if (type.kind() == TypeKind.NUMERIC && !NumericTypes.isUnconstrained(sum.type())) {
            return new Expression.Call(
                    FunctionCatalog.getAggregateForm(call.function()).finisher(), List.of(count, sum));
        }
        return new Expression.Call(
                FunctionCatalog.resolveOperator("/", List.of(type, type)), List.of(sum, castValue(count, type)));
    }

    private Expression combineParts(Plan.AggregateCall call, String partialName, String finalName) {
        Plan.AggregateCall partialCall = createCall(partialName, call.arguments(), call.distinct(), call.filter());
        Plan.AggregateCall finalCall = createCall(finalName, List.of(partialCall.symbol()), false, null);
        partialCalls.add(partialCall);
        finalCalls.add(finalCall);
        return new Expression.Column(finalCall.symbol());
    }

    private Plan.AggregateCall createCall(
            String name, List<Symbol> arguments, boolean distinct, @Nullable Symbol filter) {
        AggregateFunction function = FunctionCatalog.resolveAggregate(
                name, arguments.stream().map(Symbol::type).toList());
        return new Plan.AggregateCall(
                symbols.createSymbol(function.resultType()), function, arguments, distinct, filter, List.of());
    }

    private static Expression castValue(Expression value, SqlType type) {
        return value.type().equals(type) ? value : new Expression.Cast(type, value, CastContext.EXPLICIT);
    }
}
