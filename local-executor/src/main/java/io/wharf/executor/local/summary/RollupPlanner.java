package io.wharf.executor.local.summary;

import com.google.common.collect.Streams;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.executor.local.operator.JoinStep;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rewrites the aggregate of one statement to a {@link RollupPlan}. */
final class RollupPlanner {
    /** Inlining projections can multiply the size of an expression. */
    private static final int MAX_NODE_COUNT = 2000;

    /** Their results depend only on the distinct values of the argument. */
    private static final Set<String> IDEMPOTENT_FUNCTIONS = Set.of("min", "max", "bool_and", "bool_or", "every");

    private final Pipeline pipeline;
    private final RollupSource source;
    private final Set<Symbol> liveSymbols;
    private final PipelineSplitter splitter;

    /** The statement's symbols that depend only on one table row, as expressions of the symbols of {@link #source}. */
    private final Map<Symbol, Expression> definitions = new HashMap<>();

    private final List<RowExpression.JoinedTable> joinedTables = new ArrayList<>();

    private RollupPlanner(Pipeline pipeline, RollupSource source, Set<Symbol> liveSymbols) {
        this.pipeline = pipeline;
        this.source = source;
        this.liveSymbols = liveSymbols;
        this.splitter = new PipelineSplitter(pipeline.access().getScan(), false);
        for (Symbol symbol : source.scan().columns()) {
            definitions.put(pipeline.access().getScan().columns().get(symbol.id()), new Expression.Column(symbol));
        }
    }

    /**
     * Returns the plans that compute {@code layout} over the pipeline of {@code shape}, the preferred one first. That one groups by
     * the joined columns and by the values that FILTER clauses test. The next has a measure for each such clause.
     * The last groups by the join keys, so it has more groups, but no change of a joined table affects it.
     */
    static List<RollupPlan> compilePlans(SummaryShape shape, AggregateSummary.Layout layout, SummaryPlanner planner) {

        RollupSource source =
                RollupSource.createSource(shape.pipeline().access().getScan(), shape.window(), planner);
        RollupPlanner inlining = new RollupPlanner(shape.pipeline(), source, planner.liveSymbols());
        RollupPlan preferred = inlining.compilePlan(layout, true, true);
        RollupPlan filtered = preferred == null || preferred.callFilters().isEmpty()
                ? null
                : new RollupPlanner(shape.pipeline(), source, planner.liveSymbols()).compilePlan(layout, true, false);
        RollupPlan other = inlining.joinedTables.isEmpty()
                ? null
                : new RollupPlanner(shape.pipeline(), source, planner.liveSymbols()).compilePlan(layout, false, false);
        return Streams.concat(Stream.ofNullable(preferred), Stream.ofNullable(filtered), Stream.ofNullable(other))
                .toList();
    }

    private @Nullable RollupPlan compilePlan(
            AggregateSummary.Layout layout, boolean inlinesJoins, boolean defersCallFilters) {
        listExactConditions(pipeline.access()).forEach(splitter::addFilter);
        for (Step step : pipeline.steps()) {
            if (!(inlinesJoins && step instanceof JoinStep join && tryInlineJoin(join))) {
                splitter.addStep(step);
            }
        }
        List<Plan.AggregateCall> valueCalls = layout.calls().stream()
                .filter(call -> !RollupMeasure.supportsCall(call))
                .toList();
        if (!valueCalls.stream()
                .allMatch(call -> call.distinct()
                        || IDEMPOTENT_FUNCTIONS.contains(call.function().name()))) {
            return null;
        }
        List<Symbol> inputSymbols = Stream.concat(
                        splitter.listInputs(layout.keys()).stream(),
                        valueCalls.stream().map(RollupPlan::createArgumentSymbol))
                .collect(Collectors.toCollection(ArrayList::new));
        if (!layout.listCallInputs().stream().allMatch(splitter::isLocalSymbol)
                || !inputSymbols.stream().allMatch(symbol -> Vectors.hasExactEquality(symbol.type()))) {
            return null;
        }
        List<RollupPlan.Filter> filters = new ArrayList<>();
        for (Step step : splitter.getRetainedSteps()) {
            if (step instanceof Step.Filter(Expression condition)) {
                Expression inlined = Expressions.tryInlineColumns(condition, definitions);
                if (inlined == null) {
                    return null;
                }
                filters.add(compileFilter(inlined));
                continue;
            }
            for (Plan.Assignment assignment : ((Step.Project) step).assignments()) {
                Expression definition = Expressions.replaceColumns(assignment.expression(), definitions);
                if (Expressions.countNodes(definition) > MAX_NODE_COUNT) {
                    return null;
                }
                definitions.put(assignment.symbol(), definition);
            }
        }
        valueCalls.forEach(call -> definitions.put(RollupPlan.createArgumentSymbol(call), getArgument(call)));
        List<Expression> arguments = new ArrayList<>();
        Map<Integer, Expression> callFilters = new HashMap<>();
        for (Plan.AggregateCall call : layout.calls()) {
            boolean hasMeasure = RollupMeasure.supportsCall(call);
            Expression callFilter = defersCallFilters && hasMeasure ? tryDeferFilter(call, inputSymbols) : null;
            if (callFilter != null) {
                callFilters.put(arguments.size(), callFilter);
            }
            arguments.add(
                    callFilter != null
                            ? getUnfilteredArgument(call)
                            : hasMeasure ? getArgument(call) : Expressions.TRUE);
        }
        List<Expression> measures = arguments.stream()
                .filter(argument -> !argument.equals(Expressions.TRUE))
                .distinct()
                .toList();
        return measures.size() > RollupAdvisor.MAX_MEASURE_COUNT
                ? null
                : new RollupPlan(
                        source,
                        filters,
                        inputSymbols,
                        inputSymbols.stream()
                                .map(this::getDefinition)
                                .map(this::createRowExpression)
                                .toList(),
                        splitter.getDeferredSteps(),
                        measures.stream().map(this::createRowExpression).toList(),
                        arguments.stream().map(measures::indexOf).toList(),
                        Map.copyOf(callFilters),
                        layout);
    }

    /** Returns the conditions of {@code access} that no step repeats. */
    private static List<Expression> listExactConditions(TableAccess access) {
        return access.getConditions().stream()
                .filter(condition -> !access.getResidualConditions().contains(condition))
                .toList();
    }

    /** If {@code join} is a {@link RollupJoin}, adds its columns to the row, and its conditions as filters. */
    private boolean tryInlineJoin(JoinStep join) {
        if (!(join.getRight() instanceof Pipeline right) || join.getLeftKeys().size() != 1) {
            return false;
        }
        Plan.TableScan scan = right.access().getScan();
        TableDefinition table = scan.table();
        ColumnDefinition factColumn = pipeline.findColumn(join.getLeftKeys().getFirst());
        ColumnDefinition keyColumn = right.findColumn(join.getRightKeys().getFirst());
        boolean isPlain = right.steps().isEmpty()
                && right.access().getConditions().isEmpty()
                && join.getResidual().equals(Expressions.TRUE);
        if (factColumn == null
                || keyColumn == null
                || table.id() == source.scan().table().id()
                || !table.primaryKey().equals(List.of(table.columns().indexOf(keyColumn)))
                || !Vectors.hasExactEquality(factColumn.type())
                || !Vectors.haveSameLayout(factColumn.type(), keyColumn.type())
                || !right.steps().stream().allMatch(step -> step instanceof Step.Filter || step instanceof Step.Project)
                || (join.keepsUnmatched() && !isPlain)
                || scan.columns().stream()
                        .anyMatch(symbol -> liveSymbols.contains(symbol) && !Vectors.hasExactEquality(symbol.type()))) {
            return false;
        }
        Symbol factSymbol =
                source.scan().columns().get(source.scan().table().columns().indexOf(factColumn));
        if (joinedTables.stream().anyMatch(joined -> joined.factSymbol().equals(factSymbol))) {
            return false;
        }
        joinedTables.add(new RowExpression.JoinedTable(factSymbol, table.id()));
        for (int index = 0; index < scan.columns().size(); index++) {
            defineSymbol(
                    scan.columns().get(index),
                    RollupJoin.createSymbol(
                            factSymbol, index, table.columns().get(index).type()));
        }
        if (!join.keepsUnmatched()) {
            // No plan has a negative symbol id, and -1 is reserved for row ordinals.
            Symbol isMatched = new Symbol(-1 - joinedTables.size(), SqlType.BOOLEAN);
            defineSymbol(isMatched, RollupJoin.createMatchSymbol(factSymbol));
            splitter.addFilter(new Expression.Column(isMatched));
            listExactConditions(right.access()).forEach(splitter::addFilter);
            right.steps().forEach(splitter::addStep);
            Expressions.splitConjuncts(join.getResidual()).forEach(splitter::addFilter);
        }
        return true;
    }

    private void defineSymbol(Symbol statementSymbol, Symbol sourceSymbol) {
        splitter.addLocalSymbol(statementSymbol);
        definitions.put(statementSymbol, new Expression.Column(sourceSymbol));
    }

    private Expression getDefinition(Symbol symbol) {
        return Objects.requireNonNull(definitions.get(symbol));
    }

    /** If the FILTER of {@code call} tests one value of the row, adds that to {@code inputSymbols}, and returns the condition on it. */
    private @Nullable Expression tryDeferFilter(Plan.AggregateCall call, List<Symbol> inputSymbols) {
        RollupPlan.Filter filter = call.filter() == null ? null : compileFilter(getDefinition(call.filter()));
        if (filter == null || filter.operand() == null) {
            return null;
        }
        Expression operand = filter.operand().expression();
        Symbol input = RollupPlan.createInputSymbol(call, operand.type());
        definitions.put(input, operand);
        inputSymbols.add(input);
        return Expressions.replaceColumns(
                filter.test(), Map.of(RollupQuery.createValueSymbol(operand.type()), new Expression.Column(input)));
    }

    /** The argument of {@code count(*)} is TRUE. */
    private Expression getUnfilteredArgument(Plan.AggregateCall call) {
        return call.arguments().isEmpty()
                ? Expressions.TRUE
                : getDefinition(call.arguments().getFirst());
    }

    /** Returns the argument of {@code call}, which is NULL where its FILTER rejects the row. */
    private Expression getArgument(Plan.AggregateCall call) {
        Expression argument = getUnfilteredArgument(call);
        return call.filter() == null ? argument : Expressions.guardValue(argument, getDefinition(call.filter()));
    }

    private RowExpression createRowExpression(Expression expression) {
        return RowExpression.createExpression(expression, joinedTables);
    }

    private RollupPlan.Filter compileFilter(Expression condition) {
        Set<Expression> operands = new HashSet<>();
        Expression test = replaceOperands(condition, operands);
        Expression operand = operands.size() == 1 ? operands.iterator().next() : null;
        return new RollupPlan.Filter(
                createRowExpression(condition),
                operand != null && Vectors.hasExactEquality(operand.type()) ? createRowExpression(operand) : null,
                test);
    }

    /** Replaces the values of the row that the comparisons and connectives of {@code part} test, and adds them to {@code operands}. */
    private static Expression replaceOperands(Expression part, Set<Expression> operands) {
        if (!RowExpression.readsRow(part)) {
            return part;
        }
        if ((part.type().equals(SqlType.BOOLEAN) && !(part instanceof Expression.Column))
                || (part instanceof Expression.Cast cast && LosslessCasts.isLossless(cast))) {
            return Expressions.mapOperands(part, operand -> replaceOperands(operand, operands));
        }
        operands.add(part);
        return new Expression.Column(RollupQuery.createValueSymbol(part.type()));
    }
}
