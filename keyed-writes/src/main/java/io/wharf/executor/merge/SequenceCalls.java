package io.wharf.executor.merge;

import io.wharf.sql.command.Write;
import io.wharf.sql.function.SequenceFunctions;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.PlanInliner;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Decides whether the sequence values of a write depend on the order in which its rows, or the executions of its batch, are computed. */
public final class SequenceCalls {
    private SequenceCalls() {}

    /** Returns the number of nextval calls and serial defaults in {@code plan} and its subqueries. */
    public static int countNextValueCalls(Plan plan) {
        return countCalls(plan, SequenceFunctions::takesNextValue);
    }

    /**
     * Returns whether the executions of {@code write}, whose query is {@code changes}, take and read their sequence values in order if
     * all their sources are evaluated first, then their matched rows, and then their unmatched rows.
     */
    public static boolean keepsExecutionOrder(Plan changes, KeyedWrite write) {
        KeyedWrite.Lookup lookup = write.lookup();
        Plan actions = new Plan.Filter(write.rowPlan(), lookup.residual());
        int totalCount = countNextValueCalls(changes);
        if (countNextValueCalls(actions) == 0) {
            return totalCount == 0 || countCalls(actions, SequenceFunctions::readsCurrentValue) == 0;
        }
        Symbol address = Objects.requireNonNull(lookup.target().rowAddress());
        int matchedCount = countNextValueCalls(BranchSimplifier.simplifyPlan(actions, address, true));
        int unmatchedCount =
                lookup.inner() ? 0 : countNextValueCalls(BranchSimplifier.simplifyPlan(actions, address, false));
        return totalCount == countNextValueCalls(actions)
                && countCalls(changes, SequenceFunctions::readsCurrentValue) == 0
                && matchedCount + unmatchedCount <= 1
                // The rows that fail the residual condition are a further group of unmatched rows.
                && (unmatchedCount == 0 || lookup.residual().equals(Expressions.TRUE));
    }

    /** Returns whether {@code write} takes sequence values for rows whose order a list, a function or an ORDER BY defines. */
    public static boolean numbersOrderedRows(Write write) {
        return countNextValueCalls(write.changes()) > 0
                && Plans.containsNode(PlanInliner.inlineSubplans(write.changes()), SequenceCalls::numbersInOrder);
    }

    /** Returns whether {@code write} is an INSERT without ON CONFLICT whose source has an ORDER BY. */
    public static boolean isSortedInsert(Write write) {
        return write.kind() == Write.Kind.INSERT
                && write.repeatPolicy() == Write.RepeatPolicy.FAIL
                && Plans.containsNode(write.changes(), Plan.Sort.class::isInstance);
    }

    /** Returns whether the change of a row that the target already has may depend on a sequence value that {@code write} takes. */
    public static boolean affectsMatchedRows(Write write) {
        List<Symbol> addresses = new ArrayList<>();
        Plans.forEachNode(write.changes(), node -> {
            if (KeyPath.isTargetScan(node)) {
                addresses.add(Objects.requireNonNull(((Plan.TableScan) node).rowAddress()));
            }
        });
        if (addresses.size() != 1) {
            return true;
        }
        Plan plan = BranchSimplifier.simplifyPlan(
                removeNullTests(PlanInliner.inlineSubplans(write.changes())), addresses.getFirst(), true);
        return dependsOnNextValue(plan, Set.copyOf(plan.outputs()));
    }

    /** A call in the select list of a query with ORDER BY is below the sort. */
    private static boolean numbersInOrder(Plan node) {
        return node instanceof Plan.Sort sort ? takesNextValue(sort.input()) : takesNextValue(node) && isOrdered(node);
    }

    /** Replaces the NULL tests of sequence values, which NOT NULL constraints add, with FALSE. */
    private static Plan removeNullTests(Plan plan) {
        Set<Expression> tests = new HashSet<>();
        Plans.forEachNode(plan, node -> {
            if (node instanceof Plan.Project project) {
                project.assignments().stream()
                        .filter(assignment ->
                                KeyPath.removeLosslessCasts(assignment.expression()) instanceof Expression.Call call
                                        && SequenceFunctions.takesNextValue(
                                                call.function().name()))
                        .forEach(assignment ->
                                tests.add(new Expression.IsNull(new Expression.Column(assignment.symbol()))));
            }
        });
        return Plans.rewriteExpressions(plan, node -> tests.contains(node) ? Expressions.FALSE : node);
    }

    private static boolean dependsOnNextValue(Plan plan, Set<Symbol> symbols) {
        Plan node = plan instanceof Plan.Project project
                ? new Plan.Project(
                        project.input(),
                        project.assignments().stream()
                                .filter(assignment -> symbols.contains(assignment.symbol()))
                                .toList())
                : plan;
        if (node instanceof Plan.SetOperation || node instanceof Plan.With) {
            return countNextValueCalls(node) > 0;
        }
        Set<Symbol> inputSymbols = new HashSet<>(Plans.getReferencedSymbols(node));
        inputSymbols.addAll(symbols);
        return takesNextValue(node)
                || Plans.getInputs(node).stream().anyMatch(input -> dependsOnNextValue(input, inputSymbols));
    }

    private static boolean isOrdered(Plan plan) {
        return switch (plan) {
            case Plan.Sort _, Plan.TableFunction _, Plan.CommonTableScan _ -> true;
            case Plan.InputRelation input -> input.hasListedRows();
            case Plan.Values values -> values.rows().size() > 1;
            case Plan.DistinctOn distinct -> !distinct.orderBy().isEmpty();
            case Plan.PassThrough node -> isOrdered(node.input());
            case Plan.Project project -> isOrdered(project.input());
            case Plan.Window window -> isOrdered(window.input());
            case Plan.Join join ->
                isOrdered(join.left()) || (Plans.hasAtMostOneRow(join.left()) && isOrdered(join.right()));
            case Plan.SetOperation set ->
                set.all() && Plans.getInputs(set).stream().anyMatch(SequenceCalls::isOrdered);
            default -> false;
        };
    }

    /** Ignores the inputs of {@code node}, but not its subqueries. */
    private static boolean takesNextValue(Plan node) {
        return countNextValueCalls(new Plan.Values(List.of(), List.of(Plans.getExpressions(node)))) > 0;
    }

    private static int countCalls(Plan plan, Predicate<String> matchesName) {
        List<Expression> calls = new ArrayList<>();
        Plans.forEachNode(
                plan,
                node -> Plans.getExpressions(node)
                        .forEach(expression -> Expressions.forEachNode(expression, part -> {
                            if (part instanceof Expression.Call call
                                    && matchesName.test(call.function().name())) {
                                calls.add(part);
                            }
                        })));
        return calls.size();
    }
}
