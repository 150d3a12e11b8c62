package io.wharf.sql.binder;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeDefinition;
import io.wharf.data.UserObject;
import io.wharf.sql.command.Command;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.system.SystemCatalog;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the stored values of VIRTUAL columns equal to their expressions. DDL on functions or types after which such a column binds
 * differently rewrites its table, or is refused. Except for the replacement of a function, that applies only to {@link #streamCheckedTables}.
 */
record VirtualColumns(BindContext context) {
    private static final String EXPRESSION_HINT =
            "Give the column another expression with SET EXPRESSION, repeat the statement, and set the expression again.";

    /** Returns {@code command}, extended by a rewrite of the table whose virtual columns it changes. */
    Command completeCommand(Command command) {
        if (!(command instanceof Command.ChangeSchema ddl) || !mayChangeColumns(ddl.changes())) {
            return command;
        }
        SchemaCatalog catalog = context.getEnvironment().catalog();
        SchemaCatalog newCatalog = new ChangedCatalog(
                catalog, new FunctionBodies(context).completeChanges(ddl).changes());
        if (ddl.changes().size() == 1
                && ddl.changes().getFirst() instanceof SchemaChange.AlterRelation(UserObject object)
                && keepsName(object)) {
            return addRewrite(ddl, object, newCatalog);
        }
        requireSameValues(ddl.changes(), newCatalog);
        return command;
    }

    /** Throws if {@code changes} would change the values of a virtual column. */
    void checkChanges(List<SchemaChange> changes) {
        if (mayChangeColumns(changes)) {
            requireSameValues(
                    changes, new ChangedCatalog(context.getEnvironment().catalog(), changes));
        }
    }

    private boolean mayChangeColumns(List<SchemaChange> changes) {
        SchemaCatalog catalog = context.getEnvironment().catalog();
        return changes.stream().anyMatch(change -> switch (change) {
                    case SchemaChange.CreateRelation(UserObject _) -> true;
                    // The constraints and the default of a domain change no result.
                    case SchemaChange.AlterRelation(UserObject object) ->
                        !(object instanceof TypeDefinition type && type.base() != null && keepsName(type));
                    case SchemaChange.AlterRelation(RelationDefinition relation) ->
                        catalog.findRelation(relation.id())
                                .filter(old ->
                                        !TableLiterals.formatLiteral(old).equals(TableLiterals.formatLiteral(relation)))
                                .filter(this::mayBeNamedInBody)
                                .isPresent();
                    case SchemaChange.DropRelation(long id) ->
                        catalog.findRelation(id)
                                .filter(old -> old instanceof UserObject || mayBeNamedInBody(old))
                                .isPresent();
                    default -> false;
                })
                && streamTables(catalog)
                        .flatMap(VirtualColumns::streamDependentColumns)
                        .findAny()
                        .isPresent();
    }

    /** Returns whether a body in a string may have a {@code regclass} literal of {@code relation}. Such a literal follows no rename. */
    private boolean mayBeNamedInBody(RelationDefinition relation) {
        return Streams.stream(
                        Iterables.filter(context.getEnvironment().catalog().getRelations(), FunctionDefinition.class))
                .filter(function -> function.findFixedNames().isEmpty())
                .map(function -> function.bodySql().toLowerCase(Locale.ROOT))
                .anyMatch(sql ->
                        sql.contains("regclass") && sql.contains(relation.name().toLowerCase(Locale.ROOT)));
    }

    private boolean keepsName(UserObject object) {
        return context.getEnvironment()
                .catalog()
                .findRelation(object.id())
                .filter(old -> FunctionBodies.hasSameName(old, object))
                .isPresent();
    }

    /**
     * Returns the tables of {@code newCatalog} that may block {@code changes}: the temporary tables of the session, and the permanent
     * tables of the user's roles or of the owner of a changed function or type.
     */
    private Stream<TableDefinition> streamCheckedTables(List<SchemaChange> changes, SchemaCatalog newCatalog) {
        BindEnvironment environment = context.getEnvironment();
        SchemaCatalog catalog = environment.catalog();
        Set<Optional<String>> objectOwners = changes.stream()
                .flatMap(change -> switch (change) {
                    case SchemaChange.AlterRelation(UserObject object) -> Stream.of(object);
                    case SchemaChange.DropRelation(long id) -> catalog.findRelation(id).stream();
                    default -> Stream.empty();
                })
                .filter(UserObject.class::isInstance)
                .map(object -> PastReferences.findOwner(catalog, object))
                .collect(Collectors.toSet());
        return streamTables(newCatalog).filter(table -> {
            if (SystemCatalog.isTemporarySchema(table.schemaName())) {
                return table.schemaName().equals(context.getRelations().getTemporarySchemaName());
            }
            Optional<String> owner = PastReferences.findOwner(catalog, table);
            return objectOwners.contains(owner) || environment.roles().inheritsOwner(owner.orElse(null));
        });
    }

    private void requireSameValues(List<SchemaChange> changes, SchemaCatalog newCatalog) {
        for (TableDefinition table : streamCheckedTables(changes, newCatalog).toList()) {
            for (ColumnDefinition column :
                    listChangedColumns(table, context.getEnvironment().catalog(), newCatalog)) {
                String subject = "virtual column \"%s\" of table \"%s\"".formatted(column.name(), table.name());
                throw (tryBindValue(table, column, createValueContext(newCatalog))
                                        .isEmpty()
                                ? new WharfException(
                                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                                        "the expression of %s would be invalid after this statement".formatted(subject))
                                : WharfException.createUnsupported(
                                        "changing the function or type to which a name resolves for " + subject))
                        .withHint("Use CREATE OR REPLACE FUNCTION to change a function. Otherwise: " + EXPRESSION_HINT);
            }
        }
    }

    /** Returns {@code ddl}, which replaces the function or enum {@code object}, with the computation of the affected columns. */
    private Command addRewrite(Command.ChangeSchema ddl, UserObject object, SchemaCatalog newCatalog) {
        SchemaCatalog catalog = context.getEnvironment().catalog();
        List<TableDefinition> tables = (object instanceof FunctionDefinition
                        ? streamTables(catalog)
                        : streamCheckedTables(ddl.changes(), catalog))
                .filter(table -> !listChangedColumns(table, catalog, newCatalog).isEmpty())
                .toList();
        if (tables.isEmpty()) {
            return ddl;
        }
        TableDefinition table = tables.getFirst();
        // A command rewrites one table, and evaluates its constraints with the privileges of the statement's user.
        if (tables.size() > 1
                || !PastReferences.findOwner(catalog, table).equals(PastReferences.findOwner(catalog, object))) {
            throw WharfException.createUnsupported(
                            "changing the values of virtual columns in several tables, or in a table of another owner,")
                    .withDetail("A virtual column of table \"%s\" uses %s."
                            .formatted(table.name(), DropBinder.describeRelation(object)))
                    .withHint(EXPRESSION_HINT);
        }
        TypeChanges values = new TypeChanges(context, table);
        for (ColumnDefinition column : listChangedColumns(table, catalog, newCatalog)) {
            if (!IndexBinder.isImmutable(bindValue(table, column, createValueContext(newCatalog)))) {
                throw new WharfException(
                        SqlState.INVALID_OBJECT_DEFINITION,
                        "the generation expression of column \"%s\" of table \"%s\" would not be immutable"
                                .formatted(column.name(), table.name()));
            }
            values.recomputeColumn(column);
        }
        context.setObjectCatalog(newCatalog);
        List<SchemaChange> changes = List.of(
                new SchemaChange.AlterRelation(object),
                new SchemaChange.TruncateTable(table.id()),
                new SchemaChange.AlterRelation(table));
        return new Command.RewriteTable(
                ForeignKeyChanges.completeChanges(
                        context, new Command.ChangeSchema(ddl.commandTag(), changes, ddl.notices()), false),
                Objects.requireNonNull(values.findRewrite(table)));
    }

    /** Throws 0A000 if the rows of {@code table}, which is in {@code pastCatalog}, have virtual values that its expressions no longer give. */
    void checkPastValues(TableDefinition table, SchemaCatalog pastCatalog, String commandName) {
        SchemaCatalog catalog = context.getEnvironment().catalog();
        // A dropped function has its own error.
        if (ObjectReferences.listIds(table).stream()
                .anyMatch(id -> catalog.findRelation(id).isEmpty())) {
            return;
        }
        List<ColumnDefinition> columns = listChangedColumns(table, pastCatalog, catalog);
        if (!columns.isEmpty()) {
            throw new WharfException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "%s is not supported because a function or type of virtual column \"%s\" has been replaced since that version"
                                    .formatted(commandName, columns.getFirst().name()))
                    .withHint("Copy the other columns with INSERT ... SELECT with AS OF.");
        }
    }

    private static Stream<TableDefinition> streamTables(SchemaCatalog catalog) {
        return Streams.stream(Iterables.filter(catalog.getRelations(), TableDefinition.class))
                .filter(table -> !table.isPartition());
    }

    /** Returns the virtual columns of {@code table} that may use a user's function or type. */
    private static Stream<ColumnDefinition> streamDependentColumns(TableDefinition table) {
        return table.columns().stream()
                .filter(column -> column.generation() == ColumnDefinition.Generation.VIRTUAL
                        && (ObjectReferences.streamIds(Objects.requireNonNull(column.defaultSql()))
                                        .findAny()
                                        .isPresent()
                                || table.columns().stream().anyMatch(UserTypes::hasUserType)));
    }

    /** Returns the virtual columns whose values may differ between {@code oldCatalog} and {@code newCatalog}. */
    private static List<ColumnDefinition> listChangedColumns(
            TableDefinition table, SchemaCatalog oldCatalog, SchemaCatalog newCatalog) {
        return streamDependentColumns(table)
                .filter(column -> {
                    BindContext oldContext = createValueContext(oldCatalog);
                    BindContext newContext = createValueContext(newCatalog);
                    // A check of a domain can raise an error, but changes no value.
                    oldContext.omitDomainChecks();
                    newContext.omitDomainChecks();
                    Optional<Expression> oldValue = tryBindValue(table, column, oldContext);
                    Optional<Expression> newValue = tryBindValue(table, column, newContext);
                    // The name, labels and constraints of a type also change a bound expression, without changing its
                    // results.
                    return oldValue.isPresent() != newValue.isPresent()
                            || (!oldValue.equals(newValue)
                                    && (!describeInputs(oldContext).equals(describeInputs(newContext))
                                            || losesLabel(oldContext, newCatalog)));
                })
                .toList();
    }

    /** Returns whether {@code newCatalog} lacks a label of an enum that the expression of {@code oldContext} names, and may cast a text to. */
    private static boolean losesLabel(BindContext oldContext, SchemaCatalog newCatalog) {
        return oldContext.getRelations().getNamedTypeIds().stream()
                .anyMatch(id ->
                        oldContext.getEnvironment().catalog().findRelation(id).orElse(null)
                                        instanceof TypeDefinition old
                                && newCatalog.findRelation(id).orElse(null) instanceof TypeDefinition current
                                && !current.hasLabelsOf(old));
    }

    /** Returns the parts of the catalog that determine the results of the expression that {@code valueContext} has bound. */
    private static List<Object> describeInputs(BindContext valueContext) {
        SchemaCatalog catalog = valueContext.getEnvironment().catalog();
        Set<List<?>> functions = valueContext.getRelations().listUses().functionIds().stream()
                .map(id -> (FunctionDefinition) catalog.findRelation(id).orElseThrow())
                .<List<?>>map(function -> List.of(
                        function.id(),
                        function.parameters(),
                        function.bodySql(),
                        function.attributes(),
                        function.searchPath(),
                        function.findFixedNames()))
                .collect(Collectors.toSet());
        return List.of(functions, valueContext.getRelations().getNamedTypeIds(), valueContext.getLabelResults());
    }

    private static Optional<Expression> tryBindValue(
            TableDefinition table, ColumnDefinition column, BindContext valueContext) {
        try {
            return Optional.of(bindValue(table, column, valueContext));
        } catch (WharfException error) {
            BindContext.requireDefinitionError(error);
            return Optional.empty();
        }
    }

    /** Each expression needs a new context, so that equal expressions have equal symbols. */
    private static BindContext createValueContext(SchemaCatalog catalog) {
        return Binder.createContext(new BindEnvironment(catalog, "", List.of(), ZoneOffset.UTC));
    }

    private static Expression bindValue(TableDefinition table, ColumnDefinition column, BindContext valueContext) {
        return new GeneratedColumns(valueContext, table)
                .computeValue(column, Field.referenceSymbols(valueContext.createSymbols(table.getColumnTypes())));
    }
}
