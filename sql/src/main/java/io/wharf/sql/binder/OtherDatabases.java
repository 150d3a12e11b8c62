package io.wharf.sql.binder;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeDefinition;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.command.ChangeAccess;
import io.wharf.sql.command.Command;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Binds the FROM items that name another database. Such an item, with its views, policies and functions, is bound in the catalog of that
 * database, and has the symbols of the enclosing statement. See journal/cross-database-reads.md.
 */
final class OtherDatabases {
    /** The system relations whose rows are the same in every database. */
    private static final Set<String> SHARED_RELATION_NAMES = Set.of(
            "pg_catalog.pg_auth_members",
            "pg_catalog.pg_authid",
            "pg_catalog.pg_database",
            "pg_catalog.pg_roles",
            "pg_catalog.pg_settings",
            "pg_catalog.wharf_effective_roles");

    /** These resolve names or OIDs during the execution, in the session's database. */
    private static final Set<String> SESSION_CATALOG_FUNCTION_NAMES = Set.of(
            "current_schema",
            "current_schemas",
            "currval",
            "lastval",
            "nextval",
            "setval",
            "to_regtype",
            "wharf_get_view_text",
            "wharf_inspect_sequence",
            "wharf_scan_sequence");

    private static final Set<String> DATABASE_FUNCTION_NAMES = Set.of("current_database", "current_catalog");

    private record Database(
            SchemaHistory.DatabaseCatalog catalog,
            BindEnvironment environment,
            RelationResolver relations,
            Map<Long, Long> tableIdsByScanId) {}

    private final BindContext context;
    private final BindEnvironment ownEnvironment;
    private final SchemaHistory history;
    private final Map<String, Database> databasesByName = new LinkedHashMap<>(0);

    /** The labels of the enums that the statement's own text can use, by the id that they have there. */
    private final Map<Long, List<String>> labelsByEnumId = new HashMap<>(0);

    /** The database of the item that is being bound, or null for the statement's own. */
    private @Nullable Database current;

    OtherDatabases(BindContext context, BindEnvironment ownEnvironment, SchemaHistory history) {
        this.context = context;
        this.ownEnvironment = ownEnvironment;
        this.history = history;
    }

    /** Runs {@code binder} in the database of the relation {@code name}. A definition stays in its own, where such a name is 0A000. */
    <T extends @Nullable Object> T bindInDatabase(QualifiedName name, Supplier<T> binder) {
        if (!context.getRelations().namesOtherDatabase(name)
                || context.findDatabaseName() == null
                || context.isDefinitionOnly()
                || context.getZonedLiterals().isRecording()) {
            return binder.get();
        }
        context.getRelations().recordScanInOtherDatabase();
        try {
            current = databasesByName.computeIfAbsent(name.parts().getFirst(), this::openDatabase);
            return context.bindInEnvironment(current.environment, current.relations, binder);
        } catch (WharfException error) {
            throw context.locateError(error, name.offset());
        } finally {
            current = null;
        }
    }

    private Database openDatabase(String name) {
        SchemaHistory.DatabaseCatalog catalog = history.openDatabase(name);
        BindEnvironment environment = ownEnvironment.withDatabase(name, catalog.catalog());
        return new Database(catalog, environment, new RelationResolver(context, environment), new HashMap<>());
    }

    /** Returns the definition by which a plan scans {@code table}, which belongs to the current database. */
    TableDefinition recordScan(TableDefinition table) {
        if (current == null) {
            return table;
        }
        long scanId = findUniqueId(current, table.id());
        current.tableIdsByScanId.put(scanId, table.id());
        return scanId == table.id() ? table : table.withId(scanId);
    }

    /** Returns {@code id}, or a hash of it if the statement's own database or one that it has named earlier has that id too. */
    private long findUniqueId(Database database, long id) {
        boolean isShared = ownEnvironment.catalog().findRelation(id).isPresent()
                || databasesByName.values().stream()
                        .takeWhile(earlier -> !earlier.catalog.equals(database.catalog))
                        .anyMatch(earlier ->
                                earlier.environment.catalog().findRelation(id).isPresent());
        return !isShared
                ? id
                : Hashing.murmur3_128()
                                .newHasher()
                                .putLong(id)
                                .putString(database.catalog.databaseId(), StandardCharsets.UTF_8)
                                .hash()
                                .asLong()
                        >>> 1;
    }

    /** Throws 0A000 if the rows of the system relation {@code name} would describe another database than the current one. */
    void checkSystemScan(String name) {
        if (current != null && !SHARED_RELATION_NAMES.contains(name)) {
            throw WharfException.createUnsupported("reading %s of database \"%s\" from another database"
                    .formatted(name, current.environment.databaseName()));
        }
    }

    /** Throws 0A000 if {@code type}, or the domain {@code domainId} unless that is 0, belongs to another database. The session's catalog would name its OID. */
    void checkTypeOid(SqlType type, long domainId) {
        if (findLabels(type).isPresent() || (current != null && (domainId != 0 || type.getEnumId() != 0))) {
            throw WharfException.createUnsupported("pg_typeof of another database's enum or domain");
        }
    }

    /** Returns the database whose relation the statement's own text is naming, or null in any other place. */
    private @Nullable Database findExportingDatabase() {
        return context.findDatabaseName() == null ? null : current;
    }

    /** Returns the {@code rows} of a relation in the form in which the current text can use them. */
    BoundQuery exportRows(BoundQuery rows) {
        Database database = findExportingDatabase();
        if (database == null) {
            return rows;
        }
        BoundQuery exported = new BoundQuery(
                bindSessionCalls(rows.input(), database.environment.databaseName()),
                rows.names(),
                rows.outputs().stream()
                        .map(output -> exportEnum(database, output))
                        .toList());
        return exported.outputs().equals(rows.outputs())
                ? exported
                : BoundQuery.of(exported.toPlan(context), rows.names());
    }

    /** Returns {@code fields} with the base types in place of another database's domains. */
    List<Field> exportFields(List<Field> fields) {
        return findExportingDatabase() == null
                ? fields
                : fields.stream()
                        .map(field -> new Field(field.name(), field.value()))
                        .toList();
    }

    private static Plan bindSessionCalls(Plan plan, String databaseName) {
        Set<String> functionNames = new HashSet<>();
        Plans.forEachNode(
                plan,
                node -> Plans.getExpressions(node)
                        .forEach(expression -> Expressions.forEachNode(expression, part -> {
                            if (part instanceof Expression.Call call) {
                                functionNames.add(call.function().name());
                            }
                        })));
        for (String name : functionNames) {
            if (SESSION_CATALOG_FUNCTION_NAMES.contains(name)) {
                throw WharfException.createUnsupported("using %s of database \"%s\" from another database"
                        .formatted(name.endsWith("_sequence") ? "a sequence" : name + "()", databaseName));
            }
        }
        return Collections.disjoint(functionNames, DATABASE_FUNCTION_NAMES)
                ? plan
                : Plans.rewriteExpressions(
                        plan,
                        expression -> expression instanceof Expression.Call call
                                        && DATABASE_FUNCTION_NAMES.contains(
                                                call.function().name())
                                ? new Expression.Constant(call.type(), databaseName)
                                : expression);
    }

    private Expression exportEnum(Database database, Expression value) {
        long enumId = value.type().getEnumId();
        if (enumId == 0
                || !(database.environment.catalog().findRelation(enumId).orElse(null) instanceof TypeDefinition type)) {
            return value;
        }
        long uniqueId = findUniqueId(database, enumId);
        labelsByEnumId.put(uniqueId, type.labels());
        SqlType uniqueType = new TypeDefinition(
                        uniqueId, type.schemaName(), type.name(), type.labels(), null, List.of(), Map.of())
                .getValueType();
        return Enums.replaceType(
                value, value.type().elementType() == null ? uniqueType : SqlType.createArray(uniqueType));
    }

    /** Returns the labels of {@code type} if it is another database's enum, or an array of one. */
    Optional<List<String>> findLabels(SqlType type) {
        return Optional.ofNullable(labelsByEnumId.get(type.getEnumId()));
    }

    /** Returns {@code value} as text if its type is another database's enum, which neither a client nor a column could refer to. */
    Expression convertEnumToText(Expression value) {
        return !labelsByEnumId.isEmpty() && findLabels(value.type()).isPresent() ? Enums.convertToText(value) : value;
    }

    BoundQuery convertEnumsToText(BoundQuery query) {
        return new BoundQuery(
                query.input(),
                query.names(),
                List.copyOf(Lists.transform(query.outputs(), this::convertEnumToText)),
                query.domainIds());
    }

    /** Returns what {@code command}, which is the whole statement, reads in each other database. */
    List<DatabaseReads> listReads(Command command) {
        if (databasesByName.isEmpty()) {
            return List.of();
        }
        return databasesByName.values().stream()
                .map(database -> new DatabaseReads(
                        database.environment.databaseName(),
                        database.catalog,
                        Map.copyOf(database.tableIdsByScanId),
                        new BoundStatement(
                                command,
                                List.of(),
                                false,
                                Set.copyOf(database.tableIdsByScanId.values()),
                                database.relations.getScannedRelations(),
                                database.relations.getViewSourceIds(),
                                Set.of(),
                                Set.of(),
                                database.relations.getLiteralSchemaNames(),
                                List.of(),
                                ChangeAccess.NONE,
                                Set.of(),
                                List.of(),
                                List.of(),
                                database.relations.listUses(),
                                List.of())))
                .toList();
    }
}
