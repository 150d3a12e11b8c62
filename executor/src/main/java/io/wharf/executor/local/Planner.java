package io.wharf.executor.local;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.operator.AggregateOperator;
import io.wharf.executor.local.operator.LimitOperator;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.RowOrder;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.operator.SummaryCache;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Membership;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.runtime.Subquery;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Compiles one plan into local operators, pushing each condition down to its table. Anything unsupported is a {@link FallbackException}. */
final class Planner {
    /** Rows that the caller has already materialized are cheaper to process here than to copy to DuckDB, up to a join or two. */
    private static final int BUDGET_PER_INPUT_ROW = 2;

    private final ColumnCache columns;
    private final SummaryCache summaries;
    private final Set<Symbol> referencedSymbols = new HashSet<>();
    private final IdentityHashMap<Plan, Subquery> subqueries = new IdentityHashMap<>();
    private final Map<Integer, Plan> commonTablePlans = new HashMap<>();
    private final Map<Integer, Operator> commonTables = new HashMap<>();

    Planner(Plan root, ColumnCache columns, SummaryCache summaries) {
        this.columns = columns;
        this.summaries = summaries;
        referencedSymbols.addAll(root.outputs());
        Plans.forEachNode(root, node -> referencedSymbols.addAll(Plans.getReferencedSymbols(node)));
    }

    IdentityHashMap<Plan, Subquery> getSubqueries() {
        return subqueries;
    }

    /** Returns an operator for the rows of {@code plan} that satisfy all {@code conditions}, none of which is volatile. */
    Operator compilePlan(Plan plan, List<Expression> conditions) {
        return switch (plan) {
            case Plan.TableScan scan -> compileScan(scan, conditions);
            case Plan.Filter filter -> compileFilter(filter, conditions);
            case Plan.Project project -> compileProject(project, conditions);
            case Plan.Join join -> new JoinPlanner(this).compileJoin(join, conditions);
            case Plan.Aggregate aggregate -> compileAggregate(aggregate, conditions);
            case Plan.Sort sort -> compileSort(sort, conditions);
            case Plan.Limit limit -> appendFilters(compileLimit(limit), conditions);
            case Plan.Values values -> appendFilters(compileValues(values), conditions);
            case Plan.InputRelation input -> appendFilters(compileInput(input), conditions);
            case Plan.SetOperation union
            when union.operator() == Plan.SetOperator.UNION && union.all() ->
                appendFilters(compileUnion(union), conditions);
            case Plan.With with -> compileWith(with, conditions);
            case Plan.CommonTableScan scan -> appendFilters(compileCommonTableScan(scan), conditions);
            default -> throw new FallbackException(plan.getClass().getSimpleName());
        };
    }

    Operator appendFilters(Operator input, List<Expression> conditions) {
        Operator operator = input;
        for (Expression condition : conditions) {
            operator = Pipeline.appendStep(operator, new Step.Filter(prepareExpression(condition)));
        }
        return operator;
    }

    /** Checks that {@link Evaluator} supports {@code expression}, and compiles its subqueries. */
    @CanIgnoreReturnValue
    Expression prepareExpression(Expression expression) {
        switch (expression) {
            case Expression.Constant _, Expression.Parameter _, Expression.Column _ -> {
                return expression;
            }
            case Expression.Call call
            when call.function().implementation() == null ->
                throw new FallbackException("function " + call.function().name());
            case Expression.Comparison comparison ->
                requireComparable(comparison.left().type());
            case Expression.InList _, Expression.ArrayComparison _, Expression.SubqueryComparison _ -> {
                Membership membership = Membership.findMembership(expression);
                if (membership == null || !membership.hasConstantSet()) {
                    throw new FallbackException("a quantified comparison with a varying set");
                }
                membership.operands().forEach(operand -> requireComparable(operand.type()));
            }
            default -> {}
        }
        if (hasVolatileSubquery(expression)) {
            throw new FallbackException("a volatile subquery");
        }
        Expressions.getOperands(expression).forEach(this::prepareExpression);
        Plan subquery = Expressions.getSubquery(expression);
        if (subquery != null && !subqueries.containsKey(subquery)) {
            referencedSymbols.addAll(expression instanceof Expression.Exists ? List.of() : subquery.outputs());
            subqueries.put(
                    subquery,
                    new Subquery(compilePlan(subquery, List.of()), List.copyOf(Plans.getFreeSymbols(subquery))));
        }
        return expression;
    }

    /** The order and equality of these types are not those of their vectors' values. */
    static void requireComparable(SqlType type) {
        if (type.kind() == TypeKind.JSONB || type.kind() == TypeKind.ARRAY) {
            throw new FallbackException("comparison of type " + type);
        }
    }

    static boolean isVolatile(Expression expression) {
        return Expressions.getVolatility(expression) == Volatility.VOLATILE;
    }

    private static boolean hasVolatileSubquery(Expression expression) {
        Plan subquery = Expressions.getSubquery(expression);
        return subquery != null && Plans.isVolatile(subquery);
    }

    private Operator compileScan(Plan.TableScan scan, List<Expression> conditions) {
        conditions.forEach(this::prepareExpression);
        TableAccess access = new TableAccess(scan, conditions, referencedSymbols, columns);
        return appendFilters(new Pipeline(access, List.of()), access.getResidualConditions());
    }

    private Operator compileFilter(Plan.Filter filter, List<Expression> conditions) {
        Map<Boolean, List<Expression>> byVolatility = Expressions.splitConjuncts(filter.condition()).stream()
                .collect(Collectors.partitioningBy(Planner::isVolatile));
        List<Expression> pushed = new ArrayList<>(byVolatility.getOrDefault(false, List.of()));
        pushed.addAll(conditions);
        return appendFilters(compilePlan(filter.input(), pushed), byVolatility.getOrDefault(true, List.of()));
    }

    private Operator compileProject(Plan.Project project, List<Expression> conditions) {
        List<Plan.Assignment> computed = project.assignments().stream()
                .filter(assignment -> !assignment.expression().equals(new Expression.Column(assignment.symbol())))
                .toList();
        computed.forEach(assignment -> prepareExpression(assignment.expression()));
        boolean hasVolatile = computed.stream().anyMatch(assignment -> isVolatile(assignment.expression()));
        Map<Symbol, Expression> definitions = new HashMap<>();
        computed.forEach(assignment -> definitions.put(assignment.symbol(), assignment.expression()));
        List<Expression> pushed = new ArrayList<>();
        List<Expression> retained = new ArrayList<>();
        for (Expression condition : conditions) {
            boolean hasSubquery = Expressions.anyMatch(
                    condition,
                    part -> Expressions.getSubquery(part) != null
                            && !Expressions.getReferencedSymbols(part).isEmpty()
                            && Membership.findMembership(part) == null);
            if (hasVolatile || hasSubquery) {
                retained.add(condition);
            } else {
                pushed.add(Expressions.replaceColumns(condition, definitions));
            }
        }
        Operator input = compilePlan(project.input(), pushed);
        return appendFilters(
                computed.isEmpty() ? input : Pipeline.appendStep(input, new Step.Project(computed, hasVolatile)),
                retained);
    }

    private Operator compileAggregate(Plan.Aggregate aggregate, List<Expression> conditions) {
        aggregate.keys().forEach(key -> requireComparable(key.type()));
        aggregate.calls().forEach(call -> call.arguments().forEach(argument -> requireComparable(argument.type())));
        List<Symbol> results =
                aggregate.calls().stream().map(Plan.AggregateCall::symbol).toList();
        // A condition could tell apart keys that are equal but print differently, such as the numerics 1.0 and 1.00.
        boolean hasExactKeys = !aggregate.keys().isEmpty()
                && aggregate.keys().stream()
                        .map(key -> key.type().getVectorKind())
                        .allMatch(kind -> kind == VectorKind.LONG || kind == VectorKind.BYTES);
        List<Expression> pushed = conditions.stream()
                .filter(condition ->
                        hasExactKeys && Collections.disjoint(Expressions.getReferencedSymbols(condition), results))
                .toList();
        Operator operator = new AggregateOperator(aggregate, compilePlan(aggregate.input(), pushed), summaries);
        return appendFilters(
                operator,
                conditions.stream()
                        .filter(condition -> !pushed.contains(condition))
                        .toList());
    }

    private Operator compileSort(Plan.Sort sort, List<Expression> conditions) {
        sort.keys().forEach(key -> requireComparable(key.symbol().type()));
        Operator input = compilePlan(sort.input(), conditions);
        return execution -> RowOrder.sortRows(input.execute(execution), sort.keys(), Long.MAX_VALUE);
    }

    private Operator compileLimit(Plan.Limit limit) {
        if (limit.input() instanceof Plan.Project project && project.input() instanceof Plan.Sort) {
            return compilePlan(
                    new Plan.Project(
                            new Plan.Limit(project.input(), limit.count(), limit.offset()), project.assignments()),
                    List.of());
        }
        prepareExpression(limit.count());
        prepareExpression(limit.offset());
        List<SortKey> keys = limit.input() instanceof Plan.Sort sort ? sort.keys() : List.of();
        keys.forEach(key -> requireComparable(key.symbol().type()));
        return new LimitOperator(
                limit,
                keys,
                compilePlan(limit.input() instanceof Plan.Sort sort ? sort.input() : limit.input(), List.of()),
                summaries);
    }

    private Operator compileValues(Plan.Values values) {
        values.rows().forEach(row -> row.forEach(this::prepareExpression));
        return execution -> {
            List<VectorBuilder> builders = values.outputs().stream()
                    .map(symbol ->
                            new VectorBuilder(symbol.type(), values.rows().size()))
                    .toList();
            for (List<Expression> row : values.rows()) {
                for (int columnIndex = 0; columnIndex < builders.size(); columnIndex++) {
                    builders.get(columnIndex).appendValue(Evaluator.evaluateScalar(row.get(columnIndex), execution));
                }
            }
            return Rows.of(
                    values.outputs(),
                    new RowBatch(
                            builders.stream().map(VectorBuilder::build).toList(),
                            values.rows().size()));
        };
    }

    private static Operator compileInput(Plan.InputRelation input) {
        List<SqlType> types = input.getOutputTypes();
        return execution -> {
            RowBatch rows =
                    RowBatch.concatenate(types, execution.getContext().inputs().apply(input.name()));
            execution.extendBudget((long) BUDGET_PER_INPUT_ROW * rows.rowCount());
            return Rows.of(input.outputs(), rows);
        };
    }

    private Operator compileUnion(Plan.SetOperation union) {
        Operator left = compileOutputs(union.left());
        Operator right = compileOutputs(union.right());
        return execution -> Rows.of(
                union.outputs(),
                RowBatch.concatenate(
                        union.getOutputTypes(),
                        List.of(
                                left.execute(execution).getColumns(union.left().outputs()),
                                right.execute(execution)
                                        .getColumns(union.right().outputs()))));
    }

    private Operator compileWith(Plan.With with, List<Expression> conditions) {
        for (Plan.CommonTable table : with.tables()) {
            if (table.recursive() || !Plans.getFreeSymbols(table.query()).isEmpty()) {
                throw new FallbackException("a recursive or correlated common table");
            }
            commonTables.put(table.id(), compileOutputs(table.query()));
            commonTablePlans.put(table.id(), table.query());
        }
        return compilePlan(with.input(), conditions);
    }

    private Operator compileCommonTableScan(Plan.CommonTableScan scan) {
        Operator table = Objects.requireNonNull(commonTables.get(scan.id()));
        List<Symbol> tableOutputs =
                Objects.requireNonNull(commonTablePlans.get(scan.id())).outputs();
        return execution -> Rows.of(
                scan.outputs(),
                execution
                        .getRoot()
                        .memoize(
                                table,
                                RowBatch.class,
                                () -> table.execute(execution.getRoot()).getColumns(tableOutputs)));
    }

    private Operator compileOutputs(Plan plan) {
        referencedSymbols.addAll(plan.outputs());
        return compilePlan(plan, List.of());
    }
}
