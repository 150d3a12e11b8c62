package io.wharf.executor.planner;

import io.wharf.data.TableDefinition;
import io.wharf.optimizer.rewrite.LiveSymbols;
import io.wharf.sql.binder.BoundIndex;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the scans of a plan whose rows an index can supply, and replaces them by input relations. */
final class IndexedScans {
    /** {@code query} yields the input relation {@code name}, which has the rows of {@code table} that the plan needs. */
    record Input(String name, TableDefinition table, Plan query) {}

    private final Set<Symbol> liveSymbols;
    private final Predicate<TableDefinition> isLarge;
    private final List<Input> inputs = new ArrayList<>();
    private final Plan rewrittenPlan;

    /** Only the scans of tables for which {@code isLarge} holds are replaced. {@code plan} is not volatile. */
    IndexedScans(Plan plan, Predicate<TableDefinition> isLarge) {
        this.liveSymbols = LiveSymbols.findLiveSymbols(plan);
        this.isLarge = isLarge;
        this.rewrittenPlan = Plans.rewrite(plan, node -> node instanceof Plan.Filter ? rewriteFilter(node) : node);
    }

    Plan getPlan() {
        return rewrittenPlan;
    }

    List<Input> getInputs() {
        return inputs;
    }

    private Plan rewriteFilter(Plan filter) {
        List<Expression> conditions = new ArrayList<>();
        List<Plan.TableScan> scans = new ArrayList<>();
        collectScans(filter, conditions, scans);
        Map<Plan.TableScan, Plan> selections = new LinkedHashMap<>();
        // Each pass follows one more join.
        for (int pass = 0; pass < scans.size(); pass++) {
            for (Plan.TableScan scan : scans) {
                Plan selection =
                        selections.containsKey(scan) ? null : findSelection(scan, conditions, selections.values());
                if (selection != null) {
                    selections.put(scan, selection);
                }
            }
        }
        return replaceScans(filter, selections);
    }

    /** Collects conditions that hold for every row of {@code plan}, and the scans that contribute a row to each. It stops at a security barrier. */
    private static void collectScans(Plan plan, List<Expression> conditions, List<Plan.TableScan> scans) {
        switch (plan) {
            case Plan.TableScan scan -> scans.add(scan);
            case Plan.Filter filter -> conditions.addAll(Expressions.splitConjuncts(filter.condition()));
            case Plan.Join join
            when join.kind() == Plan.JoinKind.INNER -> conditions.addAll(Expressions.splitConjuncts(join.condition()));
            default -> {}
        }
        listRequiredInputs(plan).forEach(input -> collectScans(input, conditions, scans));
    }

    private static List<Plan> listRequiredInputs(Plan plan) {
        return switch (plan) {
            case Plan.Filter filter -> List.of(filter.input());
            case Plan.Join join when join.kind() == Plan.JoinKind.INNER -> List.of(join.left(), join.right());
            case Plan.Join join when join.kind() == Plan.JoinKind.LEFT -> List.of(join.left());
            default -> List.of();
        };
    }

    /** Returns {@code scan} with the conditions that compare its columns with values or with {@code joined} rows, if those may leave few rows. */
    private @Nullable Plan findSelection(Plan.TableScan scan, List<Expression> conditions, Collection<Plan> joined) {
        List<Expression> selected = new ArrayList<>();
        List<Expression> firstKeys = listFirstKeys(scan);
        boolean isSelective = false;
        for (int index = 0; index < scan.columns().size(); index++) {
            boolean isSearchable = !isLarge.test(scan.table())
                    || firstKeys.contains(new Expression.Column(scan.columns().get(index)));
            for (Expression condition : conditions) {
                // With several joins in each selection, their size would be exponential.
                Expression restriction = findRestriction(
                        new Expression.Column(scan.columns().get(index)),
                        condition,
                        isSearchable && !isSelective ? joined : List.of());
                if (restriction != null) {
                    selected.add(restriction);
                    isSelective |= !(restriction instanceof Expression.Comparison comparison
                                    && comparison.operator() != ComparisonOperator.EQUAL)
                            && isSearchable;
                }
            }
        }
        return isSelective ? new Plan.Filter(scan, Expressions.combineConjuncts(selected)) : null;
    }

    private static List<Expression> listFirstKeys(Plan.TableScan scan) {
        return Stream.concat(
                        scan.table().primaryKey().stream()
                                .limit(1)
                                .map(index ->
                                        new Expression.Column(scan.columns().get(index))),
                        scan.table().indexes().stream()
                                .flatMap(index -> BoundIndex.tryBindIndex(scan.table(), index, scan.columns()).stream())
                                .map(index -> index.keys().getFirst()))
                .toList();
    }

    /** Returns a condition on only {@code column} that {@code condition} implies and that cannot fail, or null. */
    private static @Nullable Expression findRestriction(
            Expression column, Expression condition, Collection<Plan> joined) {
        if (condition instanceof Expression.InList list) {
            return LosslessCasts.stripCasts(list.operand()).equals(column)
                            && list.items().stream().allMatch(IndexedScans::isValue)
                    ? condition
                    : null;
        }
        if (!(condition instanceof Expression.Comparison comparison)) {
            return null;
        }
        boolean isLeft = LosslessCasts.stripCasts(comparison.left()).equals(column);
        Expression operand = isLeft ? comparison.left() : comparison.right();
        Expression other = isLeft ? comparison.right() : comparison.left();
        if (!LosslessCasts.stripCasts(operand).equals(column)) {
            return null;
        }
        for (Plan source : joined) {
            if (comparison.operator() == ComparisonOperator.EQUAL
                    && other instanceof Expression.Column(Symbol key)
                    && source.outputs().contains(key)) {
                return new Expression.SubqueryComparison(
                        ComparisonOperator.EQUAL, false, List.of(operand), Plans.selectOutputs(source, List.of(key)));
            }
        }
        return isValue(other) ? condition : null;
    }

    private static boolean isValue(Expression expression) {
        Expression value = LosslessCasts.stripCasts(expression);
        return value instanceof Expression.Constant || value instanceof Expression.Parameter;
    }

    private Plan replaceScans(Plan plan, Map<Plan.TableScan, Plan> selections) {
        if (!(plan instanceof Plan.TableScan scan)) {
            return Plans.mapInputs(
                    plan, input -> listRequiredInputs(plan).contains(input) ? replaceScans(input, selections) : input);
        }
        Plan selection = selections.get(scan);
        List<Symbol> symbols =
                scan.outputs().stream().filter(liveSymbols::contains).toList();
        if (selection == null || symbols.isEmpty() || !isLarge.test(scan.table())) {
            return scan;
        }
        String name = "indexed_scan_" + inputs.size();
        inputs.add(new Input(name, scan.table(), Plans.selectOutputs(selection, symbols)));
        return new Plan.Project(
                new Plan.InputRelation(name, symbols),
                scan.outputs().stream()
                        .map(symbol -> new Plan.Assignment(
                                symbol,
                                symbols.contains(symbol)
                                        ? new Expression.Column(symbol)
                                        : new Expression.Constant(symbol.type(), null)))
                        .toList());
    }
}
