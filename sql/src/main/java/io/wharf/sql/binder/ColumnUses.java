package io.wharf.sql.binder;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.sql.plan.Expression;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Collects the columns that a statement and its stored texts name. A reference counts only for the relations of its own text. */
final class ColumnUses {
    private record NamedRow(
            String databaseName,
            RelationUses.Use use,
            RelationDefinition relation,
            List<Expression> values,
            Set<Expression> references) {}

    private final List<NamedRow> rows = new ArrayList<>();
    private final Table<String, RelationUses.Use, Set<Integer>> columnIds = HashBasedTable.create(1, 2);
    private Set<Expression> references = new HashSet<>();

    <T> T bindSeparateText(Supplier<T> binder) {
        Set<Expression> enclosingReferences = references;
        references = new HashSet<>();
        try {
            return binder.get();
        } finally {
            references = enclosingReferences;
        }
    }

    /** Records that the current text, which belongs to {@code viewId}, can refer to the columns of {@code relation} as {@code values}. */
    void recordRow(String databaseName, long viewId, RelationDefinition relation, List<Expression> values) {
        rows.add(new NamedRow(
                databaseName,
                new RelationUses.Use(viewId, relation.id(), Privilege.SELECT),
                relation,
                values,
                references));
    }

    void recordReference(Expression value) {
        if (!(value instanceof Expression.Constant)) {
            references.add(value);
        }
    }

    boolean isReferenced(Expression value) {
        return references.contains(value);
    }

    void recordAssignments(
            String databaseName, TableDefinition table, Privilege privilege, Collection<Integer> columnIndexes) {
        Set<Integer> ids = columnIds
                .row(databaseName)
                .computeIfAbsent(
                        new RelationUses.Use(RelationUses.STATEMENT_ID, table.id(), privilege), _ -> new HashSet<>());
        columnIndexes.forEach(index -> ids.add(table.columns().get(index).id()));
    }

    Map<RelationUses.Use, Set<Integer>> listColumnIds(String databaseName) {
        for (NamedRow row : rows) {
            Set<Integer> ids = columnIds.row(row.databaseName()).computeIfAbsent(row.use(), _ -> new HashSet<>());
            for (int index = 0; index < row.relation().columns().size(); index++) {
                if (row.references().contains(row.values().get(index))) {
                    ids.add(row.relation().columns().get(index).id());
                }
            }
        }
        return Map.copyOf(Maps.transformValues(columnIds.row(databaseName), Set::copyOf));
    }
}
