package io.wharf.sql.binder;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeDefinition;
import io.wharf.sql.command.Command;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Extends DROP ... CASCADE from enums and domains to the columns of those types. */
record TypeCascades(BindContext context) {
    /**
     * Returns {@code ddl}, which drops {@code roots}, with the drops of the columns whose types are among them or based on them. A domain that
     * depends on {@code roots} only through a constraint is no such type, because PostgreSQL keeps it and its columns.
     */
    Command.ChangeSchema dropDependentColumns(
            Command.ChangeSchema ddl, Collection<? extends RelationDefinition> roots) {
        Set<Long> rootIds = roots.stream().map(RelationDefinition::id).collect(Collectors.toSet());
        List<SchemaChange> changes = new ArrayList<>();
        List<String> notices = new ArrayList<>(ddl.notices());
        for (RelationDefinition relation : context.getEnvironment().catalog().getRelations().stream()
                .sorted(Comparator.comparing(RelationDefinition::name))
                .toList()) {
            if (!(relation instanceof TableDefinition table) || table.isPartition()) {
                continue;
            }
            List<String> columnNames = table.columns().stream()
                    .filter(column -> hasAnyType(column, rootIds))
                    .map(ColumnDefinition::name)
                    .toList();
            if (!columnNames.isEmpty() && !ddl.changes().contains(new SchemaChange.DropRelation(table.id()))) {
                Command.ChangeSchema alteration = new AlterBinder(context).dropCascadedColumns(table, columnNames);
                context.getCascadedRelationIds().add(table.id());
                changes.addAll(alteration.changes());
                notices.addAll(alteration.notices());
            }
        }
        if (changes.isEmpty()) {
            return ddl;
        }
        changes.addAll(ddl.changes());
        return new Command.ChangeSchema(
                ddl.commandTag(),
                changes.stream().distinct().toList(),
                notices.stream().distinct().toList());
    }

    private boolean hasAnyType(ColumnDefinition column, Set<Long> typeIds) {
        return typeIds.contains(column.domainId())
                || typeIds.contains(column.type().getEnumId())
                || new UserTypes(context)
                        .findDomain(column.domainId())
                        .map(TypeDefinition::base)
                        .filter(base -> hasAnyType(base, typeIds))
                        .isPresent();
    }
}
