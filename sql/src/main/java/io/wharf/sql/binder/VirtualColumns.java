package io.wharf.sql.binder;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.sql.command.Command;
import io.wharf.sql.plan.Expression;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps the stored values of VIRTUAL columns equal to their expressions when a function that they call is replaced. */
record VirtualColumns(BindContext context) {
    private static final String REPLACEMENT_HINT =
            "Give the column an expression without the function with SET EXPRESSION, replace the function, and set the expression again.";

    /** Returns the command that stores {@code replacement}, and computes the affected columns again. */
    Command replaceFunction(FunctionDefinition replacement, String commandTag) {
        SchemaCatalog catalog = context.getEnvironment().catalog();
        SchemaChange functionChange = new SchemaChange.AlterRelation(replacement);
        List<TableDefinition> tables = Streams.stream(Iterables.filter(catalog.getRelations(), TableDefinition.class))
                .filter(table -> !table.isPartition()
                        && !listChangedColumns(table, catalog, replacement).isEmpty())
                .toList();
        if (tables.isEmpty()) {
            return new Command.ChangeSchema(commandTag, List.of(functionChange), List.of());
        }
        TableDefinition table = tables.getFirst();
        // A command rewrites one table, and evaluates its constraints with the privileges of the statement's user.
        if (tables.size() > 1
                || !PastReferences.findOwner(catalog, table).equals(PastReferences.findOwner(catalog, replacement))) {
            throw WharfException.createUnsupported(
                            "replacing a function of virtual columns in several tables, or in a table of another owner,")
                    .withDetail("A virtual column of table \"%s\" calls it.".formatted(table.name()))
                    .withHint(REPLACEMENT_HINT);
        }
        TypeChanges values = new TypeChanges(context, table);
        for (ColumnDefinition column : listChangedColumns(table, catalog, replacement)) {
            if (!IndexBinder.isImmutable(bindValue(table, column, createValueContext(catalog, replacement)))) {
                throw new WharfException(
                        SqlState.INVALID_OBJECT_DEFINITION,
                        "the generation expression of column \"%s\" of table \"%s\" would not be immutable"
                                .formatted(column.name(), table.name()));
            }
            values.recomputeColumn(column);
        }
        context.setReplacedFunction(replacement);
        List<SchemaChange> changes = List.of(
                functionChange, new SchemaChange.TruncateTable(table.id()), new SchemaChange.AlterRelation(table));
        return new Command.RewriteTable(
                ForeignKeyChanges.completeChanges(
                        context, new Command.ChangeSchema(commandTag, changes, List.of()), false),
                Objects.requireNonNull(values.findRewrite(table)));
    }

    /** Throws 0A000 if the rows of {@code table}, which is in {@code pastCatalog}, have results of a function that has been replaced since. */
    void checkPastValues(TableDefinition table, SchemaCatalog pastCatalog, String commandName) {
        SchemaCatalog catalog = context.getEnvironment().catalog();
        // A dropped function has its own error.
        if (ObjectReferences.listIds(table).stream()
                .anyMatch(id -> catalog.findRelation(id).isEmpty())) {
            return;
        }
        // ALTER TYPE and ALTER DOMAIN also change a bound expression.
        List<ColumnDefinition> columns = listChangedColumns(table, pastCatalog, null).stream()
                .filter(column -> !describeCalledFunctions(table, column, pastCatalog)
                        .equals(describeCalledFunctions(table, column, catalog)))
                .toList();
        if (!columns.isEmpty()) {
            throw new WharfException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "%s is not supported because a function of virtual column \"%s\" has been replaced since that version"
                                    .formatted(commandName, columns.getFirst().name()))
                    .withHint("Copy the other columns with INSERT ... SELECT with AS OF.");
        }
    }

    /** Returns what determines the results of the functions that {@code column} calls in {@code catalog}, also indirectly. */
    private static Set<List<?>> describeCalledFunctions(
            TableDefinition table, ColumnDefinition column, SchemaCatalog catalog) {
        BindContext valueContext = createValueContext(catalog, null);
        var _ = tryBindValue(table, column, valueContext);
        return valueContext.getRelations().listUses().functionIds().stream()
                .map(id -> (FunctionDefinition) catalog.findRelation(id).orElseThrow())
                .<List<?>>map(function -> List.of(
                        function.id(),
                        function.parameters(),
                        function.bodySql(),
                        function.attributes(),
                        function.searchPath(),
                        function.findFixedNames()))
                .collect(Collectors.toSet());
    }

    /** Returns the virtual columns whose expressions differ between {@code oldCatalog} and the current catalog with {@code replacement}. */
    private List<ColumnDefinition> listChangedColumns(
            TableDefinition table, SchemaCatalog oldCatalog, @Nullable FunctionDefinition replacement) {
        SchemaCatalog catalog = context.getEnvironment().catalog();
        return table.columns().stream()
                .filter(column -> column.generation() == ColumnDefinition.Generation.VIRTUAL
                        && ObjectReferences.streamIds(Objects.requireNonNull(column.defaultSql()))
                                .anyMatch(id -> oldCatalog.findRelation(id).orElse(null) instanceof FunctionDefinition)
                        && !tryBindValue(table, column, createValueContext(oldCatalog, null))
                                .equals(tryBindValue(table, column, createValueContext(catalog, replacement))))
                .toList();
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
    private static BindContext createValueContext(SchemaCatalog catalog, @Nullable FunctionDefinition replacement) {
        BindContext valueContext = Binder.createContext(new BindEnvironment(catalog, "", List.of(), ZoneOffset.UTC));
        valueContext.setReplacedFunction(replacement);
        return valueContext;
    }

    private static Expression bindValue(TableDefinition table, ColumnDefinition column, BindContext valueContext) {
        return new GeneratedColumns(valueContext, table)
                .computeValue(column, Field.referenceSymbols(valueContext.createSymbols(table.getColumnTypes())));
    }
}
