package io.wharf.executor.printer;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.wharf.data.SqlType;
import io.wharf.optimizer.rewrite.LiveSymbols;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SubqueryMatcher;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Keeps DuckDB from evaluating an operand of CASE, COALESCE, AND or OR for rows that do not reach it. DuckDB turns each
 * subquery into a join below the expression, and {@link ExpressionPrinter} can repeat only simple operands as guards. So the
 * deciding operands are computed first, as columns.
 *
 * <p>The copies of a subquery in one node, such as those of a simple CASE, also become one column, because each join could choose
 * other rows among ties.
 */
final class GuardLowering {
    /** {@code column} has the value of {@code subquery} where {@code guard} is TRUE. */
    private record SharedValue(Expression subquery, Expression guard, Expression column) {}

    private final Function<SqlType, Symbol> createSymbol;

    /** The outputs of each subquery that breaks ties. Its copies have the same outputs. */
    private final Multiset<List<Symbol>> subqueryOutputs = HashMultiset.create();

    private final Map<List<Symbol>, SharedValue> sharedValues = new HashMap<>();
    private final Set<Symbol> usedSymbols;

    /** The input of the node that is being lowered, with the columns that were added so far. */
    private Plan input;

    private GuardLowering(Plan input, Set<Symbol> usedSymbols, Function<SqlType, Symbol> createSymbol) {
        this.input = input;
        this.usedSymbols = usedSymbols;
        this.createSymbol = createSymbol;
    }

    static Plan rewritePlan(Plan plan, Function<SqlType, Symbol> createSymbol) {
        Set<Symbol> usedSymbols = new HashSet<>(LiveSymbols.findLiveSymbols(plan));
        Plans.forEachNode(plan, node -> {
            usedSymbols.addAll(Plans.getReferencedSymbols(node));
            if (node instanceof Plan.With with) {
                with.tables().forEach(table -> usedSymbols.addAll(table.query().outputs()));
            }
        });
        return Plans.rewrite(plan, node -> switch (node) {
            case Plan.Project project ->
                new GuardLowering(project.input(), usedSymbols, createSymbol).lowerProject(project);
            case Plan.Join join
            when join.lateral() && join.right() instanceof Plan.TableFunction ->
                new GuardLowering(join.left(), usedSymbols, createSymbol).lowerFunctionJoin(join);
            case Plan.Values _, Plan.TableFunction _, Plan.Limit _ ->
                Plans.mapExpressions(
                        node,
                        expression -> JoinLowering.hasSubquery(expression)
                                        && Expressions.getReferencedSymbols(expression)
                                                .isEmpty()
                                ? new GuardLowering(
                                                new Plan.Values(List.of(), List.of(List.of())),
                                                usedSymbols,
                                                createSymbol)
                                        .lowerAsSubquery(expression)
                                : expression);
            case Plan.Filter filter -> new GuardLowering(filter.input(), usedSymbols, createSymbol).lowerFilter(filter);
            default -> node;
        });
    }

    private Plan lowerProject(Plan.Project project) {
        Plan lowered = lowerExpressions(project);
        return Plans.mapInputs(lowered, _ -> input);
    }

    private Plan lowerFunctionJoin(Plan.Join join) {
        Plan function = lowerExpressions(join.right());
        return function.equals(join.right())
                ? join
                : Plans.selectOutputs(
                        new Plan.Join(join.kind(), input, function, join.condition(), true), listUsedOutputs(join));
    }

    /** Lowers an expression of a node that has no input to hold the columns. */
    private Expression lowerAsSubquery(Expression expression) {
        countSubqueries(expression);
        if (!needsLowering(expression, false)) {
            return expression;
        }
        Plan.Assignment value = new Plan.Assignment(
                createSymbol.apply(expression.type()), lowerExpression(expression, Expressions.TRUE));
        return new Expression.ScalarSubquery(expression.type(), new Plan.Project(input, List.of(value)));
    }

    private Plan lowerExpressions(Plan node) {
        Plans.getExpressions(node).forEach(this::countSubqueries);
        return Plans.mapExpressions(node, expression -> lowerExpression(expression, Expressions.TRUE));
    }

    private void countSubqueries(Expression expression) {
        Expressions.forEachNode(expression, part -> {
            Plan query = Expressions.getSubquery(part);
            if (query != null && !Determinism.isRepeatable(query) && !Plans.isVolatile(query)) {
                subqueryOutputs.add(query.outputs());
            }
        });
    }

    private boolean isShared(Expression expression) {
        Plan query = Expressions.getSubquery(expression);
        return query != null && !query.outputs().isEmpty() && subqueryOutputs.count(query.outputs()) > 1;
    }

    /** Returns a column with the value of {@code subquery}, which runs only for the rows for which no earlier copy did. */
    private Expression shareSubquery(Expression subquery, Expression guard) {
        List<Symbol> outputs =
                Objects.requireNonNull(Expressions.getSubquery(subquery)).outputs();
        SharedValue earlier = sharedValues.get(outputs);
        SharedValue shared;
        if (earlier == null || !SubqueryMatcher.areEquivalent(earlier.subquery(), subquery)) {
            shared = new SharedValue(
                    subquery, guard, addColumn(Expressions.guardValue(lowerOperation(subquery, guard), guard)));
        } else if (listExits(guard).containsAll(listExits(earlier.guard()))) {
            shared = earlier;
        } else {
            Expression isFirst = extendGuard(guard, new Expression.Not(earlier.guard()));
            Expression value = new Expression.Case(
                    subquery.type(),
                    List.of(new Expression.When(isFirst, lowerOperation(subquery, isFirst))),
                    earlier.column());
            Expression isComputed = addColumn(new Expression.Or(List.of(earlier.guard(), guard)));
            shared = new SharedValue(subquery, extendGuard(Expressions.TRUE, isComputed), addColumn(value));
        }
        sharedValues.put(outputs, shared);
        return shared.column();
    }

    /** The columns for a conjunct are computed after the earlier conjuncts, and after all conditions of a join. */
    private Plan lowerFilter(Plan.Filter filter) {
        List<Expression> conjuncts = Expressions.splitConjuncts(filter.condition());
        conjuncts.forEach(this::countSubqueries);
        if (conjuncts.stream().noneMatch(conjunct -> needsLowering(conjunct, false))) {
            return filter;
        }
        Map<Boolean, List<Expression>> conjunctsByIsJoinCondition = conjuncts.stream()
                .collect(Collectors.partitioningBy(
                        conjunct -> filter.input() instanceof Plan.Join && Expressions.isRepeatable(conjunct)));
        List<Expression> pending = new ArrayList<>(conjunctsByIsJoinCondition.getOrDefault(true, List.of()));
        for (Expression conjunct : conjunctsByIsJoinCondition.getOrDefault(false, List.of())) {
            if (needsLowering(conjunct, false) && !pending.isEmpty()) {
                input = new Plan.Filter(input, Expressions.combineConjuncts(pending));
                pending.clear();
            }
            pending.add(lowerExpression(conjunct, Expressions.TRUE));
        }
        return Plans.selectOutputs(
                new Plan.Filter(input, Expressions.combineConjuncts(pending)), listUsedOutputs(filter));
    }

    /** @param guard is TRUE for the rows that evaluate {@code expression}, and otherwise FALSE */
    private Expression lowerExpression(Expression expression, Expression guard) {
        if (!needsLowering(expression, !guard.equals(Expressions.TRUE))) {
            return expression;
        } else if (isShared(expression)) {
            return shareSubquery(expression, guard);
        }
        return switch (expression) {
            case Expression.Case choice -> lowerCase(choice, guard);
            case Expression.Coalesce(SqlType type, List<Expression> operands) ->
                new Expression.Coalesce(type, lowerOperands(operands, guard, Expression.IsNull::new));
            case Expression.And(List<Expression> operands) ->
                new Expression.And(lowerOperands(operands, guard, value -> testDistinct(value, Expressions.FALSE)));
            case Expression.Or(List<Expression> operands) ->
                new Expression.Or(lowerOperands(operands, guard, value -> testDistinct(value, Expressions.TRUE)));
            case Expression.Let(Expression value, Expression body) ->
                lowerExpression(Expressions.replaceLetValue(body, computeOperand(value, guard)), guard);
            default -> lowerOperation(expression, guard);
        };
    }

    /** Lowers an expression that evaluates all its operands. */
    private Expression lowerOperation(Expression expression, Expression guard) {
        boolean isGuarded = !guard.equals(Expressions.TRUE);
        // The operands of IN are join keys, which DuckDB computes for all rows.
        boolean hasJoinKeys = isGuarded && expression instanceof Expression.SubqueryComparison;
        Expression lowered = Expressions.mapOperands(
                expression,
                operand -> hasJoinKeys
                        ? GuardedSubquery.guardFallibleParts(lowerExpression(operand, guard), guard, _ -> true)
                        : lowerExpression(operand, guard));
        return isGuarded && hasFallibleQuery(expression)
                ? Expressions.mapSubquery(lowered, query -> GuardedSubquery.guardQuery(query, addColumn(guard)))
                : lowered;
    }

    private Expression lowerCase(Expression.Case choice, Expression guard) {
        int lastIndex = findLastGuardedOperand(choice, Expressions.getOperands(choice));
        List<Expression.When> whens = new ArrayList<>();
        Expression isReached = guard;
        for (Expression.When when : choice.whens()) {
            if (2 * whens.size() < lastIndex) {
                Expression condition = computeOperand(when.condition(), isReached);
                Expression isSkipped = testDistinct(condition, Expressions.TRUE);
                whens.add(new Expression.When(
                        condition,
                        lowerExpression(when.result(), extendGuard(isReached, new Expression.Not(isSkipped)))));
                isReached = extendGuard(isReached, isSkipped);
            } else {
                whens.add(new Expression.When(
                        lowerExpression(when.condition(), isReached), lowerExpression(when.result(), isReached)));
            }
        }
        return new Expression.Case(choice.type(), whens, lowerExpression(choice.otherwise(), isReached));
    }

    /** @param testUndecided returns whether evaluation continues after an operand with the given value */
    private List<Expression> lowerOperands(
            List<Expression> operands, Expression guard, UnaryOperator<Expression> testUndecided) {
        int lastIndex = findLastGuardedOperand(new Expression.And(operands), operands);
        List<Expression> lowered = new ArrayList<>();
        Expression isReached = guard;
        for (Expression operand : operands) {
            if (lowered.size() < lastIndex) {
                lowered.add(computeOperand(operand, isReached));
                isReached = extendGuard(isReached, testUndecided.apply(lowered.getLast()));
            } else {
                lowered.add(lowerExpression(operand, isReached));
            }
        }
        return lowered;
    }

    private boolean needsLowering(Expression expression, boolean isGuarded) {
        if (isShared(expression)) {
            return true;
        }
        List<Expression> operands = Expressions.getOperands(expression);
        if (isGuarded
                && (hasFallibleQuery(expression)
                        || (expression instanceof Expression.SubqueryComparison && Fallibility.canFail(expression)))) {
            return true;
        }
        return switch (expression) {
            case Expression.Case _, Expression.Coalesce _, Expression.And _, Expression.Or _
            when !operands.isEmpty() ->
                findLastGuardedOperand(expression, operands) > 0 || needsLowering(operands.getFirst(), isGuarded);
            default -> {
                // The frames of a stream overflow the stack for the deepest expressions until they are compiled.
                for (Expression operand : operands) {
                    if (needsLowering(operand, isGuarded)) {
                        yield true;
                    }
                }
                yield false;
            }
        };
    }

    /** Returns the index of the last of the {@code operands} of {@code conditional} that needs a guard, or 0. */
    private int findLastGuardedOperand(Expression conditional, List<Expression> operands) {
        long printedGuardCount = conditional instanceof Expression.Case
                ? operands.size()
                : operands.stream().takeWhile(Expressions::isRepeatable).count();
        int index = operands.size() - 1;
        while (index > 0
                && !needsLowering(operands.get(index), true)
                && !(index > printedGuardCount && Fallibility.canFail(operands.get(index)))) {
            index--;
        }
        return index;
    }

    /**
     * Returns whether {@code expression} is a subquery that a guard protects. An uncorrelated one stays unchanged inside a
     * correlated query or IN, where DuckDB would run it for each outer row.
     */
    private boolean hasFallibleQuery(Expression expression) {
        Plan query = Expressions.getSubquery(expression);
        if (query == null) {
            return false;
        }
        return Plans.getFreeSymbols(query).isEmpty()
                ? GuardedSubquery.mayRejectOwnRows(query)
                        && !(expression instanceof Expression.SubqueryComparison)
                        && Plans.getFreeSymbols(input).isEmpty()
                : Fallibility.canQueryFail(query);
    }

    /** Returns a repeatable expression that has the value of {@code operand} wherever {@code guard} is TRUE. */
    private Expression computeOperand(Expression operand, Expression guard) {
        Expression lowered = lowerExpression(operand, guard);
        return Expressions.isRepeatable(lowered) ? lowered : addColumn(Expressions.guardValue(lowered, guard));
    }

    private Expression addColumn(Expression value) {
        Symbol symbol = createSymbol.apply(value.type());
        List<Plan.Assignment> assignments = new ArrayList<>(Plans.passSymbols(listUsedOutputs(input)));
        assignments.add(new Plan.Assignment(symbol, value));
        usedSymbols.add(symbol);
        input = new Plan.Project(input, assignments);
        return new Expression.Column(symbol);
    }

    private List<Symbol> listUsedOutputs(Plan plan) {
        return plan.outputs().stream().filter(usedSymbols::contains).toList();
    }

    /** Returns the AND of both arguments, in which {@code condition} is evaluated only where {@code guard} is TRUE. */
    private static Expression extendGuard(Expression guard, Expression condition) {
        List<Expression.When> whens = new ArrayList<>(listExits(guard));
        whens.add(new Expression.When(new Expression.Not(condition), Expressions.FALSE));
        return new Expression.Case(SqlType.BOOLEAN, whens, Expressions.TRUE);
    }

    /** Returns the branches in which {@code guard} is FALSE. */
    private static List<Expression.When> listExits(Expression guard) {
        return guard instanceof Expression.Case choice ? choice.whens() : List.of();
    }

    private static Expression testDistinct(Expression value, Expression constant) {
        return new Expression.Comparison(ComparisonOperator.DISTINCT, value, constant);
    }
}
