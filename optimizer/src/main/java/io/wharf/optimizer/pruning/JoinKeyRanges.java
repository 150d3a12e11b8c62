package io.wharf.optimizer.pruning;

import io.wharf.common.WharfException;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.QueryExecutor;
import io.wharf.optimizer.rewrite.InnerJoins;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restricts a large table to the range of keys that a small, filtered table joined to it has in one execution, so that its scan skips
 * files and row groups. The range is implied by the join, so it removes no row of the result.
 */
final class JoinKeyRanges {
    private static final int MAX_SAMPLED_SEGMENT_COUNT = 512;

    /** The small table is read twice. */
    private static final int MIN_SIZE_RATIO = 16;

    private static final Set<TypeKind> KEY_KINDS = Set.of(
            TypeKind.SMALLINT,
            TypeKind.INTEGER,
            TypeKind.BIGINT,
            TypeKind.DATE,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ);

    /** The output {@code symbol} of {@code relation}, which has the values of a column of {@code table}. */
    private record KeyColumn(Symbol symbol, Plan relation, TableSnapshot table, int columnId) {}

    private final QueryExecutor executor;
    private final ExecutionContext context;
    private final long minRowCount;

    JoinKeyRanges(QueryExecutor executor, ExecutionContext context, long minRowCount) {
        this.executor = executor;
        this.context = context;
        this.minRowCount = minRowCount;
    }

    Plan addRanges(Plan plan) {
        return Plans.addFilter(
                rewriteInputs(plan),
                InnerJoins.isJoinTree(plan) ? findRanges(InnerJoins.flattenTree(plan)) : List.of());
    }

    private Plan rewriteInputs(Plan node) {
        return Plans.mapExpressions(
                Plans.mapInputs(node, input -> InnerJoins.isJoinTree(node) ? rewriteInputs(input) : addRanges(input)),
                this::rewriteSubqueries);
    }

    private Expression rewriteSubqueries(Expression expression) {
        return Expressions.mapSubquery(Expressions.mapOperands(expression, this::rewriteSubqueries), this::addRanges);
    }

    private List<Expression> findRanges(InnerJoins joins) {
        List<Expression> ranges = new ArrayList<>();
        for (Expression conjunct : joins.conjuncts()) {
            if (conjunct
                            instanceof
                            Expression.Comparison(
                                    var operator,
                                    Expression.Column(Symbol left),
                                    Expression.Column(Symbol right))
                    && operator == ComparisonOperator.EQUAL
                    && KEY_KINDS.contains(left.type().kind())) {
                List<KeyColumn> keys = Stream.of(left, right)
                        .flatMap(symbol -> joins.relations().stream()
                                .flatMap(relation -> Stream.ofNullable(traceKey(symbol, relation, symbol, relation))))
                        .sorted(Comparator.comparingLong(key -> key.table.getRowCount()))
                        .toList();
                if (keys.size() == 2
                        && keys.getLast().table.getRowCount()
                                >= Math.max(
                                        minRowCount,
                                        MIN_SIZE_RATIO * keys.getFirst().table.getRowCount())) {
                    ranges.addAll(findRange(keys.getFirst(), keys.getLast(), joins.conjuncts()));
                }
            }
        }
        return ranges;
    }

    /** Follows {@code key}, which {@code node} inside {@code relation} yields as {@code source}, down to a scan. */
    private @Nullable KeyColumn traceKey(Symbol key, Plan relation, Symbol source, Plan node) {
        return switch (node) {
            case Plan.TableScan scan
            when scan.columns().contains(source) ->
                new KeyColumn(
                        key,
                        relation,
                        context.snapshot().getTable(scan.table().id()),
                        scan.table()
                                .columns()
                                .get(scan.columns().indexOf(source))
                                .id());
            case Plan.Filter _, Plan.SecurityBarrier _ ->
                traceKey(key, relation, source, Plans.getInputs(node).getFirst());
            case Plan.Project project
            when project.indexDefinitions().get(source) instanceof Expression.Column column ->
                traceKey(key, relation, column.symbol(), project.input());
            default -> null;
        };
    }

    private List<Expression> findRange(KeyColumn small, KeyColumn large, List<Expression> conjuncts) {
        Plan.Filter folded = (Plan.Filter) new ConstantFolder(context)
                .foldPlan(new Plan.Filter(
                        small.relation,
                        Expressions.combineConjuncts(conjuncts.stream()
                                .filter(conjunct -> Expressions.isLocalTo(conjunct, small.relation))
                                .toList())));
        Plan rows = Plans.addFilter(
                folded.input(),
                Expressions.splitConjuncts(folded.condition()).stream()
                        .filter(conjunct -> !Fallibility.canFail(conjunct))
                        .toList());
        if (!Plans.containsNode(rows, Plan.Filter.class::isInstance)
                || Plans.containsNode(
                        rows, node -> !Plans.getExpressions(node).stream().allMatch(Expressions::isRepeatable))
                || !Plans.getFreeSymbols(rows).isEmpty()
                || !isClustered(large)) {
            return List.of();
        }
        SymbolAllocator symbols = SymbolAllocator.startAfter(rows);
        List<Plan.AggregateCall> calls = Stream.of("min", "max")
                .map(name -> FunctionCatalog.resolveAggregate(name, List.of(small.symbol.type())))
                .map(function -> new Plan.AggregateCall(
                        symbols.createSymbol(function.resultType()),
                        function,
                        List.of(small.symbol),
                        false,
                        null,
                        List.of()))
                .toList();
        try {
            RowBatch bounds = executor.prepareQuery(new Plan.Aggregate(rows, List.of(), List.of(List.of()), calls))
                    .execute(context)
                    .readAllBatches()
                    .getFirst();
            return List.of(
                    compareKey(large, ComparisonOperator.GREATER_OR_EQUAL, bounds.getColumn(0)),
                    compareKey(large, ComparisonOperator.LESS_OR_EQUAL, bounds.getColumn(1)));
        } catch (WharfException failure) {
            // The join decides whether a row that raises a data exception is needed.
            if (!failure.getSqlState().getCode().startsWith("22")) {
                throw failure;
            }
            return List.of();
        }
    }

    private static Expression compareKey(KeyColumn key, ComparisonOperator operator, ColumnVector bound) {
        return bound.isNull(0)
                ? Expressions.FALSE
                : new Expression.Comparison(
                        operator,
                        new Expression.Column(key.symbol),
                        new Expression.Constant(bound.getType(), bound.getValue(0)));
    }

    /** Returns whether the file of an average row covers under half of the range of the column, by a sample of many files. */
    private static boolean isClustered(KeyColumn key) {
        DoubleSummaryStatistics bounds = new DoubleSummaryStatistics();
        double widthSum = 0;
        double rowCount = 0;
        List<Segment> segments = key.table.getSegments();
        int interval = Math.max(1, Math.ceilDiv(segments.size(), MAX_SAMPLED_SEGMENT_COUNT));
        for (int index = 0; index < segments.size(); index += interval) {
            Segment segment = segments.get(index);
            ColumnStatistics statistics =
                    segment.data() instanceof DataFile file ? file.findStatistics(key.columnId) : null;
            if (statistics != null
                    && statistics.lowerBound() instanceof Long lower
                    && statistics.upperBound() instanceof Long upper) {
                bounds.accept(lower.doubleValue());
                bounds.accept(upper.doubleValue());
                widthSum += (upper.doubleValue() - lower.doubleValue())
                        * segment.data().getRowCount();
                rowCount += segment.data().getRowCount();
            }
        }
        return rowCount > 0 && 2 * widthSum < (bounds.getMax() - bounds.getMin()) * rowCount;
    }
}
