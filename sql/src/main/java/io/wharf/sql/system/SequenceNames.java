package io.wharf.sql.system;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.TableDefinition;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Derives the name under which the catalogs list the generator of each serial or identity column as a sequence. */
final class SequenceNames {
    private final Table<Long, Integer, String> namesByTableAndColumnId = HashBasedTable.create();

    SequenceNames(List<RelationDefinition> relations) {
        SetMultimap<String, String> namesBySchema = HashMultimap.create();
        List<TableDefinition> tables = relations.stream()
                .filter(TableDefinition.class::isInstance)
                .map(TableDefinition.class::cast)
                .toList();
        relations.forEach(relation -> namesBySchema.put(relation.schemaName(), relation.name()));
        tables.forEach(table -> namesBySchema.putAll(table.schemaName(), table.listIndexNames()));
        for (TableDefinition table : tables) {
            Set<String> usedNames = namesBySchema.get(table.schemaName());
            for (ColumnDefinition column : table.columns()) {
                if (table.findIdentity(column).isPresent()) {
                    String name = ObjectNames.generateName(table.name(), column.name(), "seq", usedNames::contains);
                    usedNames.add(name);
                    namesByTableAndColumnId.put(table.id(), column.id(), name);
                }
            }
        }
    }

    /** {@code column} must be a serial or identity column. */
    String getName(TableDefinition table, ColumnDefinition column) {
        return Objects.requireNonNull(namesByTableAndColumnId.get(table.id(), column.id()));
    }
}
