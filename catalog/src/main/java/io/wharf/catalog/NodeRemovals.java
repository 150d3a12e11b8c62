package io.wharf.catalog;

import io.wharf.store.ObjectStore;
import java.util.Optional;

/** Distinguishes the compute nodes that an operator has removed from those that were only stopped. Earlier releases ignore these objects. */
public final class NodeRemovals {
    private static final String PREFIX = "catalog/removed-nodes/";

    private record Removal(long incarnation, int processToken) {
        Removal(NodeRecord node) {
            this(node.incarnation(), node.processToken());
        }
    }

    private final JsonObjects objects;

    public NodeRemovals(ObjectStore store) {
        this.objects = new JsonObjects(store);
    }

    /** It does not apply to a later process with the id of {@code node}. */
    public void recordRemoval(NodeRecord node) {
        objects.writeValue(Catalog.createKey(PREFIX, node.getNodeId()), new Removal(node));
    }

    public boolean isRemoved(NodeRecord node) {
        return objects.readValue(Catalog.createKey(PREFIX, node.getNodeId()), Removal.class)
                .equals(Optional.of(new Removal(node)));
    }
}
