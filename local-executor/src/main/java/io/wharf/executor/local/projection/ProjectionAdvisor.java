package io.wharf.executor.local.projection;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.ProjectionColumns;
import io.wharf.data.ProjectionDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Membership;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.runtime.TimeArithmetic;
import io.wharf.optimizer.pruning.ColumnComparison;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Designs the projection that would serve one aggregate, and records it for {@code wharf_index_advice} after a costly run. */
public final class ProjectionAdvisor {
    private static final long MIN_TABLE_ROW_COUNT = 1_000_000;
    private static final long MIN_SLOW_NANOS = Duration.ofMillis(100).toNanos();
    private static final Set<String> FUNCTIONS = Set.of("count", "sum", "avg", "min", "max");

    private final Plan.Aggregate plan;
    private final Pipeline input;
    private final Plan.TableScan scan;
    private final Set<ProjectionDefinition.Measure> measures = new LinkedHashSet<>();

    /** The columns of which a total has one value. */
    private final Set<Symbol> groupSymbols = new HashSet<>();

    /** The columns that the query needs for each row. */
    private final Set<Symbol> entrySymbols = new HashSet<>();

    private ProjectionAdvisor(Plan.Aggregate plan, Pipeline input) {
        this.plan = plan;
        this.input = input;
        this.scan = input.access().getScan();
    }

    /** Returns {@code operator}, which computes {@code plan} from {@code input}, with the recording. */
    public static Operator addAdvice(Plan.Aggregate plan, Operator input, Operator operator, ColumnCache cache) {
        if (!(input instanceof Pipeline pipeline)) {
            return operator;
        }
        Supplier<Optional<IndexDefinition>> advice =
                Suppliers.memoize(() -> new ProjectionAdvisor(plan, pipeline).designProjection());
        return execution -> {
            long startNanos = System.nanoTime();
            Rows rows;
            try {
                rows = operator.execute(execution);
            } catch (FallbackException fallback) {
                recordRun(pipeline, advice, cache, execution);
                throw fallback;
            }
            if (System.nanoTime() - startNanos >= MIN_SLOW_NANOS) {
                recordRun(pipeline, advice, cache, execution);
            }
            return rows;
        };
    }

    private static void recordRun(
            Pipeline input, Supplier<Optional<IndexDefinition>> advice, ColumnCache cache, Execution execution) {
        long rowCount = input.access().getTable(execution).getRowCount();
        if (rowCount >= MIN_TABLE_ROW_COUNT && !execution.isExplaining()) {
            advice.get()
                    .ifPresent(index -> cache.getTable(
                                    input.access().getScan().table().id())
                            .getUnindexedScans()
                            .recordScan(index, rowCount));
        }
    }

    /** Returns empty if no condition reads a date or timestamp column, or the table has such a projection. */
    private Optional<IndexDefinition> designProjection() {
        Set<Symbol> prefix = new LinkedHashSet<>();
        Symbol time = null;
        for (Expression condition : input.access().getConditions()) {
            List<Symbol> symbols = listColumns(condition);
            if (symbols.size() == 1
                    && TimeArithmetic.isTemporal(symbols.getFirst().type())
                    && time == null) {
                time = symbols.getFirst();
            } else if (symbols.size() == 1 && isKeyLookup(condition)) {
                prefix.addAll(symbols);
            }
        }
        if (time == null) {
            return Optional.empty();
        }
        input.access().getConditions().forEach(this::addUniformValue);
        for (Step step : input.steps()) {
            if (!(step instanceof Step.Project)) {
                step.getDefinition().stream()
                        .filter(Expression.class::isInstance)
                        .forEach(part -> addUniformValue((Expression) part));
            }
        }
        plan.keys().forEach(key -> addUniformValue(new Expression.Column(key)));
        plan.calls().forEach(this::addCall);
        prefix.remove(time);
        List<Symbol> keys = Stream.concat(prefix.stream(), Stream.of(time)).toList();
        keys.forEach(groupSymbols::remove);
        keys.forEach(entrySymbols::remove);
        groupSymbols.removeAll(entrySymbols);
        IndexDefinition advice = describeIndex(keys);
        return scan.table().indexes().stream().anyMatch(index -> includesAdvice(index, advice))
                ? Optional.empty()
                : Optional.of(advice);
    }

    private static boolean includesAdvice(IndexDefinition index, IndexDefinition advice) {
        ProjectionDefinition declared = index.projection();
        ProjectionDefinition advised = Objects.requireNonNull(advice.projection());
        return declared != null
                && Lists.transform(index.keys(), IndexDefinition.Key::columnId)
                        .equals(Lists.transform(advice.keys(), IndexDefinition.Key::columnId))
                && index.columnIds().containsAll(advice.columnIds())
                && advised.groupings().stream()
                        .allMatch(grouping ->
                                declared.groupings().stream().anyMatch(other -> other.containsAll(grouping)))
                && advised.measures().stream()
                        .allMatch(measure -> measure.argument() == null
                                || declared.measures().contains(measure)
                                || (measure.function().equals("sum")
                                        && declared.measures()
                                                .contains(
                                                        new ProjectionDefinition.Measure("avg", measure.argument()))));
    }

    private boolean isKeyLookup(Expression condition) {
        ColumnComparison comparison = ColumnComparison.findComparison(scan, condition);
        Membership membership = Membership.findMembership(condition);
        Expression operand = comparison != null && comparison.operator() == ComparisonOperator.EQUAL
                ? comparison.operand()
                : membership != null && !membership.negated()
                        ? membership.operands().getFirst()
                        : null;
        ColumnDefinition column = operand == null ? null : input.access().findColumn(operand);
        return column != null && ProjectionColumns.isKeyType(column.type());
    }

    /** A column that is compared by order or cannot be a group probably has too many values for totals. */
    private void addUniformValue(Expression expression) {
        Expression inlined = inlineColumns(expression);
        for (Symbol symbol : listColumns(inlined)) {
            (ProjectionColumns.isKeyType(symbol.type()) && !isPrimaryKey(symbol) ? groupSymbols : entrySymbols)
                    .add(symbol);
        }
        Expressions.forEachNode(inlined, node -> {
            if (node instanceof Expression.Comparison comparison
                    && new ColumnComparison(comparison.left(), comparison.operator(), comparison.right()).selectsRange()
                    && comparison.operator() != ComparisonOperator.EQUAL) {
                entrySymbols.addAll(listColumns(node));
            }
        });
    }

    private boolean isPrimaryKey(Symbol symbol) {
        return scan.table().primaryKey().equals(List.of(scan.columns().indexOf(symbol)));
    }

    private void addCall(Plan.AggregateCall call) {
        if (call.filter() != null) {
            addUniformValue(new Expression.Column(call.filter()));
        }
        String function = call.function().name();
        if (FUNCTIONS.contains(function) && !call.distinct()) {
            call.arguments().forEach(argument -> addMeasure(function, inlineColumns(new Expression.Column(argument))));
        } else {
            TotalsPlan.streamInputs(call)
                    .forEach(symbol -> entrySymbols.addAll(listColumns(inlineColumns(new Expression.Column(symbol)))));
        }
    }

    private void addMeasure(String function, Expression value) {
        ColumnDefinition column = input.access().findColumn(value);
        if (column != null && function.equals("count") && column.notNull()) {
            return;
        } else if (column != null
                && ProjectionColumns.supportsMeasure(function.equals("avg") ? "sum" : function, column.type())) {
            measures.add(new ProjectionDefinition.Measure(
                    function.equals("avg") ? "sum" : function, IndexDefinition.Key.createValue(column.id(), null)));
        } else if (LosslessCasts.stripCasts(value) instanceof Expression.Case choice) {
            for (Expression.When when : choice.whens()) {
                addUniformValue(when.condition());
                addMeasure(function, when.result());
            }
            addMeasure(function, choice.otherwise());
        } else {
            entrySymbols.addAll(listColumns(value));
        }
    }

    private Expression inlineColumns(Expression expression) {
        return Expressions.rewrite(expression, input::inlineProjections);
    }

    private List<Symbol> listColumns(Expression expression) {
        return Expressions.getReferencedSymbols(expression).stream()
                .filter(scan.columns()::contains)
                .toList();
    }

    private IndexDefinition describeIndex(List<Symbol> keys) {
        List<IndexDefinition.Key> grouping = listValues(scan.columns().stream().filter(groupSymbols::contains));
        List<ProjectionDefinition.Measure> allMeasures = new ArrayList<>(measures);
        allMeasures.addFirst(new ProjectionDefinition.Measure("count", null));
        return new IndexDefinition(
                        "",
                        ProjectionDefinition.METHOD,
                        listValues(keys.stream()),
                        scan.columns().stream()
                                .filter(entrySymbols::contains)
                                .map(this::getColumnId)
                                .toList(),
                        null,
                        List.of())
                .withProjection(
                        new ProjectionDefinition(grouping.isEmpty() ? List.of() : List.of(grouping), allMeasures, 0),
                        Stream.of(
                                        keys.stream().map(this::getColumnId),
                                        groupSymbols.stream().map(this::getColumnId),
                                        entrySymbols.stream().map(this::getColumnId),
                                        measures.stream()
                                                .flatMap(measure -> Stream.ofNullable(measure.argument()))
                                                .map(IndexDefinition.Key::columnId))
                                .flatMap(ids -> ids)
                                .distinct()
                                .toList());
    }

    private List<IndexDefinition.Key> listValues(Stream<Symbol> symbols) {
        return symbols.map(symbol -> IndexDefinition.Key.createValue(getColumnId(symbol), null))
                .toList();
    }

    private int getColumnId(Symbol symbol) {
        TableDefinition table = scan.table();
        return table.columns().get(scan.columns().indexOf(symbol)).id();
    }
}
