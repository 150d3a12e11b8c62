package io.wharf.sql.system;

import io.wharf.data.CatalogType;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.UserObject;
import io.wharf.data.ViewDefinition;
import io.wharf.data.ViewStates;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.ParsedStatement;
import io.wharf.sql.parser.Parser;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The definitions of {@code pg_catalog} and {@code information_schema}, which SQL resources declare. */
public final class SystemCatalog {
    public static final String CATALOG_SCHEMA = "pg_catalog";
    /** The schema of the ordinary tables in which Wharf keeps state of its own. Only a superuser can create it, and pg_dump skips it. */
    public static final String STATE_SCHEMA = "pg_wharf";

    public static final String INFORMATION_SCHEMA = "information_schema";
    public static final String TEMPORARY_SCHEMA_ALIAS = "pg_temp";

    /** The OIDs of the rows of {@code pg_am} that describe index methods. */
    public static final Map<String, Long> INDEX_METHOD_OIDS = Map.of(
            "btree",
            403L,
            "hash",
            405L,
            "gist",
            783L,
            "gin",
            2742L,
            "brin",
            3580L,
            "spgist",
            4000L,
            "projection",
            9000L);

    /** A function that stands for {@code body}, a query in which {@code $1} is the first argument. */
    public record Macro(List<SqlType> parameterTypes, QuerySyntax body) {
        boolean returnsTable() {
            return ((QuerySyntax.Select) body.body()).items().size() > 1;
        }
    }

    /** These hold the grants of all roles, for functions such as {@code has_table_privilege}. */
    private static final Set<String> INTERNAL_RELATION_NAMES =
            Set.of("wharf_all_privileges", "wharf_effective_privileges");

    /** The columns whose types CREATE TABLE cannot declare. */
    private static final Map<String, CatalogType> COLUMN_TYPES = Map.of(
            "indkey",
            CatalogType.INT2VECTOR,
            "indoption",
            CatalogType.INT2VECTOR,
            "indcollation",
            CatalogType.OIDVECTOR,
            "indclass",
            CatalogType.OIDVECTOR,
            "proargtypes",
            CatalogType.OIDVECTOR,
            "prosupport",
            CatalogType.REGPROC,
            "typinput",
            CatalogType.REGPROC,
            "typoutput",
            CatalogType.REGPROC,
            "typreceive",
            CatalogType.REGPROC,
            "typsend",
            CatalogType.REGPROC);

    private static final Map<String, RelationDefinition> RELATIONS = new LinkedHashMap<>();
    private static final Map<String, Macro> MACROS = new HashMap<>();

    static {
        for (String resourceName : List.of("tables.sql", "views.sql", "macros.sql")) {
            Parser.parseStatements(readResource(resourceName)).forEach(SystemCatalog::defineObject);
        }
    }

    private SystemCatalog() {}

    private static String readResource(String name) {
        try (InputStream input = Objects.requireNonNull(SystemCatalog.class.getResourceAsStream(name), name)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static void defineObject(ParsedStatement statement) {
        // Negative ids cannot collide with those of user relations.
        long id = -1L - RELATIONS.size();
        if (statement.findUtility() instanceof Command.Prepare macro) {
            MACROS.put(
                    macro.name() + "/" + macro.parameterTypes().size(),
                    new Macro(macro.parameterTypes(), Parser.parseQuery(macro.sql())));
        } else if (statement.syntax() instanceof SchemaSyntax.CreateView view) {
            QualifiedName name = view.relation().name();
            addRelation(new ViewDefinition(
                    id,
                    Objects.requireNonNullElse(name.getQualifier(), CATALOG_SCHEMA),
                    name.getLastPart(),
                    List.of(),
                    view.querySql(),
                    List.of()));
        } else {
            SchemaSyntax.CreateTable table = (SchemaSyntax.CreateTable) statement.syntax();
            List<ColumnDefinition> columns = new ArrayList<>();
            table.elements()
                    .forEach(element ->
                            columns.add(defineColumn(columns.size() + 1, (SchemaSyntax.ColumnElement) element)));
            addRelation(new TableDefinition(
                    id,
                    CATALOG_SCHEMA,
                    table.relation().name().getLastPart(),
                    List.copyOf(columns),
                    List.of(),
                    columns.size() + 1));
        }
    }

    private static ColumnDefinition defineColumn(int id, SchemaSyntax.ColumnElement column) {
        SchemaSyntax.SourceExpression clause = column.defaultClause();
        String valueText = clause == null
                ? null
                : clause.expression() instanceof ExpressionSyntax.UntypedLiteral literal
                        ? literal.value()
                        : clause.sql();
        String name = column.name().name();
        SqlType type = COLUMN_TYPES.containsKey(name) ? COLUMN_TYPES.get(name).getValueType() : column.type();
        return new ColumnDefinition(id, name, type, false, null, valueText);
    }

    private static void addRelation(RelationDefinition relation) {
        RELATIONS.put(relation.schemaName() + "." + relation.name(), relation);
    }

    public static boolean isSystemSchema(String schemaName) {
        return schemaName.equals(CATALOG_SCHEMA) || schemaName.equals(INFORMATION_SCHEMA);
    }

    public static boolean isTemporarySchema(String schemaName) {
        return schemaName.startsWith(TEMPORARY_SCHEMA_ALIAS);
    }

    /** Returns the system relations. A view lists no columns; they are those of its query. */
    static Collection<RelationDefinition> getRelations() {
        return RELATIONS.values().stream()
                .filter(relation -> !isInternal(relation))
                .toList();
    }

    /** Returns whether only the definitions of system views and functions can name {@code relation}. */
    public static boolean isInternal(RelationDefinition relation) {
        return relation.schemaName().equals(CATALOG_SCHEMA) && INTERNAL_RELATION_NAMES.contains(relation.name());
    }

    /** Returns the system table that an input relation named {@code schema.table} stands for. */
    static TableDefinition getTable(String inputRelationName) {
        return (TableDefinition) Objects.requireNonNull(RELATIONS.get(inputRelationName), inputRelationName);
    }

    /** Returns the system or user relation in the schema {@code schemaName}. */
    public static Optional<RelationDefinition> findRelation(SchemaCatalog catalog, String schemaName, String name) {
        return isSystemSchema(schemaName)
                ? Optional.ofNullable(RELATIONS.get(schemaName + "." + name))
                : catalog.findRelation(schemaName, name)
                        .filter(relation -> !(relation instanceof UserObject) && !ViewStates.isStateTable(relation));
    }

    /** Returns the relation that an unqualified name means. {@code pg_catalog} comes first unless the path lists it. */
    public static Optional<RelationDefinition> searchRelation(
            SchemaCatalog catalog, List<String> searchPath, String name) {
        return Stream.concat(
                        searchPath.contains(CATALOG_SCHEMA) ? Stream.empty() : Stream.of(CATALOG_SCHEMA),
                        searchPath.stream())
                .flatMap(schemaName -> findRelation(catalog, schemaName, name).stream())
                .findFirst();
    }

    public static Optional<Macro> findMacro(String name, int argumentCount) {
        return Optional.ofNullable(MACROS.get(name + "/" + argumentCount)).filter(macro -> !macro.returnsTable());
    }

    /** Returns a macro with several outputs, which only a FROM clause can call. */
    public static Optional<Macro> findTableMacro(String name, int argumentCount) {
        return Optional.ofNullable(MACROS.get(name + "/" + argumentCount)).filter(Macro::returnsTable);
    }
}
