package io.wharf.data;

import com.google.common.collect.Collections2;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Names the state tables of materialized views, which hold the groups that an incremental refresh updates. Storage treats them as
 * ordinary tables. No statement can name one, and each is dropped with its view.
 */
public final class ViewStates {
    /** No catalog lists this schema. */
    public static final String SCHEMA_NAME = "pg_view_state";

    private ViewStates() {}

    public static String formatName(long viewId, int stateIndex) {
        return viewId + "_" + stateIndex;
    }

    public static boolean isStateTable(RelationDefinition relation) {
        return relation.schemaName().equals(SCHEMA_NAME);
    }

    /** Returns the state tables of the view {@code viewId}, by index. */
    public static List<TableDefinition> listTables(SchemaCatalog catalog, long viewId) {
        List<TableDefinition> tables = new ArrayList<>(0);
        while (catalog.findRelation(SCHEMA_NAME, formatName(viewId, tables.size()))
                        .orElse(null)
                instanceof TableDefinition table) {
            tables.add(table);
        }
        return tables;
    }

    /** Returns the relations of {@code catalog} other than state tables. */
    public static Collection<RelationDefinition> listUserRelations(SchemaCatalog catalog) {
        return Collections2.filter(catalog.getRelations(), relation -> !isStateTable(relation));
    }
}
