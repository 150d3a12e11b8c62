package io.wharf.executor.local.projection;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.ProjectionColumns;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.operator.JoinStep;
import io.wharf.executor.local.operator.LateralStep;
import io.wharf.executor.local.operator.PercentileCall;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.ProjectionScan;
import io.wharf.executor.local.scan.ProjectionScans;
import io.wharf.executor.local.scan.ProjectionSelection;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.projection.ProjectionShape.Measure;
import io.wharf.table.projection.ProjectionShape.MeasureKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate that stored totals answer. Each total passes through the pipeline's filters and joins as one row, which stands for all of
 * its rows. The aggregate then combines their partial measures.
 */
final class TotalsPlan {
    static final String SKETCH_FUNCTION = "wharf_sketch_approx_count_distinct";
    private static final Set<String> IDEMPOTENT_FUNCTIONS =
            Set.of("min", "max", SKETCH_FUNCTION, "bool_and", "bool_or", "every");

    /** Bounds the budget of a join without equalities, such as that of each day to the totals in its range. */
    private static final long MAX_PAIR_COUNT = 4_000_000;

    private final EntryPipeline pipeline;
    private final int groupingSize;
    private final List<Integer> groupColumnIndexes;
    private final List<TimeStep> timeSteps;
    private final List<Measure> measures;
    private final int failureMeasureIndex;
    private final String sourceName;

    /** The columns of a result of {@link TimeIntervals#readTotals}. */
    private final List<Symbol> symbols;

    private final List<SqlType> types;
    private final Step.Project partialValues;
    private final GroupingSets aggregate;
    private final Step.Project results;

    private TotalsPlan(Builder builder, int groupingSize, SourceColumns sources) {
        pipeline = builder.pipeline;
        sourceName = builder.readsEntries ? "entries" : "totals";
        this.groupingSize = groupingSize;
        ProjectionScan scan = pipeline.getScan();
        groupColumnIndexes =
                sources.getSymbols().stream().map(scan.getSymbols()::indexOf).toList();
        timeSteps = List.copyOf(sources.getTimeSteps());
        boolean mayFail = Stream.concat(
                        groupColumnIndexes.stream(),
                        builder.partials.getSymbolsByMeasure().keySet().stream().map(Measure::columnIndex))
                .anyMatch(pipeline::mayFail);
        Measure failureCount = new Measure(MeasureKind.COUNT, scan.getLayout().getFailureColumnIndex());
        if (mayFail) {
            var _ = builder.partials.readMeasure(failureCount);
        }
        measures = List.copyOf(builder.partials.getSymbolsByMeasure().keySet());
        failureMeasureIndex = measures.indexOf(failureCount);
        symbols = new ArrayList<>();
        symbols.add(
                timeSteps.isEmpty()
                        ? builder.createSymbol(SqlType.INTEGER)
                        : scan.getSymbols().get(scan.getShape().getTimeColumnIndex()));
        symbols.addAll(sources.getSymbols());
        symbols.add(builder.partials.getRowCount());
        symbols.addAll(builder.partials.getSymbolsByMeasure().values());
        types = symbols.stream().map(Symbol::type).toList();
        partialValues = new Step.Project(builder.partialValues, false);
        aggregate = new GroupingSets(new Plan.Aggregate(
                builder.plan.input(), builder.plan.keys(), builder.plan.groupingSets(), builder.calls));
        results = new Step.Project(builder.results, false);
    }

    /** Returns the plans for {@code plan}, whose input is {@code input} or {@code join} to it, by the first grouping of {@code scan} that suffices. */
    static List<TotalsPlan> compilePlans(
            Plan.Aggregate plan, Pipeline input, @Nullable TotalsJoin join, ProjectionScan scan) {
        return compilePlans(
                listGroupings(scan),
                (grouping, matchesParameters) ->
                        new Builder(plan, input, join, scan, grouping, false, matchesParameters));
    }

    /**
     * Returns the plans on totals that the reader computes from the entries, which needs no merge of its runs. They have a stored grouping,
     * and at most one more column, whose distinct values the aggregate would keep in any case.
     */
    static List<TotalsPlan> compileEntryPlans(Plan.Aggregate plan, Pipeline input, ProjectionScan scan) {
        List<List<Integer>> groupings = new ArrayList<>(listGroupings(scan));
        Stream<Symbol> values = plan.calls().stream()
                .filter(call -> call.distinct() || PercentileCall.isSupported(call))
                .map(call -> call.arguments().getLast());
        Plan.TableScan table = input.access().getScan();
        for (Symbol value : Stream.concat(plan.keys().stream(), values).toList()) {
            ColumnDefinition column = findOrderedColumn(value, input);
            int columnIndex = column == null || !ProjectionColumns.isKeyType(column.type())
                    ? -1
                    : scan.getSymbols()
                            .indexOf(table.columns().get(table.table().columns().indexOf(column)));
            if (columnIndex > scan.getShape().getTimeColumnIndex()) {
                listGroupings(scan)
                        .forEach(grouping -> groupings.add(Stream.concat(grouping.stream(), Stream.of(columnIndex))
                                .toList()));
            }
        }
        return compilePlans(
                groupings,
                (grouping, matchesParameters) ->
                        new Builder(plan, input, null, scan, grouping, true, matchesParameters));
    }

    /** Returns the column that {@code value} is, apart from the conversion to a float that {@code percentile_cont} needs, or null. */
    private static @Nullable ColumnDefinition findOrderedColumn(Symbol value, Pipeline input) {
        Expression inlined = input.inlineProjections(new Expression.Column(value));
        return input.findColumn(
                inlined instanceof Expression.Cast cast && cast.type().equals(SqlType.DOUBLE)
                        ? cast.operand()
                        : inlined);
    }

    private static List<List<Integer>> listGroupings(ProjectionScan scan) {
        return Stream.concat(Stream.of(List.<Integer>of()), scan.getShape().groupings().stream())
                .distinct()
                .sorted(Comparator.comparingInt(List::size))
                .toList();
    }

    private static List<TotalsPlan> compilePlans(
            List<List<Integer>> groupings, BiFunction<List<Integer>, Boolean, Builder> createBuilder) {
        return EntryPipeline.compileVariants(
                matchesParameters -> groupings.stream()
                        .flatMap(grouping -> Stream.ofNullable(
                                createBuilder.apply(grouping, matchesParameters).tryBuild()))
                        .findFirst()
                        .orElse(null),
                TotalsPlan::getPipeline);
    }

    EntryPipeline getPipeline() {
        return pipeline;
    }

    record Choice(TotalsPlan plan, ProjectionSelection selection) {}

    /** Returns the first of {@code plans} that reads {@code selection} and holds in {@code execution}, or null. */
    static @Nullable TotalsPlan findPlan(List<TotalsPlan> plans, ProjectionSelection selection, Execution execution) {
        for (TotalsPlan plan : plans) {
            if (plan.pipeline.getScan().equals(selection.scan()) && plan.pipeline.holdsIn(execution)) {
                return plan;
            }
        }
        return null;
    }

    /** Returns the plan for the most selective keys and then the smallest grouping, or null if none of {@code plans} applies. */
    static @Nullable Choice choosePlan(List<TotalsPlan> plans, ProjectionScans.Binding binding, Execution execution) {
        Choice best = null;
        for (ProjectionSelection selection : binding.listSelections()) {
            TotalsPlan plan = findPlan(plans, selection, execution);
            if (plan != null
                    && (best == null
                            || (hasSameKeys(selection, best.selection)
                                    && plan.groupingSize < best.plan.groupingSize))) {
                best = new Choice(plan, selection);
            }
        }
        return best;
    }

    private static boolean hasSameKeys(ProjectionSelection left, ProjectionSelection right) {
        return left.hasWholePrefix() == right.hasWholePrefix()
                && left.getBoundColumnCount() == right.getBoundColumnCount()
                && left.scan().isPartial() == right.scan().isPartial();
    }

    /** Returns null if the totals do not determine the result of this execution. {@code leftRows} are null without a join. */
    @Nullable
    Rows tryExecute(ProjectionSelection selection, @Nullable Rows leftRows, Execution execution) {
        ProjectionScan scan = pipeline.getScan();
        TimeIntervals intervals = TimeIntervals.bindSteps(
                timeSteps,
                scan.getTimeColumn().type(),
                leftRows != null ? leftRows : Rows.of(List.of(), new RowBatch(List.of(), 1)),
                execution);
        List<RowBatch> batches =
                intervals == null ? null : intervals.readTotals(selection, groupColumnIndexes, measures);
        if (batches == null) {
            scan.recordRefusal("its totals cannot be divided by the query's function of the time", execution);
            return null;
        } else if (failureMeasureIndex >= 0 && batches.stream().anyMatch(this::hasFailure)) {
            scan.recordRefusal(EntryPlan.FAILURE_REASON, execution);
            return null;
        } else if (batches.stream().anyMatch(this::lacksFloatSum)) {
            scan.recordRefusal("a selected row has a float that its totals cannot sum", execution);
            return null;
        }
        RowBatch totals = batches.size() == 1
                ? Vectors.convertExactly(batches.getFirst(), types)
                : RowBatch.concatenate(
                        types,
                        batches.stream()
                                .map(batch -> Vectors.convertExactly(batch, types))
                                .toList());
        Rows groups = aggregate.aggregateChunks(execution, consumer -> {
            var _ = ProjectionSelection.processRows(
                    totals.rowCount() + (leftRows == null ? 0 : leftRows.getRowCount()), execution, () -> {
                        Rows rows = Step.applySteps(pipeline.getSteps(), Rows.of(symbols, totals), execution);
                        consumer.accept(partialValues.transformRows(
                                leftRows == null ? rows : joinTotals(leftRows, rows, execution), execution));
                        return true;
                    });
        });
        execution.recordProjectionUse(scan.getName(), sourceName);
        return results.transformRows(groups, execution);
    }

    private Rows joinTotals(Rows leftRows, Rows totals, Execution execution) {
        TotalsJoin join = Objects.requireNonNull(pipeline.getJoin());
        return execution.runWithAllowance(
                Math.min(MAX_PAIR_COUNT, (long) leftRows.getRowCount() * totals.getRowCount()),
                () -> Step.applySteps(join.laterSteps(), join.join().joinRows(leftRows, totals, execution), execution));
    }

    private boolean lacksFloatSum(RowBatch totals) {
        for (int index = 0; index < measures.size(); index++) {
            if (measures.get(index).kind() == MeasureKind.SUM
                    && totals.getColumn(symbols.size() - measures.size() + index) instanceof DoubleVector sums
                    && Arrays.stream(sums.getValues(), 0, sums.size()).anyMatch(Double::isNaN)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasFailure(RowBatch totals) {
        LongVector counts = (LongVector) totals.getColumn(symbols.size() - measures.size() + failureMeasureIndex);
        return Arrays.stream(counts.getValues(), 0, totals.rowCount()).anyMatch(count -> count != 0);
    }

    /** Rewrites the calls of an aggregate for one grouping. */
    private static final class Builder {
        /** Above the ids of {@link ProjectionScan#getSymbols}. */
        private int nextSymbolId = Integer.MIN_VALUE / 4;

        private final Plan.Aggregate plan;
        private final int groupingSize;
        private final EntryPipeline pipeline;
        private final boolean readsEntries;
        private final PartialMeasures partials;
        private final List<Plan.Assignment> partialValues = new ArrayList<>();
        private final List<Plan.AggregateCall> calls = new ArrayList<>();
        private final List<Plan.Assignment> results = new ArrayList<>();

        Builder(
                Plan.Aggregate plan,
                Pipeline input,
                @Nullable TotalsJoin join,
                ProjectionScan scan,
                List<Integer> grouping,
                boolean readsEntries,
                boolean matchesParameters) {
            this.readsEntries = readsEntries;
            this.plan = plan;
            groupingSize = grouping.size();
            List<Integer> groupIndexes = Stream.concat(
                            IntStream.range(0, scan.getShape().prefixColumnCount())
                                    .boxed(),
                            grouping.stream())
                    .toList();
            pipeline = new EntryPipeline(input, scan, groupIndexes::contains, matchesParameters);
            if (join != null) {
                pipeline.appendJoin(join);
            }
            partials = new PartialMeasures(
                    pipeline,
                    groupIndexes.stream().map(scan.getSymbols()::get).toList(),
                    readsEntries,
                    () -> nextSymbolId++);
        }

        Symbol createSymbol(SqlType type) {
            return new Symbol(nextSymbolId++, type);
        }

        @Nullable
        TotalsPlan tryBuild() {
            if (!pipeline.listEvaluatedExpressions().stream().allMatch(partials::isUniform)
                    || !plan.keys().stream().allMatch(this::isUniform)
                    || !plan.calls().stream().allMatch(this::tryAddCall)) {
                return null;
            }
            SourceColumns sources = new SourceColumns(pipeline, true);
            pipeline.listEvaluatedExpressions().forEach(sources::addExpression);
            plan.keys().forEach(sources::addSymbol);
            partialValues.forEach(value -> sources.addExpression(value.expression()));
            calls.stream().flatMap(TotalsPlan::streamInputs).forEach(sources::addSymbol);
            return new TotalsPlan(this, groupingSize, sources);
        }

        private boolean isUniform(Symbol symbol) {
            return partials.isUniform(new Expression.Column(symbol));
        }

        private boolean tryAddCall(Plan.AggregateCall call) {
            String name = call.function().name();
            if (name.equals("count")
                    && call.distinct()
                    && pipeline.getJoin() == null
                    && repeatsNoRow(pipeline.getSteps())
                    && pipeline.isPrimaryKey(inlineSymbol(call.arguments().getFirst()))) {
                return tryAddCall(new Plan.AggregateCall(
                        call.symbol(), call.function(), call.arguments(), false, call.filter(), List.of()));
            }
            if (name.equals(GroupingSets.FUNCTION_NAME)
                    || ((call.distinct() || IDEMPOTENT_FUNCTIONS.contains(name))
                            && streamInputs(call).allMatch(this::isUniform))) {
                calls.add(call);
                return true;
            }
            if (PercentileCall.isSupported(call) && streamInputs(call).allMatch(this::isUniform)) {
                calls.add(PercentileCall.addWeight(call, partials.getRowCount()));
                return true;
            }
            if (PartialMeasures.isExactDispersion(call)) {
                return tryAddDispersion(call);
            }
            String measureName = switch (name) {
                case "avg" -> "sum";
                case "bool_and", "every" -> "min";
                case "bool_or" -> "max";
                case "count", "sum", "min", "max" -> name;
                default -> null;
            };
            Expression value = call.arguments().isEmpty() ? Expressions.TRUE : inlineArgument(call);
            if (measureName == null
                    || (call.distinct() && !IDEMPOTENT_FUNCTIONS.contains(name))
                    || !ProjectionColumns.supportsMeasure(measureName, value.type())) {
                return false;
            }
            Expression result = combineMeasure(MeasureKind.valueOf(measureName.toUpperCase(Locale.ROOT)), value, call);
            if (result != null && name.equals("avg")) {
                // A sum without values is NULL, so its count of 0 is no divisor.
                Expression count = combineMeasure(MeasureKind.COUNT, value, call);
                result = count == null ? null : PartialMeasures.applyOperator("/", result.type(), result, count);
            }
            if (result != null) {
                results.add(new Plan.Assignment(
                        call.symbol(), convertResult(result, call.symbol().type())));
            }
            return result != null;
        }

        private boolean tryAddDispersion(Plan.AggregateCall call) {
            Expression value = inlineArgument(call);
            Expression count = pipeline.getJoin() == null ? combineMeasure(MeasureKind.COUNT, value, call) : null;
            Expression sum = combineMeasure(MeasureKind.SUM, value, call);
            Expression sumOfSquares = combineMeasure(
                    MeasureKind.SUM, PartialMeasures.applyOperator("*", SqlType.NUMERIC, value, value), call);
            if (count == null || sum == null || sumOfSquares == null) {
                return false;
            }
            // The form for integers takes these three parts, of any scale.
            ScalarFunction finisher = FunctionCatalog.getAggregateForm(
                            FunctionCatalog.resolveAggregate(call.function().name(), List.of(SqlType.INTEGER)))
                    .finisher();
            List<Expression> parts = List.of(count, sum, sumOfSquares);
            results.add(new Plan.Assignment(
                    call.symbol(),
                    new Expression.Call(
                            new ScalarFunction(
                                    finisher.name(),
                                    parts.stream().map(Expression::type).toList(),
                                    call.symbol().type(),
                                    Volatility.IMMUTABLE,
                                    true,
                                    null,
                                    finisher.implementation()),
                            parts)));
            return true;
        }

        /** A left row without a match counts once, with NULLs for the table. {@code filter} is one that {@code partial} includes. */
        private @Nullable Expression addUnmatchedRows(
                MeasureKind kind, Expression partial, Plan.AggregateCall call, @Nullable Symbol filter) {
            TotalsJoin join = pipeline.getJoin();
            if (join == null || !join.join().keepsUnmatched()) {
                return partial;
            }
            Expression value = call.arguments().isEmpty()
                    ? Expressions.TRUE
                    : join.findUnmatchedValue(call.arguments().getFirst());
            Expression condition = filter == null ? Expressions.TRUE : join.findUnmatchedValue(filter);
            return value == null || condition == null
                    ? null
                    : Expressions.createCase(
                            new Expression.IsNull(new Expression.Column(partials.getRowCount())),
                            PartialMeasures.repeatValue(
                                    kind,
                                    Expressions.guardValue(value, condition),
                                    new Expression.Constant(SqlType.BIGINT, 1L)),
                            partial);
        }

        /** Omits the guard by which the binder keeps a fallible argument from the rows that the call's filter rejects. */
        private Expression inlineArgument(Plan.AggregateCall call) {
            Expression argument = inlineSymbol(call.arguments().getFirst());
            return call.filter() == null ? argument : removeGuards(argument, inlineSymbol(call.filter()));
        }

        private static Expression removeGuards(Expression value, Expression filter) {
            Expression.When when = PartialMeasures.findSoleBranch(value);
            return when != null && when.condition().equals(filter)
                    ? when.result()
                    : Expressions.mapOperands(value, operand -> removeGuards(operand, filter));
        }

        /** A sum may exceed the precision of its numeric type, which a cast would enforce. */
        private static Expression convertResult(Expression result, SqlType type) {
            return type.kind() == TypeKind.NUMERIC
                            && type.getVectorKind() == VectorKind.OBJECT
                            && !result.type().equals(type)
                    ? new Expression.Coalesce(type, List.of(result))
                    : PartialMeasures.castValue(result, type);
        }

        private Expression inlineSymbol(Symbol symbol) {
            return pipeline.inlineColumns(new Expression.Column(symbol));
        }

        /** Returns {@code kind} of {@code value} for the rows of a group that the filter of {@code call} accepts, or null. */
        private @Nullable Expression combineMeasure(MeasureKind kind, Expression value, Plan.AggregateCall call) {
            Symbol filter = call.filter();
            Expression partial = filter == null || isUniform(filter) ? partials.deriveMeasure(kind, value) : null;
            if (partial == null && filter != null) {
                partial = partials.deriveMeasure(kind, Expressions.guardValue(value, inlineSymbol(filter)));
                filter = null;
            }
            partial = partial == null
                    ? null
                    : addUnmatchedRows(kind, partial, call, filter == null ? call.filter() : null);
            if (partial == null) {
                return null;
            }
            Symbol argument = createSymbol(partial.type());
            partialValues.add(new Plan.Assignment(argument, partial));
            String name = kind == MeasureKind.COUNT ? "sum" : kind.name().toLowerCase(Locale.ROOT);
            Symbol combined = createSymbol(partial.type());
            calls.add(new Plan.AggregateCall(
                    combined,
                    new AggregateFunction(name, List.of(partial.type()), partial.type()),
                    List.of(argument),
                    false,
                    filter,
                    List.of()));
            return kind == MeasureKind.COUNT
                    ? new Expression.Coalesce(
                            SqlType.BIGINT,
                            List.of(new Expression.Column(combined), new Expression.Constant(SqlType.BIGINT, 0L)))
                    : new Expression.Column(combined);
        }
    }

    static boolean repeatsNoRow(List<Step> steps) {
        return steps.stream().noneMatch(step -> step instanceof JoinStep || step instanceof LateralStep);
    }

    static Stream<Symbol> streamInputs(Plan.AggregateCall call) {
        return Stream.of(
                        call.arguments().stream(),
                        Stream.ofNullable(call.filter()),
                        call.orderBy().stream().map(SortKey::symbol))
                .flatMap(symbols -> symbols);
    }
}
