package io.wharf.engine.views;

import io.wharf.data.TableDefinition;
import io.wharf.data.ViewStates;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The query of a view, divided at the operators whose results are {@linkplain GroupState stored}. */
final class StagedQuery {
    private final RefreshTables tables;
    private final long viewId;
    private final List<TableDefinition> existingTables;
    private final List<GroupState> states = new ArrayList<>();
    private final Plan rows;

    /** {@code query} is normalized. A state uses the one of {@code existingTables} at its index if that has its column types. */
    StagedQuery(Plan query, long viewId, List<TableDefinition> existingTables, RefreshTables tables) {
        this.tables = tables;
        this.viewId = viewId;
        this.existingTables = existingTables;
        rows = Plans.rewrite(query, this::stageNode);
        requireDeterminism(rows);
    }

    /** Returns the states, each after those that it reads. */
    List<GroupState> getStates() {
        return states;
    }

    /** Returns the view's rows, from its sources and states. */
    Plan getRows() {
        return rows;
    }

    private Plan stageNode(Plan node) {
        boolean combinesRows = node instanceof Plan.Aggregate
                || node instanceof Plan.DistinctOn
                || (node instanceof Plan.SetOperation set && set.operator() != Plan.SetOperator.UNION);
        if (!combinesRows || !Plans.getFreeSymbols(node).isEmpty()) {
            return node;
        }
        if (node instanceof Plan.Aggregate aggregate && AdditiveAggregate.isAdditive(aggregate)) {
            AdditiveAggregate measures = new AdditiveAggregate(aggregate, tables.symbols);
            return measures.computeResults(addState(measures.getPartial(), measures), groups -> addState(groups, null));
        }
        return addState(node, null);
    }

    private Plan addState(Plan node, @Nullable AdditiveAggregate measures) {
        List<Symbol> keys = switch (node) {
            case Plan.Aggregate aggregate ->
                aggregate.keys().stream()
                        .filter(key -> aggregate.groupingSets().stream().allMatch(set -> set.contains(key)))
                        .toList();
            case Plan.DistinctOn distinct -> distinct.keys();
            default -> node.outputs();
        };
        if (measures == null && keys.isEmpty() && !PlanDeltas.readsOnlyStates(node)) {
            throw new FullRefreshException(
                    "the query has an aggregate over all rows other than count, min, max, or sum or avg of exact numbers");
        }
        Plans.getInputs(node).forEach(StagedQuery::requireDeterminism);
        TableDefinition table =
                RefreshTables.defineTable(ViewStates.formatName(viewId, states.size()), node.getOutputTypes());
        if (states.size() < existingTables.size()
                && existingTables.get(states.size()).getColumnTypes().equals(table.getColumnTypes())) {
            table = existingTables.get(states.size());
        }
        states.add(new GroupState(table, node, keys, measures));
        return tables.scanTable(table, node.outputs());
    }

    private static void requireDeterminism(Plan plan) {
        if (!Determinism.isRepeatable(plan)) {
            throw new FullRefreshException(
                    "the query has a correlated subquery whose result depends on the order of rows");
        }
    }
}
