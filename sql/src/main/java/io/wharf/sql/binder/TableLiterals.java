package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.parser.RelationRenaming;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;

/** A default or check stores the qualified name of the table or view in a {@code regclass} literal. This class keeps that name current. */
public final class TableLiterals {
    private TableLiterals() {}

    static String formatLiteral(RelationDefinition relation) {
        return ViewDependencies.formatName(
                new QualifiedName(List.of(relation.schemaName(), relation.name()), BindContext.NO_OFFSET));
    }

    /** Returns the tables and views that the literals of the default or check {@code sql} name. */
    public static List<RelationDefinition> listRelations(String sql, SchemaCatalog catalog) {
        return listLiterals(sql).stream()
                .flatMap(value -> findRelation(value, catalog).stream())
                .toList();
    }

    private static Optional<RelationDefinition> findRelation(String value, SchemaCatalog catalog) {
        try {
            QualifiedName name = Parser.parseName(value);
            return Optional.ofNullable(name.getQualifier())
                    .flatMap(schemaName -> catalog.findRelation(schemaName, name.getLastPart()))
                    .filter(TableLiterals::isTableOrView);
        } catch (WharfException error) {
            // The literal is an OID or an array.
            BindContext.requireDefinitionError(error);
            return Optional.empty();
        }
    }

    private static boolean isTableOrView(RelationDefinition relation) {
        return relation instanceof TableDefinition || relation instanceof ViewDefinition;
    }

    private static List<String> listLiterals(String sql) {
        List<String> values = new ArrayList<>();
        if (sql.toLowerCase(Locale.ROOT).contains("regclass")) {
            var _ = mapLiterals(sql, value -> {
                values.add(value);
                return value;
            });
        }
        return values;
    }

    private static String mapLiterals(String sql, UnaryOperator<String> mapValue) {
        return RelationRenaming.renameRelations(sql, Map.of(), Map.of(), Set.of(), Set.of(), mapValue);
    }

    /** Returns {@code sql} itself if {@code mapValue} changes no literal. */
    private static String replaceLiterals(String sql, UnaryOperator<String> mapValue) {
        return listLiterals(sql).stream().allMatch(value -> value.equals(mapValue.apply(value)))
                ? sql
                : mapLiterals(sql, mapValue);
    }

    /** Returns {@code table}, whose literals have the names of {@code pastCatalog}, with the names of the relations that {@code findCurrent} returns for the past ids. */
    static TableDefinition updatePastLiterals(
            TableDefinition table, SchemaCatalog pastCatalog, LongFunction<Optional<RelationDefinition>> findCurrent) {
        UnaryOperator<String> mapValue = value -> findRelation(value, pastCatalog)
                .flatMap(past -> findCurrent.apply(past.id()))
                .map(TableLiterals::formatLiteral)
                .orElse(value);
        return (TableDefinition) mapTexts(table, sql -> replaceLiterals(sql, mapValue));
    }

    /** Extends {@code command}, if it renames or moves a table or view, by the tables, domains and functions whose literals name that. */
    static Command completeCommand(BindContext context, Command command) {
        if (!(command instanceof Command.ChangeSchema ddl)) {
            return command;
        }
        SchemaCatalog catalog = context.getEnvironment().catalog();
        Map<String, String> newValues = new HashMap<>();
        for (SchemaChange change : ddl.changes()) {
            if (change instanceof SchemaChange.AlterRelation(RelationDefinition relation) && isTableOrView(relation)) {
                catalog.findRelation(relation.id())
                        .map(TableLiterals::formatLiteral)
                        .filter(oldValue -> !oldValue.equals(formatLiteral(relation)))
                        .ifPresent(oldValue -> newValues.put(oldValue, formatLiteral(relation)));
            }
        }
        if (newValues.isEmpty()) {
            return command;
        }
        UnaryOperator<String> mapSql = sql -> replaceLiterals(sql, value -> newValues.getOrDefault(value, value));
        List<SchemaChange> changes = new ArrayList<>();
        Set<Long> alteredIds = new HashSet<>();
        for (SchemaChange change : ddl.changes()) {
            if (change instanceof SchemaChange.AlterRelation(RelationDefinition relation)) {
                alteredIds.add(relation.id());
                changes.add(new SchemaChange.AlterRelation(mapTexts(relation, mapSql)));
            } else {
                changes.add(change);
            }
        }
        for (RelationDefinition relation : catalog.getRelations()) {
            RelationDefinition edited = mapTexts(relation, mapSql);
            if (!alteredIds.contains(relation.id()) && !edited.equals(relation)) {
                changes.add(new SchemaChange.AlterRelation(edited));
                context.getCascadedRelationIds().add(relation.id());
            }
        }
        return new Command.ChangeSchema(ddl.commandTag(), List.copyOf(changes), ddl.notices());
    }

    private static RelationDefinition mapTexts(RelationDefinition relation, UnaryOperator<String> mapSql) {
        return switch (relation) {
            case TableDefinition table ->
                table.mapColumns(column -> mapDefault(column, mapSql)).withChecks(mapChecks(table.checks(), mapSql));
            case TypeDefinition domain
            when domain.base() != null ->
                domain.withDomain(mapDefault(domain.columns().getFirst(), mapSql), mapChecks(domain.checks(), mapSql));
            case FunctionDefinition function ->
                function.withParameters(function.parameters().stream()
                        .map(parameter -> mapDefault(parameter, mapSql))
                        .toList());
            default -> relation;
        };
    }

    private static ColumnDefinition mapDefault(ColumnDefinition column, UnaryOperator<String> mapSql) {
        String sql = column.defaultSql();
        return sql == null ? column : column.withDefaultSql(mapSql.apply(sql));
    }

    private static List<CheckConstraint> mapChecks(List<CheckConstraint> checks, UnaryOperator<String> mapSql) {
        return checks.stream()
                .map(check -> new CheckConstraint(check.name(), mapSql.apply(check.sql()), check.columnIds()))
                .toList();
    }
}
