package io.wharf.executor.local;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.operator.AggregateOperator;
import io.wharf.executor.local.operator.BoundedQuery;
import io.wharf.executor.local.operator.DelegatedOperator;
import io.wharf.executor.local.operator.DistinctOnOperator;
import io.wharf.executor.local.operator.FirstRowSearch;
import io.wharf.executor.local.operator.LimitOperator;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.RowOrder;
import io.wharf.executor.local.operator.SetFunctionOperator;
import io.wharf.executor.local.operator.SetMatchOperator;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.operator.WindowOperator;
import io.wharf.executor.local.projection.ProjectionAdvisor;
import io.wharf.executor.local.projection.ProjectionAggregate;
import io.wharf.executor.local.projection.ProjectionFirstRows;
import io.wharf.executor.local.projection.ProjectionTopRows;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Membership;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.runtime.Subquery;
import io.wharf.executor.local.runtime.TimeArithmetic;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.local.summary.SummaryCache;
import io.wharf.executor.local.summary.SummaryPlanner;
import io.wharf.executor.vector.Vectors;
import io.wharf.optimizer.placement.ErrorCapture;
import io.wharf.optimizer.rewrite.ExposedSymbols;
import io.wharf.optimizer.rewrite.LiveSymbols;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compiles one plan into local operators, pushing each condition down to its table. A node without a local form is delegated to the general executor. Anything else that is unsupported is a {@link FallbackException}. */
final class Planner {

    private static final Expression ONE_ROW = new Expression.Constant(SqlType.BIGINT, 1L);
    private static final Expression NO_OFFSET = new Expression.Constant(SqlType.BIGINT, 0L);

    private record CommonTable(Operator operator, Plan query) {
        List<Symbol> outputs() {
            return query.outputs();
        }
    }

    private final Plan root;
    private final ColumnCache columns;
    private final @Nullable SummaryPlanner summaries;
    private final QueryExecutor general;
    private final Set<Symbol> liveSymbols;
    private final ExposedSymbols exposure;
    private final IdentityHashMap<Plan, Subquery> subqueries = new IdentityHashMap<>();
    private final Map<Integer, CommonTable> commonTables = new HashMap<>();
    private final Map<Plan, Object> sharedResultKeys = new HashMap<>();
    private final List<TableAccess> accesses = new ArrayList<>();
    private @Nullable OperatorProfiler profiler;
    private boolean hasProjectionAggregate;
    private final ProjectionAdvisor advisor;

    /** The parts of pushed conditions that read no column. If one fails, it must not matter which rows reach it. */
    private final Set<Expression> pushedConstants = new LinkedHashSet<>();

    Planner(Plan root, ColumnCache columns, @Nullable SummaryCache summaries, QueryExecutor general) {
        this.root = root;
        this.columns = columns;
        this.general = general;
        this.liveSymbols = LiveSymbols.findLiveSymbols(root);
        this.summaries = summaries == null ? null : new SummaryPlanner(summaries, columns, liveSymbols);
        this.exposure = new ExposedSymbols(root);
        this.advisor = new ProjectionAdvisor(columns);
    }

    IdentityHashMap<Plan, Subquery> getSubqueries() {
        return subqueries;
    }

    @Nullable
    SummaryPlanner getSummaries() {
        return summaries;
    }

    ProjectionAdvisor getAdvisor() {
        return advisor;
    }

    boolean hasProjectionAggregate() {
        return hasProjectionAggregate;
    }

    Operator compileRoot() {
        Operator operator = compilePlan(root, List.of());
        List<Expression> constants = List.copyOf(pushedConstants);
        return constants.isEmpty()
                ? operator
                : execution -> {
                    try {
                        constants.forEach(constant -> Evaluator.evaluateScalar(constant, execution));
                    } catch (WharfException failure) {
                        throw new FallbackException(
                                "a constant fails in a condition that was pushed into a view or subquery");
                    }
                    return operator.execute(execution);
                };
    }

    /** Returns an operator for the rows of {@code plan} that satisfy all {@code conditions}, none of which is volatile. */
    Operator compilePlan(Plan plan, List<Expression> conditions) {
        Operator operator = compileNode(plan, conditions);
        return profiler == null ? operator : profiler.measureOperator(plan, operator, plan.equals(root));
    }

    void setProfiler(OperatorProfiler profiler) {
        this.profiler = profiler;
    }

    private Operator compileNode(Plan plan, List<Expression> conditions) {
        return switch (plan) {
            case Plan.TableScan scan -> compileScan(scan, conditions);
            case Plan.Filter filter -> compileFilter(filter, conditions);
            case Plan.SecurityBarrier _ -> throw new IllegalArgumentException("a security barrier was not placed");
            case Plan.Project project -> compileProject(project, conditions);
            case Plan.Join join -> new JoinPlanner(this).compileJoin(join, conditions);
            case Plan.Aggregate aggregate -> compileAggregate(aggregate, conditions);
            case Plan.Sort sort -> compileSort(sort, conditions);
            case Plan.Limit limit -> appendFilters(shareResult(limit, compileLimit(limit)), conditions);
            case Plan.Values values -> {
                Plans.getExpressions(values).forEach(this::prepareExpression);
                yield appendFilters(ListOperators.compileValues(values), conditions);
            }
            case Plan.InputRelation input -> appendFilters(ListOperators.compileInput(input), conditions);
            case Plan.SetOperation set -> compileSetOperation(set, conditions);
            case Plan.Window window -> compileWindow(window, conditions);
            case Plan.DistinctOn distinct -> compileDistinctOn(distinct, conditions);
            case Plan.TableFunction function -> appendFilters(compileSetFunction(function), conditions);
            case Plan.With with -> compileWith(with, conditions);
            case Plan.CommonTableScan scan -> appendFilters(compileCommonTableScan(scan), conditions);
        };
    }

    /** If two runs of the uncorrelated {@code plan} may differ, makes all its copies return the rows of the statement's first run. */
    private Operator shareResult(Plan plan, Operator operator) {
        if (Determinism.isRepeatable(plan)
                || Plans.isVolatile(plan)
                || !Plans.getFreeSymbols(plan).isEmpty()) {
            return operator;
        }
        Object key = sharedResultKeys.computeIfAbsent(plan, _ -> new Object());
        return execution -> execution.getRoot().memoize(key, Rows.class, () -> operator.execute(execution.getRoot()));
    }

    Operator appendFilters(Operator input, List<Expression> conditions) {
        Operator operator = input;
        for (Expression condition : conditions) {
            operator = new SemiJoinPlanner(this).appendFilter(operator, prepareExpression(condition));
        }
        return operator;
    }

    /** Checks that {@link Evaluator} supports {@code expression}, and compiles its subqueries. */
    @CanIgnoreReturnValue
    Expression prepareExpression(Expression expression) {
        if (expression instanceof Expression.Constant
                || expression instanceof Expression.Parameter
                || expression instanceof Expression.Column) {
            return expression;
        }
        requireLocalForm(expression);
        if (hasVolatileSubquery(expression)) {
            throw new FallbackException("a volatile subquery");
        }
        Expressions.getOperands(expression).forEach(this::prepareExpression);
        Plan subquery = Expressions.getSubquery(expression);
        if (subquery != null && !subqueries.containsKey(subquery)) {
            subqueries.put(
                    subquery,
                    compileSubquery(
                            expression instanceof Expression.Exists
                                    ? new Plan.Limit(subquery, ONE_ROW, NO_OFFSET)
                                    : subquery));
        }
        return expression;
    }

    /** Throws {@link FallbackException} unless {@link Evaluator} supports the root of {@code expression}. */
    static void requireLocalForm(Expression expression) {
        switch (expression) {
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
    }

    Subquery compileSubquery(Plan plan) {
        int firstAccessIndex = accesses.size();
        return new Subquery(
                shareResult(plan, compilePlan(plan, List.of())),
                Plans.getFreeSymbols(plan).stream()
                        .filter(liveSymbols::contains)
                        .toList(),
                accesses.stream()
                        .skip(firstAccessIndex)
                        .filter(Planner::isNarrowed)
                        .map(access -> access.getScan().table().id())
                        .toList(),
                !Determinism.isRepeatable(plan) && !Plans.isVolatile(plan));
    }

    private static boolean isNarrowed(TableAccess access) {
        return access.hasEqualityCondition() || access.hasRangeCondition();
    }

    /** Compiles {@code plan} by itself. The result is empty unless that is possible and {@code isUseful} accepts one of its narrowed scans. Thread-safe. */
    Optional<BoundedQuery> compileBoundedQuery(Plan plan, Predicate<TableAccess> isUseful) {
        if (Plans.isVolatile(plan)
                || !Plans.getFreeSymbols(plan).isEmpty()
                || Plans.containsNode(plan, Plan.CommonTableScan.class::isInstance)) {
            return Optional.empty();
        }
        Planner planner = new Planner(plan, columns, null, general);
        try {
            Operator operator = planner.compileRoot();
            return planner.accesses.stream().filter(Planner::isNarrowed).anyMatch(isUseful)
                    ? Optional.of(new BoundedQuery(operator, plan.outputs(), planner.subqueries))
                    : Optional.empty();
        } catch (FallbackException unsupported) {
            return Optional.empty();
        }
    }

    Plan getCommonTableQuery(Plan.CommonTableScan scan) {
        return Objects.requireNonNull(commonTables.get(scan.id())).query();
    }

    List<Symbol> listLiveOutputs(Plan plan) {
        return plan.outputs().stream().filter(liveSymbols::contains).distinct().toList();
    }

    /** Runs {@code node} on the general executor. {@code pushed} are conditions on its inputs. */
    private Operator delegateNode(Plan node, List<Expression> pushed) {
        return delegateNode(node, input -> compilePlan(input, pushed));
    }

    private Operator delegateNode(Plan node, Function<Plan, Operator> compileInput) {
        List<Plan> nodes = new ArrayList<>();
        Plans.forEachNode(root, nodes::add);
        if (nodes.stream().noneMatch(Plan.TableScan.class::isInstance) || Plans.isVolatile(root)) {
            throw new FallbackException(
                    node.getClass().getSimpleName() + " in a query that is volatile or scans no table");
        }
        return new DelegatedOperator(
                node,
                Plans.getInputs(node).stream()
                        .map(input -> new DelegatedOperator.Input(
                                compileInput.apply(input),
                                node instanceof Plan.SetOperation ? input.outputs() : listLiveOutputs(input)))
                        .toList(),
                general);
    }

    private static void requireComparable(SqlType type) {
        if (!Vectors.isComparable(type)) {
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
        List<Expression> rewritten = SemiJoinPlanner.correlateMemberships(
                conditions.stream()
                        .flatMap(condition -> RangeContainment.expandCondition(scan, condition).stream())
                        .toList(),
                others -> TableAccess.createAccess(scan, others, liveSymbols, columns)
                        .hasEqualityCondition());
        rewritten.forEach(this::prepareExpression);
        TableAccess access = TableAccess.createAccess(scan, rewritten, liveSymbols, columns);
        accesses.add(access);
        if (!access.getProjections().listScans().isEmpty()) {
            columns.getTable(scan.table().id()).recordProjectionQuery();
        }
        return appendFilters(new Pipeline(access, List.of()), access.getResidualConditions());
    }

    private Operator compileFilter(Plan.Filter filter, List<Expression> conditions) {
        List<Expression> pushed = new ArrayList<>();
        List<Expression> retained = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter.condition())) {
            // A volatile conjunct guards the later ones that can fail.
            boolean isRetained = isVolatile(conjunct) || (!retained.isEmpty() && Fallibility.canFail(conjunct));
            (isRetained ? retained : pushed).add(conjunct);
        }
        boolean hasVolatileGuard = !retained.isEmpty();
        for (Expression condition : conditions) {
            if (!hasVolatileGuard || !canFailOnColumns(condition, filter.outputs())) {
                pushed.add(condition);
                continue;
            }
            retained.add(condition);
            if (!hasCorrelatedSubquery(condition)) {
                pushed.add(ErrorCapture.relaxCondition(condition));
            }
        }
        return appendFilters(compilePlan(filter.input(), pushed), retained);
    }

    /** Returns whether a fallible part of {@code condition} reads one of {@code columns}. A computed key, such as {@code $1 + 1}, reads none. */
    private static boolean canFailOnColumns(Expression condition, List<Symbol> columns) {
        return Fallibility.canFail(condition)
                && Expressions.anyMatch(
                        condition,
                        part -> Fallibility.isFallibleNode(part)
                                && (!Collections.disjoint(Expressions.getReferencedSymbols(part), columns)
                                        || Expressions.anyMatch(part, Expression.LetValue.class::isInstance)));
    }

    private Operator compileProject(Plan.Project project, List<Expression> conditions) {
        List<Plan.Assignment> computed = project.assignments().stream()
                .filter(assignment -> liveSymbols.contains(assignment.symbol())
                        && !assignment.expression().equals(new Expression.Column(assignment.symbol())))
                .toList();
        computed.forEach(assignment -> prepareExpression(assignment.expression()));
        boolean hasVolatile = computed.stream().anyMatch(assignment -> isVolatile(assignment.expression()));
        Map<Symbol, Expression> definitions = new HashMap<>();
        computed.forEach(assignment -> definitions.put(assignment.symbol(), assignment.expression()));
        List<Expression> pushed = new ArrayList<>();
        List<Expression> retained = new ArrayList<>();
        boolean hasOversizedGuard = false;
        for (Expression condition : conditions) {
            if (hasVolatile || hasCorrelatedSubquery(condition)) {
                retained.add(condition);
                continue;
            }
            Expression inlined = Expressions.tryInlineColumns(condition, definitions);
            if (inlined == null) {
                // The condition stays above the projection, and still guards the later ones that can fail.
                retained.add(condition);
                hasOversizedGuard = true;
                continue;
            }
            Set<Expression> constants = new LinkedHashSet<>();
            if ((!hasOversizedGuard && evaluatesConditionsLast(project.input()))
                    || ErrorCapture.isRelaxedCondition(inlined)
                    || (exposure.findExposedSymbols(inlined).isEmpty()
                            && Fallibility.isLeakproofGivenConstants(inlined, constants))) {
                pushedConstants.addAll(constants);
                pushed.add(inlined);
            } else {
                retained.add(condition);
                pushed.add(ErrorCapture.relaxCondition(inlined));
            }
        }
        Operator input = compilePlan(project.input(), pushed);
        return appendFilters(
                computed.isEmpty() ? input : Pipeline.appendStep(input, new Step.Project(computed, hasVolatile)),
                retained);
    }

    /** Returns whether a condition that is pushed into {@code plan} reads only rows that {@code plan} returns. */
    private static boolean evaluatesConditionsLast(Plan plan) {
        return plan instanceof Plan.TableScan
                || plan instanceof Plan.Project
                || (plan instanceof Plan.Filter(Plan.TableScan _, Expression condition) && !isVolatile(condition));
    }

    /** {@link Expressions#replaceColumns} cannot move such a condition below the node that defines its columns. */
    private static boolean hasCorrelatedSubquery(Expression condition) {
        return Expressions.anyMatch(condition, part -> {
            Plan subquery = Expressions.getSubquery(part);
            return subquery != null && !Plans.getFreeSymbols(subquery).isEmpty();
        });
    }

    private Operator compileAggregate(Plan.Aggregate aggregate, List<Expression> conditions) {
        List<Symbol> commonKeys = new ArrayList<>(aggregate.keys());
        aggregate.groupingSets().forEach(commonKeys::retainAll);
        return compileByKeys(
                aggregate,
                commonKeys,
                conditions,
                pushed -> AggregateOperator.isSupported(aggregate)
                        ? compileLocalAggregate(aggregate, compilePlan(aggregate.input(), pushed))
                        : compileDelegatedAggregate(aggregate, compilePlan(aggregate.input(), pushed)));
    }

    private Operator compileDelegatedAggregate(Plan.Aggregate aggregate, Operator input) {
        return addProjections(aggregate, input, delegateNode(aggregate, _ -> input));
    }

    private Operator compileLocalAggregate(Plan.Aggregate aggregate, Operator input) {
        return addProjections(aggregate, input, compileTableAggregate(aggregate, input));
    }

    private Operator compileTableAggregate(Plan.Aggregate aggregate, Operator input) {
        AggregateOperator scan = new AggregateOperator(aggregate, input);
        return summaries == null ? scan : summaries.compileAggregate(aggregate, input, scan);
    }

    private Operator addProjections(Plan.Aggregate aggregate, Operator input, Operator tableAggregate) {
        Operator operator = ProjectionAggregate.compileAggregate(aggregate, input, tableAggregate);
        hasProjectionAggregate |= ProjectionAggregate.mayAvoidScan(operator);
        advisor.addAggregate(aggregate, input);
        return operator;
    }

    private Operator compileWindow(Plan.Window window, List<Expression> conditions) {
        List<Symbol> commonKeys = new ArrayList<>(window.input().outputs());
        window.calls().forEach(call -> commonKeys.retainAll(call.partitionBy()));
        return compileByKeys(
                window,
                commonKeys,
                conditions,
                pushed -> window.calls().stream().allMatch(WindowOperator::isSupported)
                        ? new WindowOperator(window, compileWindowInput(window, pushed, conditions))
                        : delegateNode(window, pushed));
    }

    private Operator compileWindowInput(Plan.Window window, List<Expression> pushed, List<Expression> conditions) {
        WindowCall call = window.calls().getFirst();
        return conditions.stream()
                .flatMap(condition -> Stream.ofNullable(WindowOperator.findMaxRank(window, condition)))
                .findFirst()
                .map(maxRank -> compileFirstRows(
                        window.input(),
                        pushed,
                        call.partitionBy(),
                        call.orderBy(),
                        maxRank,
                        1 + WindowOperator.SORT_COST))
                .orElseGet(() -> compilePlan(window.input(), pushed));
    }

    private Operator compileDistinctOn(Plan.DistinctOn distinct, List<Expression> conditions) {
        Plans.getReferencedSymbols(distinct).forEach(symbol -> requireComparable(symbol.type()));
        return compileByKeys(
                distinct,
                distinct.keys(),
                conditions,
                pushed -> new DistinctOnOperator(
                        distinct,
                        compileFirstRows(distinct.input(), pushed, distinct.keys(), distinct.orderBy(), ONE_ROW, 1)));
    }

    /** Compiles {@code input} for a consumer that needs only the rows up to {@code maxRank} for each value of {@code keys}. */
    private Operator compileFirstRows(
            Plan input,
            List<Expression> conditions,
            List<Symbol> keys,
            List<SortKey> orderBy,
            Expression maxRank,
            int costPerRow) {
        Operator operator = compilePlan(input, conditions);
        SortKey order = orderBy.stream()
                .filter(key -> !keys.contains(key.symbol()))
                .findFirst()
                .orElse(null);
        if (order == null
                || !(Vectors.isInteger(order.symbol().type())
                        || TimeArithmetic.isTemporal(order.symbol().type()))
                || !(operator instanceof Pipeline pipeline)
                || pipeline.isVolatile()) {
            return operator;
        }
        ColumnDefinition column = pipeline.findColumn(new Expression.Column(order.symbol()));
        if (column == null) {
            return operator;
        }
        List<Symbol> outputs = listLiveOutputs(input);
        advisor.addFirstRows(pipeline, keys, order, outputs);
        if (WindowOperator.isFirstRank(maxRank)) {
            Plan.Aggregate aggregate = FirstRowSearch.createAggregate(input, keys, order);
            operator = new FirstRowSearch(
                    pipeline,
                    column,
                    aggregate,
                    ProjectionAggregate.compileAggregate(
                            aggregate, pipeline, compileTableAggregate(aggregate, pipeline)),
                    costPerRow);
        }
        return ProjectionFirstRows.compileSource(pipeline, keys, order, maxRank, outputs, operator);
    }

    /** Compiles a node that treats the rows of each value of {@code keys} separately, and pushes conditions on those below it. */
    private Operator compileByKeys(
            Plan node, List<Symbol> keys, List<Expression> conditions, Function<List<Expression>, Operator> compiler) {
        // A condition could tell apart keys that are equal but print differently, such as the numerics 1.0 and 1.00.
        List<Symbol> exactKeys = keys.stream()
                .filter(key -> Vectors.hasExactEquality(key.type()))
                .toList();
        List<Symbol> otherOutputs = new ArrayList<>(node.outputs());
        otherOutputs.removeAll(exactKeys);
        Map<Boolean, List<Expression>> byPushing = conditions.stream()
                .collect(Collectors.partitioningBy(condition -> !exactKeys.isEmpty()
                        && Collections.disjoint(Expressions.getReferencedSymbols(condition), otherOutputs)));
        List<Expression> pushed = byPushing.getOrDefault(true, List.of());
        return appendFilters(
                shareResult(JoinConditions.addFilter(node, pushed), compiler.apply(pushed)),
                byPushing.getOrDefault(false, List.of()));
    }

    private Operator compileSetFunction(Plan.TableFunction function) {
        List<Expression> arrays = SetFunctionOperator.listArrays(function);
        if (arrays == null) {
            return delegateNode(function, List.of());
        }
        arrays.forEach(this::prepareExpression);
        return new SetFunctionOperator(function, arrays);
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
                (pipeline, search) -> {
                    advisor.addTopRows(pipeline, keys, listLiveOutputs(limit));
                    return ProjectionTopRows.compileSource(
                            pipeline,
                            keys,
                            listLiveOutputs(limit),
                            summaries == null ? search : summaries.compileTopRows(pipeline, keys, limit, search));
                });
    }

    private Operator compileSetOperation(Plan.SetOperation set, List<Expression> conditions) {
        if (set.operator() != Plan.SetOperator.UNION) {
            return set.getOutputTypes().stream().allMatch(Vectors::isComparable)
                    ? compileByKeys(
                            set,
                            conditions.stream()
                                            .anyMatch(condition ->
                                                    hasCorrelatedSubquery(condition) || Fallibility.canFail(condition))
                                    ? List.of()
                                    : set.outputs(),
                            conditions,
                            pushed -> new SetMatchOperator(
                                    set,
                                    compileBranch(set, set.left(), pushed),
                                    compileBranch(set, set.right(), pushed)))
                    : appendFilters(delegateNode(set, List.of()), conditions);
        }
        if (!set.all()) {
            Plan all = new Plan.SetOperation(set.operator(), true, set.left(), set.right(), set.outputs());
            liveSymbols.addAll(set.outputs());
            return compileAggregate(
                    new Plan.Aggregate(all, set.outputs(), List.of(set.outputs()), List.of()), conditions);
        }
        return conditions.stream().anyMatch(Planner::hasCorrelatedSubquery)
                ? appendFilters(compileUnion(set, List.of()), conditions)
                : compileUnion(set, conditions);
    }

    private Operator compileBranch(Plan.SetOperation union, Plan branch, List<Expression> conditions) {
        Map<Symbol, Expression> columnsByOutput = new HashMap<>();
        for (int index = 0; index < union.outputs().size(); index++) {
            columnsByOutput.put(
                    union.outputs().get(index),
                    new Expression.Column(branch.outputs().get(index)));
        }
        return compilePlan(
                branch,
                conditions.stream()
                        .map(condition -> Expressions.replaceColumns(condition, columnsByOutput))
                        .toList());
    }

    private Operator compileUnion(Plan.SetOperation union, List<Expression> conditions) {
        Operator left = compileBranch(union, union.left(), conditions);
        Operator right = compileBranch(union, union.right(), conditions);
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
            commonTables.put(table.id(), new CommonTable(compilePlan(table.query(), List.of()), table.query()));
        }
        return compilePlan(with.input(), conditions);
    }

    private Operator compileCommonTableScan(Plan.CommonTableScan scan) {
        CommonTable table = Objects.requireNonNull(commonTables.get(scan.id()));
        List<Integer> liveIndexes = IntStream.range(0, table.outputs().size())
                .filter(index -> liveSymbols.contains(table.outputs().get(index)))
                .boxed()
                .toList();
        List<Symbol> sources = liveIndexes.stream().map(table.outputs()::get).toList();
        List<Symbol> outputs = liveIndexes.stream().map(scan.outputs()::get).toList();
        return execution -> Rows.of(
                outputs,
                execution
                        .getRoot()
                        .memoize(
                                table,
                                RowBatch.class,
                                () -> table.operator()
                                        .execute(execution.getRoot())
                                        .getColumns(sources)));
    }
}
