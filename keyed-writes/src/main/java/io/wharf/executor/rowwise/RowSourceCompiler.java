package io.wharf.executor.rowwise;

import com.google.common.collect.Streams;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.rowwise.RowExpressionCompiler.RowExpression;
import io.wharf.optimizer.rewrite.LiveSymbols;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SettingAccess;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Divides a plan into the nodes that run one row at a time, and ordinary queries. */
final class RowSourceCompiler {
    private final Function<Plan, PreparedQuery> prepareQuery;
    private final Set<Symbol> liveSymbols;
    private final RowExpressionCompiler expressions;
    private final Set<String> correlatedRelationNames = new HashSet<>();
    private int relationCount;

    RowSourceCompiler(Plan root, Function<Plan, PreparedQuery> prepareQuery) {
        this.prepareQuery = prepareQuery;
        this.liveSymbols = LiveSymbols.findLiveSymbols(root);
        this.expressions = new RowExpressionCompiler(this, SymbolAllocator.startAfter(root), prepareQuery);
    }

    RowSource compileQuery(Plan query) {
        return compileNode(query, false);
    }

    /** Returns a relation that has the rows of {@code query} once {@code steps}, to which this adds, have run. */
    Plan.InputRelation storeRows(Plan query, List<Consumer<RowState>> steps) {
        String name = "stored rows " + relationCount++;
        if (isCorrelated(query)) {
            correlatedRelationNames.add(name);
        }
        RowSource rows = compileQuery(query);
        List<Symbol> outputs = query.outputs();
        steps.add(state -> state.relations().put(name, rows.collectRows(outputs, state)));
        return new Plan.InputRelation(name, outputs);
    }

    boolean isCorrelated(Plan query) {
        return !Plans.getFreeSymbols(query).isEmpty()
                || Plans.containsNode(
                        query,
                        node -> node instanceof Plan.InputRelation input
                                && correlatedRelationNames.contains(input.name()));
    }

    /** {@code isInterleaved} is whether the consumer may change a setting between two rows of {@code plan}. */
    private RowSource compileNode(Plan plan, boolean isInterleaved) {
        if (!runsByRow(plan, isInterleaved)) {
            return compileBatchQuery(plan, new ArrayList<>());
        }
        boolean interleavesInput = isInterleaved || SettingAccess.CHANGE.occursInNode(plan);
        return switch (plan) {
            case Plan.Project project -> compileProject(project, interleavesInput);
            case Plan.Filter filter -> compileFilter(filter, interleavesInput);
            case Plan.SecurityBarrier barrier -> compileNode(barrier.input(), isInterleaved);
            case Plan.Limit limit -> compileLimit(limit, isInterleaved);
            case Plan.Join join -> compileJoin(join, interleavesInput);
            case Plan.Window window when onlyNumbersRows(window) -> compileRowNumber(window, isInterleaved);
            case Plan.With with -> compileWith(with, isInterleaved);
            case Plan.SetOperation _ ->
                concatenateSources(Plans.getInputs(plan).stream()
                        .map(input -> compileNode(Plans.renameOutputs(input, plan.outputs()), isInterleaved))
                        .toList());
            case Plan.Values values ->
                concatenateSources(values.rows().stream()
                        .map(row -> prependSteps(
                                Streams.zip(values.outputs().stream(), row.stream(), expressions::compileAssignment)
                                        .toList(),
                                (_, consumer) -> consumer.getAsBoolean()))
                        .toList());
            default -> {
                // The arguments of a function and the offsets of a frame read no input row.
                List<Consumer<RowState>> steps = new ArrayList<>();
                yield compileBatchQuery(
                        Plans.mapExpressions(plan, argument -> expressions.storeValue(argument, steps)), steps);
            }
        };
    }

    private static boolean runsByRow(Plan plan, boolean isInterleaved) {
        if (SettingAccess.CHANGE.occursInNode(plan) || (isInterleaved && SettingAccess.READ.occursInNode(plan))) {
            return true;
        }
        BooleanSupplier hasRowInput =
                () -> Plans.getInputs(plan).stream().anyMatch(input -> runsByRow(input, isInterleaved));
        return switch (plan) {
            case Plan.Project _, Plan.Filter _, Plan.SecurityBarrier _, Plan.Limit _ -> hasRowInput.getAsBoolean();
            case Plan.SetOperation set ->
                set.all()
                        && set.operator() == Plan.SetOperator.UNION
                        && (SettingAccess.CHANGE.occursIn(set) || hasRowInput.getAsBoolean());
            case Plan.Join join ->
                join.lateral() && (SettingAccess.CHANGE.occursIn(join.right()) || hasRowInput.getAsBoolean());
            case Plan.Window window -> onlyNumbersRows(window) && hasRowInput.getAsBoolean();
            case Plan.With with ->
                hasRowInput.getAsBoolean()
                        || with.tables().stream().anyMatch(table -> SettingAccess.CHANGE.occursIn(table.query()))
                        || storesCommonTableScan(with.input());
            default -> false;
        };
    }

    /** Returns whether {@code window} only numbers its input, as that of a write with RETURNING does. */
    private static boolean onlyNumbersRows(Plan.Window window) {
        return window.calls().size() == 1
                && window.calls()
                        .getFirst()
                        .equals(WindowCall.createRowNumber(window.outputs().getLast(), List.of()));
    }

    private RowSource compileRowNumber(Plan.Window window, boolean isInterleaved) {
        RowSource input = compileNode(window.input(), isInterleaved);
        Symbol symbol = window.outputs().getLast();
        return (state, consumer) -> {
            AtomicLong rowNumber = new AtomicLong();
            return input.forEachRow(state, () -> {
                state.values().put(symbol, rowNumber.incrementAndGet());
                return consumer.getAsBoolean();
            });
        };
    }

    /** Returns whether an input that {@link #storeInputs} would detach from {@code plan} needs a common table. */
    private static boolean storesCommonTableScan(Plan plan) {
        return Plans.getInputs(plan).stream()
                .anyMatch(input -> runsByRow(input, false)
                        ? Plans.containsNode(input, Plan.CommonTableScan.class::isInstance)
                        : storesCommonTableScan(input));
    }

    /** Runs {@code plan} as an ordinary query, after {@code steps} and after its inputs that change settings. */
    private RowSource compileBatchQuery(Plan plan, List<Consumer<RowState>> steps) {
        return prependSteps(
                steps,
                new BatchQuerySource(
                        Plans.selectOutputs(storeInputs(plan, steps), listLiveOutputs(plan)), prepareQuery));
    }

    private Plan storeInputs(Plan plan, List<Consumer<RowState>> steps) {
        return Plans.mapInputs(
                plan,
                input -> runsByRow(input, false)
                        ? restoreConstants(input, storeRows(input, steps))
                        : storeInputs(input, steps));
    }

    /** Returns {@code storedRows} with the constant columns of {@code source} as constants, which a separator or a fraction must be. */
    private static Plan restoreConstants(Plan source, Plan storedRows) {
        if (!(source instanceof Plan.Project project)) {
            return storedRows;
        }
        return new Plan.Project(
                storedRows,
                project.assignments().stream()
                        .map(assignment -> Expressions.isRepeatable(assignment.expression())
                                        && Expressions.getReferencedSymbols(assignment.expression())
                                                .isEmpty()
                                        && !SettingAccess.usesSettings(assignment.expression())
                                ? assignment
                                : new Plan.Assignment(assignment.symbol(), new Expression.Column(assignment.symbol())))
                        .toList());
    }

    private List<Symbol> listLiveOutputs(Plan plan) {
        return plan.outputs().stream().filter(liveSymbols::contains).toList();
    }

    private RowSource compileProject(Plan.Project project, boolean isInterleaved) {
        RowSource input = compileNode(project.input(), isInterleaved);
        List<Consumer<RowState>> assignments = project.assignments().stream()
                .filter(assignment -> liveSymbols.contains(assignment.symbol()))
                .map(assignment -> expressions.compileAssignment(assignment.symbol(), assignment.expression()))
                .toList();
        return (state, consumer) -> input.forEachRow(state, () -> {
            assignments.forEach(assignment -> assignment.accept(state));
            return consumer.getAsBoolean();
        });
    }

    /** The conjuncts that need no setting, and that none with a setting guards, stay in the ordinary query as its keys and filters. */
    private RowSource compileFilter(Plan.Filter filter, boolean isInterleaved) {
        if (filter.input() instanceof Plan.Join join && join.lateral()) {
            List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(filter.condition()));
            List<Expression> leftConjuncts = conjuncts.stream()
                    .filter(conjunct ->
                            Expressions.isLocalTo(conjunct, join.left()) && !SettingAccess.usesSettings(conjunct))
                    .toList();
            if (conjuncts.removeAll(leftConjuncts)) {
                Plan left = new Plan.Filter(join.left(), Expressions.combineConjuncts(leftConjuncts));
                return compileNode(
                        new Plan.Filter(
                                new Plan.Join(join.kind(), left, join.right(), join.condition(), true),
                                Expressions.combineConjuncts(conjuncts)),
                        isInterleaved);
            }
        }
        boolean hasRowInput = runsByRow(filter.input(), isInterleaved);
        List<Expression> pushed = new ArrayList<>();
        List<Expression> retained = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter.condition())) {
            boolean isRetained = hasRowInput
                    || SettingAccess.usesSettings(conjunct)
                    || (!retained.isEmpty() && !Fallibility.isLeakproof(conjunct));
            (isRetained ? retained : pushed).add(conjunct);
        }
        RowSource input = compileNode(
                pushed.isEmpty()
                        ? filter.input()
                        : new Plan.Filter(filter.input(), Expressions.combineConjuncts(pushed)),
                isInterleaved);
        RowExpression condition = expressions.compileExpression(new Expression.And(retained.stream()
                .<Expression>map(
                        conjunct -> new Expression.Coalesce(SqlType.BOOLEAN, List.of(conjunct, Expressions.FALSE)))
                .toList()));
        return (state, consumer) -> input.forEachRow(state, () -> !condition.isTrue(state) || consumer.getAsBoolean());
    }

    private RowSource compileLimit(Plan.Limit limit, boolean isInterleaved) {
        RowSource input = compileNode(limit.input(), isInterleaved);
        RowExpression offset = expressions.compileExpression(limit.offset());
        RowExpression count = expressions.compileExpression(limit.count());
        return (state, consumer) -> {
            long skippedCount = offset.evaluate(state) instanceof Long value ? value : 0;
            long maxCount = count.evaluate(state) instanceof Long value ? value : Long.MAX_VALUE;
            if (skippedCount < 0) {
                throw new WharfException(
                        SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative");
            } else if (maxCount < 0) {
                throw new WharfException(SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative");
            }
            AtomicLong rowNumber = new AtomicLong(-skippedCount);
            AtomicBoolean needsRows = new AtomicBoolean(true);
            if (maxCount > 0) {
                input.forEachRow(state, () -> {
                    needsRows.set(rowNumber.incrementAndGet() <= 0 || consumer.getAsBoolean());
                    return needsRows.get() && rowNumber.get() < maxCount;
                });
            }
            return needsRows.get();
        };
    }

    private RowSource compileJoin(Plan.Join join, boolean isInterleaved) {
        if (join.kind() == Plan.JoinKind.FULL) {
            throw WharfException.createUnsupported(
                    "a FULL JOIN whose condition uses a setting that its statement changes");
        } else if (join.kind() == Plan.JoinKind.INNER && !join.lateral()) {
            return compileNode(
                    new Plan.Filter(
                            new Plan.Join(join.kind(), join.left(), join.right(), Expressions.TRUE, false),
                            join.condition()),
                    isInterleaved);
        }
        boolean isRight = join.kind() == Plan.JoinKind.RIGHT;
        Plan inner = isRight ? join.left() : join.right();
        RowSource outerRows = compileNode(
                isRight ? join.right() : join.left(), isInterleaved || SettingAccess.CHANGE.occursIn(inner));
        RowSource innerRows = compileNode(new Plan.Filter(inner, join.condition()), isInterleaved);
        return (state, consumer) -> outerRows.forEachRow(state, () -> {
            AtomicBoolean needsPadding = new AtomicBoolean(join.kind() != Plan.JoinKind.INNER);
            boolean needsRows = innerRows.forEachRow(state, () -> {
                needsPadding.set(false);
                return consumer.getAsBoolean();
            });
            if (!needsPadding.get()) {
                return needsRows;
            }
            inner.outputs().forEach(state.values()::remove);
            return consumer.getAsBoolean();
        });
    }

    private RowSource compileWith(Plan.With with, boolean isInterleaved) {
        List<Consumer<RowState>> steps = new ArrayList<>();
        Map<Integer, String> namesById = new HashMap<>();
        UnaryOperator<Plan> replaceScan =
                node -> (node instanceof Plan.CommonTableScan scan && namesById.containsKey(scan.id()))
                        ? new Plan.InputRelation(namesById.get(scan.id()), scan.outputs())
                        : node;
        for (Plan.CommonTable table : with.tables()) {
            Plan query = Plans.rewrite(table.query(), replaceScan);
            if (table.recursive()) {
                if (SettingAccess.CHANGE.occursIn(query)) {
                    throw WharfException.createUnsupported(
                            "set_config, or a sequence or lock function whose order matters, in a recursive query");
                }
                query = new Plan.With(
                        List.of(new Plan.CommonTable(table.id(), query, true)),
                        new Plan.CommonTableScan(table.id(), query.outputs()));
            }
            namesById.put(table.id(), storeRows(query, steps).name());
        }
        return prependSteps(steps, compileNode(Plans.rewrite(with.input(), replaceScan), isInterleaved));
    }

    private static RowSource concatenateSources(List<RowSource> sources) {
        return (state, consumer) -> sources.stream().allMatch(source -> source.forEachRow(state, consumer));
    }

    private static RowSource prependSteps(List<Consumer<RowState>> steps, RowSource source) {
        return (state, consumer) -> {
            steps.forEach(step -> step.accept(state));
            return source.forEachRow(state, consumer);
        };
    }
}
