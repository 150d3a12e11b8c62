package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RowPolicy;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.parser.ColumnRenaming;
import io.wharf.sql.parser.Keywords;
import io.wharf.sql.parser.LiteralReplacement;
import io.wharf.sql.parser.RelationRenaming;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.system.ObjectNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** As {@link ViewTexts}, for the conditions of policies. */
public final class PolicyTexts {
    private static final String PREFIX = "SELECT (";
    private static final String ROW_NAME = "wharf_policy_row";
    private static final String SUFFIX = ") AS " + ROW_NAME + " FROM ";

    private PolicyTexts() {}

    /** Returns a text that has the meaning of {@code condition} under the current names of {@code environment}. */
    public static String formatCondition(
            RowPolicy.Condition stored, TableDefinition table, BindEnvironment environment) {
        RowPolicy.Condition condition = removeTableSchema(stored, table, environment);
        String sql = condition.dependencies().isEmpty() ? condition.sql() : renameRelations(condition, environment);
        String oldName = condition.table().writtenName();
        List<ViewDefinition.DependencyColumn> usedColumns = condition.table().columns().stream()
                .filter(ViewDefinition.DependencyColumn::used)
                .toList();
        if (oldName.equals(table.name())
                && usedColumns.stream()
                        .allMatch(column -> column.name()
                                .equals(table.getColumnById(column.id()).name()))) {
            return "(" + sql + ")";
        }
        String renamed = ColumnRenaming.renameColumn(sql, oldName, table.name());
        for (ViewDefinition.DependencyColumn column : usedColumns) {
            renamed = ColumnRenaming.renameColumn(
                    renamed, column.name(), table.getColumnById(column.id()).name());
        }
        if (condition.dependencies().isEmpty() && hasSameMeaning(condition, renamed, table, environment)) {
            return "(" + renamed + ")";
        }
        String oldRow = usedColumns.stream()
                .map(column -> Keywords.quoteIdentifier(
                                table.getColumnById(column.id()).name()) + " AS "
                        + Keywords.quoteIdentifier(column.name()))
                .collect(Collectors.joining(", "));
        return "(EXISTS (SELECT 1 FROM (SELECT %s) AS %s WHERE %s))"
                .formatted(oldRow.isEmpty() ? "1" : oldRow, Keywords.quoteIdentifier(oldName), sql);
    }

    /** Returns {@code condition} without the schema in its references to {@code table}, which may have moved. If a FROM item would capture them, the table gets another name. */
    private static RowPolicy.Condition removeTableSchema(
            RowPolicy.Condition condition, TableDefinition table, BindEnvironment environment) {
        String oldName = condition.table().writtenName();
        if (RelationRenaming.listQualifiedColumns(condition.sql(), oldName).isEmpty()) {
            return condition;
        }
        BindContext context = Binder.createContext(environment);
        RelationReferences references = context.getRelations().collectReferences(condition.sql());
        return tryBindCondition(condition, table, context)
                .flatMap(expected -> Stream.of(
                                oldName,
                                ObjectNames.generateName(
                                        oldName, "", "row", condition.sql().toLowerCase(Locale.ROOT)::contains))
                        .map(name -> renameTable(condition, references, name))
                        .filter(edited -> tryBindCondition(edited, table, Binder.createContext(environment))
                                .equals(Optional.of(expected)))
                        .findFirst())
                .orElse(condition);
    }

    private static RowPolicy.Condition renameTable(
            RowPolicy.Condition condition, RelationReferences references, String name) {
        // A FROM item has either no schema name, or a row type.
        Map<Integer, String> namesByOffset = references.formatNames(
                relation -> relation.schemaName() != null && relation.rowTypeFields() == null ? name : null);
        return new RowPolicy.Condition(
                LiteralReplacement.replaceLiterals(condition.sql(), _ -> null, namesByOffset::get),
                new ViewDefinition.Dependency(
                        name, condition.table().relationId(), condition.table().columns()),
                condition.dependencies());
    }

    private static String renameRelations(RowPolicy.Condition condition, BindEnvironment environment) {
        List<ViewDefinition.Dependency> dependencies = new ArrayList<>(condition.dependencies());
        dependencies.add(new ViewDefinition.Dependency(
                ROW_NAME, condition.table().relationId(), condition.table().columns()));
        String query = ViewTexts.formatQuery(
                new ViewDefinition(
                        RelationUses.STATEMENT_ID,
                        "",
                        "",
                        List.of(new ColumnDefinition(1, ROW_NAME, SqlType.BOOLEAN, false)),
                        PREFIX + condition.sql() + SUFFIX + ROW_NAME + " AS "
                                + Keywords.quoteIdentifier(condition.table().writtenName()),
                        dependencies),
                environment);
        return query.substring(query.indexOf(PREFIX) + PREFIX.length(), query.lastIndexOf(SUFFIX));
    }

    private static boolean hasSameMeaning(
            RowPolicy.Condition condition, String sql, TableDefinition table, BindEnvironment environment) {
        ViewDefinition.Dependency currentTable = new ViewDefinition.Dependency(
                table.name(),
                table.id(),
                table.columns().stream()
                        .map(column -> new ViewDefinition.DependencyColumn(column.id(), column.name(), true))
                        .toList());
        Optional<Expression> expected = tryBindCondition(condition, table, Binder.createContext(environment));
        return expected.isPresent()
                && expected.equals(tryBindCondition(
                        new RowPolicy.Condition(sql, currentTable, List.of()),
                        table,
                        Binder.createContext(environment)));
    }

    /** {@code context} must be new, so that equal conditions have equal symbols. */
    private static Optional<Expression> tryBindCondition(
            RowPolicy.Condition condition, TableDefinition table, BindContext context) {
        context.markAsDefinitionOnly();
        try {
            return Optional.of(PolicyBinder.bindStoredCondition(
                    context, table, condition, Field.referenceSymbols(context.createSymbols(table.getColumnTypes()))));
        } catch (WharfException error) {
            BindContext.requireDefinitionError(error);
            return Optional.empty();
        }
    }
}
