package io.wharf.engine.views;

import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored result of an operator that combines rows: an aggregation, DISTINCT ON, INTERSECT or EXCEPT. The operators above it read
 * {@code table}, so they see exactly the old rows that the view was computed from.
 *
 * @param keys the outputs of {@code node} whose values divide its inputs into independent groups
 * @param measures present if the changed rows alone can update a group
 */
record GroupState(
        TableDefinition table,
        Plan node,
        List<Symbol> keys,
        @Nullable AdditiveAggregate measures) {
    /** Applies the deltas of the inputs to the table, and adds its own change to {@code deltas}. */
    void updateRows(RefreshTables tables, PlanDeltas deltas) {
        if (!deltas.isChanged(node)) {
            return;
        }
        Plan partials = measures == null ? null : measures.aggregateDelta(deltas);
        if (measures != null && partials == null) {
            return;
        }
        KeyRestriction groups = keys.isEmpty()
                ? null
                : partials != null
                        ? KeyRestriction.collectKeys(tables, List.of(partials), Calls.readSymbols(keys))
                        : findChangedKeys(tables, deltas);
        if (!keys.isEmpty() && (groups == null || groups.isEmpty())) {
            return;
        }
        Plan stored = tables.scanTable(table, node.outputs(), tables.symbols.createSymbol(SqlType.BIGINT));
        RefreshTables.StoredRows oldRows =
                tables.storeRows(groups == null ? stored : groups.restrictPlan(stored, Calls.readSymbols(keys)));
        RefreshTables.StoredRows newRows = tables.storeRows(
                measures == null || partials == null
                        ? List.of(recomputeGroups(groups))
                        : mergeGroups(tables, measures.mergeGroups(partials, oldRows.table(), tables)));
        TableDefinition older = tables.addVersion(tables.getWorkspace().getSnapshot(), table.id());
        if (oldRows.rowCount() > 0) {
            var _ = tables.deleteRows(table, tables.scanTable(oldRows.table(), stored.outputs()));
        }
        if (newRows.rowCount() > 0) {
            var _ = tables.insertRows(table, tables.scanTable(newRows.table(), node.outputs()));
        }
        deltas.addChange(
                table.id(),
                new PlanDeltas.TableChange(
                        older,
                        newRows.rowCount() == 0 ? null : newRows.table(),
                        oldRows.rowCount() == 0 ? null : oldRows.table()));
    }

    private @Nullable KeyRestriction findChangedKeys(RefreshTables tables, PlanDeltas deltas) {
        List<Plan> keyPlans = new ArrayList<>();
        for (Plan input : Plans.getInputs(node)) {
            deltas.deriveDelta(input)
                    .forEach(term -> keyPlans.add(Calls.projectValues(term, listInputKeys(input), tables.symbols)));
        }
        return keyPlans.isEmpty() ? null : new KeyRestriction(tables, keyPlans);
    }

    private List<Expression> listInputKeys(Plan input) {
        return Calls.readSymbols(node instanceof Plan.SetOperation ? input.outputs() : keys);
    }

    /** Null stands for all groups. */
    private Plan recomputeGroups(@Nullable KeyRestriction groups) {
        return groups == null ? node : Plans.mapInputs(node, input -> groups.restrictPlan(input, listInputKeys(input)));
    }

    /** The last output of {@code merged} tells whether a group has lost its minimum or maximum. */
    private List<Plan> mergeGroups(RefreshTables tables, Plan merged) {
        if (measures == null || !measures.hasExtremes()) {
            return List.of(Plans.selectOutputs(
                    merged, merged.outputs().subList(0, node.outputs().size())));
        }
        Symbol isStale = merged.outputs().getLast();
        Plan rows = tables.scanTable(tables.storeRows(merged).table(), Calls.appendElement(node.outputs(), isStale));
        Plan staleRows = new Plan.Filter(rows, Calls.readSymbol(isStale));
        Plan validRows = Plans.selectOutputs(
                new Plan.Filter(rows, new Expression.Not(Calls.readSymbol(isStale))), node.outputs());
        if (keys.isEmpty()) {
            return List.of(tables.readRows(staleRows).rowCount() == 0 ? validRows : node);
        }
        KeyRestriction staleGroups = KeyRestriction.collectKeys(tables, List.of(staleRows), Calls.readSymbols(keys));
        return staleGroups.isEmpty() ? List.of(validRows) : List.of(validRows, recomputeGroups(staleGroups));
    }
}
