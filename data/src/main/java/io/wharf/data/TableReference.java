package io.wharf.data;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.List;

/** A foreign key of {@code child} with the table that it refers to, which may be the same. */
public record TableReference(TableDefinition child, ForeignKey key, TableDefinition parent) {
    /** Returns each foreign key of {@code catalog} under the ids of its two tables. Throws 2BP01 if one refers to no unique key. */
    public static ImmutableListMultimap<Long, TableReference> indexReferences(SchemaCatalog catalog) {
        ImmutableListMultimap.Builder<Long, TableReference> references = ImmutableListMultimap.builder();
        for (TableDefinition child : Iterables.filter(catalog.getRelations(), TableDefinition.class)) {
            for (ForeignKey key : child.foreignKeys()) {
                if (!(catalog.findRelation(key.parentId()).orElse(null) instanceof TableDefinition parent)
                        || parent.findUniqueKey(key.parentColumnIds()).isEmpty()) {
                    throw createDependencyError(child, key);
                }
                TableReference reference = new TableReference(child, key, parent);
                references.put(child.id(), reference);
                if (parent.id() != child.id()) {
                    references.put(parent.id(), reference);
                }
            }
        }
        return references.build();
    }

    public static WharfException createDependencyError(TableDefinition child, ForeignKey key) {
        return new WharfException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop a table or its unique key because constraint %s on table %s depends on it"
                                .formatted(key.name(), child.name()))
                .withHint("Drop the constraint first, or use DROP ... CASCADE.");
    }

    public List<ColumnDefinition> getChildColumns() {
        return key.columnIds().stream().map(child::getColumnById).toList();
    }

    public List<ColumnDefinition> getParentColumns() {
        return key.parentColumnIds().stream().map(parent::getColumnById).toList();
    }

    public List<SqlType> getParentTypes() {
        return getParentColumns().stream().map(ColumnDefinition::type).toList();
    }
}
