package io.wharf.optimizer.rewrite;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Replaces each use of a common table that only filters a table with projections by a copy of its query. Each use can then read totals,
 * which costs less than computing the rows once.
 */
public final class ProjectedCommonTables {
    private final SymbolAllocator symbols;

    private ProjectedCommonTables(SymbolAllocator symbols) {
        this.symbols = symbols;
    }

    public static Plan rewritePlan(Plan plan) {
        return Plans.containsNode(plan, ProjectedCommonTables::hasFilteredScan)
                ? Plans.rewrite(plan, new ProjectedCommonTables(SymbolAllocator.startAfter(plan))::inlineTables)
                : plan;
    }

    private static boolean hasFilteredScan(Plan node) {
        return node instanceof Plan.With with
                && with.tables().stream().anyMatch(table -> isFilteredScan(table.query()));
    }

    private static boolean isFilteredScan(Plan query) {
        return switch (query) {
            case Plan.TableScan scan ->
                scan.rowAddress() == null
                        && scan.table().indexes().stream().anyMatch(index -> index.projection() != null);
            case Plan.Filter _, Plan.Project _, Plan.SecurityBarrier _ ->
                Plans.getExpressions(query).stream().allMatch(Expressions::isRepeatable)
                        && isFilteredScan(Plans.getInputs(query).getFirst());
            default -> false;
        };
    }

    private Plan inlineTables(Plan node) {
        if (!(node instanceof Plan.With with) || !hasFilteredScan(with)) {
            return node;
        }
        Map<Integer, Plan> queriesById = new HashMap<>();
        List<Plan.CommonTable> keptTables = new ArrayList<>();
        for (Plan.CommonTable table : with.tables()) {
            if (isFilteredScan(table.query())) {
                queriesById.put(table.id(), table.query());
            } else {
                keptTables.add(table);
            }
        }
        return Plans.rewrite(
                keptTables.isEmpty() ? with.input() : new Plan.With(keptTables, with.input()),
                part -> part instanceof Plan.CommonTableScan scan && queriesById.containsKey(scan.id())
                        ? Plans.renameOutputs(
                                copyQuery(Objects.requireNonNull(queriesById.get(scan.id())), new HashMap<>()),
                                scan.outputs())
                        : part);
    }

    /** Returns {@code query} with new symbols, and adds to {@code copies} the column that replaces each of the old ones. */
    private Plan copyQuery(Plan query, Map<Symbol, Expression> copies) {
        if (query instanceof Plan.TableScan scan) {
            return new Plan.TableScan(
                    scan.table(),
                    scan.columns().stream()
                            .map(column -> copySymbol(column, copies))
                            .toList(),
                    null);
        }
        Plan copy = Plans.mapExpressions(
                Plans.mapInputs(query, input -> copyQuery(input, copies)),
                expression -> Expressions.replaceColumns(expression, copies));
        return copy instanceof Plan.Project project
                ? new Plan.Project(
                        project.input(),
                        project.assignments().stream()
                                .map(assignment -> new Plan.Assignment(
                                        copySymbol(assignment.symbol(), copies), assignment.expression()))
                                .toList())
                : copy;
    }

    private Symbol copySymbol(Symbol symbol, Map<Symbol, Expression> copies) {
        return ((Expression.Column)
                        copies.computeIfAbsent(symbol, _ -> new Expression.Column(symbols.createSymbol(symbol.type()))))
                .symbol();
    }
}
