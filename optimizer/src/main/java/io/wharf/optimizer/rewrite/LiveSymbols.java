package io.wharf.optimizer.rewrite;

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

/** The symbols whose values a query needs. A column that only passes through {@code SELECT *} is not among them. */
public final class LiveSymbols {
    private final Map<Symbol, Expression> definitions = new HashMap<>();
    private final Map<Integer, List<Symbol>> commonTableOutputs = new HashMap<>();
    private final Set<Symbol> symbols = new HashSet<>();

    private LiveSymbols() {}

    public static Set<Symbol> findLiveSymbols(Plan root) {
        LiveSymbols analysis = new LiveSymbols();
        List<Symbol> required = new ArrayList<>(root.outputs());
        Plans.forEachNode(root, node -> analysis.visitNode(node, required));
        while (!required.isEmpty()) {
            Symbol symbol = required.removeLast();
            Expression definition = analysis.definitions.get(symbol);
            if (analysis.symbols.add(symbol) && definition != null) {
                required.addAll(Expressions.getReferencedSymbols(definition));
            }
        }
        return analysis.symbols;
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
            List<Symbol> sources = Objects.requireNonNull(commonTableOutputs.get(scan.id()));
            for (int index = 0; index < sources.size(); index++) {
                definitions.put(scan.outputs().get(index), new Expression.Column(sources.get(index)));
            }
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
