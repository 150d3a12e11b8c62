package io.wharf.optimizer.placement;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.ValueSizes;
import io.wharf.data.vector.RowBatch;
import io.wharf.optimizer.rewrite.LiveSymbols;
import io.wharf.sql.function.FailureMode;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Turns a {@link Plan.SecurityBarrier} into an optimization fence, whose whole input is computed before any condition or limit above it.
 * Otherwise a leakproof condition can select a hidden row, and an error then tells the reader that this row exists. Thread-safe.
 */
public final class BarrierFences {
    /** The barriers that one execution must fence. */
    public enum Scope {
        NONE,
        /** Those below which the removal of a row can fail on its values. */
        FALLIBLE_BARRIERS,
        /** All that may remove rows. */
        ALL_BARRIERS
    }

    private static final Set<String> ARITHMETIC_NAMES = Set.of("+", "-", "*", "/", "%", "^", "abs");

    private static final Set<TypeKind> OVERFLOWING_KINDS =
            Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.REAL, TypeKind.DOUBLE);

    private final Plan plan;
    private final boolean hasFallibleBarrier;

    /** The parts of the barriers' conditions that read no column and can fail, such as the cast of a setting. */
    private final Set<Expression> fallibleConstants = new LinkedHashSet<>();

    private final ComputedValueSizes valueSizes;

    public BarrierFences(Plan plan) {
        this.plan = plan;
        this.valueSizes = new ComputedValueSizes(plan);
        List<BarrierAnalysis> barriers = new ArrayList<>();
        Plans.forEachNode(plan, node -> {
            if (hidesRows(node)) {
                barriers.add(new BarrierAnalysis((Plan.SecurityBarrier) node));
            }
        });
        barriers.forEach(barrier -> fallibleConstants.addAll(barrier.fallibleConstants));
        this.hasFallibleBarrier = barriers.stream().anyMatch(barrier -> barrier.failsOnValues);
    }

    /** Returns whether {@code plan} has a barrier that may remove rows. */
    public static boolean mayHideRows(Plan plan) {
        return Plans.containsNode(plan, BarrierFences::hidesRows);
    }

    /** Returns false if the scope of every execution is {@link Scope#NONE}. */
    public boolean mayNeedFences() {
        return hasFallibleBarrier
                || !fallibleConstants.isEmpty()
                || !valueSizes.getConstants().isEmpty()
                || valueSizes.mayBeLarge(0);
    }

    /** Returns the query for the argument of {@link #selectScope}, if that needs one. If it fails, the scope is {@link Scope#ALL_BARRIERS}. */
    public Optional<Plan> createConstantsQuery() {
        List<Expression> row = Stream.concat(valueSizes.getConstants().stream(), fallibleConstants.stream())
                .toList();
        SymbolAllocator symbols = SymbolAllocator.startAfter(plan);
        return row.isEmpty()
                ? Optional.empty()
                : Optional.of(new Plan.Project(
                        new Plan.Values(List.of(), List.of(List.of())),
                        row.stream()
                                .map(value -> new Plan.Assignment(symbols.createSymbol(value.type()), value))
                                .toList()));
    }

    /** Returns the scope of the execution for which {@link #createConstantsQuery} has yielded {@code constants}. */
    public Scope selectScope(List<RowBatch> constants) {
        long maxConstantBytes = constants.stream()
                .filter(batch -> batch.rowCount() > 0)
                .flatMap(batch ->
                        batch.getRow(0).stream().limit(valueSizes.getConstants().size()))
                .mapToLong(ValueSizes::estimateSizeBytes)
                .max()
                .orElse(0);
        if (valueSizes.mayBeLarge(maxConstantBytes)) {
            return Scope.ALL_BARRIERS;
        }
        return hasFallibleBarrier ? Scope.FALLIBLE_BARRIERS : Scope.NONE;
    }

    public Plan addFences(Scope scope) {
        SymbolAllocator symbols = SymbolAllocator.startAfter(plan);
        // The executors recognize the copies of a subquery by their equality.
        Map<Plan, Plan> fencesByInput = new HashMap<>();
        return Plans.rewrite(
                plan,
                node -> hidesRows(node)
                                && (scope == Scope.ALL_BARRIERS
                                        || new BarrierAnalysis((Plan.SecurityBarrier) node).failsOnValues)
                        ? Plans.mapInputs(
                                node,
                                input -> fencesByInput.computeIfAbsent(
                                        input, _ -> createFence(input, symbols.createSymbol(SqlType.BIGINT))))
                        : node);
    }

    /** Returns whether {@code expression} has one value in an execution, and can be evaluated by itself. */
    static boolean isConstant(Expression expression) {
        return Expressions.isRepeatable(expression)
                && Expressions.getReferencedSymbols(expression).isEmpty()
                && !hasFreeLetValue(expression);
    }

    private static boolean hasFreeLetValue(Expression expression) {
        return expression instanceof Expression.Let let
                ? hasFreeLetValue(let.value())
                : expression instanceof Expression.LetValue
                        || Expressions.getOperands(expression).stream().anyMatch(BarrierFences::hasFreeLetValue);
    }

    /** No row of the result is known before the count of all rows of {@code input}. */
    private static Plan createFence(Plan input, Symbol rowCount) {
        WindowCall count = new WindowCall(
                rowCount,
                FunctionCatalog.resolveAggregate("count", List.of()),
                List.of(),
                null,
                List.of(),
                List.of(),
                WindowCall.Frame.createUnbounded(WindowCall.Exclusion.NO_OTHERS));
        Expression isPositive = new Expression.Comparison(
                ComparisonOperator.GREATER,
                new Expression.Column(rowCount),
                new Expression.Constant(SqlType.BIGINT, 0L));
        return Plans.selectOutputs(
                new Plan.Filter(new Plan.Window(input, List.of(count)), isPositive), input.outputs());
    }

    /** The barriers around the row security test of a write hide nothing, and the one below it has the write's own join. */
    private static boolean hidesRows(Plan node) {
        return node instanceof Plan.SecurityBarrier(Plan input)
                && !(input instanceof Plan.Filter(Plan.SecurityBarrier _, Expression test)
                        && Expressions.anyMatch(
                                test,
                                part -> part instanceof Expression.Call call
                                        && call.function().equals(FunctionCatalog.POLICY_VIOLATION)))
                && !joinsTarget(input)
                && Plans.containsNode(input, BarrierFences::removesRows);
    }

    private static boolean joinsTarget(Plan node) {
        return node instanceof Plan.Join
                ? Plans.containsNode(node, KeyPath::isTargetScan)
                : Plans.getInputs(node).stream().anyMatch(BarrierFences::joinsTarget);
    }

    private static boolean removesRows(Plan node) {
        return node instanceof Plan.Filter
                || node instanceof Plan.Join
                || node instanceof Plan.Limit
                || node instanceof Plan.DistinctOn
                || (node instanceof Plan.SetOperation set && set.operator() != Plan.SetOperator.UNION);
    }

    /** The expressions that one barrier may evaluate on a hidden row, apart from those of nested barriers. */
    private static final class BarrierAnalysis {
        private final Set<Symbol> conditionSymbols;

        /** The symbols that a grouping, a window or a sort reads before a row is removed. */
        private final Set<Symbol> earlySymbols = new HashSet<>();

        private final Set<Expression> fallibleConstants = new LinkedHashSet<>();
        private boolean failsOnValues;

        BarrierAnalysis(Plan.SecurityBarrier barrier) {
            conditionSymbols = LiveSymbols.findConditionSymbols(barrier.input());
            visitNode(barrier.input(), false);
        }

        private void visitNode(Plan node, boolean mayBeRemoved) {
            if (node instanceof Plan.SecurityBarrier) {
                return;
            } else if (node instanceof Plan.Project project) {
                for (Plan.Assignment assignment : project.assignments()) {
                    if (conditionSymbols.contains(assignment.symbol())) {
                        visitExpression(assignment.expression(), List.of());
                    } else if (earlySymbols.contains(assignment.symbol())) {
                        earlySymbols.addAll(Expressions.getReferencedSymbols(assignment.expression()));
                        failsOnValues |= Fallibility.mayRejectInput(assignment.expression())
                                && !isConstant(assignment.expression());
                    }
                }
            } else if (mayBeRemoved || removesRows(node)) {
                Plans.getExpressions(node).forEach(expression -> visitExpression(expression, List.of()));
                earlySymbols.addAll(Plans.getReferencedSymbols(node));
            }
            Plans.getInputs(node).forEach(input -> visitNode(input, mayBeRemoved || removesRows(node)));
        }

        /** {@code expression} is not evaluated if one of the constants {@code alternatives} is true. */
        private void visitExpression(Expression expression, List<Expression> alternatives) {
            if (isConstant(expression)) {
                if (Fallibility.canFail(expression)) {
                    fallibleConstants.add(
                            alternatives.isEmpty()
                                    ? expression
                                    : Expressions.createCase(
                                            new Expression.Or(alternatives),
                                            new Expression.Constant(expression.type(), null),
                                            expression));
                }
                return;
            }
            failsOnValues |= mayFailOnValues(expression);
            List<Expression> earlier = new ArrayList<>(alternatives);
            for (Expression operand : Expressions.getOperands(expression)) {
                visitExpression(operand, List.copyOf(earlier));
                if (expression instanceof Expression.Or && isConstant(operand)) {
                    earlier.add(operand);
                }
            }
            Plan subquery = Expressions.getSubquery(expression);
            if (subquery != null) {
                visitNode(subquery, true);
            }
        }
    }

    /** Omits the functions that are only presumed fallible, such as {@code pg_has_role} or a regular expression, so that their policies keep their indexes. */
    private static boolean mayFailOnValues(Expression node) {
        FailureMode mode = Fallibility.getNodeMode(node);
        return switch (node) {
            case Expression.Call call
            when mode == FailureMode.ON_UNUSUAL_INPUT ->
                ARITHMETIC_NAMES.contains(call.function().name())
                        && OVERFLOWING_KINDS.contains(call.type().kind());
            case Expression.Cast cast
            when mode == FailureMode.ON_UNUSUAL_INPUT ->
                OVERFLOWING_KINDS.contains(cast.type().kind()) || cast.type().precision() != SqlType.UNSPECIFIED;
            case Expression.Cast cast when cast.type().kind() == TypeKind.OID -> false;
            case Expression.ScalarSubquery _ -> false;
            default -> mode.canFail();
        };
    }
}
