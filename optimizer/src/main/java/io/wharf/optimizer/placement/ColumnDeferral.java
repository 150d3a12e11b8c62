package io.wharf.optimizer.placement;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.wharf.optimizer.rewrite.LiveSymbols;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves each computed column that can fail up to the first node that needs it for all rows, and into the conditions and branches
 * that read it on the way. PostgreSQL evaluates it there, because it merges views and subqueries into the enclosing query. Unused
 * columns become NULL.
 */
final class ColumnDeferral {
    /** {@code outputs} are the original outputs of a common table. */
    private record DeferredTable(DeferredRows query, List<Symbol> outputs) {}

    private final SymbolUsage usage;
    private final @Nullable Speculation speculation;

    /** Whether this serves {@link #hoistColumns}. It then keeps barriers, subqueries and common tables, and moves each column that is not leakproof. */
    private final boolean isHoisting;

    private final Map<Integer, DeferredTable> tablesById = new HashMap<>();

    /** The executors recognize the copies of a subquery, which must choose the same rows among ties, by their equality. */
    private final Map<Plan, Plan> rewrittenSubqueries = new HashMap<>();

    /** Tells whether a join that a deferred column would reach may have that column in its key. */
    private final Predicate<Symbol> isJoinKey;

    private ColumnDeferral(
            SymbolUsage usage, @Nullable Speculation speculation, boolean isHoisting, Predicate<Symbol> isJoinKey) {
        this.isJoinKey = isJoinKey;
        this.usage = usage;
        this.isHoisting = isHoisting;
        this.speculation = speculation;
    }

    static Plan deferColumns(Plan plan, SymbolUsage usage, @Nullable Speculation speculation) {
        return new ColumnDeferral(usage, speculation, false, usage::isReadByJoinKey).rewriteQuery(plan);
    }

    /** Returns a barrier with the rows of {@code barrier}, and the columns that can be computed above it, where they read no hidden row. */
    static DeferredRows hoistColumns(Plan.SecurityBarrier barrier, SymbolUsage usage) {
        // The columns are computed directly above the barrier, so they reach only the joins below it.
        return new ColumnDeferral(usage, null, true, LiveSymbols.findJoinKeySymbols(barrier)::contains)
                .rewriteNode(barrier, Set.of(), false);
    }

    private Plan rewriteQuery(Plan query) {
        return rewriteNode(query, Set.copyOf(query.outputs()), false).selectOutputs(query.outputs());
    }

    private Expression rewriteSubqueries(Expression expression) {
        return Expressions.mapSubquery(Expressions.mapOperands(expression, this::rewriteSubqueries), query -> {
            Plan rewritten = rewrittenSubqueries.get(query);
            if (rewritten == null) {
                rewritten = rewriteQuery(query);
                rewrittenSubqueries.put(query, rewritten);
            }
            return rewritten;
        });
    }

    /**
     * @param required the outputs that the consumer needs for every row, which the result therefore does not defer
     * @param isRepeated whether a later node may repeat a row before its other columns are computed
     */
    private DeferredRows rewriteNode(Plan original, Set<Symbol> required, boolean isRepeated) {
        Plan plan = isHoisting ? original : Plans.mapExpressions(original, this::rewriteSubqueries);
        DeferredRows result = switch (plan) {
            case Plan.Project project -> rewriteProject(project, required, isRepeated);
            case Plan.SecurityBarrier _ when isHoisting -> rewriteInput(plan, Set.of(), isRepeated);
            case Plan.With with
            when isHoisting -> {
                DeferredRows input = rewriteNode(with.input(), required, isRepeated);
                // A subquery may scan a common table, so it stays in the scope of that table.
                input = input.computeColumns(
                        input.definitions().keySet().stream()
                                .filter(input::hasSubquery)
                                .toList(),
                        usage);
                yield new DeferredRows(new Plan.With(with.tables(), input.rows()), input.definitions());
            }
            case Plan.SecurityBarrier barrier ->
                rewriteProject(
                        new Plan.Project(barrier.input(), Plans.passSymbols(usage.listLiveOutputs(barrier))),
                        required,
                        isRepeated);
            case Plan.Filter filter -> rewriteInput(filter, findRequiredColumns(filter), isRepeated);
            case Plan.Sort _, Plan.Limit _, Plan.DistinctOn _ ->
                rewriteInput(plan, Sets.union(required, Plans.getReferencedSymbols(plan)), isRepeated);
            case Plan.Aggregate aggregate -> {
                Plan guarded = guardArguments(aggregate);
                yield new DeferredRows(rewriteInput(guarded, Plans.getReferencedSymbols(guarded), false)
                        .rows());
            }
            case Plan.Window _ ->
                new DeferredRows(
                        rewriteInput(plan, Set.copyOf(plan.outputs()), false).rows());
            case Plan.Join join -> rewriteJoin(join, required, isRepeated);
            case Plan.SetOperation union
            when UnionDeferral.isUnionAll(union) && !required.containsAll(union.outputs()) ->
                new UnionDeferral(union, usage, isHoisting)
                        .deferColumns(required, (branch, symbols) -> rewriteNode(branch, symbols, isRepeated));
            case Plan.With with -> {
                List<Plan.CommonTable> tables =
                        with.tables().stream().map(this::rewriteTable).toList();
                DeferredRows input = rewriteNode(with.input(), required, isRepeated);
                input = input.computeColumns(listCommonTableReaders(input, with), usage);
                yield new DeferredRows(new Plan.With(tables, input.rows()), input.definitions());
            }
            case Plan.CommonTableScan scan when tablesById.containsKey(scan.id()) -> rewriteScan(scan);
            default -> new DeferredRows(Plans.mapInputs(plan, this::rewriteQuery));
        };
        return result.computeColumns(required, usage);
    }

    /** Returns the deferred columns of {@code input} that scan a common table of {@code with}, and so must stay in its scope. */
    private static List<Symbol> listCommonTableReaders(DeferredRows input, Plan.With with) {
        Predicate<Plan> isScan = node -> node instanceof Plan.CommonTableScan scan
                && with.tables().stream().anyMatch(table -> table.id() == scan.id());
        return input.definitions().entrySet().stream()
                .filter(definition -> Expressions.anyMatch(definition.getValue(), node -> {
                    Plan subquery = Expressions.getSubquery(node);
                    return subquery != null && Plans.containsNode(subquery, isScan);
                }))
                .map(Map.Entry::getKey)
                .toList();
    }

    private DeferredRows rewriteProject(Plan.Project project, Set<Symbol> required, boolean isRepeated) {
        Set<Symbol> fixedSymbols = new HashSet<>();
        Set<Symbol> requiredInputs = new HashSet<>();
        for (Plan.Assignment assignment : project.assignments()) {
            if (usage.isLive(assignment.symbol())
                    && (required.contains(assignment.symbol())
                            || !ProjectionSplitter.isMovable(assignment, usage, isHoisting, isJoinKey))) {
                fixedSymbols.add(assignment.symbol());
                requiredInputs.addAll(SymbolUsage.findUnconditionalReads(assignment.expression()));
            }
        }
        // A projection can stand for the barrier below it, unless a leakproof condition on its outputs could leak once
        // they are inlined.
        Plan input = !isHoisting
                        && project.input() instanceof Plan.SecurityBarrier barrier
                        && project.assignments().stream()
                                .allMatch(assignment -> !usage.isLive(assignment.symbol())
                                        || Fallibility.isLeakproof(assignment.expression()))
                ? barrier.input()
                : project.input();
        return new ProjectionSplitter(rewriteNode(input, requiredInputs, isRepeated), usage, isHoisting)
                .splitAssignments(
                        project.assignments(),
                        fixedSymbols,
                        speculation,
                        symbol -> isRepeated || usage.isReadRepeatedly(symbol));
    }

    /** Puts each fallible column that a call with FILTER reads into a branch. The binder does that only for the expressions of the call itself. */
    private Plan guardArguments(Plan.Aggregate aggregate) {
        if (aggregate.calls().stream().allMatch(call -> call.filter() == null)) {
            return aggregate;
        }
        Plan.Project input = aggregate.input() instanceof Plan.Project project
                ? project
                : new Plan.Project(aggregate.input(), Plans.passSymbols(usage.listLiveOutputs(aggregate.input())));
        Map<Symbol, Expression> definitions = input.indexDefinitions();
        List<Plan.Assignment> assignments = new ArrayList<>(input.assignments());
        List<Plan.AggregateCall> calls = new ArrayList<>();
        for (Plan.AggregateCall call : aggregate.calls()) {
            Expression filter = definitions.get(call.filter());
            List<Symbol> arguments = new ArrayList<>(call.arguments());
            arguments.replaceAll(argument -> {
                Expression value = Objects.requireNonNull(definitions.get(argument));
                if (filter == null
                        || !Expressions.isRepeatable(filter)
                        || !Expressions.isRepeatable(value)
                        || !usage.hasFallibleDefinition(argument)
                        || aggregate.keys().contains(argument)
                        || !call.orderBy().isEmpty()
                        || (value instanceof Expression.Case
                                && Expressions.getOperands(value).getFirst().equals(filter))) {
                    return argument;
                }
                assignments.add(new Plan.Assignment(
                        usage.createSymbol(argument.type()), Expressions.guardValue(value, filter)));
                return assignments.getLast().symbol();
            });
            calls.add(new Plan.AggregateCall(
                    call.symbol(), call.function(), arguments, call.distinct(), call.filter(), call.orderBy()));
        }
        return calls.equals(aggregate.calls())
                ? aggregate
                : new Plan.Aggregate(
                        new Plan.Project(input.input(), assignments),
                        aggregate.keys(),
                        aggregate.groupingSets(),
                        calls);
    }

    /** Rewrites the only input of {@code node}. */
    private DeferredRows rewriteInput(Plan node, Set<Symbol> required, boolean isRepeated) {
        DeferredRows input = rewriteNode(Plans.getInputs(node).getFirst(), required, isRepeated);
        return new DeferredRows(
                Plans.mapExpressions(Plans.mapInputs(node, _ -> input.rows()), input::inlineDefinitions),
                input.definitions());
    }

    /** Returns the columns without which {@code filter} can remove no row. A filter stays adjacent to a join, whose keys it may have. */
    private static Set<Symbol> findRequiredColumns(Plan.Filter filter) {
        if (filter.input() instanceof Plan.Join) {
            return Set.of();
        }
        Set<Symbol> symbols = SymbolUsage.findUnconditionalReads(filter.condition());
        Expressions.splitConjuncts(filter.condition())
                .forEach(conjunct -> symbols.retainAll(Expressions.getReferencedSymbols(conjunct)));
        return symbols;
    }

    private DeferredRows rewriteJoin(Plan.Join join, Set<Symbol> required, boolean isRepeated) {
        boolean keepsLeft = join.kind() == Plan.JoinKind.LEFT || join.kind() == Plan.JoinKind.FULL;
        boolean keepsRight = join.kind() == Plan.JoinKind.RIGHT || join.kind() == Plan.JoinKind.FULL;
        // An upsert converts all values of its source, and a write joins each source row with at most one row that it
        // changes.
        Set<Symbol> leftRequired = join.ordered() ? Set.copyOf(join.left().outputs()) : keepsLeft ? required : Set.of();
        DeferredRows left = rewriteNode(
                join.left(), leftRequired, isRepeated || !(keepsLeft && KeyPath.isTargetScan(join.right())));
        left = keepsRight ? left.prepareNullExtension(usage) : left;
        DeferredRows right = rewriteNode(
                join.lateral() ? Plans.rewriteExpressions(join.right(), left::inlineColumn) : join.right(),
                keepsRight ? required : Set.of(),
                true);
        right = keepsLeft ? right.prepareNullExtension(usage) : right;
        Map<Symbol, Expression> definitions = new HashMap<>(left.definitions());
        definitions.putAll(right.definitions());
        Expression condition = right.inlineDefinitions(left.inlineDefinitions(join.condition()));
        return new DeferredRows(
                new Plan.Join(join.kind(), left.rows(), right.rows(), condition, join.lateral(), join.ordered()),
                definitions);
    }

    private Plan.CommonTable rewriteTable(Plan.CommonTable table) {
        if (table.recursive()) {
            return new Plan.CommonTable(table.id(), Plans.mapInputs(table.query(), this::rewriteQuery), true);
        }
        List<Symbol> outputs = table.query().outputs();
        DeferredRows query = rewriteNode(table.query(), Set.of(), true);
        // Each scan gets a copy of the definitions, and a copy of a subquery would run again.
        query = query.computeColumns(outputs.stream().filter(query::hasSubquery).toList(), usage);
        if (outputs.stream().noneMatch(query::isDeferred)) {
            tablesById.remove(table.id());
            return new Plan.CommonTable(table.id(), query.selectOutputs(outputs), false);
        }
        Plan rows = Plans.selectOutputs(query.rows(), usage.listLiveOutputs(query.rows()));
        tablesById.put(table.id(), new DeferredTable(new DeferredRows(rows, query.definitions()), outputs));
        return new Plan.CommonTable(table.id(), rows, false);
    }

    private DeferredRows rewriteScan(Plan.CommonTableScan scan) {
        DeferredTable table = Objects.requireNonNull(tablesById.get(scan.id()));
        List<Symbol> scannedSymbols = new ArrayList<>();
        Map<Symbol, Expression> scannedColumns = new HashMap<>();
        for (Symbol source : table.query.rows().outputs()) {
            int index = table.outputs.indexOf(source);
            boolean isRead = index >= 0 && usage.isLive(scan.outputs().get(index));
            scannedSymbols.add(isRead ? scan.outputs().get(index) : usage.createSymbol(source.type()));
            scannedColumns.put(source, new Expression.Column(scannedSymbols.getLast()));
        }
        Map<Symbol, Expression> definitions = new HashMap<>();
        Streams.forEachPair(scan.outputs().stream(), table.outputs.stream(), (output, source) -> {
            if (usage.isLive(output) && !scannedSymbols.contains(output)) {
                definitions.put(
                        output,
                        Expressions.replaceColumns(
                                table.query.inlineColumn(new Expression.Column(source)), scannedColumns));
            }
        });
        return new DeferredRows(new Plan.CommonTableScan(scan.id(), scannedSymbols), definitions);
    }
}
