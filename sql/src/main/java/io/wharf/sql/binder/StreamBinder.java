package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.StreamOptions;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.command.ChangeAccess;
import io.wharf.sql.command.Command;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.system.SystemCatalog;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Binds the DDL of streams. A stream is a view on one table, without a query of its own, that holds a position in it. */
record StreamBinder(BindContext context) {
    private static final String CREATE_TAG = "CREATE STREAM";

    Command bindCreate(SchemaSyntax.CreateStream create) {
        TableChanges changes = context.getChanges();
        TableDefinition table = changes.resolveTable(create.tableName());
        // A privilege on any column suffices, since each read is checked.
        context.getRelations()
                .recordColumns(table, Collections.nCopies(table.columns().size(), Expressions.FALSE));
        checkColumnNames(table);
        CreateBinder creator = new CreateBinder(context);
        TableDefinition shape = creator.defineEmptyTable(create.relation());
        if (SystemCatalog.isTemporarySchema(shape.schemaName())) {
            throw WharfException.createUnsupported("a temporary stream");
        }
        RelationDefinition replaced = create.orReplace()
                ? context.getEnvironment()
                        .catalog()
                        .findRelation(shape.schemaName(), shape.name())
                        .orElse(null)
                : null;
        String writtenName = ViewDependencies.formatName(create.tableName());
        ViewDefinition stream = new ViewDefinition(
                replaced == null ? shape.id() : replaced.id(),
                shape.schemaName(),
                shape.name(),
                StreamOptions.listColumns(table),
                "SELECT NULL FROM " + writtenName,
                List.of(new ViewDefinition.Dependency(writtenName, table.id(), List.of())),
                replaced == null ? Map.of() : replaced.comments(),
                Set.of(),
                create.options());
        Command.ChangeSchema command = replaced == null
                ? creator.createRelation(CREATE_TAG, stream, create.relation().ifNotExists())
                : replaceStream(replaced, stream);
        if (!command.changes().isEmpty() && create.start() != SchemaSyntax.StreamStart.UNKNOWN) {
            changes.addMove(bindStart(create, stream, table));
        }
        return command;
    }

    private static void checkColumnNames(TableDefinition table) {
        for (ColumnDefinition column : StreamOptions.METADATA_COLUMNS) {
            if (Field.getColumnNames(table).contains(column.name())) {
                throw new WharfException(
                        SqlState.DUPLICATE_COLUMN,
                        "column \"%s\" of table \"%s\" conflicts with a column of the stream"
                                .formatted(column.name(), table.name()));
            }
        }
    }

    private static Command.ChangeSchema replaceStream(RelationDefinition replaced, ViewDefinition stream) {
        DropBinder.checkKind(replaced, SchemaSyntax.ObjectKind.STREAM);
        // The grants on a stream must not pass to another table, so that needs a new stream.
        if (replaced.readsRelation(stream.dependencyIds().getFirst())) {
            return new Command.ChangeSchema(CREATE_TAG, List.of(new SchemaChange.AlterRelation(stream)), List.of());
        }
        throw new WharfException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "cannot change the table of stream \"" + replaced.name() + "\"")
                .withHint("Drop the stream first.");
    }

    private ChangeAccess.Move bindStart(
            SchemaSyntax.CreateStream create, ViewDefinition stream, TableDefinition table) {
        long tableId = context.getChanges().getStorageId(table);
        if (create.point() == null) {
            return new ChangeAccess.Move(
                    stream.id(),
                    tableId,
                    create.start() == SchemaSyntax.StreamStart.INITIAL_ROWS
                            ? ChangeAccess.Target.EMPTY_TABLE
                            : ChangeAccess.Target.SNAPSHOT);
        }
        SchemaHistory.PastCatalog start = context.getPastTables().openPoint(create.point());
        context.getChanges()
                .findTable(start, table)
                .ifPresent(earlier -> context.getPastTables().addTable(earlier, start));
        return new ChangeAccess.Move(stream.id(), tableId, ChangeAccess.Target.PAST_VERSION, start.version());
    }

    Command bindAdvance(SchemaSyntax.AdvanceStream advance) {
        RelationDefinition stream = context.getRelations().resolveRelation(advance.name());
        DropBinder.checkKind(stream, SchemaSyntax.ObjectKind.STREAM);
        context.getRelations().recordSchemaUsage(stream);
        TableDefinition table = (TableDefinition) context.getEnvironment()
                .catalog()
                .findRelation(stream.listSources().getFirst().relationId())
                .orElseThrow();
        context.getChanges()
                .addMove(new ChangeAccess.Move(
                        stream.id(), context.getChanges().getStorageId(table), ChangeAccess.Target.END_OF_CHANGES));
        return new Command.ChangeSchema("ALTER STREAM", List.of(), List.of());
    }
}
