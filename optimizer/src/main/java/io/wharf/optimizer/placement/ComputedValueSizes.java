package io.wharf.optimizer.placement;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.optimizer.rewrite.LiveSymbols;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the size of the strings and arrays that the conditions of a plan compute for each row. Even a leakproof function fails if
 * they exceed the memory, so a condition can fail for just the hidden rows that it selects.
 */
final class ComputedValueSizes {
    /** A batch of values of this size takes 32 MiB. */
    private static final long MAX_SMALL_VALUE_BYTES = 16 << 10;

    private static final long ASSUMED_COLUMN_BYTES = 32;

    /** The size of the result of these depends on the value of an argument. */
    private static final Set<String> REPEATING_FUNCTION_NAMES = Set.of("repeat", "lpad", "rpad", "array_fill");

    private static final Set<String> PADDING_FUNCTION_NAMES = Set.of("lpad", "rpad");

    /** A value is concatenated from {@code operandCount} columns of {@code relations}, and {@code constants}. */
    private record Estimate(long operandCount, Set<Integer> relations, Set<Expression> constants) {
        static final Estimate EMPTY = new Estimate(0, Set.of(), Set.of());

        Estimate addEstimate(Estimate other) {
            return new Estimate(
                    LongMath.saturatedAdd(operandCount, other.operandCount),
                    Sets.union(relations, other.relations).immutableCopy(),
                    Sets.union(constants, other.constants).immutableCopy());
        }
    }

    private final ListMultimap<Symbol, Expression> definitions = ArrayListMultimap.create();
    private final Map<Integer, List<Symbol>> commonTableOutputs = new HashMap<>();
    private final Map<Symbol, Estimate> estimates = new HashMap<>();
    private final Set<Expression> constants = new LinkedHashSet<>();
    private int relationCount;
    private long maxOperandCount;
    private boolean combinesRelations;

    ComputedValueSizes(Plan plan) {
        collectDefinitions(plan, null);
        Set<Symbol> conditionSymbols = LiveSymbols.findConditionSymbols(plan);
        Plans.forEachNode(plan, node -> {
            if (node instanceof Plan.Filter || node instanceof Plan.Join) {
                Plans.getExpressions(node).forEach(this::visitCalls);
            }
        });
        conditionSymbols.forEach(symbol -> definitions.get(symbol).forEach(this::visitCalls));
    }

    /** Returns the operands that read no column. */
    Set<Expression> getConstants() {
        return constants;
    }

    /** {@code maxConstantBytes} is the size of the largest value of {@link #getConstants}. */
    boolean mayBeLarge(long maxConstantBytes) {
        return maxOperandCount > MAX_SMALL_VALUE_BYTES / Math.max(ASSUMED_COLUMN_BYTES, maxConstantBytes);
    }

    /** Returns whether a value is computed from two relations. The second may be the reader's own, with values of any size. */
    boolean combinesRelations() {
        return combinesRelations;
    }

    /** All tables of one view count as the relation {@code viewId}. */
    private void collectDefinitions(Plan node, @Nullable Integer viewId) {
        Integer innerViewId = node instanceof Plan.SecurityBarrier ? Integer.valueOf(relationCount++) : viewId;
        if (node instanceof Plan.With with) {
            with.tables()
                    .forEach(table ->
                            commonTableOutputs.put(table.id(), table.query().outputs()));
        }
        Plans.getInputs(node).forEach(input -> collectDefinitions(input, innerViewId));
        KeyPath.listSubqueries(node)
                .forEach(subquery ->
                        collectDefinitions(Objects.requireNonNull(Expressions.getSubquery(subquery)), viewId));
        switch (node) {
            case Plan.Project project ->
                project.assignments().stream()
                        .filter(assignment ->
                                !assignment.expression().equals(new Expression.Column(assignment.symbol())))
                        .forEach(assignment -> definitions.put(assignment.symbol(), assignment.expression()));
            case Plan.SetOperation set ->
                Plans.getInputs(set).forEach(input -> addAliases(set.outputs(), input.outputs()));
            case Plan.CommonTableScan scan ->
                addAliases(scan.outputs(), commonTableOutputs.getOrDefault(scan.id(), List.of()));
            case Plan.TableScan _, Plan.Values _, Plan.TableFunction _, Plan.InputRelation _ -> {
                Estimate column = new Estimate(1, Set.of(viewId == null ? relationCount++ : viewId), Set.of());
                node.outputs().forEach(symbol -> estimates.put(symbol, column));
            }
            default -> {}
        }
    }

    private void addAliases(List<Symbol> aliases, List<Symbol> sources) {
        Streams.forEachPair(
                aliases.stream(),
                sources.stream(),
                (alias, source) -> definitions.put(alias, new Expression.Column(source)));
    }

    private void visitCalls(Expression expression) {
        if (!(expression instanceof Expression.Call
                        || expression instanceof Expression.Cast
                        || expression instanceof Expression.ArrayConstructor)
                || !hasVaryingSize(expression.type())) {
            Expressions.getOperands(expression).forEach(this::visitCalls);
            return;
        }
        Estimate estimate = estimateValue(expression);
        if (!estimate.relations.isEmpty()) {
            constants.addAll(estimate.constants);
            combinesRelations |= estimate.relations.size() > 1;
            maxOperandCount = Math.max(maxOperandCount, estimate.operandCount);
        }
    }

    private Estimate estimateValue(Expression expression) {
        if (expression instanceof Expression.Column(Symbol symbol)) {
            return estimateColumn(symbol);
        } else if (BarrierFences.isConstant(expression)) {
            return hasVaryingSize(expression.type()) ? new Estimate(1, Set.of(), Set.of(expression)) : Estimate.EMPTY;
        }
        Plan subquery = Expressions.getSubquery(expression);
        Estimate sum = Stream.concat(
                        Expressions.getOperands(expression).stream().map(this::estimateValue),
                        Stream.ofNullable(subquery)
                                .flatMap(query -> query.outputs().stream())
                                .map(this::estimateColumn))
                .reduce(Estimate.EMPTY, Estimate::addEstimate);
        if (expression instanceof Expression.Call call
                && REPEATING_FUNCTION_NAMES.contains(call.function().name())) {
            long count = call.arguments().get(1) instanceof Expression.Constant(var _, Long literal)
                    ? Math.max(1, literal)
                    : Long.MAX_VALUE;
            long operandCount = PADDING_FUNCTION_NAMES.contains(call.function().name())
                    ? LongMath.saturatedAdd(sum.operandCount, count / ASSUMED_COLUMN_BYTES)
                    : LongMath.saturatedMultiply(sum.operandCount, count);
            return new Estimate(operandCount, sum.relations, sum.constants);
        }
        return sum;
    }

    private Estimate estimateColumn(Symbol symbol) {
        Estimate known = estimates.get(symbol);
        if (known != null) {
            return known;
        }
        // This stands for the result of an aggregate, and ends the cycle of a recursive query.
        Estimate unknown = new Estimate(1, Set.of(relationCount++), Set.of());
        estimates.put(symbol, unknown);
        // Each branch of a set operation is evaluated by itself.
        Estimate estimate = definitions.get(symbol).stream()
                .map(this::estimateValue)
                .reduce((first, second) -> new Estimate(
                        Math.max(first.operandCount, second.operandCount),
                        first.relations.size() >= second.relations.size() ? first.relations : second.relations,
                        first.addEstimate(second).constants))
                .orElse(unknown);
        estimates.put(symbol, estimate);
        return estimate;
    }

    private static boolean hasVaryingSize(SqlType type) {
        return type.getVectorKind() == VectorKind.BYTES || type.elementType() != null;
    }
}
