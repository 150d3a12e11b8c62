package io.wharf.executor.printer;

import io.wharf.data.SqlType;
import io.wharf.optimizer.rewrite.ExposedSymbols;
import io.wharf.optimizer.rewrite.JoinCondition;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps DuckDB from moving a condition that can fail below the node where {@link ExpressionPlacement} has left it, or before a deletion
 * mask or an earlier conjunct. Its error would fail a valid query, and the message could reveal a hidden row.
 *
 * <p>DuckDB moves no condition below a projection if it knows that the condition can fail. But it moves one that only reads a
 * fallible computed column, and reorders conditions that no projection separates. So a barrier is a projection that adds a column
 * {@code zero}, and the condition reads its exposed symbols through {@code CASE WHEN zero + zero = 0 THEN symbol END}. All other
 * conditions still pass the projection.
 */
final class BarrierLowering {
    private static final Expression ZERO = new Expression.Constant(SqlType.INTEGER, 0L);
    private static final ScalarFunction ADDITION =
            FunctionCatalog.resolveOperator("+", List.of(SqlType.INTEGER, SqlType.INTEGER));

    private final ExposedSymbols exposure;
    private final GuardedConditions conditions;
    private final SymbolAllocator allocator;
    private final Set<Symbol> usedSymbols = new HashSet<>();

    private BarrierLowering(Plan root) {
        exposure = ExposedSymbols.createWithInliningBound(root);
        conditions = new GuardedConditions(exposure);
        allocator = SymbolAllocator.startAfter(root);
        Plans.forEachNode(root, node -> usedSymbols.addAll(Plans.getReferencedSymbols(node)));
    }

    /** Returns a plan that equals {@code plan} if no condition in it can fail. */
    static Plan insertBarriers(Plan plan) {
        return new BarrierLowering(plan).rewriteQuery(plan);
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
            case Plan.Filter filter -> rewriteFilter(GuardedConditions.guardOuterValues(filter));
            case Plan.Join join
            when exposesOutputs(join.condition(), join) ->
                rewriteJoin(join, conditions.splitCondition(join.condition()), List.of());
            default -> node;
        };
    }

    private Plan rewriteFilter(Plan.Filter filter) {
        return exposesOutputs(filter.condition(), filter)
                ? applyConjuncts(filter.input(), conditions.splitCondition(filter.condition()))
                : filter;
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
        if (query.outputs().stream().noneMatch(exposure::hasFallibleDefinition)) {
            return query;
        }
        Map<Symbol, Expression> references = new HashMap<>();
        Plan barrier = createBarrier(query, references);
        return new Plan.Project(
                barrier,
                query.outputs().stream()
                        .map(symbol -> new Plan.Assignment(
                                allocator.createSymbol(symbol.type()),
                                protectExpression(new Expression.Column(symbol), references)))
                        .toList());
    }

    /** Returns the rows of {@code input} that satisfy {@code conjuncts}, which belong to the same query level. */
    private Plan applyConjuncts(Plan input, List<Expression> conjuncts) {
        if (conjuncts.stream().noneMatch(conjunct -> exposesOutputs(conjunct, input))) {
            return addFilter(input, conjuncts);
        }
        if (!(input instanceof Plan.Join join)) {
            return applyInOrder(input, conjuncts);
        }
        // DuckDB would join a subquery behind a barrier with the cross product of the relations, and apply their keys
        // afterwards.
        List<Expression> joinConjuncts = new ArrayList<>(conjuncts);
        List<Expression> subqueries = conjuncts.stream()
                .filter(conjunct -> hasCorrelatedSubquery(conjunct) && exposesOutputs(conjunct, join))
                .toList();
        return joinConjuncts.removeAll(subqueries)
                ? applyInOrder(applyConjuncts(join, joinConjuncts), subqueries)
                : rewriteJoin(join, List.of(), conjuncts);
    }

    private static boolean hasCorrelatedSubquery(Expression conjunct) {
        return Expressions.anyMatch(conjunct, node -> {
            Plan query = Expressions.getSubquery(node);
            return query != null && !Plans.getFreeSymbols(query).isEmpty();
        });
    }

    /** Applies the conjuncts that cannot fail, and then each other one above its own barrier. */
    private Plan applyInOrder(Plan input, List<Expression> conjuncts) {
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
                            .takeWhile(conjunct -> Expressions.isLocalTo(conjunct, input))
                            .count());
            Expression condition = count == 1
                    ? pending.getFirst()
                    : GuardedConditions.createOrderedConjunction(pending.subList(0, count));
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
                .filter(conjunct -> GuardedConditions.isEqualityKey(conjunct, input))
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
            defersConjuncts |= Fallibility.mayRejectInput(conjunct) && readsMatchedTarget(conjunct, guards, join);
            boolean canMove = !hasVolatileGuard(conjunct, guards);
            if (defersConjuncts && readsMatchedTarget(conjunct, guards, join)) {
                exposedSymbols.addAll(exposure.findExposedSymbols(conjunct));
                guards.add(conjunct);
                remaining.add(GuardedConditions.createOrderedConjunction(guards.stream()
                        .filter(guard -> Expressions.isLocalTo(guard, join))
                        .toList()));
            } else if (canMove && filtersLeft && Expressions.isLocalTo(conjunct, join.left())) {
                leftConjuncts.add(conjunct);
            } else if (canMove && filtersRight && !join.lateral() && Expressions.isLocalTo(conjunct, join.right())) {
                rightConjuncts.add(conjunct);
            } else {
                exposedSymbols.addAll(exposure.findExposedSymbols(conjunct));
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

    /** Returns whether {@code conjunct} can fail for a column that one of {@code guards} with a volatile call reads. Such a guard stays at the join. */
    private boolean hasVolatileGuard(Expression conjunct, List<Expression> guards) {
        return guards.stream()
                .filter(VolatileConditions::hasVolatileCall)
                .anyMatch(guard -> !Collections.disjoint(
                        Expressions.getReferencedSymbols(guard), exposure.findExposedSymbols(conjunct)));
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
                && Expressions.isLocalTo(conjunct, source instanceof Plan.Join ? target : join)
                && JoinCondition.splitConjuncts(guards, source, target) != null;
    }

    /** Makes {@code conjunct} depend on the earlier conjuncts {@code guards} of {@code join}. */
    private Expression guardJoinConjunct(Expression conjunct, List<Expression> guards, Plan.Join join) {
        return Expressions.isLocalTo(conjunct, join) && exposesOutputs(conjunct, join)
                ? GuardedConditions.guardJoinConjunct(
                        conjunct,
                        guards.stream()
                                .filter(guard -> Expressions.isLocalTo(guard, join))
                                .toList(),
                        hasEqualityKey(guards, join))
                : conjunct;
    }

    /** Returns whether {@code join} has two relations, which one of {@code conjuncts} joins by an equality. */
    private static boolean hasEqualityKey(List<Expression> conjuncts, Plan.Join join) {
        return Plans.getInputs(join).stream().noneMatch(Plan.Join.class::isInstance)
                && conjuncts.stream()
                        .anyMatch(conjunct -> Expressions.isLocalTo(conjunct, join)
                                && GuardedConditions.isEqualityKey(conjunct, join.left()));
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
        Symbol zero = allocator.createSymbol(SqlType.BOOLEAN);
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
        replacements.keySet().retainAll(exposure.findExposedSymbols(expression));
        return Expressions.replaceColumns(expression, replacements);
    }

    private boolean exposesOutputs(Expression expression, Plan plan) {
        Set<Symbol> exposedSymbols = exposure.findExposedSymbols(expression);
        return !exposedSymbols.isEmpty() && !Collections.disjoint(exposedSymbols, plan.outputs());
    }

    private static Plan addFilter(Plan input, List<Expression> conjuncts) {
        return conjuncts.isEmpty() ? input : new Plan.Filter(input, Expressions.combineConjuncts(conjuncts));
    }
}
