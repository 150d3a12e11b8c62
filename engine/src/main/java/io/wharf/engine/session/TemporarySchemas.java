package io.wharf.engine.session;

import com.google.common.hash.Hashing;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.data.SchemaChange;
import io.wharf.engine.transaction.SessionDatabase;
import io.wharf.table.DatabaseState;
import io.wharf.table.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Names and drops the schemas that hold temporary tables. They are ordinary schemas, one for each session that needs
 * one. A name identifies its node and process, so that a restarted node can drop the schemas that a crash left behind.
 */
public final class TemporarySchemas {
    private final String nodePrefix;
    private final String processPrefix;
    private final AtomicLong nextNumber = new AtomicLong();
    private final Set<String> liveNames = ConcurrentHashMap.newKeySet();

    public TemporarySchemas(String nodeId) {
        nodePrefix = "pg_temp_" + Hashing.farmHashFingerprint64().hashUnencodedChars(nodeId) + "_";
        processPrefix =
                nodePrefix + Integer.toHexString(ThreadLocalRandom.current().nextInt()) + "_";
    }

    String allocateName() {
        String name = processPrefix + nextNumber.incrementAndGet();
        liveNames.add(name);
        return name;
    }

    void releaseName(String name) {
        liveNames.remove(name);
    }

    /** Drops this node's temporary schemas in {@code database} whose names are not allocated. */
    void dropReleasedSchemas(SessionDatabase database) {
        try (PinnedSnapshot pin = database.acquireSnapshot(false)) {
            Workspace workspace = createDrops(pin.getState());
            if (workspace.hasChanges()) {
                database.commitWorkspace(workspace, (_, newer) -> createDrops(newer));
            }
        }
    }

    private Workspace createDrops(DatabaseState state) {
        Set<String> schemaNames = state.getCatalog().getSchemaNames().stream()
                .filter(name -> name.startsWith(nodePrefix) && !liveNames.contains(name))
                .collect(Collectors.toSet());
        Workspace workspace = Workspace.begin(state);
        if (schemaNames.isEmpty()) {
            return workspace;
        }
        List<SchemaChange> changes = new ArrayList<>();
        state.getCatalog().getRelations().stream()
                .filter(relation -> schemaNames.contains(relation.schemaName()))
                .forEach(relation -> changes.add(new SchemaChange.DropRelation(relation.id())));
        schemaNames.forEach(name -> changes.add(new SchemaChange.DropSchema(name)));
        return workspace.applySchemaChanges(changes);
    }
}
