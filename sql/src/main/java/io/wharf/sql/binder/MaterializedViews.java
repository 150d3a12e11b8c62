package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Materialization;
import io.wharf.data.RefreshSchedule;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.command.Command;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.system.SystemCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Binds CREATE and REFRESH MATERIALIZED VIEW. */
record MaterializedViews(BindContext context) {
    Command bindCreate(SchemaSyntax.CreateMaterializedView create) {
        if (!create.table().withData()) {
            context.markAsDefinitionOnly();
        }
        context.getZonedLiterals().startRecording();
        return new CreateBinder(context).bindCreateTableAs(create.table(), table -> {
            if (!context.getParameters().getResolvedTypes().isEmpty()
                    || !context.getPastTables().listTables().isEmpty()
                    || Stream.concat(Stream.of(table), context.getRelations().getScannedRelations().stream())
                            .anyMatch(relation -> SystemCatalog.isTemporarySchema(relation.schemaName()))) {
                throw WharfException.createUnsupported(
                        "a parameter, AS OF or a temporary relation in a materialized view");
            }
            return table.withVariant(new Materialization(
                    context.getZonedLiterals().finishRecording(create.querySql(), create.queryOffset()),
                    context.getRelations().getDependencies().listDependencies(),
                    create.table().withData(),
                    null));
        });
    }

    Command bindRefresh(SchemaSyntax.Refresh refresh) {
        RelationDefinition relation = context.getRelations().resolveRelation(refresh.name());
        DropBinder.checkKind(relation, SchemaSyntax.ObjectKind.MATERIALIZED_VIEW);
        ViewDefinition view = (ViewDefinition) relation.describeAsView();
        TableDefinition table = ((TableDefinition) relation)
                .withVariant(new Materialization(
                        view.querySql(),
                        view.dependencies(),
                        refresh.withData(),
                        ((TableDefinition) relation).findSchedule()));
        List<SchemaChange> changes = new ArrayList<>(List.of(new SchemaChange.TruncateTable(table.id())));
        if (!table.equals(relation)) {
            changes.add(new SchemaChange.AlterRelation(table));
        }
        Command.ChangeSchema change = new Command.ChangeSchema(Command.RewriteTable.REFRESH_TAG, changes, List.of());
        return refresh.withData()
                ? new Command.RewriteTable(
                        change,
                        InsertBinder.createInsert(
                                context,
                                new WriteTarget(context, table, null).skipDomainChecks(_ -> true),
                                List.of(),
                                context.getRelations().expandAsOwner(view)))
                : change;
    }

    /** Returns {@code table} with the schedule of {@code change}. The RESET of either parameter removes it. */
    static TableDefinition applyParameters(TableDefinition table, SchemaSyntax.StorageParameters change) {
        if (!(table.variant() instanceof Materialization materialization)
                || !RefreshSchedule.PARAMETERS.containsAll(change.values().keySet())) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%s and %s are the parameters of a materialized view, which has no retention period"
                            .formatted(RefreshSchedule.LAG_PARAMETER, RefreshSchedule.GROUP_PARAMETER));
        }
        return table.withVariant(materialization.withSchedule(
                change.values().isEmpty()
                        ? null
                        : RefreshSchedule.applyParameters(materialization.schedule(), change.values())));
    }

    /** Throws 55000 if the bound statement would read a materialized view that has no data. */
    void checkPopulated() {
        for (Plan.TableScan scan : context.getScans()) {
            if (scan.table().variant() instanceof Materialization materialization
                    && !materialization.isPopulated()
                    && !context.isDefinitionOnly()) {
                throw new WharfException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "materialized view \"%s\" has not been populated"
                                        .formatted(scan.table().name()))
                        .withHint("Use the REFRESH MATERIALIZED VIEW command.");
            }
        }
    }
}
