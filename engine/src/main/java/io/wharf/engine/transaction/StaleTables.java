package io.wharf.engine.transaction;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.sql.system.SystemCatalog;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableVersion;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tables in which a fixed snapshot may lack the commit of an earlier holder of one of the transaction's advisory locks. */
final class StaleTables {
    /** The system relations that describe schema objects. Views such as {@code pg_tables} and functions such as {@code to_regclass} read these. */
    private static final Set<String> SCHEMA_RELATION_NAMES = Set.of(
            "pg_catalog.pg_attrdef",
            "pg_catalog.pg_attribute",
            "pg_catalog.pg_class",
            "pg_catalog.pg_constraint",
            "pg_catalog.pg_depend",
            "pg_catalog.pg_description",
            "pg_catalog.pg_enum",
            "pg_catalog.pg_index",
            "pg_catalog.pg_inherits",
            "pg_catalog.pg_namespace",
            "pg_catalog.pg_partitioned_table",
            "pg_catalog.pg_policy",
            "pg_catalog.pg_proc",
            "pg_catalog.pg_rewrite",
            "pg_catalog.pg_sequence",
            "pg_catalog.pg_type",
            "pg_catalog.wharf_function_bodies",
            "pg_catalog.wharf_objects");

    private final Map<Long, String> namesById = new HashMap<>(0);

    /** Whether the snapshot lacks DDL, other than on temporary objects. The system catalogs are then stale too. */
    private boolean isCatalogStale;

    /** {@code head} includes each commit that was acknowledged before the lock was granted. */
    void addChangedTables(DatabaseState snapshot, DatabaseState head) {
        isCatalogStale |= !listPermanentObjects(snapshot.getCatalog()).equals(listPermanentObjects(head.getCatalog()));
        for (RelationDefinition relation : snapshot.getCatalog().getRelations()) {
            if (!Objects.equals(
                    TableVersion.findVersion(snapshot, relation.id()), TableVersion.findVersion(head, relation.id()))) {
                namesById.put(relation.id(), relation.name());
            }
        }
    }

    /** Returns the names of the schemas, and the definitions of the relations, that are not temporary. */
    private static Set<Object> listPermanentObjects(SchemaCatalog catalog) {
        return Stream.<Object>concat(
                        catalog.getSchemaNames().stream().filter(name -> !SystemCatalog.isTemporarySchema(name)),
                        catalog.getRelations().stream()
                                .filter(relation -> !SystemCatalog.isTemporarySchema(relation.schemaName())))
                .collect(Collectors.toSet());
    }

    void clearTables() {
        isCatalogStale = false;
        namesById.clear();
    }

    /** Throws 40001 if {@code plan} reads one of the tables. */
    void checkReads(BoundPlan plan) {
        if (isCatalogStale
                && !Collections.disjoint(plan.getBoundStatement().inputRelationNames(), SCHEMA_RELATION_NAMES)) {
            throw createFailure("the schema");
        }
        if (namesById.isEmpty()) {
            return;
        }
        for (long tableId : plan.getBoundStatement().readTableIds()) {
            if (namesById.containsKey(tableId)) {
                throw createFailure("table \"%s\"".formatted(namesById.get(tableId)));
            }
        }
    }

    private static WharfException createFailure(String changedObject) {
        return new WharfException(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access because %s changed between the snapshot and an advisory lock"
                                .formatted(changedObject))
                .withHint("Take the lock before the transaction uses a table, or use READ COMMITTED.");
    }
}
