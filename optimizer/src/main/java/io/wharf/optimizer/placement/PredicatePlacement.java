package io.wharf.optimizer.placement;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Copies each condition down to the projections whose columns can fail, so that they skip the rows that it removes. This protects
 * the columns that cannot be deferred because a grouping, a sort or a lateral subquery reads them, and saves the speculation on others.
 */
record PredicatePlacement(SymbolUsage usage) {
    /**
     * A conjunct on its way down.
     *
     * @param source the conjunct as it is written
     * @param isRemote whether it has passed a node other than a filter or a projection. Until then, the deferral of columns suffices
     */
    private record Guard(Expression source, Expression condition, boolean isRemote) {
        Guard passNode(Plan node, Map<Symbol, Expression> replacements) {

            return new Guard(
                    source,
                    replacements.isEmpty() ? condition : Expressions.replaceColumns(condition, replacements),
                    isRemote
                            || !(node instanceof Plan.SecurityBarrier
                                    || node instanceof Plan.Filter
                                    || node instanceof Plan.Project));
        }

        /** Returns a condition that raises no error here, and is TRUE wherever {@link #condition} is TRUE or fails. */
        Expression createFilterCondition() {
            if (Fallibility.isLeakproof(condition)) {
                return condition;
            } else if (!Fallibility.mayRejectInput(condition) && ErrorCapture.isPrintable(condition)) {
                return ErrorCapture.relaxCondition(condition);
            } else if (!Speculation.isSupported(condition)) {
                return Expressions.TRUE;
            }
            // A column that only a branch reads may have a deferred definition that fails for the other rows.
            Set<Symbol> symbols = SymbolUsage.findUnconditionalReads(condition);
            Speculation speculation = new Speculation();
            return Expressions.createCase(
                    speculation.speculateValue(condition),
                    Expressions.TRUE,
                    speculation.testFailure(symbols.isEmpty() ? Expressions.getReferencedSymbols(condition) : symbols));
        }
    }

    /** {@code appliedSources} are the sources of the guards that all rows of {@code plan} have passed. */
    private record Placement(Plan plan, Set<Expression> appliedSources) {}

    Plan placePredicates(Plan query) {
        return placeGuards(query, List.of()).plan;
    }

    private Expression rewriteSubqueries(Expression expression) {
        return Expressions.mapSubquery(
                Expressions.mapOperands(expression, this::rewriteSubqueries), this::placePredicates);
    }

    /** Returns the rows of {@code original}, possibly without some for which one of {@code candidates} is not TRUE. */
    private Placement placeGuards(Plan original, List<Guard> candidates) {
        Plan plan = Plans.mapExpressions(filterLateralInput(original), this::rewriteSubqueries);
        List<Guard> guards = selectApplicable(candidates, plan);
        if (!guards.isEmpty() && !Plans.getExpressions(plan).stream().allMatch(Determinism::isRepeatable)) {
            guards = List.of();
        }
        return switch (plan) {
            case Plan.Project project -> placeInProject(project, guards);
            case Plan.Filter filter -> placeInInput(plan, addConjuncts(guards, filter.condition()));
            case Plan.Sort _, Plan.SecurityBarrier _ -> placeInInput(plan, guards);
            case Plan.Aggregate aggregate -> placeInInput(plan, selectKeyGuards(guards, aggregate.groupingSets()));
            case Plan.DistinctOn distinct -> placeInInput(plan, selectKeyGuards(guards, List.of(distinct.keys())));
            case Plan.Window window ->
                placeInInput(plan, selectKeyGuards(guards, Lists.transform(window.calls(), WindowCall::partitionBy)));
            case Plan.Join join -> placeInJoin(join, guards);
            case Plan.SetOperation set ->
                placeInBranches(
                        set, UnionDeferral.isUnionAll(set) ? guards : selectKeyGuards(guards, List.of(set.outputs())));
            case Plan.With with -> {
                Placement input = placeGuards(with.input(), guards);
                List<Plan.CommonTable> tables = with.tables().stream()
                        .map(table ->
                                new Plan.CommonTable(table.id(), placePredicates(table.query()), table.recursive()))
                        .toList();
                yield new Placement(new Plan.With(tables, input.plan), input.appliedSources);
            }
            default -> new Placement(Plans.mapInputs(plan, this::placePredicates), Set.of());
        };
    }

    private Placement placeInInput(Plan node, List<Guard> guards) {
        Placement input = placeGuards(Plans.getInputs(node).getFirst(), passNode(guards, node, Map.of()));
        return new Placement(Plans.mapInputs(node, _ -> input.plan), input.appliedSources);
    }

    private Placement placeInProject(Plan.Project project, List<Guard> guards) {
        if (guards.isEmpty()) {
            return placeInInput(project, guards);
        }
        List<Symbol> fallibleOutputs = project.assignments().stream()
                .filter(assignment -> usage.isLive(assignment.symbol()) && Fallibility.canFail(assignment.expression()))
                .map(Plan.Assignment::symbol)
                .toList();
        boolean isSpeculated = fallibleOutputs.stream().anyMatch(usage::isReadRepeatedly);
        List<Guard> usefulGuards = guards.stream()
                .filter(guard -> (guard.isRemote || isSpeculated)
                        && !Expressions.getReferencedSymbols(guard.condition).containsAll(fallibleOutputs))
                .toList();
        Map<Symbol, Expression> definitions = project.indexDefinitions();
        Placement input = applyGuards(
                placeGuards(project.input(), passNode(guards, project, definitions)),
                passNode(usefulGuards, project, definitions));
        return new Placement(new Plan.Project(input.plan, project.assignments()), input.appliedSources);
    }

    /** A guard from above restricts an input that is never NULL-extended, and a conjunct of ON one that is not preserved. */
    private Placement placeInJoin(Plan.Join join, List<Guard> guards) {
        Function<Plan.JoinKind, List<Guard>> selectGuards = preservingKind -> passNode(
                switch (join.kind()) {
                    case INNER -> addConjuncts(guards, join.condition());
                    case LEFT, RIGHT ->
                        join.kind() == preservingKind ? guards : addConjuncts(List.of(), join.condition());
                    case FULL -> List.of();
                },
                join,
                Map.of());
        List<Guard> leftGuards = selectGuards.apply(Plan.JoinKind.LEFT);
        if (join.lateral() && join.kind() == Plan.JoinKind.INNER && join.right() instanceof Plan.Project project) {
            leftGuards = passNode(leftGuards, project, project.indexDefinitions());
        }
        Placement left = placeGuards(join.left(), leftGuards);
        if (join.lateral() && Fallibility.canQueryFail(join.right())) {
            left = applyGuards(left, leftGuards);
        }
        Placement right = placeGuards(join.right(), selectGuards.apply(Plan.JoinKind.RIGHT));
        // The condition of an outer join is not applied to all of its rows.
        Set<Expression> appliedSources = switch (join.kind()) {
            case INNER -> Sets.union(left.appliedSources, right.appliedSources);
            case LEFT -> left.appliedSources;
            case RIGHT -> right.appliedSources;
            case FULL -> Set.of();
        };
        return new Placement(
                new Plan.Join(join.kind(), left.plan, right.plan, join.condition(), join.lateral(), join.ordered()),
                appliedSources);
    }

    private Placement placeInBranches(Plan.SetOperation set, List<Guard> guards) {
        List<Placement> branches = new ArrayList<>();
        for (Plan branch : Plans.getInputs(set)) {
            Map<Symbol, Expression> columns = new HashMap<>();
            Streams.forEachPair(
                    set.outputs().stream(),
                    branch.outputs().stream(),
                    (output, source) -> columns.put(output, new Expression.Column(source)));
            branches.add(placeGuards(branch, passNode(guards, set, columns)));
        }
        return new Placement(
                new Plan.SetOperation(
                        set.operator(), set.all(), branches.getFirst().plan, branches.getLast().plan, set.outputs()),
                Set.copyOf(Sets.intersection(branches.getFirst().appliedSources, branches.getLast().appliedSources)));
    }

    private static Placement applyGuards(Placement input, List<Guard> guards) {
        Set<Expression> appliedSources = new HashSet<>(input.appliedSources);
        List<Expression> conditions = new ArrayList<>();
        for (Guard guard : selectApplicable(guards, input.plan)) {
            if (appliedSources.add(guard.source)) {
                conditions.add(guard.createFilterCondition());
            }
        }
        return conditions.isEmpty()
                ? input
                : new Placement(new Plan.Filter(input.plan, Expressions.combineConjuncts(conditions)), appliedSources);
    }

    /** Moves the subqueries that filter the left input of a lateral join, and cannot fail, below it. A copy would run twice. */
    private static Plan filterLateralInput(Plan plan) {
        if (!(plan instanceof Plan.Filter(Plan.Join join, Expression condition))
                || !join.lateral()
                || join.left() instanceof Plan.Join
                || (join.kind() != Plan.JoinKind.INNER && join.kind() != Plan.JoinKind.LEFT)
                || !Fallibility.canQueryFail(join)) {
            return plan;
        }
        List<Expression> remaining = new ArrayList<>(Expressions.splitConjuncts(condition));
        List<Expression> moved = remaining.stream()
                .filter(conjunct -> !Expressions.isRepeatable(conjunct)
                        && Determinism.isRepeatable(conjunct)
                        && join.left().outputs().containsAll(Expressions.getReferencedSymbols(conjunct))
                        && !Fallibility.canQueryFail(new Plan.Values(List.of(), List.of(List.of(conjunct)))))
                .toList();
        if (!remaining.removeAll(moved)) {
            return plan;
        }
        Plan left = new Plan.Filter(join.left(), Expressions.combineConjuncts(moved));
        return new Plan.Filter(
                new Plan.Join(join.kind(), left, join.right(), join.condition(), true, join.ordered()),
                Expressions.combineConjuncts(remaining));
    }

    private static List<Guard> addConjuncts(List<Guard> guards, Expression condition) {
        return Stream.concat(
                        Expressions.splitConjuncts(condition).stream()
                                .map(conjunct -> new Guard(conjunct, conjunct, false)),
                        guards.stream())
                .toList();
    }

    private static List<Guard> passNode(List<Guard> guards, Plan node, Map<Symbol, Expression> replacements) {
        return guards.stream().map(guard -> guard.passNode(node, replacements)).toList();
    }

    private static List<Guard> selectApplicable(List<Guard> guards, Plan plan) {
        Set<Symbol> outputs = guards.isEmpty() ? Set.of() : Set.copyOf(plan.outputs());
        return guards.stream()
                .filter(guard -> {
                    Set<Symbol> symbols = Expressions.getReferencedSymbols(guard.condition);
                    return !symbols.isEmpty()
                            && outputs.containsAll(symbols)
                            && Expressions.isRepeatable(guard.condition)
                            && Expressions.countNodes(guard.condition) <= ProjectionSplitter.MAX_INLINED_NODE_COUNT;
                })
                .toList();
    }

    private static List<Guard> selectKeyGuards(List<Guard> guards, List<List<Symbol>> groupings) {
        return guards.stream()
                .filter(guard -> readsOnlyKeys(guard.condition, groupings))
                .toList();
    }

    /** Returns whether {@code condition} reads only keys of all {@code groupings}, and cannot tell apart values that are grouped as equal, such as 1.0 and 1.00. */
    static boolean readsOnlyKeys(Expression condition, List<List<Symbol>> groupings) {
        return Expressions.getReferencedSymbols(condition).stream()
                .allMatch(symbol -> Vectors.hasExactEquality(symbol.type())
                        && groupings.stream().allMatch(keys -> keys.contains(symbol)));
    }
}
