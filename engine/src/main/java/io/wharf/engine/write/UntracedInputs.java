package io.wharf.engine.write;

import io.wharf.engine.statement.BoundPlan;
import java.util.Set;

/** A catch-up traces the changed rows of tables. Each other input of a statement counts as changed unless it is known not to be. */
final class UntracedInputs {
    /** The system relations whose rows stay the same in each run of a statement, unless DDL has committed. */
    private static final Set<String> CATALOG_RELATION_NAMES = Set.of(
            "pg_catalog.pg_am",
            "pg_catalog.pg_attrdef",
            "pg_catalog.pg_attribute",
            "pg_catalog.pg_class",
            "pg_catalog.pg_collation",
            "pg_catalog.pg_constraint",
            "pg_catalog.pg_cursors",
            "pg_catalog.pg_depend",
            "pg_catalog.pg_description",
            "pg_catalog.pg_enum",
            "pg_catalog.pg_index",
            "pg_catalog.pg_namespace",
            "pg_catalog.pg_proc",
            "pg_catalog.pg_range",
            "pg_catalog.pg_rewrite",
            "pg_catalog.pg_sequence",
            "pg_catalog.pg_settings",
            "pg_catalog.pg_type");

    private static final Set<String> CATALOG_FUNCTION_NAMES = Set.of("current_schema", "current_schemas");

    private UntracedInputs() {}

    /** Returns whether {@code plan} may yield other rows on a newer snapshot in which its tables are unchanged. */
    static boolean mayAffectPlan(BoundPlan plan, boolean catalogChanged) {
        Set<String> relationNames = plan.getBoundStatement().inputRelationNames();
        return catalogChanged
                ? !relationNames.isEmpty() || plan.getQueries().callsFunction(CATALOG_FUNCTION_NAMES)
                : !CATALOG_RELATION_NAMES.containsAll(relationNames);
    }
}
