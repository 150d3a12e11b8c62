package io.wharf.optimizer.rewrite;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives {@code sum} and {@code avg} of numerics cheaper arguments, with the same results. */
public final class SumRewriter {

    /** The parts of the aggregation that replaces one. */
    private static final class Replacement {
        final List<Plan.AggregateCall> calls = new ArrayList<>();
        final List<Plan.Assignment> outputs = new ArrayList<>();
        Plan input;

        Replacement(Plan input) {
            this.input = input;
        }
    }

    private final SymbolAllocator symbols;

    public SumRewriter(SymbolAllocator symbols) {
        this.symbols = symbols;
    }

    /** Sums each unconstrained numeric that is a {@link ScaledDecimal} natively, and rounds it to its greatest scale. */
    public Plan splitScales(Plan plan) {
        return rewriteSums(plan, this::splitScale);
    }

    /** Removes the casts that {@link DecimalNarrowing} leaves on arguments. */
    public Plan removeWidening(Plan plan) {
        return rewriteSums(plan, (call, replacement) -> {
            Expression definition =
                    findDefinition(replacement.input, call.arguments().getFirst());
            Expression operand = definition == null ? null : DecimalNarrowing.findNarrowOperand(definition);
            return operand == null
                    ? null
                    : addCall(replacement, call.function().name(), defineBeside(replacement, call, operand), call);
        });
    }

    /** @param rule returns the result of a call over the calls that it adds, or null to keep the call */
    private Plan rewriteSums(Plan plan, BiFunction<Plan.AggregateCall, Replacement, @Nullable Expression> rule) {
        return Plans.rewrite(plan, node -> {
            if (!(node instanceof Plan.Aggregate aggregate)) {
                return node;
            }
            Replacement replacement = new Replacement(aggregate.input());
            replacement.outputs.addAll(Plans.passSymbols(aggregate.keys()));
            for (Plan.AggregateCall call : aggregate.calls()) {
                Expression result = isPlainSum(call) ? rule.apply(call, replacement) : null;
                if (result == null) {
                    replacement.calls.add(call);
                    result = new Expression.Column(call.symbol());
                }
                replacement.outputs.add(new Plan.Assignment(call.symbol(), result));
            }
            return replacement.calls.equals(aggregate.calls())
                    ? node
                    : new Plan.Project(
                            new Plan.Aggregate(
                                    replacement.input, aggregate.keys(), aggregate.groupingSets(), replacement.calls),
                            replacement.outputs);
        });
    }

    private static boolean isPlainSum(Plan.AggregateCall call) {
        return Set.of("sum", "avg").contains(call.function().name())
                && !call.distinct()
                && call.orderBy().isEmpty()
                && call.arguments().getFirst().type().kind() == TypeKind.NUMERIC;
    }

    private @Nullable Expression splitScale(Plan.AggregateCall call, Replacement replacement) {
        Expression definition =
                findDefinition(replacement.input, call.arguments().getFirst());
        if (definition == null || !NumericTypes.isUnconstrained(definition.type())) {
            return null;
        }
        ScaledDecimal decimal = ScaledDecimal.splitNumeric(definition);
        if (decimal == null) {
            return null;
        }
        Symbol value = defineBeside(replacement, call, decimal.value());
        Expression.When whenNull = new Expression.When(
                new Expression.IsNull(new Expression.Column(value)), new Expression.Constant(SqlType.INTEGER, null));
        Expression anyScale = new Expression.Column(defineBeside(replacement, call, decimal.scale()));
        Symbol scale = symbols.createSymbol(SqlType.INTEGER);
        replacement.input = addAssignment(
                new Plan.Project(replacement.input, Plans.passSymbols(replacement.input.outputs())),
                new Plan.Assignment(scale, new Expression.Case(SqlType.INTEGER, List.of(whenNull), anyScale)));
        Expression sum = addCall(replacement, "sum", value, call);
        Expression scaledSum = ScaledDecimal.createCall(
                FunctionCatalog.resolveScalar("round", List.of(sum.type(), SqlType.INTEGER)),
                sum,
                addCall(replacement, "max", scale, call));
        return call.function().name().equals("sum")
                ? scaledSum
                : ScaledDecimal.applyOperator("/", scaledSum, addCall(replacement, "count", value, call));
    }

    /** Adds an aggregate call with the filter of {@code original}, and returns its result. */
    private Expression addCall(Replacement replacement, String name, Symbol argument, Plan.AggregateCall original) {
        AggregateFunction function = FunctionCatalog.resolveAggregate(name, List.of(argument.type()));
        Symbol result = symbols.createSymbol(function.resultType());
        replacement.calls.add(
                new Plan.AggregateCall(result, function, List.of(argument), false, original.filter(), List.of()));
        return new Expression.Column(result);
    }

    /** Returns the repeatable expression that computes {@code symbol} in the projections at the top of {@code plan}. */
    private static @Nullable Expression findDefinition(Plan plan, Symbol symbol) {
        if (!(plan instanceof Plan.Project project) || !project.outputs().contains(symbol)) {
            return null;
        }
        Expression expression = getExpression(project, symbol);
        if (expression instanceof Expression.Column column) {
            return findDefinition(project.input(), column.symbol());
        }
        return Expressions.isRepeatable(expression) ? expression : null;
    }

    /** Computes {@code expression} in the projection that defines the argument of {@code call}, and returns its symbol. */
    private Symbol defineBeside(Replacement replacement, Plan.AggregateCall call, Expression expression) {
        Plan.Assignment assignment = new Plan.Assignment(symbols.createSymbol(expression.type()), expression);
        replacement.input = insertAssignment(
                (Plan.Project) replacement.input, call.arguments().getFirst(), assignment);
        return assignment.symbol();
    }

    private static Plan insertAssignment(Plan.Project project, Symbol neighbor, Plan.Assignment assignment) {
        if (!(getExpression(project, neighbor) instanceof Expression.Column column)) {
            return addAssignment(project, assignment);
        }
        Plan input = insertAssignment((Plan.Project) project.input(), column.symbol(), assignment);
        return addAssignment(
                new Plan.Project(input, project.assignments()),
                Plans.passSymbols(List.of(assignment.symbol())).getFirst());
    }

    private static Expression getExpression(Plan.Project project, Symbol symbol) {
        return project.assignments().get(project.outputs().indexOf(symbol)).expression();
    }

    private static Plan addAssignment(Plan.Project project, Plan.Assignment assignment) {
        return new Plan.Project(
                project.input(),
                Stream.concat(project.assignments().stream(), Stream.of(assignment))
                        .toList());
    }
}
