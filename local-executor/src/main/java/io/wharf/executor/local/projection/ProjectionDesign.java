package io.wharf.executor.local.projection;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.wharf.data.CastContext;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.ProjectionColumns;
import io.wharf.data.ProjectionDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Membership;
import io.wharf.executor.local.runtime.TimeArithmetic;
import io.wharf.executor.local.scan.ProjectionScan;
import io.wharf.optimizer.pruning.ColumnComparison;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects what one consumer of a table scan needs, and derives the definition of a projection that has it. One thread uses it. */
final class ProjectionDesign {
    private static final Set<String> MEASURE_FUNCTIONS = Set.of("count", "sum", "avg", "min", "max");

    private final Plan.TableScan scan;
    private final List<Expression> conditions;
    private final ExpressionText text;
    private final boolean hasJoin;
    private final Predicate<ColumnDefinition> hasFewValues;
    private final Map<Symbol, Expression> definitions = new HashMap<>();

    /** The filters and the keys and conditions of joins, in terms of the table's columns. */
    private final List<Expression> evaluatedExpressions = new ArrayList<>();

    /** The columns for which the scan has a list of values. */
    private final Set<Symbol> searchedColumns = new HashSet<>();

    private final Set<Symbol> prefix = new HashSet<>();
    private final Set<IndexDefinition.Key> grouping = new HashSet<>();
    private final Set<ProjectionDefinition.Measure> measures = new LinkedHashSet<>();

    /** The columns that totals cannot supply. */
    private final Set<Symbol> entryColumns = new HashSet<>();

    private final Set<Symbol> readColumns = new HashSet<>();
    private @Nullable Symbol time;

    /** {@code join}, if present, has {@code input} as its right side. */
    ProjectionDesign(
            Pipeline input, @Nullable TotalsJoin join, Predicate<ColumnDefinition> hasFewValues, Execution execution) {
        this.scan = input.access().getScan();
        this.conditions = input.access().getConditions();
        this.text = new ExpressionText(scan, execution);
        this.hasFewValues = hasFewValues;
        this.hasJoin = join != null || !TotalsPlan.repeatsNoRow(input.steps());
        evaluatedExpressions.addAll(conditions);
        conditions.forEach(this::addSearchedColumn);
        addSteps(input.steps());
        if (join != null) {
            addSteps(List.of(join.join()));
            addSteps(join.laterSteps());
            if (join.left() instanceof Pipeline left && left.access().hasEqualityCondition()) {
                join.join().getRightKeys().forEach(key -> searchedColumns.addAll(listKeyColumn(inlineColumns(key))));
            }
        }
        time = findTime(evaluatedExpressions);
    }

    private void addSteps(List<Step> steps) {
        for (Step step : steps) {
            if (step instanceof Step.Project project) {
                project.assignments()
                        .forEach(value -> definitions.put(value.symbol(), inlineColumns(value.expression())));
                continue;
            }
            for (Object part : step.getDefinition()) {
                if (part instanceof Expression expression) {
                    evaluatedExpressions.add(inlineColumns(expression));
                } else if (part instanceof Plan plan) {
                    Plans.getFreeSymbols(plan).forEach(symbol -> evaluatedExpressions.add(inlineSymbol(symbol)));
                }
            }
        }
    }

    private void addSearchedColumn(Expression condition) {
        ColumnComparison comparison = ColumnComparison.findComparison(scan, condition);
        Membership membership = Membership.findMembership(condition);
        if (comparison != null && comparison.operator() == ComparisonOperator.EQUAL) {
            searchedColumns.addAll(listKeyColumn(comparison.operand()));
        } else if (membership != null && !membership.negated()) {
            searchedColumns.addAll(listKeyColumn(membership.operands().getFirst()));
        }
    }

    /** Returns the column that {@code value} is, if it can be a prefix or a group. */
    private List<Symbol> listKeyColumn(Expression value) {
        return LosslessCasts.stripCasts(value) instanceof Expression.Column && ProjectionColumns.isKeyType(value.type())
                ? listColumns(value)
                : List.of();
    }

    /** Returns the first date or timestamp column that one of {@code expressions} reads alone, other than in a test for NULL. */
    private @Nullable Symbol findTime(List<Expression> expressions) {
        return expressions.stream()
                .filter(expression -> !((expression instanceof Expression.Not not ? not.operand() : expression)
                        instanceof Expression.IsNull))
                .map(this::listColumns)
                .filter(columns -> columns.size() == 1
                        && TimeArithmetic.isTemporal(columns.getFirst().type()))
                .map(List::getFirst)
                .findFirst()
                .orElse(null);
    }

    /** Returns false if no projection suits {@code plan}. */
    boolean tryAddAggregate(Plan.Aggregate plan) {
        List<Expression> keys = Lists.transform(plan.keys(), this::inlineSymbol);
        time = time != null ? time : findTime(keys);
        time = time != null
                ? time
                : findTime(scan.columns().stream()
                        .sorted(Comparator.comparing(
                                symbol -> !getColumn(symbol).notNull()))
                        .<Expression>map(Expression.Column::new)
                        .toList());
        if (!tryChoosePrefix()) {
            return false;
        }
        evaluatedExpressions.forEach(value -> addGroup(value, false));
        keys.forEach(key -> addGroup(key, true));
        plan.calls().forEach(this::addCall);
        if (needsEntries()) {
            // Totals that the query cannot use are not worth their writes.
            grouping.clear();
            measures.clear();
        }
        return true;
    }

    /** See {@link ProjectionAdvisor#addFirstRows}. Returns false if no projection suits it. */
    boolean tryAddFirstRows(List<Symbol> keys, @Nullable SortKey order, List<Symbol> outputs) {
        Expression orderValue = order == null ? Expressions.TRUE : inlineSymbol(order.symbol());
        boolean isOrderedByTime = orderValue instanceof Expression.Column && findTime(List.of(orderValue)) != null;
        time = isOrderedByTime ? findTime(List.of(orderValue)) : time;
        List<List<Symbol>> keyColumns = Lists.transform(keys, key -> listKeyColumn(inlineSymbol(key)));
        keyColumns.forEach(prefix::addAll);
        Stream.concat(
                        evaluatedExpressions.stream(),
                        Stream.concat(Stream.of(orderValue), outputs.stream().map(this::inlineSymbol)))
                .forEach(value -> entryColumns.addAll(listColumns(value)));
        if (!isOrderedByTime
                && order != null
                && keys.isEmpty()
                && orderValue instanceof Expression.Column(Symbol symbol)
                && scan.columns().contains(symbol)
                && ProjectionColumns.supportsMeasure("max", symbol.type())) {
            measures.add(new ProjectionDefinition.Measure(order.descending() ? "max" : "min", createKey(symbol)));
        }
        return tryChoosePrefix()
                && !keyColumns.contains(List.of())
                && (isOrderedByTime || !prefix.isEmpty() || hasMeasures());
    }

    /** A key with few values is a group of the projection without that key. */
    private boolean tryChoosePrefix() {
        List<Symbol> primaryKey = listPrimaryKey();
        if (time == null || (!primaryKey.isEmpty() && searchedColumns.containsAll(primaryKey))) {
            return false;
        }
        searchedColumns.stream().filter(symbol -> !isSmallGroup(symbol)).forEach(prefix::add);
        prefix.remove(time);
        return true;
    }

    private List<Symbol> listPrimaryKey() {
        return Lists.transform(scan.table().primaryKey(), scan.columns()::get);
    }

    private boolean isSmallGroup(Symbol symbol) {
        return ProjectionColumns.isKeyType(symbol.type()) && hasFewValues.test(getColumn(symbol));
    }

    /**
     * Makes {@code value} uniform within each total: by its columns if they have few values, or else by a part of it.
     *
     * @param hasFixedParameters whether its parameters probably have the same values in each run
     */
    private void addGroup(Expression value, boolean hasFixedParameters) {
        List<Symbol> columns = listColumns(value).stream()
                .filter(symbol -> !symbol.equals(time) && !prefix.contains(symbol))
                .toList();
        boolean isColumn = LosslessCasts.stripCasts(value) instanceof Expression.Column;
        boolean isCombination = value instanceof Expression.And || value instanceof Expression.Or;
        boolean comparesKey = value instanceof Expression.InList
                || (value instanceof Expression.Comparison comparison
                        && comparison.operator() == ComparisonOperator.EQUAL
                        && Expressions.getOperands(value).stream()
                                .anyMatch(operand -> listColumns(operand).isEmpty())
                        && Expressions.getOperands(value).stream()
                                .noneMatch(operand -> operand instanceof Expression.Column));
        if (columns.stream().allMatch(this::isSmallGroup)
                || (isColumn && !listKeyColumn(value).isEmpty() && !columns.equals(listPrimaryKey()))) {
            columns.forEach(symbol -> grouping.add(createKey(symbol)));
            readColumns.addAll(columns);
        } else if (EntryPipeline.isRounding(value)
                && scan.columns().containsAll(Expressions.getReferencedSymbols(value))) {
            addGroup(new Expression.Cast(SqlType.BIGINT, value, CastContext.EXPLICIT), hasFixedParameters);
        } else if (isCombination
                || comparesKey
                || (!ProjectionColumns.isKeyType(value.type())
                        && Expressions.anyMatch(value, EntryPipeline::isRounding))
                || !scan.columns().containsAll(Expressions.getReferencedSymbols(value))) {
            Expressions.getOperands(value).forEach(operand -> addGroup(operand, hasFixedParameters));
            readColumns.addAll(columns);
        } else {
            IndexDefinition.Key key = !isColumn
                            && ProjectionColumns.isKeyType(value.type())
                            && (hasFixedParameters
                                    || !Expressions.anyMatch(value, Expression.Parameter.class::isInstance))
                    ? tryCreateKey(value)
                    : null;
            if (key == null) {
                entryColumns.addAll(columns);
            } else {
                grouping.add(key);
            }
        }
    }

    private void addCall(Plan.AggregateCall call) {
        Expression filter = call.filter() == null ? Expressions.TRUE : inlineSymbol(call.filter());
        addGroup(filter, true);
        String function = call.function().name();
        List<Expression> arguments = Lists.transform(call.arguments(), this::inlineSymbol);
        if (function.equals("count")
                && call.distinct()
                && !hasJoin
                && listKeyColumn(arguments.getFirst()).equals(listPrimaryKey())
                && !listPrimaryKey().isEmpty()) {
            return;
        }
        if (MEASURE_FUNCTIONS.contains(function) && !call.distinct()) {
            arguments.forEach(argument -> addMeasure(function.equals("avg") ? "sum" : function, argument));
        } else if (PartialMeasures.isExactDispersion(call)) {
            Expression value = LosslessCasts.stripCasts(arguments.getFirst());
            Expression number = value.type().kind() == TypeKind.NUMERIC
                    ? value
                    : new Expression.Cast(SqlType.NUMERIC, value, CastContext.EXPLICIT);
            addMeasure("sum", value);
            addMeasure(
                    "sum",
                    new Expression.Call(
                            FunctionCatalog.resolveOperator("*", List.of(number.type(), number.type())),
                            List.of(number, number)));
        } else {
            for (Symbol input : TotalsPlan.streamInputs(call)
                    .filter(symbol -> !symbol.equals(call.filter()))
                    .toList()) {
                Expression value = inlineSymbol(input);
                // The entries of one prefix are few enough. Otherwise the distinct values are a group.
                if (prefix.isEmpty()
                        && (call.distinct()
                                || function.equals(TotalsPlan.SKETCH_FUNCTION)
                                || listColumns(value).stream().allMatch(this::isSmallGroup))) {
                    addGroup(value, true);
                } else {
                    entryColumns.addAll(listColumns(value));
                }
            }
        }
    }

    private void addMeasure(String function, Expression argument) {
        Expression value = PartialMeasures.removeFloatCast(LosslessCasts.stripCasts(argument));
        List<Symbol> columns = listColumns(value);
        List<Expression> operands = Expressions.getOperands(value);
        List<Expression> variables = operands.stream()
                .filter(operand -> !listColumns(operand).isEmpty())
                .toList();
        if (columns.isEmpty()
                || (function.equals("count")
                        && value instanceof Expression.Column
                        && getColumn(columns.getFirst()).notNull())) {
            return;
        }
        switch (value) {
            case Expression.Case choice
            when listDivisorColumns(choice).isEmpty() -> {
                for (Expression.When when : choice.whens()) {
                    addGroup(when.condition(), true);
                    addMeasure(function, when.result());
                }
                addMeasure(function, choice.otherwise());
            }
            case Expression.Call call
            when call.function().name().equals(ProjectionColumns.INTERVAL_FIELD_FUNCTION) ->
                addStoredMeasure("sum", operands.getFirst());
            case Expression.Call call
            when call.function().name().equals("*")
                    && function.equals("sum")
                    && variables.size() == 1
                    && value.type().kind() == TypeKind.NUMERIC -> addMeasure(function, variables.getFirst());
            default -> addStoredMeasure(function, value);
        }
    }

    /** A condition on these columns may keep {@code value} from the rows for which it fails. */
    private List<Symbol> listDivisorColumns(Expression value) {
        List<Symbol> columns = new ArrayList<>();
        Expressions.forEachNode(value, node -> {
            if (node instanceof Expression.Call call && call.function().name().equals("/")) {
                columns.addAll(listColumns(call.arguments().getLast()));
            }
        });
        return columns;
    }

    private void addStoredMeasure(String function, Expression value) {
        // A row for which one expression fails has no stored value for any.
        boolean isGuarded = evaluatedExpressions.stream()
                .anyMatch(condition -> !Collections.disjoint(listColumns(condition), listDivisorColumns(value)));
        IndexDefinition.Key key = !isGuarded
                        && (ProjectionColumns.supportsMeasure(function, value.type())
                                || value.type().kind() == TypeKind.INTERVAL)
                ? tryCreateKey(value)
                : null;
        if (key != null) {
            measures.add(new ProjectionDefinition.Measure(function, key));
        } else if (listColumns(value).stream().allMatch(this::isSmallGroup)) {
            addGroup(value, true);
        } else {
            entryColumns.addAll(listColumns(value));
        }
    }

    private IndexDefinition.@Nullable Key tryCreateKey(Expression value) {
        readColumns.addAll(listColumns(value));
        if (value instanceof Expression.Column(Symbol symbol)) {
            return createKey(symbol);
        }
        String sql = text.tryFormatExpression(value);
        return sql == null ? null : IndexDefinition.Key.createValue(0, sql);
    }

    private IndexDefinition.Key createKey(Symbol symbol) {
        return IndexDefinition.Key.createValue(getColumn(symbol).id(), null);
    }

    private ColumnDefinition getColumn(Symbol symbol) {
        return scan.table().columns().get(scan.columns().indexOf(symbol));
    }

    private Expression inlineSymbol(Symbol symbol) {
        return inlineColumns(new Expression.Column(symbol));
    }

    private Expression inlineColumns(Expression expression) {
        return Objects.requireNonNullElse(Expressions.tryInlineColumns(expression, definitions), expression);
    }

    private List<Symbol> listColumns(Expression expression) {
        return Expressions.getReferencedSymbols(expression).stream()
                .filter(scan.columns()::contains)
                .toList();
    }

    boolean hasMeasures() {
        return !measures.isEmpty();
    }

    boolean needsEntries() {
        return !entryColumns.isEmpty();
    }

    /** Returns whether the keys of {@code projection} select as few rows as those of this design. */
    boolean acceptsKeys(ProjectionScan projection) {
        int timeIndex = projection.getShape().getTimeColumnIndex();
        List<Symbol> declaredPrefix = projection.getSymbols().subList(0, timeIndex);
        return Sets.union(searchedColumns, prefix).containsAll(declaredPrefix)
                && (declaredPrefix.containsAll(prefix) || !needsEntries())
                && (projection.getSymbols().get(timeIndex).equals(time) || findTime(conditions) == null);
    }

    IndexDefinition describeIndex() {
        List<Symbol> keys = Stream.concat(
                        scan.columns().stream().filter(prefix::contains), Stream.of(Objects.requireNonNull(time)))
                .toList();

        List<IndexDefinition.Key> groups = grouping.stream()
                .sorted(Comparator.comparingInt(IndexDefinition.Key::columnId)
                        .thenComparing(key -> String.valueOf(key.expressionSql())))
                .toList();
        List<Integer> otherColumnIds = scan.columns().stream()
                .filter(symbol ->
                        !keys.contains(symbol) && (readColumns.contains(symbol) || entryColumns.contains(symbol)))
                .map(symbol -> getColumn(symbol).id())
                .toList();
        return new IndexDefinition(
                        "",
                        ProjectionDefinition.METHOD,
                        keys.stream().map(this::createKey).toList(),
                        needsEntries() ? otherColumnIds : List.of(),
                        null,
                        List.of())
                .withProjection(
                        new ProjectionDefinition(
                                !groups.isEmpty() ? List.of(groups) : List.of(),
                                Stream.concat(
                                                Stream.of(new ProjectionDefinition.Measure("count", null)),
                                                measures.stream())
                                        .toList(),
                                0),
                        Stream.concat(
                                        keys.stream()
                                                .map(symbol -> getColumn(symbol).id()),
                                        otherColumnIds.stream())
                                .toList());
    }
}
