package io.wharf.executor.local.scan;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Membership;
import io.wharf.executor.local.vector.Vectors;
import io.wharf.executor.pruning.ColumnComparison;
import io.wharf.executor.rewrite.LenientConditions;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds how the indexes of {@code scan}'s table can narrow a condition. The condition must still be applied. */
record ProbeFinder(Plan.TableScan scan) {
    private static final Set<String> PREFIX_FUNCTIONS = Set.of("starts_with", "^@");
    private static final String LIKE_OPERATOR = "~~";

    /** Returns null if no index applies. */
    IndexProbe.@Nullable Source findSource(Expression condition) {
        ColumnComparison comparison = ColumnComparison.findComparison(scan, condition);
        if (comparison != null) {
            return findEqualitySource(comparison);
        }
        Membership membership = Membership.findMembership(condition);
        if (membership != null) {
            return findMembershipSource(membership);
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
            when LenientConditions.isLenient(call) -> findUnionSource(new Expression.Or(call.arguments()));
            case Expression.Call call -> findPrefixSource(call);
            default -> null;
        };
    }

    private IndexProbe.@Nullable Source findEqualitySource(ColumnComparison comparison) {
        ColumnDefinition column = ScanColumns.findColumn(scan, comparison.operand());
        Expression value = comparison.value();
        if (column == null || comparison.operator() != ComparisonOperator.EQUAL) {
            return null;
        }
        return execution -> new IndexProbe.Keys(KeyFilter.createFilter(
                List.of(column),
                new RowBatch(
                        List.of(Vectors.createSingleton(value.type(), Evaluator.evaluateScalar(value, execution))),
                        1)));
    }

    private IndexProbe.@Nullable Source findMembershipSource(Membership membership) {
        List<ColumnDefinition> columns = membership.operands().stream()
                .map(operand -> ScanColumns.findColumn(scan, operand))
                .filter(Objects::nonNull)
                .toList();
        return membership.negated() || columns.size() < membership.operands().size()
                ? null
                : execution -> new IndexProbe.Keys(KeyFilter.createFilter(columns, membership.getMembers(execution)));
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
            return probes == null ? null : probes.size() == 1 ? probes.getFirst() : new IndexProbe.Union(probes);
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
            String text = Evaluator.evaluateScalar(pattern, execution) instanceof String value ? value : "";
            String prefix = isLike ? getLiteralPrefix(text) : text;
            return prefix.isEmpty() ? null : new IndexProbe.Prefix(column, prefix.getBytes(StandardCharsets.UTF_8));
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
