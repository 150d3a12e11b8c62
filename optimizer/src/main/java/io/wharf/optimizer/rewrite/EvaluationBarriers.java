package io.wharf.optimizer.rewrite;

import io.wharf.data.SqlType;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps DuckDB from evaluating a fallible condition on rows that a view, a subquery, a deletion mask or an earlier
 * conjunct removes. Such an error would fail a valid query, and its message could reveal a hidden row.
 *
 * <p>DuckDB moves no condition below a projection if it knows that the condition can fail. But it moves one that
 * only reads a fallible computed column, and reorders conditions that no projection separates. So a barrier is a
 * projection that adds a column {@code zero},
 * and the condition reads its exposed symbols through {@code CASE WHEN zero + zero = 0 THEN symbol END}. All other
 * conditions still pass the projection.
 */
public final class EvaluationBarriers {
    private static final int FIRST_SYMBOL_ID = 3 << 27;

    /** Bounds the growth of a condition into which nested definitions are substituted. */
    private static final int MAX_INLINED_NODE_COUNT = 10_000;

    private static final Expression ZERO = new Expression.Constant(SqlType.INTEGER, 0L);
    private static final ScalarFunction ADDITION =
            FunctionCatalog.resolveOperator("+", List.of(SqlType.INTEGER, SqlType.INTEGER));

    private final Fallibility fallibility;
    private final ConditionOrder order;
    private final boolean guardsRangeKeys;
    private final Set<Symbol> usedSymbols = new HashSet<>();
    private int nextSymbolId = FIRST_SYMBOL_ID;

    private EvaluationBarriers(Plan root, boolean guardsRangeKeys) {
        this.guardsRangeKeys = guardsRangeKeys;
        fallibility = new Fallibility(root);
        order = new ConditionOrder(fallibility);
        Plans.forEachNode(root, node -> usedSymbols.addAll(Plans.getReferencedSymbols(node)));
    }

    /**
     * Returns a plan that equals {@code plan} if no condition in it can fail.
     *
     * @param guardsRangeKeys whether the earlier conjuncts of a join also guard an inequality of integers, which makes it slower
     */
    public static Plan insertBarriers(Plan plan, boolean guardsRangeKeys) {
        return new EvaluationBarriers(plan, guardsRangeKeys).rewriteQuery(plan);
    }

    /** As {@link #rewriteNode}, but the result has exactly the outputs of {@code query}. */
    private Plan rewriteQuery(Plan query) {
        List<Symbol> outputs = query.outputs();
        usedSymbols.addAll(outputs);
        Plan rewritten = rewriteNode(query);
        return rewritten.outputs().equals(outputs)
                ? rewritten
                : new Plan.Project(rewritten, Plans.passSymbols(outputs));
    }

    /** The result may have additional outputs, and may lack unused ones. */
    private Plan rewriteNode(Plan plan) {
        boolean readsByPosition = plan instanceof Plan.SetOperation || plan instanceof Plan.With;
        Plan node = Plans.mapExpressions(
                Plans.mapInputs(plan, readsByPosition ? this::rewriteQuery : this::rewriteNode),
                this::rewriteSubqueries);
        return switch (node) {
            case Plan.Filter filter
            when exposesOutputs(filter.condition(), filter) ->
                applyConjuncts(filter.input(), order.splitCondition(filter.condition()));
            case Plan.Filter filter -> pushGuard(filter.input(), filter.condition());
            case Plan.Join join
            when exposesOutputs(join.condition(), join) ->
                rewriteJoin(join, order.splitCondition(join.condition()), List.of());
            default -> node;
        };
    }

    /**
     * Filters {@code input} by the infallible {@code condition}, below the projections of its fallible outputs. DuckDB would leave
     * it above them if it has a function that DuckDB takes as fallible, such as {@code %} or any Java call.
     */
    private Plan pushGuard(Plan input, Expression condition) {
        if (input.outputs().stream().anyMatch(fallibility::hasFallibleDefinition) && isLocalTo(condition, input)) {
            if (input instanceof Plan.Filter(Plan.Project project, Expression innerCondition)) {
                return new Plan.Filter(pushGuard(project, condition), innerCondition);
            } else if (input instanceof Plan.Project project) {
                Expression inlined = Expressions.replaceColumns(condition, indexDefinitions(project));
                if (isLocalTo(inlined, project.input())
                        && Plans.getExpressions(project).stream().allMatch(Expressions::isRepeatable)
                        && countNodes(inlined) - countNodes(condition) <= MAX_INLINED_NODE_COUNT) {
                    return new Plan.Project(pushGuard(project.input(), inlined), project.assignments());
                }
            }
        }
        return new Plan.Filter(input, condition);
    }

    static Map<Symbol, Expression> indexDefinitions(Plan.Project project) {
        Map<Symbol, Expression> definitions = new HashMap<>();
        project.assignments().forEach(assignment -> definitions.put(assignment.symbol(), assignment.expression()));
        return definitions;
    }

    private Expression rewriteSubqueries(Expression expression) {
        return Expressions.mapSubquery(
                Expressions.mapOperands(expression, this::rewriteSubqueries),
                query -> expression instanceof Expression.SubqueryComparison
                        ? protectOutputs(rewriteQuery(query))
                        : rewriteQuery(query));
    }

    /** DuckDB may copy a condition on the operand of IN to the output of its subquery. */
    private Plan protectOutputs(Plan query) {
        if (query.outputs().stream().noneMatch(fallibility::hasFallibleDefinition)) {
            return query;
        }
        Map<Symbol, Expression> references = new HashMap<>();
        Plan barrier = createBarrier(query, references);
        return new Plan.Project(
                barrier,
                query.outputs().stream()
                        .map(symbol -> new Plan.Assignment(
                                new Symbol(nextSymbolId++, symbol.type()),
                                protectExpression(new Expression.Column(symbol), references)))
                        .toList());
    }

    /** Returns the rows of {@code input} that satisfy {@code conjuncts}, which belong to the same query level. */
    private Plan applyConjuncts(Plan input, List<Expression> conjuncts) {
        if (conjuncts.stream().noneMatch(conjunct -> exposesOutputs(conjunct, input))) {
            return addFilter(input, conjuncts);
        }
        return input instanceof Plan.Join join
                ? rewriteJoin(join, List.of(), conjuncts)
                : applyInOrder(input, conjuncts);
    }

    /** Applies the conjuncts that cannot fail, and then each other one above its own barrier. */
    private Plan applyInOrder(Plan input, List<Expression> conjuncts) {
        if (input instanceof Plan.Project project && needsInlining(project, conjuncts)) {
            Map<Symbol, Expression> definitions = indexDefinitions(project);
            List<Expression> inlined = conjuncts.stream()
                    .map(conjunct -> Expressions.replaceColumns(conjunct, definitions))
                    .toList();
            if (countNodes(new Expression.And(inlined)) <= MAX_INLINED_NODE_COUNT) {
                return new Plan.Project(
                        applyInOrder(project.input(), order.splitCondition(new Expression.And(inlined))),
                        project.assignments());
            }
        }
        List<Expression> joinConjuncts = listConjunctsUpToCorrelationKey(input, conjuncts);
        if (joinConjuncts.size() < conjuncts.size()) {
            return applyInOrder(
                    applyInOrder(input, joinConjuncts),
                    conjuncts.stream()
                            .filter(conjunct -> !joinConjuncts.contains(conjunct))
                            .toList());
        }
        Plan result = addFilter(
                input,
                conjuncts.stream()
                        .filter(conjunct -> !exposesOutputs(conjunct, input))
                        .toList());
        List<Expression> pending = conjuncts.stream()
                .filter(conjunct -> exposesOutputs(conjunct, input))
                .toList();
        while (!pending.isEmpty()) {
            // Consecutive conjuncts share a barrier, except those that DuckDB turns into joins.
            int count = (int) Math.max(
                    1,
                    pending.stream()
                            .takeWhile(conjunct -> isLocalTo(conjunct, input))
                            .count());
            Expression condition = count == 1
                    ? pending.getFirst()
                    : ConditionOrder.createOrderedConjunction(pending.subList(0, count));
            Map<Symbol, Expression> references = new HashMap<>();
            result = new Plan.Filter(createBarrier(result, references), protectExpression(condition, references));
            pending = pending.subList(count, pending.size());
        }
        return result;
    }

    /**
     * If only a fallible equality joins {@code input} with the outer rows, returns it and the uncorrelated conjuncts that
     * precede it; otherwise all {@code conjuncts}. Any other correlated conjunct below its barrier would be a cross product.
     */
    private List<Expression> listConjunctsUpToCorrelationKey(Plan input, List<Expression> conjuncts) {
        List<Expression> keys = conjuncts.stream()
                .filter(conjunct -> conjunct instanceof Expression.Comparison(var operator, var left, var right)
                        && operator == ComparisonOperator.EQUAL
                        && (isCorrelationKey(left, right, input) || isCorrelationKey(right, left, input)))
                .toList();
        if (keys.isEmpty()
                || !keys.stream().allMatch(key -> exposesOutputs(key, input))
                || !Plans.getFreeSymbols(input).isEmpty()) {
            return conjuncts;
        }
        return conjuncts.subList(0, conjuncts.indexOf(keys.getFirst()) + 1).stream()
                .filter(conjunct -> conjunct.equals(keys.getFirst())
                        || input.outputs().containsAll(Expressions.getReferencedSymbols(conjunct)))
                .toList();
    }

    private static boolean isCorrelationKey(Expression inner, Expression outer, Plan input) {
        Set<Symbol> outerSymbols = Expressions.getReferencedSymbols(outer);
        return !outerSymbols.isEmpty()
                && Collections.disjoint(outerSymbols, input.outputs())
                && !Expressions.getReferencedSymbols(inner).isEmpty()
                && isLocalTo(inner, input);
    }

    /** Below a barrier, {@code project} would compute a fallible output for rows that one of {@code conjuncts} removes. */
    private boolean needsInlining(Plan.Project project, List<Expression> conjuncts) {
        List<Symbol> fallibleOutputs = project.outputs().stream()
                .filter(fallibility::hasFallibleDefinition)
                .toList();
        return conjuncts.stream()
                        .anyMatch(conjunct -> !(conjunct instanceof Expression.Comparison
                                && Expressions.getReferencedSymbols(conjunct).containsAll(fallibleOutputs)))
                && !fallibleOutputs.isEmpty()
                && conjuncts.stream().allMatch(Expressions::isRepeatable)
                && Plans.getExpressions(project).stream().allMatch(Expressions::isRepeatable);
    }

    /**
     * Puts barriers on the joined relations and not on the join, so that DuckDB can still reorder the joins.
     *
     * @param onConjuncts replace the condition of {@code join}; empty if that is already protected
     * @param whereConjuncts apply to the result of {@code join}
     */
    private Plan rewriteJoin(Plan.Join join, List<Expression> onConjuncts, List<Expression> whereConjuncts) {
        boolean isOn = whereConjuncts.isEmpty();
        boolean isInner = join.kind() == Plan.JoinKind.INNER;
        boolean filtersLeft = isInner || join.kind() == (isOn ? Plan.JoinKind.RIGHT : Plan.JoinKind.LEFT);
        boolean filtersRight = isInner || join.kind() == (isOn ? Plan.JoinKind.LEFT : Plan.JoinKind.RIGHT);
        List<Expression> leftConjuncts = new ArrayList<>();
        List<Expression> rightConjuncts = new ArrayList<>();
        List<Expression> remaining = new ArrayList<>();
        List<Expression> guards =
                new ArrayList<>(isInner && !isOn ? Expressions.splitConjuncts(join.condition()) : List.of());
        Set<Symbol> exposedSymbols = new HashSet<>();
        boolean defersConjuncts = false;
        for (Expression conjunct : isOn ? onConjuncts : whereConjuncts) {
            defersConjuncts |= Expressions.mayRejectInput(conjunct) && readsMatchedTarget(conjunct, guards, join);
            if (defersConjuncts && readsMatchedTarget(conjunct, guards, join)) {
                exposedSymbols.addAll(fallibility.findExposedSymbols(conjunct));
                guards.add(conjunct);
                remaining.add(ConditionOrder.createOrderedConjunction(
                        guards.stream().filter(guard -> isLocalTo(guard, join)).toList()));
            } else if (filtersLeft && isLocalTo(conjunct, join.left())) {
                leftConjuncts.add(conjunct);
            } else if (filtersRight && !join.lateral() && isLocalTo(conjunct, join.right())) {
                rightConjuncts.add(conjunct);
            } else {
                exposedSymbols.addAll(fallibility.findExposedSymbols(conjunct));
                remaining.add(guardJoinConjunct(conjunct, guards, join));
                guards.add(conjunct);
            }
        }
        Map<Symbol, Expression> references = new HashMap<>();
        Plan.Join inputs = (Plan.Join) protectRelations(
                new Plan.Join(
                        join.kind(),
                        applyConjuncts(join.left(), leftConjuncts),
                        applyConjuncts(join.right(), rightConjuncts),
                        join.condition(),
                        join.lateral()),
                exposedSymbols,
                references);
        remaining.replaceAll(conjunct -> protectExpression(conjunct, references));
        return isOn
                ? new Plan.Join(
                        join.kind(),
                        inputs.left(),
                        inputs.right(),
                        Expressions.combineConjuncts(remaining),
                        join.lateral())
                : addFilter(inputs, remaining);
    }

    /**
     * Returns whether the fallible {@code conjunct} reads a write's target that {@code guards} join by its primary key. Key
     * joins and point writes evaluate it only on matched rows, as PostgreSQL does with an index scan.
     */
    private boolean readsMatchedTarget(Expression conjunct, List<Expression> guards, Plan.Join join) {
        boolean targetIsLeft = JoinCondition.isKeyedTarget(join.left());
        Plan source = targetIsLeft ? join.right() : join.left();
        return (targetIsLeft ? join.left() : join.right()) instanceof Plan.TableScan target
                && JoinCondition.isKeyedTarget(target)
                && exposesOutputs(conjunct, target)
                // A conjunct that also reads one of several source tables may be the join key of that table.
                && isLocalTo(conjunct, source instanceof Plan.Join ? target : join)
                && JoinCondition.splitConjuncts(guards, source, target) != null;
    }

    /**
     * Makes {@code conjunct} depend on the earlier conjuncts {@code guards}, unless it is needed as a join key. An
     * inequality is one only if no equality precedes it and it cannot reject ordinary values, because DuckDB computes keys
     * for all input rows.
     */
    private Expression guardJoinConjunct(Expression conjunct, List<Expression> guards, Plan.Join join) {
        boolean isJoinKey = conjunct instanceof Expression.Comparison(var operator, var left, var right)
                && !Expressions.getReferencedSymbols(left).isEmpty()
                && !Expressions.getReferencedSymbols(right).isEmpty()
                && (operator == ComparisonOperator.EQUAL
                        || operator == ComparisonOperator.NOT_DISTINCT
                        || (!Expressions.mayRejectInput(conjunct) && !hasEqualityKey(guards, join)));
        List<Expression> operands = new ArrayList<>(
                guards.stream().filter(guard -> isLocalTo(guard, join)).toList());
        if (operands.isEmpty() || !isLocalTo(conjunct, join) || !exposesOutputs(conjunct, join)) {
            return conjunct;
        }
        operands.add(conjunct);
        Expression guarded = ConditionOrder.createOrderedConjunction(operands);
        return isJoinKey ? guardRangeKey((Expression.Comparison) conjunct, guarded) : guarded;
    }

    /** Returns {@code key}, or if it needs its guards, {@code guarded} and a key that cannot overflow, if there is one. */
    private Expression guardRangeKey(Expression.Comparison key, Expression guarded) {
        if (!guardsRangeKeys
                || key.operator() == ComparisonOperator.EQUAL
                || key.operator() == ComparisonOperator.NOT_DISTINCT
                || !WideKeys.isInteger(key.left())
                || !Fallibility.canFail(key)) {
            return key;
        }
        Expression wideKey = WideKeys.widenComparison(key);
        return wideKey.equals(key) ? guarded : new Expression.And(List.of(wideKey, guarded));
    }

    /** Returns whether {@code join} has two relations, which one of {@code conjuncts} joins by an equality. */
    private static boolean hasEqualityKey(List<Expression> conjuncts, Plan.Join join) {
        return Plans.getInputs(join).stream().noneMatch(Plan.Join.class::isInstance)
                && conjuncts.stream()
                        .anyMatch(
                                conjunct -> conjunct instanceof Expression.Comparison(var operator, var left, var right)
                                        && operator == ComparisonOperator.EQUAL
                                        && isLocalTo(conjunct, join)
                                        && (isCorrelationKey(left, right, join.left())
                                                || isCorrelationKey(right, left, join.left())));
    }

    /** Puts a barrier on each relation in the join tree {@code plan} that has one of {@code exposedSymbols}. */
    private Plan protectRelations(Plan plan, Set<Symbol> exposedSymbols, Map<Symbol, Expression> references) {
        if (plan instanceof Plan.TableFunction || Collections.disjoint(exposedSymbols, plan.outputs())) {
            return plan;
        }
        return plan instanceof Plan.Join || plan instanceof Plan.Filter(Plan.Join _, var _)
                ? Plans.mapInputs(plan, input -> protectRelations(input, exposedSymbols, references))
                : createBarrier(plan, references);
    }

    /** Adds to {@code references}, for each output of {@code input}, an equal expression that depends on the barrier. */
    private Plan createBarrier(Plan input, Map<Symbol, Expression> references) {
        Symbol zero = new Symbol(nextSymbolId++, SqlType.BOOLEAN);
        usedSymbols.add(zero);
        Expression alwaysTrue = new Expression.Comparison(
                ComparisonOperator.EQUAL,
                new Expression.Call(ADDITION, Collections.nCopies(2, new Expression.Column(zero))),
                ZERO);
        List<Symbol> symbols = input.outputs().stream()
                .filter(usedSymbols::contains)
                .distinct()
                .toList();
        for (Symbol symbol : symbols) {
            references.put(
                    symbol,
                    new Expression.Case(
                            symbol.type(),
                            List.of(new Expression.When(alwaysTrue, new Expression.Column(symbol))),
                            new Expression.Constant(symbol.type(), null)));
        }
        List<Plan.Assignment> assignments = new ArrayList<>(Plans.passSymbols(symbols));
        assignments.add(new Plan.Assignment(zero, ZERO));
        return new Plan.Project(input, assignments);
    }

    private Expression protectExpression(Expression expression, Map<Symbol, Expression> references) {
        Map<Symbol, Expression> replacements = new HashMap<>(references);
        replacements.keySet().retainAll(fallibility.findExposedSymbols(expression));
        return Expressions.replaceColumns(expression, replacements);
    }

    private boolean exposesOutputs(Expression expression, Plan plan) {
        Set<Symbol> exposedSymbols = fallibility.findExposedSymbols(expression);
        return !exposedSymbols.isEmpty() && !Collections.disjoint(exposedSymbols, plan.outputs());
    }

    static boolean isLocalTo(Expression conjunct, Plan plan) {
        return Expressions.isRepeatable(conjunct)
                && plan.outputs().containsAll(Expressions.getReferencedSymbols(conjunct));
    }

    static long countNodes(Expression expression) {
        return 1
                + Expressions.getOperands(expression).stream()
                        .mapToLong(EvaluationBarriers::countNodes)
                        .sum();
    }

    private static Plan addFilter(Plan input, List<Expression> conjuncts) {
        return conjuncts.isEmpty() ? input : new Plan.Filter(input, Expressions.combineConjuncts(conjuncts));
    }
}
