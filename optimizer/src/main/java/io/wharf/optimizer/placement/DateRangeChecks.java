package io.wharf.optimizer.placement;

import io.wharf.data.DateTimes;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.CastFunctions;
import io.wharf.sql.function.FailureMode;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Derives the checks by which one execution shows that an operation with the mode {@link FailureMode#AT_RANGE_LIMITS} fails on no row.
 * Such an operation succeeds between any two values for which it succeeds. So it suffices to evaluate it at both ends of the ordinary
 * range, and to search its table for a value outside that range.
 */
final class DateRangeChecks {
    private static final long MIN_ORDINARY_DATE = LocalDate.of(-999, 1, 1).toEpochDay();
    private static final long MAX_ORDINARY_DATE = LocalDate.of(99_999, 1, 1).toEpochDay();

    /** Nested branches with different operations multiply the checks. Beyond this count, a fence is cheaper. */
    private static final int MAX_TRACED_OPERATION_COUNT = 500;

    private final Map<Symbol, Plan.TableScan> scansByColumn = new HashMap<>();

    /** The expressions among whose values are all values of a symbol, apart from NULL. */
    private final Map<Symbol, List<Expression>> sourcesBySymbol = new HashMap<>();

    private final Set<Plan> outlierSearches = new LinkedHashSet<>();

    /** The operations that the current call of {@link #addChecks} has traced, each with one source as its operand. */
    private final Set<Expression> tracedOperations = new HashSet<>();

    DateRangeChecks(Plan root) {
        Plans.forEachNode(root, this::recordSources);
    }

    /** Returns queries that read no outer row. If one has a row, an operation that {@link #addChecks} has accepted may fail. */
    Set<Plan> getOutlierSearches() {
        return outlierSearches;
    }

    /**
     * Adds the searches for {@code operation}, and passes to {@code constantConsumer} the expressions without columns that must not fail.
     * Returns false if its operand cannot be traced to table columns and constants.
     */
    boolean addChecks(Expression operation, Consumer<Expression> constantConsumer) {
        tracedOperations.clear();
        return operation.type().kind() == TypeKind.TIME
                || traceValue(
                        operation,
                        UnaryOperator.identity(),
                        CastFunctions.isDateOrTimestamp(operation.type()),
                        constantConsumer);
    }

    private void recordSources(Plan node) {
        switch (node) {
            case Plan.TableScan scan -> scan.columns().forEach(column -> scansByColumn.put(column, scan));
            case Plan.Project project ->
                project.assignments().forEach(assignment -> addSource(assignment.symbol(), assignment.expression()));
            case Plan.SetOperation set -> {
                for (Plan input : Plans.getInputs(set)) {
                    for (int index = 0; index < set.outputs().size(); index++) {
                        addSource(
                                set.outputs().get(index),
                                new Expression.Column(input.outputs().get(index)));
                    }
                }
            }
            case Plan.Aggregate aggregate ->
                aggregate.calls().stream()
                        .filter(call ->
                                Set.of("min", "max").contains(call.function().name()))
                        .forEach(call -> addSource(
                                call.symbol(),
                                new Expression.Column(call.arguments().getFirst())));
            default -> {}
        }
    }

    private void addSource(Symbol symbol, Expression source) {
        if (!source.equals(new Expression.Column(symbol))) {
            sourcesBySymbol.computeIfAbsent(symbol, _ -> new ArrayList<>()).add(source);
        }
    }

    /** {@code operation} applies the checked operation to a replacement of {@code value}. */
    private boolean traceValue(
            Expression value,
            UnaryOperator<Expression> operation,
            boolean acceptsInfinity,
            Consumer<Expression> constantConsumer) {
        if (BarrierFences.isConstant(value)) {
            constantConsumer.accept(operation.apply(value));
            return true;
        } else if (value instanceof Expression.Column column && scansByColumn.containsKey(column.symbol())) {
            addColumnChecks(column, operation, acceptsInfinity, constantConsumer);
            return true;
        } else if (Fallibility.getNodeMode(value) == FailureMode.AT_RANGE_LIMITS
                || (value instanceof Expression.Cast cast && LosslessCasts.isLossless(cast))) {
            Expression date = Expressions.getOperands(value).stream()
                    .filter(operand -> !(operand instanceof Expression.Constant))
                    .findFirst()
                    .orElseThrow();
            return traceValue(
                    date,
                    replacement -> operation.apply(
                            Expressions.mapOperands(value, operand -> operand.equals(date) ? replacement : operand)),
                    acceptsInfinity,
                    constantConsumer);
        }
        if (!tracedOperations.add(operation.apply(value))) {
            return true;
        }
        List<Expression> sources = listSources(value);
        return !sources.isEmpty()
                && tracedOperations.size() <= MAX_TRACED_OPERATION_COUNT
                && sources.stream()
                        .allMatch(source -> traceValue(source, operation, acceptsInfinity, constantConsumer));
    }

    private List<Expression> listSources(Expression value) {
        return switch (value) {
            case Expression.Column(Symbol symbol) -> sourcesBySymbol.getOrDefault(symbol, List.of());
            case Expression.Coalesce coalesce -> coalesce.operands();
            case Expression.Case choice -> {
                List<Expression> results = new ArrayList<>(List.of(choice.otherwise()));
                choice.whens().forEach(when -> results.add(when.result()));
                yield results;
            }
            default -> List.of();
        };
    }

    private void addColumnChecks(
            Expression.Column column,
            UnaryOperator<Expression> operation,
            boolean acceptsInfinity,
            Consumer<Expression> constantConsumer) {
        Plan.TableScan scan = Objects.requireNonNull(scansByColumn.get(column.symbol()));
        boolean isDate = column.type().kind() == TypeKind.DATE;
        long unitsPerDay = isDate ? 1 : DateTimes.MICROS_PER_DAY;
        long infinity = isDate ? DateTimes.INFINITE_DATE : DateTimes.INFINITE_TIMESTAMP;
        for (long date : List.of(MIN_ORDINARY_DATE, MAX_ORDINARY_DATE)) {
            boolean isUpper = date == MAX_ORDINARY_DATE;
            SqlType type = column.type();
            Expression bound = new Expression.Constant(type, date * unitsPerDay);
            constantConsumer.accept(operation.apply(bound));
            List<Expression> conjuncts = new ArrayList<>(List.of(new Expression.Comparison(
                    isUpper ? ComparisonOperator.GREATER : ComparisonOperator.LESS, column, bound)));
            if (acceptsInfinity) {
                // A second bound would make the window of the count's summary empty, so that none is built.
                conjuncts.add(new Expression.Comparison(
                        ComparisonOperator.NOT_EQUAL,
                        column,
                        new Expression.Constant(type, isUpper ? infinity : -infinity)));
            }
            outlierSearches.add(Plans.addFilter(new Plan.TableScan(scan.table(), scan.columns(), null), conjuncts));
        }
    }
}
