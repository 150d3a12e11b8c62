package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves the names of tables and views along the search path, and expands views. */
final class RelationResolver {
    private static final String TEMPORARY_SCHEMA_ALIAS = "pg_temp";

    private final BindContext context;
    private final BindEnvironment environment;
    private final Set<RelationDefinition> scannedRelations = new LinkedHashSet<>();
    private @Nullable ViewDefinition expandedView;

    RelationResolver(BindContext context, BindEnvironment environment) {
        this.context = context;
        this.environment = environment;
    }

    static boolean isSystemSchema(String schemaName) {
        return schemaName.equals("pg_catalog") || schemaName.equals("information_schema");
    }

    static boolean isTemporarySchema(String schemaName) {
        return schemaName.startsWith(TEMPORARY_SCHEMA_ALIAS);
    }

    /** Returns the tables and views whose values the statement's own text reads. */
    List<RelationDefinition> getScannedRelations() {
        return List.copyOf(scannedRelations);
    }

    void recordScan(RelationDefinition relation) {
        if (expandedView == null && !isSystemSchema(relation.schemaName())) {
            scannedRelations.add(relation);
        }
    }

    RelationDefinition resolveScanned(QualifiedName name) {
        RelationDefinition relation = resolveRelation(name);
        recordScan(relation);
        return relation;
    }

    RelationDefinition resolveRelation(QualifiedName name) {
        return findRelation(name)
                .orElseThrow(() -> context.createError(
                        SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist", name.offset()));
    }

    /** Resolves a relation that a statement changes. */
    TableDefinition resolveWrittenTable(QualifiedName name) {
        RelationDefinition relation = resolveRelation(name);
        checkUserSchema(relation.schemaName());
        if (relation instanceof TableDefinition table) {
            return table;
        }
        throw context.createError(
                SqlState.FEATURE_NOT_SUPPORTED,
                "writing to view \"" + relation.name() + "\" is not supported",
                name.offset());
    }

    static void checkUserSchema(String schemaName) {
        if (isSystemSchema(schemaName)) {
            throw new WharfException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: \"" + schemaName + "\" is a system schema");
        }
    }

    Optional<RelationDefinition> findRelation(QualifiedName name) {
        String schemaName = findSchemaName(name);
        List<String> searchPath = expandedView != null ? expandedView.searchPath() : environment.searchPath();
        for (String candidate : schemaName != null ? List.of(schemaName) : searchPath) {
            Optional<RelationDefinition> relation = environment.catalog().findRelation(candidate, name.getLastPart());
            if (relation.isPresent()) {
                return relation;
            }
        }
        return Optional.empty();
    }

    /** Returns the schema that {@code name} specifies, or null if it is unqualified. */
    @Nullable
    String findSchemaName(QualifiedName name) {
        if (name.parts().size() > 3) {
            throw context.createError(
                    SqlState.SYNTAX_ERROR, "improper qualified name (too many dotted names): " + name, name.offset());
        }
        if (name.parts().size() == 3 && !name.parts().getFirst().equals(environment.databaseName())) {
            throw context.createError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "cross-database references are not implemented: \"" + name + "\"",
                    name.offset());
        }
        String schemaName = name.getQualifier();
        if (schemaName == null || !isTemporarySchema(schemaName)) {
            return schemaName;
        }
        if (!schemaName.equals(TEMPORARY_SCHEMA_ALIAS)
                && !environment.searchPath().contains(schemaName)) {
            throw context.createError(
                    SqlState.FEATURE_NOT_SUPPORTED, "cannot access temporary tables of other sessions", name.offset());
        }
        return getTemporarySchemaName();
    }

    String getTemporarySchemaName() {
        return environment.searchPath().stream()
                .filter(RelationResolver::isTemporarySchema)
                .findFirst()
                .orElse(TEMPORARY_SCHEMA_ALIAS);
    }

    /** Returns the names under which the columns of {@code relation} are visible. */
    List<Field> nameColumns(RelationDefinition relation, List<Expression> columns) {
        return Field.createAll(Field.getColumnNames(relation), columns);
    }

    Plan expandView(ViewDefinition view) {
        ViewDefinition enclosingView = expandedView;
        expandedView = view;
        BoundQuery query = context.bindStoredText(
                () -> QueryBinder.bindQuery(context, Parser.parseQuery(view.querySql()), Scope.EMPTY));
        expandedView = enclosingView;
        return query.toPlan(context);
    }
}
