package io.wharf.executor.printer;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Traces the symbols of one plan through the projections that rename them. */
final class SymbolOrigins {
    private final Map<Symbol, Symbol> sourcesByAlias = new HashMap<>();

    /** The symbols that DuckDB replaces by an expression when it pushes a filter down. */
    private final Set<Symbol> replaceableSymbols = new HashSet<>();

    SymbolOrigins(Plan root) {
        Plans.forEachNode(root, node -> {
            switch (node) {
                case Plan.Project project -> project.assignments().forEach(this::addAssignment);
                case Plan.Values _, Plan.SetOperation _, Plan.CommonTableScan _ ->
                    replaceableSymbols.addAll(node.outputs());
                default -> {}
            }
        });
    }

    /** Returns whether {@code expression} is known to read a column even after DuckDB has rewritten it and pushed it down. */
    boolean staysVariable(Expression expression) {
        return switch (expression) {
            case Expression.Column column -> !isReplaceable(column.symbol());
            case Expression.Cast _, Expression.Call _ -> {
                List<Expression> operands = Expressions.getOperands(expression).stream()
                        .filter(operand ->
                                !(operand instanceof Expression.Constant constant && constant.value() != null))
                        .toList();
                yield !operands.isEmpty() && operands.stream().allMatch(this::staysVariable);
            }
            default -> false;
        };
    }

    /** Returns whether {@code output} of {@code plan} is a table's column that has passed only filters and projections. */
    static boolean isScannedColumn(Symbol output, Plan plan) {
        return switch (plan) {
            case Plan.TableScan _ -> true;
            case Plan.Filter filter -> isScannedColumn(output, filter.input());
            case Plan.Project project ->
                project.assignments().stream()
                        .anyMatch(assignment -> assignment.symbol().equals(output)
                                && assignment.expression() instanceof Expression.Column(Symbol source)
                                && isScannedColumn(source, project.input()));
            default -> false;
        };
    }

    private void addAssignment(Plan.Assignment assignment) {
        if (!(assignment.expression() instanceof Expression.Column(Symbol source))) {
            replaceableSymbols.add(assignment.symbol());
        } else if (!source.equals(assignment.symbol())) {
            sourcesByAlias.put(assignment.symbol(), source);
        }
    }

    private boolean isReplaceable(Symbol symbol) {
        // A rewritten plan can rename a symbol and restore its name.
        Set<Symbol> visitedSymbols = new HashSet<>();
        for (Symbol alias = symbol; alias != null && visitedSymbols.add(alias); alias = sourcesByAlias.get(alias)) {
            if (replaceableSymbols.contains(alias)) {
                return true;
            }
        }
        return false;
    }
}
