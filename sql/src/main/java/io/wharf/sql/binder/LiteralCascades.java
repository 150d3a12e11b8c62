package io.wharf.sql.binder;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeDefinition;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.Keywords;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Extends the drop of a table or view to the defaults and checks whose {@code regclass} literals name it. Without CASCADE they are error 2BP01. */
final class LiteralCascades {
    private final BindContext context;
    private final SchemaCatalog catalog;
    private final boolean cascade;
    private final Set<Long> droppedIds;
    private final List<SchemaChange> changes;
    private final List<String> notices;

    private LiteralCascades(BindContext context, Command.ChangeSchema ddl, boolean cascade) {
        this.context = context;
        this.catalog = context.getEnvironment().catalog();
        this.cascade = cascade;
        this.changes = new ArrayList<>(ddl.changes());
        this.notices = new ArrayList<>(ddl.notices());
        this.droppedIds = Streams.stream(Iterables.filter(changes, SchemaChange.DropRelation.class))
                .map(SchemaChange.DropRelation::relationId)
                .collect(Collectors.toSet());
    }

    static Command completeCommand(BindContext context, Command command, boolean cascade) {
        return switch (command) {
            case Command.ChangeSchema ddl -> completeChanges(context, ddl, cascade);
            case Command.RewriteTable rewrite ->
                new Command.RewriteTable(completeChanges(context, rewrite.change(), cascade), rewrite.insert());
            default -> command;
        };
    }

    static Command.ChangeSchema completeChanges(BindContext context, Command.ChangeSchema ddl, boolean cascade) {
        LiteralCascades cascades = new LiteralCascades(context, ddl, cascade);
        if (cascades.droppedIds.isEmpty()) {
            return ddl;
        }
        new ChangedCatalog(cascades.catalog, ddl.changes())
                .getRelations().stream()
                        .filter(cascades::hasLiterals)
                        .sorted(Comparator.comparing(RelationDefinition::name))
                        .forEach(cascades::updateRelation);
        return new Command.ChangeSchema(ddl.commandTag(), cascades.changes, cascades.notices);
    }

    /** Most definitions have no literal, and are not copied. */
    private boolean hasLiterals(RelationDefinition relation) {
        List<ColumnDefinition> columns =
                relation instanceof FunctionDefinition function ? function.parameters() : relation.columns();
        List<CheckConstraint> checks = switch (relation) {
            case TableDefinition table -> table.checks();
            case TypeDefinition type -> type.checks();
            default -> List.of();
        };
        return columns.stream()
                        .anyMatch(column -> !listRelations(column.defaultSql()).isEmpty())
                || checks.stream().anyMatch(check -> !listRelations(check.sql()).isEmpty());
    }

    private List<RelationDefinition> listRelations(@Nullable String sql) {
        return sql == null ? List.of() : TableLiterals.listRelations(sql, catalog);
    }

    /** {@code relation} is a definition as the statement's other changes leave it. */
    private void updateRelation(RelationDefinition relation) {
        RelationDefinition edited = switch (relation) {
            case TableDefinition table ->
                table.mapColumns(column -> updateDefault(table, column))
                        .withChecks(filterChecks(table, table.checks()));
            case TypeDefinition domain
            when domain.base() != null ->
                domain.withDomain(
                        updateDefault(domain, domain.columns().getFirst()), filterChecks(domain, domain.checks()));
            case FunctionDefinition function ->
                function.withParameters(function.parameters().stream()
                        .map(parameter -> updateDefault(function, parameter))
                        .toList());
            default -> relation;
        };
        if (edited.equals(relation)) {
            return;
        }
        int index = changes.lastIndexOf(new SchemaChange.AlterRelation(relation));
        if (index >= 0) {
            changes.set(index, new SchemaChange.AlterRelation(edited));
        } else {
            changes.add(new SchemaChange.AlterRelation(edited));
            context.getCascadedRelationIds().add(relation.id());
        }
    }

    private ColumnDefinition updateDefault(RelationDefinition relation, ColumnDefinition column) {
        String dependent = "default value for "
                + (relation instanceof TableDefinition
                        ? "column " + Keywords.quoteIdentifier(column.name()) + " of "
                        : "")
                + DropBinder.describeRelation(relation);
        // A generated column cannot lose its expression, and the callers of a function may omit the argument.
        if (!checkLiterals(column.defaultSql(), dependent)
                || column.generation() != null
                || relation instanceof FunctionDefinition) {
            return column;
        }
        notices.add("drop cascades to " + dependent);
        return column.withDefaultSql(null);
    }

    private List<CheckConstraint> filterChecks(RelationDefinition relation, List<CheckConstraint> checks) {
        List<CheckConstraint> remaining = new ArrayList<>();
        for (CheckConstraint check : checks) {
            String dependent = "constraint " + check.name() + " on " + DropBinder.describeRelation(relation);
            if (checkLiterals(check.sql(), dependent)) {
                notices.add("drop cascades to " + dependent);
            } else {
                remaining.add(check);
            }
        }
        return remaining;
    }

    /** Returns whether {@code sql} names a dropped relation, which is error 2BP01 unless {@link #cascade}. */
    private boolean checkLiterals(@Nullable String sql, String dependent) {
        for (RelationDefinition relation : listRelations(sql)) {
            if (droppedIds.contains(relation.id())) {
                if (!cascade) {
                    throw DropBinder.createDependencyError(DropBinder.describeRelation(relation), List.of(dependent));
                }
                return true;
            }
        }
        return false;
    }
}
