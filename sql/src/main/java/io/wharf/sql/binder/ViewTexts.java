package io.wharf.sql.binder;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.wharf.common.WharfException;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.ast.ColumnNames;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.parser.Keywords;
import io.wharf.sql.parser.ObjectCalls;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.parser.RelationRenaming;
import io.wharf.sql.system.ObjectNames;
import io.wharf.sql.system.SystemCatalog;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * A view is stored as it was written, and its names keep the meaning that they had then. This class edits that text so that it has the
 * same meaning in the current catalog and search path, as a dump requires.
 */
public final class ViewTexts {
    private final ViewDefinition view;
    private final BindEnvironment environment;
    /** Has the parameters, if the text is the body of a function. */
    private final Scope outer;

    private final Set<TableSyntax.NamedTable> references = new HashSet<>();

    private final Set<String> wholeRowNames = new HashSet<>();
    private final Set<String> newAliases = new HashSet<>();
    /** The offsets of the FROM items that get their written names as aliases. */
    private final Set<Integer> newAliasOffsets = new HashSet<>();

    private final Map<ExpressionSyntax.Star, Scope> scopesByStar = new HashMap<>();
    private final Set<Integer> replacedAliasOffsets = new HashSet<>();
    /** By offset, the name of each FROM item that gets column aliases. */
    private final Map<Integer, String> aliasesByOffset = new HashMap<>();

    private ViewTexts(ViewDefinition view, Scope outer, BindEnvironment environment) {
        this.outer = outer;
        this.environment = environment;
        this.view = replaceQuery(
                view,
                ObjectCalls.addAliases(
                        view.querySql(),
                        this::isRenamed,
                        sql -> (outer.equals(Scope.EMPTY) || isOneExpression(sql) || !isOneExpression(view.querySql()))
                                && isEquivalent(view, replaceQuery(view, sql))));
    }

    /** Such a body is printed after RETURN, which accepts no alias. */
    private static boolean isOneExpression(String querySql) {
        try {
            var _ = Parser.parseExpression(querySql.replaceFirst("^SELECT ", ""));
            return true;
        } catch (WharfException error) {
            BindContext.requireDefinitionError(error);
            return false;
        }
    }

    private static ViewDefinition replaceQuery(ViewDefinition view, String sql) {
        return new ViewDefinition(view.id(), view.schemaName(), view.name(), view.columns(), sql, view.dependencies());
    }

    private boolean isRenamed(long id, String writtenName) {
        return environment
                .catalog()
                .findRelation(id)
                .filter(object -> !writtenName.equals(
                        object instanceof FunctionDefinition function ? function.functionName() : object.name()))
                .isPresent();
    }

    private boolean isEquivalent(ViewDefinition original, ViewDefinition edited) {
        try {
            return createResolver()
                    .expandView(edited, outer)
                    .equals(createResolver().expandView(original, outer));
        } catch (WharfException error) {
            BindContext.requireDefinitionError(error);
            return false;
        }
    }

    private RelationResolver createResolver() {
        BindContext context = Binder.createContext(environment);
        context.markAsDefinitionOnly();
        return context.getRelations();
    }

    /** As {@link #formatQuery}, for the body of {@code function}. */
    static String formatBody(
            FunctionDefinition function, FunctionDefinition.Resolution resolution, BindEnvironment environment) {
        try {
            return new ViewTexts(
                            new ViewDefinition(
                                    function.id(),
                                    function.schemaName(),
                                    function.functionName(),
                                    List.of(),
                                    resolution.sql(),
                                    resolution.dependencies()),
                            FunctionCalls.createParameterScope(function, FunctionCalls.createPlaceholders(function)),
                            environment)
                    .editText();
        } catch (WharfException error) {
            BindContext.requireDefinitionError(error);
            return resolution.sql();
        }
    }

    /** Returns the result of {@code pg_get_viewdef}. */
    public static String formatQuery(ViewDefinition view, BindEnvironment environment) {
        if (view.isStream()) {
            RelationDefinition table = environment
                    .catalog()
                    .findRelation(view.dependencyIds().getFirst())
                    .orElseThrow();
            return " SELECT * FROM %s.%s;"
                    .formatted(Keywords.quoteIdentifier(table.schemaName()), Keywords.quoteIdentifier(table.name()));
        }
        String sql = view.querySql();
        try {
            sql = SystemCatalog.isSystemSchema(view.schemaName())
                    ? sql
                    : new ViewTexts(view, Scope.EMPTY, environment).editText();
        } catch (WharfException error) {
            // An earlier version may have accepted a query that is now invalid.
            BindContext.requireDefinitionError(error);
        }
        return " " + sql + ";";
    }

    /** Returns the tables of which the body of {@code function} reads ungrouped columns, which their primary keys allow. */
    public static List<TableDefinition> listGroupedTables(FunctionDefinition function, SchemaCatalog catalog) {
        String bodySql = function.bodySql().toLowerCase(Locale.ROOT);
        if (!bodySql.contains("group")) {
            return List.of();
        }
        String callSql = "SELECT %s%s(%s)"
                .formatted(
                        function.attributes().contains(FunctionDefinition.Attribute.RETURNS_SET) ? "1 FROM " : "",
                        ObjectReferences.formatReference(function.id(), function.functionName()),
                        String.join(
                                ", ", Collections.nCopies(function.parameters().size(), "NULL")));
        ViewDefinition call = new ViewDefinition(
                function.id(), function.schemaName(), function.functionName(), List.of(), callSql, List.of());
        BindContext context = Binder.createContext(new BindEnvironment(catalog, "", List.of(), ZoneOffset.UTC));
        return Streams.stream(Iterables.filter(catalog.getRelations(), TableDefinition.class))
                .filter(table -> !table.primaryKey().isEmpty()
                        && (function.readsRelation(table.id())
                                || bodySql.contains(table.name().toLowerCase(Locale.ROOT)))
                        && context.dependsOnPrimaryKey(call, table.id()))
                .toList();
    }

    private boolean groupsByPrimaryKey(TableDefinition table) {
        return environment.catalog().findRelation(view.id()).orElse(null) instanceof FunctionDefinition function
                ? listGroupedTables(function, environment.catalog()).contains(table)
                : dependsOnPrimaryKey(view, table, environment.catalog());
    }

    /** Returns whether {@code view} reads ungrouped columns of {@code table}, which its primary key allows. */
    public static boolean dependsOnPrimaryKey(ViewDefinition view, TableDefinition table, SchemaCatalog catalog) {
        return !table.primaryKey().isEmpty()
                && view.querySql().toLowerCase(Locale.ROOT).contains("group")
                && Binder.createContext(new BindEnvironment(catalog, "", List.of(), ZoneOffset.UTC))
                        .dependsOnPrimaryKey(view, table.id());
    }

    private String editText() {
        RelationResolver resolver = createResolver();
        RelationReferences relationReferences = resolver.collectReferences(view.querySql());
        BoundQuery original = resolver.inspectView(view, outer, references::add, scopesByStar::put, wholeRowNames::add);
        boolean restoresColumns =
                view.dependencies().stream().anyMatch(this::hasChangedColumns) && !bindsToCurrentColumns();
        Map<Integer, String> textsByOffset = new HashMap<>();
        for (TableSyntax.NamedTable reference : references) {
            ViewDependencies.findDependency(view.dependencies(), reference.name())
                    .map(dependency -> formatReference(reference, dependency, restoresColumns))
                    .filter(text -> !text.equals(ViewDependencies.formatName(reference.name())))
                    .ifPresent(text -> textsByOffset.put(reference.name().offset(), text));
        }
        for (String name : newAliases.stream().sorted().toList()) {
            if (!isEquivalent(view, removeSchemas(name))) {
                ViewDefinition aliased = addDistinctAliases(name, relationReferences);
                if (isEquivalent(view, aliased)) {
                    return new ViewTexts(aliased, outer, environment).editText();
                }
                // A former schema makes the restore fail, whereas its removal could select another FROM item.
                newAliases.remove(name);
            }
        }
        scopesByStar.forEach((star, scope) -> {
            List<Namespace.Relation> relations = star.qualifier().isEmpty()
                    ? scope.namespace().relations()
                    : List.of(scope.resolveRelation(star.qualifier()));
            // The star of TABLE has the offset of its FROM item.
            if (relations.stream().map(Namespace.Relation::name).anyMatch(aliasesByOffset::containsValue)) {
                textsByOffset.putIfAbsent(star.offset(), formatFields(scope.expandStar(star.qualifier()), relations));
            }
        });
        String sql = RelationRenaming.renameRelations(
                view.querySql(), textsByOffset, Map.of(), replacedAliasOffsets, newAliases, this::renameLiteral);
        List<String> columnNames = Field.getColumnNames(view);
        return !outer.equals(Scope.EMPTY) || original.names().equals(columnNames)
                ? sql
                : "SELECT %1$s FROM (%2$s) AS %3$s (%1$s)"
                        .formatted(
                                columnNames.stream()
                                        .map(Keywords::quoteIdentifier)
                                        .collect(Collectors.joining(", ")),
                                sql,
                                Keywords.quoteIdentifier(view.name()));
    }

    /** Returns the view with the edits that make {@code name} an alias, but with the written names of its relations. */
    private ViewDefinition removeSchemas(String name) {
        Map<Integer, String> itemsByOffset = new HashMap<>();
        listUnaliasedItems(name).stream()
                .filter(item -> newAliasOffsets.contains(item.offset()))
                .forEach(item -> itemsByOffset.put(item.offset(), formatAliasedItem(item, name)));
        return replaceQuery(
                view,
                RelationRenaming.renameRelations(
                        view.querySql(), itemsByOffset, Map.of(), Set.of(), Set.of(name), UnaryOperator.identity()));
    }

    /** Returns the view with a unique alias for each relation that FROM items call {@code name}, and with the references that use it. */
    private ViewDefinition addDistinctAliases(String name, RelationReferences relationReferences) {
        Map<Integer, String> itemsByOffset = new HashMap<>();
        Map<String, String> aliasesBySchema = new HashMap<>();
        for (QualifiedName item : listUnaliasedItems(name)) {
            ViewDependencies.findDependency(view.dependencies(), item).ifPresent(dependency -> {
                String suffix = (aliasesBySchema.size() + 1) + "_";
                String alias = aliasesBySchema.computeIfAbsent(
                        ViewDependencies.getColumnQualifier(view.dependencies(), item, dependency.relationId()),
                        _ -> ObjectNames.generateName(
                                name, "", suffix, view.querySql().toLowerCase(Locale.ROOT)::contains));
                itemsByOffset.put(item.offset(), formatAliasedItem(item, alias));
            });
        }
        Map<Integer, String> namesByOffset = relationReferences.formatNames(
                relation -> relation.name().equals(name) ? aliasesBySchema.get(relation.schemaName()) : null);
        return replaceQuery(
                view,
                RelationRenaming.renameRelations(
                        view.querySql(), itemsByOffset, namesByOffset, Set.of(), Set.of(), UnaryOperator.identity()));
    }

    private List<QualifiedName> listUnaliasedItems(String name) {
        return references.stream()
                .filter(reference -> reference.alias() == null
                        && reference.name().getLastPart().equals(name))
                .map(TableSyntax.NamedTable::name)
                .sorted(Comparator.comparingInt(QualifiedName::offset))
                .toList();
    }

    private static String formatAliasedItem(QualifiedName item, String alias) {
        return ViewDependencies.formatName(item) + " AS " + Keywords.quoteIdentifier(alias);
    }

    /** Returns whether the text has the same meaning if it sees the columns that its relations have now. */
    private boolean bindsToCurrentColumns() {
        List<ViewDefinition.Dependency> dependencies = view.dependencies().stream()
                .map(dependency -> new ViewDefinition.Dependency(
                        dependency.writtenName(), dependency.relationId(), listCurrentColumns(dependency)))
                .toList();
        return isEquivalent(
                view,
                new ViewDefinition(
                        view.id(), view.schemaName(), view.name(), view.columns(), view.querySql(), dependencies));
    }

    private String formatReference(
            TableSyntax.NamedTable reference, ViewDefinition.Dependency dependency, boolean restoresColumns) {
        RelationDefinition relation = getRelation(dependency);
        String sql = formatCurrentName(reference.name(), relation);
        if (restoresColumns && hasChangedColumns(dependency)) {
            if ((wholeRowNames.contains(
                                    reference.alias() == null
                                            ? reference.name().getLastPart()
                                            : reference.alias().name())
                            || (relation instanceof TableDefinition table && groupsByPrimaryKey(table)))
                    && scopesByStar.keySet().stream()
                            .noneMatch(star -> star.offset() == reference.name().offset())) {
                return sql + formatColumnAliases(reference, dependency);
            }
            sql = dependency.columns().stream()
                    .map(column -> formatColumn(column, relation))
                    .collect(Collectors.joining(", ", "(SELECT ", " FROM " + sql + ")"));
        } else if (relation.name().equals(reference.name().getLastPart())) {
            if (reference.alias() == null && mayHaveMoved(reference.name(), relation)) {
                newAliases.add(relation.name());
            }
            return sql;
        }
        if (reference.alias() == null) {
            recordNewAlias(reference.name());
        }
        return reference.alias() != null
                ? sql
                : sql + " AS " + Keywords.quoteIdentifier(reference.name().getLastPart());
    }

    private void recordNewAlias(QualifiedName item) {
        newAliases.add(item.getLastPart());
        newAliasOffsets.add(item.offset());
    }

    /** Returns whether a column reference may qualify {@code relation} by a schema that it has left. */
    private boolean mayHaveMoved(QualifiedName writtenName, RelationDefinition relation) {
        if (writtenName.getQualifier() != null) {
            return !relation.schemaName().equals(writtenName.getQualifier());
        }
        List<QualifiedName> items = listUnaliasedItems(relation.name());
        return RelationRenaming.listQualifiedColumns(view.querySql(), relation.name()).stream()
                .map(column -> column.parts().getFirst())
                .anyMatch(schemaName -> !schemaName.equals(relation.schemaName())
                        && items.stream().noneMatch(item -> schemaName.equals(item.getQualifier())));
    }

    /** Unlike a subquery, column aliases keep the table's primary key visible to GROUP BY, and its current columns to a whole-row reference. */
    private String formatColumnAliases(TableSyntax.NamedTable reference, ViewDefinition.Dependency dependency) {
        TableSyntax.Alias alias = Objects.requireNonNullElse(
                reference.alias(), new TableSyntax.Alias(reference.name().getLastPart(), List.of()));
        aliasesByOffset.put(reference.name().offset(), alias.name());
        if (reference.alias() == null) {
            recordNewAlias(reference.name());
        } else {
            replacedAliasOffsets.add(reference.name().offset());
        }
        List<Integer> oldIds = Lists.transform(dependency.columns(), ViewDefinition.DependencyColumn::id);
        List<String> oldNames = ColumnNames.applyAliases(
                Lists.transform(dependency.columns(), ViewDefinition.DependencyColumn::name),
                alias.columnNames(),
                alias.name());
        return getRelation(dependency).columns().stream()
                .map(column -> oldIds.contains(column.id())
                        ? oldNames.get(oldIds.indexOf(column.id()))
                        : ObjectNames.generateName(
                                alias.name(),
                                "",
                                "added_" + column.id() + "_",
                                view.querySql().toLowerCase(Locale.ROOT)::contains))
                .map(Keywords::quoteIdentifier)
                .collect(Collectors.joining(", ", " AS " + Keywords.quoteIdentifier(alias.name()) + " (", ")"));
    }

    private static String formatFields(List<Field> fields, List<Namespace.Relation> relations) {
        return fields.stream()
                .map(field -> relations.stream()
                                .filter(relation -> relation.fields().contains(field)
                                        && !relation.name().startsWith(FromBinder.UNNAMED_PREFIX))
                                .map(relation -> Keywords.quoteIdentifier(relation.name()) + ".")
                                .findFirst()
                                .orElse("")
                        + Keywords.quoteIdentifier(field.name()))
                .collect(Collectors.joining(", "));
    }

    private String renameLiteral(String value) {
        if (value.matches("\\d+|-")) {
            return value;
        }
        QualifiedName name = Parser.parseName(value);
        return ViewDependencies.findDependency(view.dependencies(), name)
                .map(dependency -> formatCurrentName(name, getRelation(dependency)))
                .orElse(value);
    }

    private String formatCurrentName(QualifiedName writtenName, RelationDefinition relation) {
        boolean needsSchema = writtenName.getQualifier() != null
                || !SystemCatalog.searchRelation(
                                environment.catalog(), environment.searchPath(), writtenName.getLastPart())
                        .equals(Optional.of(relation));
        return (needsSchema ? Keywords.quoteIdentifier(relation.schemaName()) + "." : "")
                + Keywords.quoteIdentifier(relation.name());
    }

    /** A dropped column is one that the view does not use; it only keeps its position. */
    private static String formatColumn(ViewDefinition.DependencyColumn column, RelationDefinition relation) {
        String oldName = Keywords.quoteIdentifier(column.name());
        String value = relation.columns().stream()
                .filter(current -> current.id() == column.id())
                .map(current -> Keywords.quoteIdentifier(current.name()))
                .findFirst()
                .orElse("NULL");
        return value.equals(oldName) ? value : value + " AS " + oldName;
    }

    private boolean hasChangedColumns(ViewDefinition.Dependency dependency) {
        return !listCurrentColumns(dependency)
                .equals(dependency.columns().stream()
                        .map(column -> new ViewDefinition.DependencyColumn(column.id(), column.name(), true))
                        .toList());
    }

    private List<ViewDefinition.DependencyColumn> listCurrentColumns(ViewDefinition.Dependency dependency) {
        return getRelation(dependency).columns().stream()
                .map(column -> new ViewDefinition.DependencyColumn(column.id(), column.name(), true))
                .toList();
    }

    private RelationDefinition getRelation(ViewDefinition.Dependency dependency) {
        return environment.catalog().findRelation(dependency.relationId()).orElseThrow();
    }
}
