package io.wharf.optimizer.rewrite;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** The symbols whose values a query needs. A column that only passes through {@code SELECT *} is not among them. */
public final class LiveSymbols {
    private final ListMultimap<Symbol, Expression> definitions = ArrayListMultimap.create();
    private final Map<Integer, List<Symbol>> commonTableOutputs = new HashMap<>();

    private LiveSymbols() {}

    public static Set<Symbol> findLiveSymbols(Plan root) {
        LiveSymbols analysis = new LiveSymbols();
        List<Symbol> required = new ArrayList<>(root.outputs());
        Plans.forEachNode(root, node -> analysis.visitNode(node, required));
        return analysis.findSources(required);
    }

    /** Returns the symbols on which the conditions of the filters and joins of {@code root} depend. */
    public static Set<Symbol> findConditionSymbols(Plan root) {
        return findConditionSources(root, _ -> true);
    }

    /** As {@link #findConditionSymbols}, for the conjuncts that compare two columns, and so may be the keys of a join. */
    public static Set<Symbol> findJoinKeySymbols(Plan root) {
        return findConditionSources(
                root,
                conjunct -> conjunct instanceof Expression.Comparison(var _, Expression left, Expression right)
                        && !Expressions.getReferencedSymbols(left).isEmpty()
                        && !Expressions.getReferencedSymbols(right).isEmpty());
    }

    private static Set<Symbol> findConditionSources(Plan root, Predicate<Expression> includesConjunct) {
        LiveSymbols analysis = new LiveSymbols();
        List<Symbol> required = new ArrayList<>();
        Plans.forEachNode(root, node -> {
            if (node instanceof Plan.Filter || node instanceof Plan.Join) {
                analysis.visitNode(
                        Plans.mapExpressions(
                                node,
                                condition -> Expressions.combineConjuncts(Expressions.splitConjuncts(condition).stream()
                                        .filter(includesConjunct)
                                        .toList())),
                        required);
            } else {
                analysis.visitNode(node, new ArrayList<>());
            }
            if (node instanceof Plan.SetOperation) {
                Plans.getInputs(node).forEach(input -> analysis.addAliases(node.outputs(), input.outputs()));
            }
        });
        return analysis.findSources(required);
    }

    /** Returns the symbols of {@code required}, which it empties, and those that they are computed from. */
    private Set<Symbol> findSources(List<Symbol> required) {
        Set<Symbol> symbols = new HashSet<>();
        while (!required.isEmpty()) {
            Symbol symbol = required.removeLast();
            if (symbols.add(symbol)) {
                definitions
                        .get(symbol)
                        .forEach(definition -> required.addAll(Expressions.getReferencedSymbols(definition)));
            }
        }
        return symbols;
    }

    private void addAliases(List<Symbol> aliases, List<Symbol> sources) {
        for (int index = 0; index < sources.size(); index++) {
            definitions.put(aliases.get(index), new Expression.Column(sources.get(index)));
        }
    }

    private void visitNode(Plan node, List<Symbol> required) {
        if (node instanceof Plan.Project project) {
            for (Plan.Assignment assignment : project.assignments()) {
                if (!assignment.expression().equals(new Expression.Column(assignment.symbol()))) {
                    definitions.put(assignment.symbol(), assignment.expression());
                }
                if (Expressions.getVolatility(assignment.expression()) == Volatility.VOLATILE
                        || SideEffectColumns.hasSideEffect(assignment.expression())) {
                    required.add(assignment.symbol());
                }
            }
        } else {
            required.addAll(Plans.getReferencedSymbols(node));
        }
        if (node instanceof Plan.With with) {
            with.tables()
                    .forEach(table ->
                            commonTableOutputs.put(table.id(), table.query().outputs()));
        }
        if (node instanceof Plan.CommonTableScan scan) {
            addAliases(scan.outputs(), Objects.requireNonNull(commonTableOutputs.get(scan.id())));
        }
        for (Expression expression : Plans.getExpressions(node)) {
            Expressions.forEachNode(expression, part -> {
                Plan subquery = Expressions.getSubquery(part);
                if (subquery != null && !(part instanceof Expression.Exists)) {
                    required.addAll(subquery.outputs());
                }
            });
        }
    }
}
