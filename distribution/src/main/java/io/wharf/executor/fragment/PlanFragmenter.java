package io.wharf.executor.fragment;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.wharf.data.SqlType;
import io.wharf.executor.ExecutionContext;
import io.wharf.optimizer.pruning.ConstantFolder;
import io.wharf.optimizer.rewrite.InnerJoins;
import io.wharf.optimizer.rewrite.LiveSymbols;
import io.wharf.sql.function.FloatAggregates;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.sql.plan.WindowCall;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a query into stages, from its leaves up. A large scan is divided by its files, and each node above it stays in the same
 * stage until one needs the rows of other tasks. See journal/exchanges.md.
 */
public final class PlanFragmenter {
    private final QueryLeaves leaves;
    private final SymbolAllocator symbols;
    private final FragmentSizes sizes;
    private final ExchangePlanner exchanges;

    private PlanFragmenter(Plan plan, QueryLeaves leaves, FragmentSizes sizes, ToLongFunction<Exchange> rowCounter) {
        this.leaves = leaves;
        this.symbols = SymbolAllocator.startAfter(plan);
        this.sizes = sizes;
        this.exchanges = new ExchangePlanner(leaves, symbols, sizes, rowCounter);
    }

    /**
     * Returns the last stage of {@code preparedPlan}, which is one task, or empty if there is no other. Throws 0A000 for a subquery that cannot be distributed.
     *
     * @param rowCounter is called for each exchange as soon as it is planned, and returns its real or estimated rows, on which later choices depend
     */
    public static Optional<Stage> fragmentPlan(
            Plan preparedPlan, ExecutionContext context, FragmentSizes sizes, ToLongFunction<Exchange> rowCounter) {
        Plan plan = new ConstantFolder(context).foldPlan(preparedPlan);
        QueryLeaves leaves = new QueryLeaves(plan, context);
        // The copies of a subtree make the same choice among ties only within one task.
        if (leaves.countLargestLeafRows(plan) < sizes.minQueryRowCount()
                || Plans.isVolatile(plan)
                || mayReadImplicitOrder(plan)
                || (leaves.hasRepeatedScan() && !Determinism.isRepeatable(plan))) {
            return Optional.empty();
        }
        Stage stage = leaves.createStage(
                Fragment.createUndivided(new PlanFragmenter(plan, leaves, sizes, rowCounter).gatherQuery(plan), 0));
        return stage.exchanges().isEmpty() ? Optional.empty() : Optional.of(stage);
    }

    static boolean isUnionAll(Plan node) {
        return node instanceof Plan.SetOperation set && set.operator() == Plan.SetOperator.UNION && set.all();
    }

    /** Returns the symbols on which all rows agree that an aggregation, a window or a DISTINCT ON combines. */
    static List<Symbol> listGroupKeys(Plan node) {
        List<List<Symbol>> groupings = switch (node) {
            case Plan.Aggregate aggregate -> aggregate.groupingSets();
            case Plan.Window window -> Lists.transform(window.calls(), WindowCall::partitionBy);
            default -> List.of(((Plan.DistinctOn) node).keys());
        };
        return groupings.stream()
                .flatMap(List::stream)
                .distinct()
                .filter(key -> groupings.stream().allMatch(keys -> keys.contains(key)))
                .toList();
    }

    /** Returns {@code node} without the assignments that are not {@code required}, if it is a projection. */
    static Plan pruneAssignments(Plan node, Set<Symbol> required) {
        return node instanceof Plan.Project project
                ? new Plan.Project(
                        project.input(),
                        project.assignments().stream()
                                .filter(assignment -> required.contains(assignment.symbol()))
                                .toList())
                : node;
    }

    /** Returns the symbols that the inputs of {@code node} must supply for its {@code required} outputs. */
    static Set<Symbol> findRequiredInputs(Plan node, Set<Symbol> required) {
        Set<Symbol> inputs = Plans.getReferencedSymbols(node);
        if (!(node instanceof Plan.Project || node instanceof Plan.Aggregate)) {
            inputs.addAll(required);
        }
        return inputs;
    }

    /** Returns a plan for one task, with exactly the outputs of the uncorrelated {@code query}. */
    Plan gatherQuery(Plan query) {
        Set<Symbol> outputs = Set.copyOf(query.outputs());
        return Plans.selectOutputs(
                exchanges
                        .gatherRows(fragmentNode(query, outputs), outputs, true)
                        .plan(),
                query.outputs());
    }

    /** Returns the rows of the uncorrelated {@code plan}, with at least those of its outputs that are {@code required}. */
    Fragment fragmentNode(Plan plan, Set<Symbol> required) {
        return fragmentNode(plan, required, null);
    }

    /** The consumer reads only the first {@code rowLimit} rows, if that is present. */
    private Fragment fragmentNode(Plan original, Set<Symbol> required, @Nullable Long rowLimit) {
        Plan plan = pruneAssignments(original, required);
        long rowCount = leaves.countLargestLeafRows(plan);
        if (rowCount < sizes.getMinDividedRowCount()) {
            return Fragment.createUndivided(plan, rowCount);
        }
        Set<Symbol> inputs = findRequiredInputs(plan, required);
        return switch (plan) {
            case Plan.TableScan scan -> divideLeaf(leaves.isolateScan(scan), rowCount);
            case Plan.InputRelation _ -> divideLeaf(plan, rowCount);
            case Plan.Filter filter -> fragmentFilter(FilterPushdown.pushConjuncts(filter), required);
            case Plan.SecurityBarrier barrier -> applyNode(plan, fragmentNode(barrier.input(), inputs), inputs);
            case Plan.Project project ->
                renamePartitionKeys(
                        applyNode(plan, fragmentNode(project.input(), inputs, rowLimit), inputs),
                        project.assignments());
            case Plan.Join join -> new JoinFragmenter(this, exchanges, required).fragmentJoin(join);
            case Plan.Aggregate aggregate -> fragmentAggregate(aggregate, fragmentNode(aggregate.input(), inputs));
            case Plan.Window _, Plan.DistinctOn _ ->
                applyNode(
                        plan,
                        exchanges.colocateGroups(
                                fragmentNode(Plans.getInputs(plan).getFirst(), inputs), listGroupKeys(plan), inputs),
                        inputs);
            case Plan.Sort sort ->
                applyNode(
                        plan,
                        gatherFirstRows(fragmentNode(sort.input(), inputs), sort.keys(), rowLimit, inputs),
                        inputs);
            case Plan.Limit limit
            when readsAllRows(limit.input()) -> {
                Long count = findRowLimit(limit);
                yield applyNode(
                        plan,
                        gatherFirstRows(fragmentNode(limit.input(), inputs, count), List.of(), count, inputs),
                        inputs);
            }
            case Plan.SetOperation set -> fragmentSetOperation(set, required);
            case Plan.With with
            when with.tables().stream().noneMatch(Plan.CommonTable::recursive) ->
                fragmentNode(storeFirstTable(with), required, rowLimit);
            default -> Fragment.createUndivided(plan, rowCount);
        };
    }

    /** Returns {@code node} over {@code input}, which has in each task all rows that {@code node} combines. */
    Fragment applyNode(Plan node, Fragment input, Set<Symbol> requiredInputs) {
        SubqueryFragmenter subqueries = new SubqueryFragmenter(this, exchanges, input, requiredInputs);
        Plan rewritten = subqueries.rewriteExpressions(node);
        return subqueries.createFragment(outer -> Plans.mapInputs(rewritten, _ -> outer));
    }

    Symbol createSymbol(SqlType type) {
        return symbols.createSymbol(type);
    }

    private static Fragment divideLeaf(Plan leaf, long rowCount) {
        return new Fragment(leaf, Set.of(leaf), List.of(), rowCount);
    }

    private Fragment fragmentFilter(Plan.Filter filter, Set<Symbol> required) {
        if (InnerJoins.isJoinTree(filter)) {
            return new JoinFragmenter(this, exchanges, required).fragmentInnerJoins(filter);
        }
        Set<Symbol> inputs = findRequiredInputs(filter, required);
        Fragment input = fragmentNode(filter.input(), inputs);
        return filter.condition().equals(Expressions.TRUE) ? input : applyNode(filter, input, inputs);
    }

    private static Fragment renamePartitionKeys(Fragment fragment, List<Plan.Assignment> assignments) {
        return fragment.withPartitionKeys(fragment.partitionKeys().stream()
                .map(key -> assignments.stream()
                        .filter(assignment -> assignment.expression() instanceof Expression.Column column
                                && key.contains(column.symbol()))
                        .map(Plan.Assignment::symbol)
                        .collect(Collectors.toSet()))
                .toList());
    }

    private Fragment fragmentAggregate(Plan.Aggregate aggregate, Fragment input) {
        List<Symbol> keys = listGroupKeys(aggregate);
        if (input.colocatesGroups(keys) || !aggregate.calls().stream().allMatch(AggregateSplitter::isSplittable)) {
            Set<Symbol> inputs = Plans.getReferencedSymbols(aggregate);
            // Sending a row costs more than adding it to a state of fixed size.
            boolean hasSmallStates = aggregate.calls().stream()
                    .allMatch(call -> !call.distinct()
                            && (AggregateSplitter.isSplittable(call)
                                    || FloatAggregates.findAggregate(call.function()) != null));
            Fragment rows = hasSmallStates && !input.colocatesGroups(keys)
                    ? exchanges.gatherRows(input, inputs, true)
                    : exchanges.colocateGroups(input, keys, inputs);
            return renamePartitionKeys(applyNode(aggregate, rows, inputs), Plans.passSymbols(keys));
        }
        AggregateSplitter splitter = new AggregateSplitter(aggregate, symbols, input::colocatesGroups);
        Plan partial = splitter.createPartialPlan(input.plan());
        // Groups may be few, so the rows of a DISTINCT aggregate are divided by its argument, and then aggregated in
        // two steps again.
        List<Symbol> distinctKeys = splitter.findDistinctPartitionKey().stream().toList();
        Fragment partialRows = exchanges.colocateGroups(
                input.withPlan(partial).withPartitionKeys(List.of()),
                distinctKeys.isEmpty() ? keys : distinctKeys,
                Set.copyOf(partial.outputs()));
        Plan.Project results = splitter.createFinalPlan(partialRows.plan());
        Fragment groups = fragmentAggregate((Plan.Aggregate) results.input(), partialRows);
        return groups.withPlan(new Plan.Project(groups.plan(), results.assignments()));
    }

    /** Returns, in one task, rows of {@code input} that include its first {@code rowLimit} in the order of {@code keys}. */
    private Fragment gatherFirstRows(
            Fragment input, List<SortKey> keys, @Nullable Long rowLimit, Set<Symbol> required) {
        if (!input.isDivided() || rowLimit == null) {
            return exchanges.gatherRows(input, required);
        }
        Plan firstRows = limitRows(keys.isEmpty() ? input.plan() : new Plan.Sort(input.plan(), keys), rowLimit);
        return exchanges.gatherRows(input.withPlan(firstRows), required);
    }

    static Plan limitRows(Plan input, long rowCount) {
        return new Plan.Limit(
                input,
                new Expression.Constant(SqlType.BIGINT, rowCount),
                new Expression.Constant(SqlType.BIGINT, null));
    }

    private static @Nullable Long findRowLimit(Plan.Limit limit) {
        if (limit.count() instanceof Expression.Constant(var _, Long count)
                && limit.offset() instanceof Expression.Constant offset) {
            long skippedCount = offset.value() instanceof Long value ? value : 0;
            return count >= 0 && skippedCount >= 0 && count + skippedCount >= 0 ? count + skippedCount : null;
        }
        return null;
    }

    /** Returns false if a LIMIT ends {@code plan} early on one node, whereas every task would run. */
    static boolean readsAllRows(Plan plan) {
        return Plans.containsNode(
                plan,
                node -> node instanceof Plan.Sort
                        || node instanceof Plan.Aggregate
                        || node instanceof Plan.Window
                        || node instanceof Plan.DistinctOn);
    }

    private Fragment fragmentSetOperation(Plan.SetOperation set, Set<Symbol> required) {
        List<Integer> indexes = IntStream.range(0, set.outputs().size())
                .filter(index ->
                        !isUnionAll(set) || required.contains(set.outputs().get(index)))
                .boxed()
                .toList();
        Function<Plan, List<Symbol>> listColumns =
                plan -> indexes.stream().map(plan.outputs()::get).toList();
        List<Symbol> leftColumns = listColumns.apply(set.left());
        List<Symbol> rightColumns = listColumns.apply(set.right());
        Fragment left = fragmentNode(set.left(), Set.copyOf(leftColumns));
        Fragment right = fragmentNode(set.right(), Set.copyOf(rightColumns));
        if (left.isDivided() || right.isDivided()) {
            left = divideBranch(set, left, leftColumns);
            right = divideBranch(set, right, rightColumns);
        }
        Plan result = new Plan.SetOperation(
                set.operator(),
                set.all(),
                Plans.selectOutputs(left.plan(), leftColumns),
                Plans.selectOutputs(right.plan(), rightColumns),
                listColumns.apply(set));
        return left.combineWith(right, result).withPartitionKeys(List.of());
    }

    private Fragment divideBranch(Plan.SetOperation set, Fragment branch, List<Symbol> columns) {
        Set<Symbol> required = Set.copyOf(columns);
        if (isUnionAll(set)) {
            return branch.isDivided() ? branch : exchanges.addExchange(branch, List.of(), required);
        }
        List<Expression.Column> keys = ExchangePlanner.listHashKeys(columns);
        return keys.isEmpty() ? exchanges.gatherRows(branch, required) : exchanges.addExchange(branch, keys, required);
    }

    /** Returns {@code with} with reads of an exchange in place of its first table. */
    private Plan storeFirstTable(Plan.With with) {
        Plan.CommonTable table = with.tables().getFirst();
        Plan remainder = with.tables().size() == 1
                ? with.input()
                : new Plan.With(with.tables().subList(1, with.tables().size()), with.input());
        Set<Symbol> liveSymbols = LiveSymbols.findLiveSymbols(with);
        List<Symbol> outputs = table.query().outputs();
        List<Symbol> columns =
                outputs.stream().filter(liveSymbols::contains).distinct().toList();
        Supplier<Plan.InputRelation> storedRows = Suppliers.memoize(() -> {
            Fragment rows = fragmentNode(table.query(), Set.copyOf(columns));
            return exchanges.storeRows(rows.withPlan(Plans.selectOutputs(rows.plan(), columns)), List.of());
        });
        return Plans.rewrite(remainder, node -> {
            if (!(node instanceof Plan.CommonTableScan scan) || scan.id() != table.id()) {
                return node;
            }
            Plan read = leaves.copyRead(
                    storedRows.get(),
                    columns.stream()
                            .map(column -> symbols.createSymbol(column.type()))
                            .toList());
            return new Plan.Project(
                    read,
                    Streams.zip(
                                    scan.outputs().stream(),
                                    outputs.stream(),
                                    (output, source) -> new Plan.Assignment(
                                            output,
                                            columns.contains(source)
                                                    ? new Expression.Column(
                                                            read.outputs().get(columns.indexOf(source)))
                                                    : new Expression.Constant(output.type(), null)))
                            .toList());
        });
    }

    /** Returns whether the result may depend on an order that one node keeps without a sort key, and an exchange does not. */
    private static boolean mayReadImplicitOrder(Plan plan) {
        return Plans.containsNode(plan, node -> switch (node) {
            case Plan.Join join -> join.ordered();
            case Plan.With with -> with.tables().stream().anyMatch(table -> isSorted(table.query()));
            case Plan.Aggregate aggregate ->
                aggregate.calls().stream()
                                .anyMatch(call -> call.function().name().endsWith("_agg")
                                        && call.orderBy().isEmpty())
                        && hasOrderedRuns(aggregate.input());
            case Plan.Window window ->
                window.calls().stream().anyMatch(call -> call.orderBy().isEmpty())
                        && Determinism.isArbitrary(window)
                        && hasOrderedRuns(window.input());
            default -> isUnionAll(node) && Plans.getInputs(node).stream().anyMatch(PlanFragmenter::isSorted);
        });
    }

    static boolean isSorted(Plan plan) {
        return plan instanceof Plan.Sort
                || ((plan instanceof Plan.Project || plan instanceof Plan.PassThrough)
                        && isSorted(Plans.getInputs(plan).getLast()));
    }

    private static boolean hasOrderedRuns(Plan plan) {
        return Plans.containsNode(plan, node -> node instanceof Plan.Join join && join.lateral());
    }
}
