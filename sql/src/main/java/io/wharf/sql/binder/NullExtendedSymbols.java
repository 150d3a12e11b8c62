package io.wharf.sql.binder;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the symbols of a plan whose values may derive from the NULLs that stand for an absent row. It includes each doubtful one. */
final class NullExtendedSymbols {
    private final Set<Symbol> symbols = new HashSet<>();
    private final Map<Integer, List<Symbol>> outputsByCommonTableId = new HashMap<>();

    private NullExtendedSymbols() {}

    static Set<Symbol> collectSymbols(Plan plan) {
        NullExtendedSymbols analysis = new NullExtendedSymbols();
        analysis.visitNode(plan);
        return analysis.symbols;
    }

    private void visitNode(Plan plan) {
        if (plan instanceof Plan.With with) {
            for (Plan.CommonTable table : with.tables()) {
                visitNode(table.query());
                outputsByCommonTableId.put(table.id(), table.query().outputs());
            }
            visitNode(with.input());
            return;
        }
        Plans.getInputs(plan).forEach(this::visitNode);
        switch (plan) {
            case Plan.TableScan _, Plan.PassThrough _ -> {}
            case Plan.Join join -> {
                if (join.kind() == Plan.JoinKind.RIGHT || join.kind() == Plan.JoinKind.FULL) {
                    symbols.addAll(join.left().outputs());
                }
                if (join.kind() == Plan.JoinKind.LEFT || join.kind() == Plan.JoinKind.FULL) {
                    symbols.addAll(join.right().outputs());
                }
            }
            case Plan.Project project ->
                project.assignments().stream()
                        .filter(assignment -> mayBeExtended(assignment.expression()))
                        .forEach(assignment -> symbols.add(assignment.symbol()));
            case Plan.Aggregate aggregate ->
                aggregate.calls().forEach(call -> addCallResult(call.arguments(), call.symbol()));
            case Plan.Window window -> window.calls().forEach(call -> addCallResult(call.arguments(), call.symbol()));
            case Plan.SetOperation operation -> {
                addDerivedSymbols(operation.left().outputs(), operation.outputs());
                addDerivedSymbols(operation.right().outputs(), operation.outputs());
            }
            case Plan.CommonTableScan scan
            when outputsByCommonTableId.containsKey(scan.id()) ->
                addDerivedSymbols(outputsByCommonTableId.get(scan.id()), scan.outputs());
            case Plan.Values _, Plan.TableFunction _ -> {
                if (Plans.getExpressions(plan).stream().anyMatch(this::mayBeExtended)) {
                    symbols.addAll(plan.outputs());
                }
            }
            case Plan.CommonTableScan _, Plan.InputRelation _ -> symbols.addAll(plan.outputs());
        }
    }

    private boolean mayBeExtended(Expression expression) {
        return Expressions.anyMatch(expression, node -> Expressions.getSubquery(node) != null)
                || !Collections.disjoint(symbols, Expressions.getReferencedSymbols(expression));
    }

    private void addCallResult(List<Symbol> arguments, Symbol result) {
        if (!Collections.disjoint(symbols, arguments)) {
            symbols.add(result);
        }
    }

    private void addDerivedSymbols(List<Symbol> sources, List<Symbol> outputs) {
        for (int index = 0; index < outputs.size(); index++) {
            if (symbols.contains(sources.get(index))) {
                symbols.add(outputs.get(index));
            }
        }
    }
}
