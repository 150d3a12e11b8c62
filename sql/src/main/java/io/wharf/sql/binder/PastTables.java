package io.wharf.sql.binder;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeDefinition;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.command.PastTable;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.system.SystemCatalog;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Resolves the tables that one statement reads AS OF a version or a time. */
final class PastTables {
    private final BindContext context;
    private final SchemaHistory history;
    private final Set<PastTable> tables = new LinkedHashSet<>();
    private final Set<PastTable> namedTables = new LinkedHashSet<>();
    private final Map<Long, SchemaCatalog> catalogsByVersion = new HashMap<>();

    PastTables(BindContext context, SchemaHistory history) {
        this.context = context;
        this.history = history;
    }

    List<PastTable> listTables() {
        return List.copyOf(tables);
    }

    /** Returns {@link #listTables} without those of positions. */
    List<PastTable> listNamedTables() {
        return List.copyOf(namedTables);
    }

    SchemaCatalog getCatalog(PastTable table) {
        return Objects.requireNonNull(catalogsByVersion.get(table.version()));
    }

    /** Returns whether the domain {@code domainId} has a constraint that it lacks in a version that the statement reads. */
    boolean hasNewConstraint(long domainId) {
        return context.getEnvironment().catalog().findRelation(domainId).orElse(null) instanceof TypeDefinition domain
                && catalogsByVersion.values().stream()
                        .anyMatch(catalog -> catalog.findRelation(domainId).orElse(null) instanceof TypeDefinition past
                                && !CloneBinder.acceptsPastValues(domain, past));
    }

    /** Resolves the name of {@code syntax} in the catalog of its version. */
    PastTable resolveTable(TableSyntax.PastTable syntax) {
        SchemaHistory.PastCatalog past = openPoint(syntax);
        RelationDefinition relation = context.getRelations()
                .findRelation(past.catalog(), syntax.name())
                .orElseThrow(() -> context.createError(
                        SqlState.UNDEFINED_TABLE,
                        "relation \"%s\" does not exist at version %d".formatted(syntax.name(), past.version()),
                        syntax.name().offset()));
        if (!(relation instanceof TableDefinition table)
                || SystemCatalog.isSystemSchema(relation.schemaName())
                || SystemCatalog.isTemporarySchema(relation.schemaName())) {
            throw context.createError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "AS OF on a view, system table or temporary table is not supported",
                    syntax.name().offset());
        }
        context.getRelations().recordScan(table);
        return addTable(table, past);
    }

    /** Evaluates the version or time of {@code syntax}. */
    SchemaHistory.PastCatalog openPoint(TableSyntax.PastTable syntax) {
        if (context.isInFunction()) {
            // The argument is evaluated during the binding, with the rights of the statement's user.
            throw WharfException.createUnsupported("AS OF in a function");
        }
        return history.openVersion(context.getRelations()
                .bindWithoutScans("reading a table in the argument of AS OF", () -> bindPoint(syntax)));
    }

    /** Records that the statement reads {@code table}, which belongs to {@code past}, with the rights that its user had then. */
    @CanIgnoreReturnValue
    PastTable addTable(TableDefinition table, SchemaHistory.PastCatalog past) {
        PastTable pastTable = addPositionTable(table, past);
        namedTables.add(pastTable);
        return pastTable;
    }

    /** Records that the statement reads values of {@code table} as of {@code past}, which it does not name. */
    @CanIgnoreReturnValue
    PastTable addPositionTable(TableDefinition table, SchemaHistory.PastCatalog past) {
        catalogsByVersion.put(past.version(), past.catalog());
        PastTable pastTable =
                new PastTable(past.version(), table, createScanId(table.id(), past.version()), past.catalog());
        tables.add(pastTable);
        return pastTable;
    }

    /** Returns the id of a table whose content the {@code parts} determine. */
    static long createScanId(long... parts) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        Arrays.stream(parts).forEach(hasher::putLong);
        return hasher.hash().asLong() >>> 1;
    }

    private Plan bindPoint(TableSyntax.PastTable syntax) {

        Expression point = context.getCoercions()
                .coerceOperand(
                        new ExpressionBinder(context, Scope.EMPTY, Clause.of("AS OF")).bind(syntax.point()),
                        syntax.isVersion() ? SqlType.BIGINT : SqlType.TIMESTAMPTZ,
                        "AS OF",
                        syntax.name().offset());

        return new BoundQuery(FromBinder.SINGLE_ROW, List.of("point"), List.of(point)).toPlan(context);
    }
}
