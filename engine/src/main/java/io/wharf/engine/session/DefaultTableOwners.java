package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.engine.access.Principal;
import io.wharf.engine.access.Securable;
import io.wharf.engine.access.SessionAccess;
import io.wharf.engine.statement.BoundPlan;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the owner of an {@link AuxiliaryTable} with a default name, which any role with CREATE on the schema can take first. The
 * owner sees rejected rows and decides which files are skipped, so it must own {@code target} or be able to run the load itself.
 *
 * @param nameParts the schema and the name of the auxiliary table
 * @param locationCheck throws 42501 unless a role may read the files of the load
 */
record DefaultTableOwners(
        SessionAccess access, List<String> nameParts, TableDefinition target, Consumer<Principal> locationCheck)
        implements StatementRun.OwnerSelector {
    @Override
    public @Nullable TableDefinition findTable(BoundPlan plan, SchemaCatalog catalog) {
        RelationDefinition relation =
                catalog.findRelation(nameParts.getFirst(), nameParts.getLast()).orElse(null);
        if (relation == null) {
            return null;
        }
        SessionAccess owner = access.createOwnerAccess(relation, catalog);
        Securable targetObject = access.getDatabase().getRelation(catalog, target);
        if (owner.getRoleId().equals(access.getRoleId()) || owner.ownsObject(targetObject, target.schemaName())) {
            return null;
        }
        Principal loader = owner.getCurrentPrincipal();
        // The functions of a policy would read tables with the privileges of the current role.
        if (relation instanceof TableDefinition table
                && !plan.getBoundStatement().uses().hidesRows()
                && loader.hasPrivilege(targetObject, Privilege.INSERT)
                && canReadFiles(loader)) {
            return table;
        }
        throw new WharfException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "table %s belongs to role \"%s\", which a load of table %s does not trust"
                                .formatted(relation.name(), loader.getRoleName(), target.name()))
                .withDetail(
                        "The role must own the target. Unless a policy applies, INSERT on the target and access to the location also suffice.")
                .withHint(
                        "Inspect the table and change its owner, or name another one with LOADED_FILES or REJECTED_ROWS.");
    }

    private boolean canReadFiles(Principal role) {
        try {
            locationCheck.accept(role);
            return true;
        } catch (WharfException error) {
            if (error.getSqlState() != SqlState.INSUFFICIENT_PRIVILEGE) {
                throw error;
            }
            return false;
        }
    }
}
