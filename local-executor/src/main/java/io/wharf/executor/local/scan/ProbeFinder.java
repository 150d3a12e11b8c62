package io.wharf.executor.local.scan;

import com.google.common.collect.Iterables;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.column.ByteRange;
import io.wharf.executor.local.column.KeySet;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Membership;
import io.wharf.executor.vector.Vectors;
import io.wharf.optimizer.placement.ErrorCapture;
import io.wharf.optimizer.pruning.ColumnComparison;
import io.wharf.optimizer.rewrite.JsonbEquality;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.JsonbFunctions;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds how the indexes of {@code scan}'s table can narrow a condition. The condition must still be applied. */
record ProbeFinder(Plan.TableScan scan) {
    private static final Set<String> PREFIX_FUNCTIONS = Set.of("starts_with", "^@");
    private static final String LIKE_OPERATOR = "~~";

    /** Each member needs its own function index. */
    private static final int MAX_PROBED_MEMBER_COUNT = 3;

    /** Returns null if no index applies. */
    IndexProbe.@Nullable Source findSource(Expression condition) {
        ColumnComparison comparison = ColumnComparison.findComparison(scan, condition);
        if (comparison != null) {
            return comparison.operator() == ComparisonOperator.EQUAL
                    ? findEqualitySource(comparison)
                    : findRangeSource(comparison);
        }
        Membership membership = Membership.findMembership(condition);
        IndexProbe.Source members = membership == null || membership.negated()
                ? null
                : findKeySource(membership.operands(), membership::getMembers);
        if (members != null) {
            return members;
        }
        return switch (condition) {
            case Expression.Or or -> findUnionSource(or);
            case Expression.And and ->
                and.operands().stream()
                        .map(this::findSource)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
            case Expression.Call call
            when ErrorCapture.isRelaxedCondition(call) -> findUnionSource(new Expression.Or(call.arguments()));
            case Expression.Call(var function, var arguments)
            when function.name().equals("@>") -> findContainmentSource(arguments.getFirst(), arguments.getLast());
            case Expression.Call(var function, var arguments)
            when function.name().equals("<@") -> findContainmentSource(arguments.getLast(), arguments.getFirst());
            case Expression.Call call -> findPrefixSource(call);
            default -> null;
        };
    }

    /** Returns whether {@code condition} has an inequality, so that a probe for it may leave most rows. */
    static boolean hasInequality(Expression condition) {
        return Expressions.anyMatch(
                condition,
                node -> node instanceof Expression.Comparison comparison
                        && comparison.operator() != ComparisonOperator.EQUAL
                        && comparison.left().type().getVectorKind() == VectorKind.BYTES);
    }

    private IndexProbe.@Nullable Source findEqualitySource(ColumnComparison comparison) {
        Expression value = comparison.value();
        return findKeySource(
                List.of(comparison.operand()),
                execution -> new RowBatch(
                        List.of(Vectors.createSingleton(value.type(), Evaluator.evaluateInAdvance(value, execution))),
                        1));
    }

    /** Searches for those of {@code operands} that are columns, or else for the first if it is a function of one. */
    private IndexProbe.@Nullable Source findKeySource(List<Expression> operands, Function<Execution, RowBatch> keys) {
        List<ColumnDefinition> columns = new ArrayList<>();
        List<Integer> operandIndexes = new ArrayList<>();
        for (int index = 0; index < operands.size(); index++) {
            ColumnDefinition column = ScanColumns.findColumn(scan, operands.get(index));
            if (column != null) {
                columns.add(column);
                operandIndexes.add(index);
            }
        }
        if (!columns.isEmpty()) {
            return execution -> new IndexProbe.Keys(
                    KeyFilter.createFilter(columns, keys.apply(execution).selectColumns(operandIndexes)));
        }
        Expression operand = operands.getFirst();
        ColumnDefinition argument = IndexedExpression.findColumn(scan, operand);
        return argument == null
                ? null
                : execution -> new IndexProbe.FunctionKeys(
                        argument,
                        IndexedExpression.bindExpression(operand, argument, execution),
                        new KeySet(Vectors.convertExactly(keys.apply(execution).getColumn(0), operand.type())));
    }

    private IndexProbe.@Nullable Source findRangeSource(ColumnComparison comparison) {
        ColumnDefinition column = ScanColumns.findColumn(scan, comparison.operand());
        if (column == null || column.type().getVectorKind() != VectorKind.BYTES || !comparison.selectsRange()) {
            return null;
        }
        boolean isMinimum = comparison.operator() == ComparisonOperator.GREATER
                || comparison.operator() == ComparisonOperator.GREATER_OR_EQUAL;
        return execution -> {
            Object bound = Evaluator.evaluateInAdvance(comparison.value(), execution);
            return bound == null
                    ? null
                    : new IndexProbe.Range(
                            column, ByteRange.createForBound(BytesVector.unboxValue(bound), isMinimum, false), null);
        };
    }

    private IndexProbe.@Nullable Source findUnionSource(Expression.Or or) {
        Disjunction disjunction = Disjunction.splitOperands(scan, or);
        List<IndexProbe.Source> sources = disjunction.rowConditions().stream()
                .map(this::findSource)
                .filter(Objects::nonNull)
                .toList();
        if (sources.isEmpty() || sources.size() < disjunction.rowConditions().size()) {
            return null;
        }
        return execution -> {
            List<IndexProbe> probes =
                    disjunction.bindOperands(sources, source -> source.bindProbe(execution), execution);
            return probes == null ? null : IndexProbe.Union.combineProbes(probes);
        };
    }

    /** Searches for the scalar members of {@code part} in the indexes that also serve {@code container -> key = value}. */
    private IndexProbe.@Nullable Source findContainmentSource(Expression container, Expression part) {
        if (!container.type().equals(SqlType.JSONB)
                || IndexedExpression.findColumn(scan, container) == null
                || !ColumnComparison.isRowIndependent(scan, part)) {
            return null;
        }
        ScalarFunction accessor = FunctionCatalog.resolveOperator("->", List.of(SqlType.JSONB, SqlType.TEXT));
        return execution -> {
            List<IndexProbe> probes = new ArrayList<>();
            String json = Evaluator.evaluateInAdvance(part, execution) instanceof String value ? value : "{}";
            for (Map.Entry<List<String>, String> scalar :
                    Iterables.limit(JsonbFunctions.listScalarMembers(json).entrySet(), MAX_PROBED_MEMBER_COUNT)) {
                Expression member = container;
                for (String key : scalar.getKey()) {
                    member = new Expression.Call(accessor, List.of(member, new Expression.Constant(SqlType.TEXT, key)));
                }
                IndexProbe.Source source = findSource(JsonbEquality.rewriteComparison(new Expression.Comparison(
                        ComparisonOperator.EQUAL, member, new Expression.Constant(SqlType.JSONB, scalar.getValue()))));
                probes.add(Objects.requireNonNull(Objects.requireNonNull(source).bindProbe(execution)));
            }
            return probes.isEmpty() ? null : new IndexProbe.Conjunction(probes);
        };
    }

    private IndexProbe.@Nullable Source findPrefixSource(Expression.Call call) {
        boolean isLike = call.function().name().equals(LIKE_OPERATOR);
        if (!isLike && !PREFIX_FUNCTIONS.contains(call.function().name())) {
            return null;
        }
        ColumnDefinition column = ScanColumns.findColumn(scan, call.arguments().getFirst());
        Expression pattern = call.arguments().getLast();
        if (column == null
                || column.type().kind() == TypeKind.CHAR
                || !ColumnComparison.isRowIndependent(scan, pattern)) {
            return null;
        }
        return execution -> {
            String text = Evaluator.evaluateInAdvance(pattern, execution) instanceof String value ? value : "";
            String prefix = isLike ? getLiteralPrefix(text) : text;
            return prefix.isEmpty() ? null : new IndexProbe.Range(column, ByteRange.createForPrefix(prefix), null);
        };
    }

    private static String getLiteralPrefix(String pattern) {
        StringBuilder prefix = new StringBuilder();
        for (int index = 0;
                index < pattern.length() && pattern.charAt(index) != '%' && pattern.charAt(index) != '_';
                index++) {
            index += pattern.charAt(index) == '\\' ? 1 : 0;
            prefix.append(pattern, index, Math.min(index + 1, pattern.length()));
        }
        return prefix.toString();
    }
}
