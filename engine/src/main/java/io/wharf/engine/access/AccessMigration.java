package io.wharf.engine.access;

import io.wharf.catalog.AccessPolicy;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaChange;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the access lists of schemas and relations from the {@link AccessPolicy} to their database's log. It first commits the
 * lists that the log lacks, and then removes them from the policy. A list in the log takes precedence and stays for as long as
 * its object, so either step can be repeated by any node after a crash. Thread-safe.
 */
public final class AccessMigration {
    private static final Logger LOGGER = LoggerFactory.getLogger(AccessMigration.class);

    private final PolicyCache policies;
    private final Set<String> activeDatabaseKeys = ConcurrentHashMap.newKeySet();

    public AccessMigration(PolicyCache policies) {
        this.policies = policies;
    }

    static boolean isPending(AccessPolicy policy, Securable database) {
        return policy.accessLists().keySet().stream().anyMatch(createKeyFilter(database));
    }

    /** Starts the migration of {@code database} in the background, unless it is complete or runs on this node. */
    public void startMigration(Database database) {
        Securable securable = Securable.createForDatabase(database.getId(), database.getName());
        if (isPending(policies.getPolicy(), securable) && activeDatabaseKeys.add(securable.key())) {
            Thread.startVirtualThread(() -> migrateLists(database, securable));
        }
    }

    private void migrateLists(Database database, Securable securable) {
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            database.commitTransaction(
                    importLists(pin.getState(), securable), (_, newer) -> importLists(newer, securable));
            policies.updatePolicy(policy -> policy.removeAccessLists(createKeyFilter(securable)));
        } catch (WharfException | StoreUnavailableException e) {
            LOGGER.warn(
                    "The migration of the grants of database {} failed, and the next connection retries it: {}",
                    database.getName(),
                    e.getMessage());
        } finally {
            activeDatabaseKeys.remove(securable.key());
        }
    }

    private Workspace importLists(DatabaseState state, Securable database) {
        AccessPolicy policy = policies.getPolicy();
        List<SchemaChange> changes = new ArrayList<>();
        database.listObjects(state.getCatalog()).forEach((key, object) -> {
            if (object.catalogList() == null && policy.accessLists().containsKey(object.key())) {
                changes.add(new SchemaChange.ReplaceAccessList(key, null, object.getOwnList(policy)));
            }
        });
        return Workspace.begin(state).applySchemaChanges(changes);
    }

    private static Predicate<String> createKeyFilter(Securable database) {
        String prefix = database.key() + "/";
        return key -> key.startsWith(prefix);
    }
}
