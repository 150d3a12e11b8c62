package io.wharf.engine.access;

import io.wharf.data.ColumnDefinition;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the columns whose values a statement uses. A scan outputs every column of its table, used or not. */
final class ColumnReads {
    private ColumnReads() {}

    /** Returns whether {@code statement} uses the column in any version of the table. */
    static boolean readsColumn(BoundStatement statement, long tableId, int columnId) {
        List<Plan> plans = CommandQueries.listPlans(statement.command());
        // CLONE and RESTORE have no plan, and copy every column.
        return plans.isEmpty() || plans.stream().anyMatch(plan -> readsColumn(statement, plan, tableId, columnId));
    }

    private static boolean readsColumn(BoundStatement statement, Plan plan, long tableId, int columnId) {
        Set<Long> scanIds = new HashSet<>(Set.of(tableId));
        statement.pastTables().stream()
                .filter(past -> past.definition().id() == tableId)
                .forEach(past -> scanIds.add(past.scanId()));
        statement.changes().scans().stream()
                .filter(scan -> scan.tableId() == tableId)
                .flatMap(scan -> Stream.concat(Stream.ofNullable(scan.removedRows()), Stream.of(scan.addedRows())))
                .forEach(rows -> scanIds.add(rows.id()));
        Set<Symbol> usedSymbols = new HashSet<>(plan.outputs());
        Set<Symbol> columnSymbols = new HashSet<>();
        Plans.forEachNode(plan, node -> {
            usedSymbols.addAll(Plans.getReferencedSymbols(node));
            if (!usesOnlyReferencedSymbols(node)) {
                Plans.getInputs(node).forEach(input -> usedSymbols.addAll(input.outputs()));
            }
            for (Expression expression : Plans.getExpressions(node)) {
                Expressions.forEachNode(
                        expression,
                        part -> Optional.ofNullable(Expressions.getSubquery(part))
                                .ifPresent(subquery -> usedSymbols.addAll(subquery.outputs())));
            }
            if (node instanceof Plan.TableScan scan
                    && scanIds.contains(scan.table().id())) {
                int index = scan.table().columns().stream()
                        .map(ColumnDefinition::id)
                        .toList()
                        .indexOf(columnId);
                if (index >= 0) {
                    columnSymbols.add(scan.columns().get(index));
                }
            }
        });
        return columnSymbols.stream().anyMatch(usedSymbols::contains);
    }

    /** Other nodes use the columns of their inputs by position. */
    private static boolean usesOnlyReferencedSymbols(Plan node) {
        return switch (node) {
            case Plan.Project _,
                    Plan.Aggregate _,
                    Plan.Filter _,
                    Plan.SecurityBarrier _,
                    Plan.Join _,
                    Plan.Sort _,
                    Plan.Limit _,
                    Plan.Window _,
                    Plan.DistinctOn _ -> true;
            default -> false;
        };
    }
}
