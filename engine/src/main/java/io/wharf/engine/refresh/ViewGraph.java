package io.wharf.engine.refresh;

import com.google.common.collect.Iterables;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.google.common.graph.Traverser;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.engine.views.RefreshRecords;
import io.wharf.table.state.DatabaseState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The views that one group refreshes in a database, and which of them read which. */
final class ViewGraph {
    private final DatabaseState state;
    private final String groupName;

    ViewGraph(DatabaseState state, String groupName) {
        this.state = state;
        this.groupName = groupName;
    }

    static List<TableDefinition> listScheduledViews(SchemaCatalog catalog) {
        List<TableDefinition> views = new ArrayList<>();
        Iterables.filter(catalog.getRelations(), TableDefinition.class).forEach(table -> {
            if (table.findSchedule() != null) {
                views.add(table);
            }
        });
        return views;
    }

    private boolean isMember(RelationDefinition relation) {
        return relation instanceof TableDefinition table
                && table.findSchedule() != null
                && table.findSchedule().groupName().equals(groupName);
    }

    /** Returns the group's views that {@code view} reads directly, or through views that are not materialized. */
    Set<TableDefinition> findSources(RelationDefinition view) {
        Set<Long> ids = new LinkedHashSet<>(((ViewDefinition) view.describeAsView()).dependencyIds());
        // Only the record shows what the query reads through functions and policies.
        ids.addAll(RefreshRecords.getPosition(state, view.id())
                .getRefresh()
                .getSourceChangeCountsMap()
                .keySet());
        Set<TableDefinition> sources = new LinkedHashSet<>();
        for (long id : ids) {
            RelationDefinition source = state.getCatalog().findRelation(id).orElse(null);
            if (source instanceof ViewDefinition) {
                sources.addAll(findSources(source));
            } else if (source != null && isMember(source)) {
                sources.add((TableDefinition) source);
            }
        }
        return sources;
    }

    /** Returns {@code views} and all views of the group on which they depend, each after its sources. */
    List<TableDefinition> addSources(Collection<TableDefinition> views) {
        List<TableDefinition> ordered = new ArrayList<>();
        Traverser.forGraph(this::findSources).depthFirstPostOrder(views).forEach(ordered::add);
        return ordered;
    }

    /** Returns the sets of {@code views} that are connected by reads. */
    List<Set<TableDefinition>> listComponents(List<TableDefinition> views) {
        MutableGraph<TableDefinition> graph =
                GraphBuilder.undirected().allowsSelfLoops(true).build();
        views.stream().filter(this::isMember).forEach(view -> {
            graph.addNode(view);
            findSources(view).forEach(source -> graph.putEdge(view, source));
        });
        List<Set<TableDefinition>> components = new ArrayList<>();
        Set<TableDefinition> visited = new HashSet<>();
        for (TableDefinition view : graph.nodes()) {
            if (!visited.contains(view)) {
                components.add(Graphs.reachableNodes(graph, view));
                visited.addAll(components.getLast());
            }
        }
        return components;
    }
}
