package io.wharf.executor.local.projection;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.scan.ConstantMatches;
import io.wharf.executor.local.scan.ProjectionScan;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a pipeline, rewritten to run on the entries or totals of one projection in place of the table's rows. They keep their
 * order, so a condition still guards the later ones, and a policy's condition still precedes the query's.
 */
final class EntryPipeline {
    private static final Set<String> ROUNDING_FUNCTIONS = Set.of("floor", "ceil", "ceiling", "round", "trunc");

    private final Plan.TableScan table;
    private final ProjectionScan scan;
    private final IntPredicate isReadable;
    private final boolean matchesParameters;
    private final ConstantMatches matches = new ConstantMatches();
    private final List<Step> steps = new ArrayList<>();

    /** What the steps compute, in terms of the table's columns as far as possible. */
    private final Map<Symbol, Expression> inlinedDefinitions = new HashMap<>();

    /** What {@link #steps} compute. */
    private final Map<Symbol, Expression> definitions = new HashMap<>();

    /** What {@link #steps} evaluate whether or not an output is read. */
    private final List<Expression> evaluatedExpressions = new ArrayList<>();

    private @Nullable TotalsJoin join;

    /**
     * Rewrites {@code pipeline}.
     *
     * @param isReadable accepts the indexes of the computed columns of the entries that replace their expressions
     * @param matchesParameters whether a parameter may stand for a constant of the projection; see {@link #holdsIn}
     */
    EntryPipeline(Pipeline pipeline, ProjectionScan scan, IntPredicate isReadable, boolean matchesParameters) {
        this.table = pipeline.access().getScan();
        this.scan = scan;
        this.isReadable = isReadable;
        this.matchesParameters = matchesParameters;
        pipeline.access().getProjections().listUnansweredConditions(scan).forEach(this::addFilter);
        for (Step step : pipeline.steps()) {
            switch (step) {
                case Step.Filter filter -> addFilter(filter.condition());
                case Step.Project project -> addProject(project);
                default -> {
                    addEvaluatedExpressions(step);
                    steps.add(step);
                }
            }
        }
    }

    /**
     * Makes the pipeline the right side of {@code rightJoin}. The later steps are not rewritten, since a stored value does not hold for
     * a row without a match.
     */
    void appendJoin(TotalsJoin rightJoin) {
        join = rightJoin;
        evaluatedExpressions.addAll(rightJoin.join().getRightKeys());
        evaluatedExpressions.add(rightJoin.join().getResidual());
        for (Step step : rightJoin.laterSteps()) {
            if (step instanceof Step.Project project) {
                project.assignments().forEach(assignment -> addDefinition(assignment, assignment.expression()));
            } else {
                addEvaluatedExpressions(step);
            }
        }
    }

    /** Returns the results of {@code compiler} that differ: one that takes parameters for constants, and one that does not. */
    static <T> List<T> compileVariants(
            Function<Boolean, @Nullable T> compiler, Function<T, EntryPipeline> getPipeline) {
        List<T> variants = new ArrayList<>(1);
        T matching = compiler.apply(true);
        if (matching != null) {
            variants.add(matching);
            T plain = getPipeline.apply(matching).matches.isEmpty() ? null : compiler.apply(false);
            if (plain != null) {
                variants.add(plain);
            }
        }
        return variants;
    }

    private void addFilter(Expression condition) {
        Expression inlined = inlineColumns(condition);
        if (scan.isPartial()
                && Expressions.splitConjuncts(scan.getEntries().predicate()).stream()
                        .anyMatch(conjunct -> tryMatch(inlined, conjunct))) {
            return;
        }
        Expression rewritten = rewriteExpression(condition);
        evaluatedExpressions.add(rewritten);
        steps.add(new Step.Filter(rewritten));
    }

    private void addProject(Step.Project project) {
        List<Plan.Assignment> assignments = new ArrayList<>();
        for (Plan.Assignment assignment : project.assignments()) {
            assignments.add(new Plan.Assignment(assignment.symbol(), rewriteExpression(assignment.expression())));
            addDefinition(assignment, assignments.getLast().expression());
        }
        steps.add(new Step.Project(assignments, false));
    }

    private void addDefinition(Plan.Assignment original, Expression rewritten) {
        if (!hasSubquery(original.expression())) {
            inlinedDefinitions.put(original.symbol(), inlineColumns(original.expression()));
        }
        definitions.put(original.symbol(), rewritten);
    }

    private void addEvaluatedExpressions(Step step) {
        for (Object part : step.getDefinition()) {
            if (part instanceof Expression expression) {
                evaluatedExpressions.add(expression);
            } else if (part instanceof Plan plan) {
                Plans.getFreeSymbols(plan).forEach(symbol -> evaluatedExpressions.add(new Expression.Column(symbol)));
            }
        }
    }

    /** Keeps the identity of an unchanged expression, by which an execution memoizes the set of an IN. */
    private Expression rewriteExpression(Expression expression) {
        Expression inlined = inlineColumns(expression);
        Expression replaced = replaceStoredValues(inlined);
        return replaced.equals(inlined) ? expression : replaced;
    }

    /** Returns {@code expression} in terms of the table's columns, unless it has a subquery or would be too large. */
    Expression inlineColumns(Expression expression) {
        return inlinedDefinitions.isEmpty() || hasSubquery(expression)
                ? expression
                : Objects.requireNonNullElse(Expressions.tryInlineColumns(expression, inlinedDefinitions), expression);
    }

    /** Inlining would copy a subquery, which is compiled by its identity. */
    private static boolean hasSubquery(Expression expression) {
        return Expressions.anyMatch(expression, node -> Expressions.getSubquery(node) != null);
    }

    /** Replaces each part of the inlined {@code expression} that a readable column of the entries has computed. */
    Expression replaceStoredValues(Expression expression) {
        if (!scan.getLayout().getEntryIndex().hasExpressions() || Expressions.getSubquery(expression) != null) {
            return expression;
        }
        List<Expression> values = scan.getEntries().keys();
        for (int index = 0; index < values.size(); index++) {
            if (!(values.get(index) instanceof Expression.Column)
                    && isReadable.test(index)
                    && tryMatch(expression, values.get(index))) {
                return new Expression.Column(scan.getSymbols().get(index));
            } else if (isRounding(expression)
                    && values.get(index) instanceof Expression.Cast(SqlType type, Expression rounded, var _)
                    && Vectors.isInteger(type)
                    && isReadable.test(index)
                    && tryMatch(expression, rounded)) {
                // Only an integer can be a group. It restores the value exactly.
                return new Expression.Cast(
                        expression.type(),
                        new Expression.Column(scan.getSymbols().get(index)),
                        CastContext.EXPLICIT);
            }
        }
        return Expressions.mapOperands(expression, this::replaceStoredValues);
    }

    /** Returns whether {@code value} rounds a numeric to an integer, or a float down, as for the bins of a histogram. */
    static boolean isRounding(Expression value) {
        return value instanceof Expression.Call(var function, List<Expression> arguments)
                && arguments.size() == 1
                && (value.type().kind() == TypeKind.NUMERIC
                        ? ROUNDING_FUNCTIONS.contains(function.name())
                        : value.type().kind() == TypeKind.DOUBLE
                                && function.name().equals("floor"));
    }

    boolean isPrimaryKey(Expression value) {
        return value instanceof Expression.Column(Symbol symbol)
                && table.table().primaryKey().equals(List.of(table.columns().indexOf(symbol)));
    }

    /** Returns whether {@code expression} of the query equals {@code stored} in each execution that {@link #holdsIn} accepts. */
    boolean tryMatch(Expression expression, Expression stored) {
        return matchesParameters ? matches.tryMatch(expression, stored) : expression.equals(stored);
    }

    /** Returns whether the parameters that stand for constants of the projection have their values. */
    boolean holdsIn(Execution execution) {
        return matches.isEmpty() || matches.holdIn(execution);
    }

    ProjectionScan getScan() {
        return scan;
    }

    @Nullable
    TotalsJoin getJoin() {
        return join;
    }

    /** Returns the steps before {@link #getJoin}. */
    List<Step> getSteps() {
        return steps;
    }

    List<Expression> listEvaluatedExpressions() {
        return evaluatedExpressions;
    }

    /** Returns null unless a step computes {@code symbol}. */
    @Nullable
    Expression findDefinition(Symbol symbol) {
        return definitions.get(symbol);
    }

    /** Returns whether {@code symbol} is a column of the table or of the entries, rather than of a step or an outer query. */
    boolean isSource(Symbol symbol) {
        return table.columns().contains(symbol) || scan.getSymbols().contains(symbol);
    }

    /** Returns whether the table's constraints rule out that {@code expression} is NULL. */
    boolean isNotNull(Expression expression) {
        return switch (expression) {
            case Expression.Constant constant -> constant.value() != null;
            case Expression.Column(Symbol symbol) ->
                table.columns().contains(symbol)
                        && table.table()
                                .columns()
                                .get(table.columns().indexOf(symbol))
                                .notNull();
            default -> false;
        };
    }

    /** Returns whether column {@code columnIndex} of the entries is NULL where an expression has failed. */
    boolean mayFail(int columnIndex) {
        return columnIndex > scan.getShape().getTimeColumnIndex()
                && !(scan.getEntries().keys().get(columnIndex) instanceof Expression.Column);
    }
}
