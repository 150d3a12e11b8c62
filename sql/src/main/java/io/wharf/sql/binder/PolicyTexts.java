package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RowPolicy;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.parser.ColumnRenaming;
import io.wharf.sql.parser.Keywords;
import io.wharf.sql.parser.RelationRenaming;
import io.wharf.sql.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** As {@link ViewTexts}, for the conditions of policies. */
public final class PolicyTexts {
    private static final String PREFIX = "SELECT (";
    private static final String ROW_NAME = "wharf_policy_row";
    private static final String SUFFIX = ") AS " + ROW_NAME + " FROM ";

    private PolicyTexts() {}

    /** Returns a text that has the meaning of {@code condition} under the current names of {@code environment}. */
    public static String formatCondition(
            RowPolicy.Condition condition, TableDefinition table, BindEnvironment environment) {
        String sql = condition.dependencies().isEmpty() ? condition.sql() : renameRelations(condition, environment);
        String oldName = condition.table().writtenName();
        if (condition.dependencies().stream()
                .noneMatch(dependency -> dependency.writtenName().endsWith(Keywords.quoteIdentifier(oldName)))) {
            // The table may have left the schema that qualifies its columns.
            sql = RelationRenaming.renameRelations(sql, Map.of(), Set.of(), Set.of(oldName), UnaryOperator.identity());
        }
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
        try {
            return bindCondition(condition, table, environment)
                    .equals(bindCondition(new RowPolicy.Condition(sql, currentTable, List.of()), table, environment));
        } catch (WharfException error) {
            BindContext.requireDefinitionError(error);
            return false;
        }
    }

    private static Expression bindCondition(
            RowPolicy.Condition condition, TableDefinition table, BindEnvironment environment) {
        BindContext context = Binder.createContext(environment);
        return PolicyBinder.bindStoredCondition(
                context, table, condition, Field.referenceSymbols(context.createSymbols(table.getColumnTypes())));
    }
}
