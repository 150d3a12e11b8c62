package io.wharf.executor.local.summary;

import io.wharf.executor.local.operator.Step;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Divides steps into those that read only the scanned table's row, and the others, which can run after them. */
final class PipelineSplitter {
    /** The symbols that depend only on one row of the scanned table. */
    private final Set<Symbol> localSymbols;

    private final List<Step> retainedSteps = new ArrayList<>();
    private final List<Step> deferredSteps = new ArrayList<>();
    private final boolean splitsEqualities;
    private boolean defersEquality;

    /** With {@code splitsEqualities}, an equality filter on the scanned table is deferred too. */
    PipelineSplitter(Plan.TableScan scan, boolean splitsEqualities) {
        this.localSymbols = new HashSet<>(scan.outputs());
        this.splitsEqualities = splitsEqualities;
    }

    List<Step> getRetainedSteps() {
        return retainedSteps;
    }

    List<Step> getDeferredSteps() {
        return deferredSteps;
    }

    boolean hasDeferredEquality() {
        return defersEquality;
    }

    void addLocalSymbol(Symbol symbol) {
        localSymbols.add(symbol);
    }

    boolean isLocalSymbol(Symbol symbol) {
        return localSymbols.contains(symbol);
    }

    /** Returns whether steps are deferred, and the aggregate calls of {@code layout} read none of their results. */
    boolean canDeferSteps(AggregateSummary.Layout layout) {
        return !deferredSteps.isEmpty() && localSymbols.containsAll(layout.listCallInputs());
    }

    /** Returns the local symbols that determine the rows of the deferred steps, and their values of {@code outputs}. */
    List<Symbol> listInputs(List<Symbol> outputs) {
        Set<Symbol> needed = new LinkedHashSet<>(outputs);
        deferredSteps.reversed().forEach(step -> step.addReferencedSymbols(needed));
        return needed.stream().filter(localSymbols::contains).toList();
    }

    boolean isLocal(Expression expression) {
        return Expressions.isRepeatable(expression)
                && localSymbols.containsAll(Expressions.getReferencedSymbols(expression));
    }

    void addStep(Step step) {
        switch (step) {
            case Step.Filter filter -> addFilter(filter.condition());
            case Step.Project project -> {
                List<Plan.Assignment> local = new ArrayList<>();
                List<Plan.Assignment> deferred = new ArrayList<>();
                project.assignments()
                        .forEach(assignment -> (isLocal(assignment.expression()) ? local : deferred).add(assignment));
                addLocalAssignments(local);
                if (!deferred.isEmpty()) {
                    deferredSteps.add(new Step.Project(deferred, false));
                }
            }
            default -> deferredSteps.add(step);
        }
    }

    void addFilter(Expression condition) {
        Expression operand = splitsEqualities && isLocal(condition) ? findFilteredOperand(condition) : null;
        if (operand == null) {
            (isLocal(condition) ? retainedSteps : deferredSteps).add(new Step.Filter(condition));
            return;
        }
        // No plan has a negative symbol id, and -1 is reserved for row ordinals.
        Symbol key = new Symbol(-2 - deferredSteps.size(), operand.type());
        addLocalAssignments(List.of(new Plan.Assignment(key, operand)));
        deferredSteps.add(new Step.Filter(
                Expressions.mapOperands(condition, part -> part.equals(operand) ? new Expression.Column(key) : part)));
        defersEquality = true;
    }

    private void addLocalAssignments(List<Plan.Assignment> assignments) {
        retainedSteps.add(new Step.Project(assignments, false));
        assignments.forEach(assignment -> localSymbols.add(assignment.symbol()));
    }

    /** Returns the one operand of an equality, IN list or ANY that depends on the row, or null. */
    @Nullable
    Expression findFilteredOperand(Expression condition) {
        boolean isEquality = switch (condition) {
            case Expression.Comparison comparison -> comparison.operator() == ComparisonOperator.EQUAL;
            case Expression.ArrayComparison comparison -> comparison.operator() == ComparisonOperator.EQUAL;
            default -> condition instanceof Expression.InList;
        };
        if (!isEquality) {
            return null;
        }
        List<Expression> operands = Expressions.getOperands(condition).stream()
                .filter(operand -> !Expressions.getReferencedSymbols(operand).isEmpty())
                .toList();
        return operands.size() == 1 ? operands.getFirst() : null;
    }
}
