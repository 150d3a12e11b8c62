package io.wharf.server.node;

import com.fasterxml.jackson.annotation.JsonValue;
import io.wharf.store.StorageNodeStatus;
import java.util.Locale;

/** The state of a node process. A node reports the first three itself. */
public enum NodeState {
    STARTING,
    /** A storage node is catching up, and does not vote yet. */
    RECOVERING,
    UP,
    /** The process exists but does not answer, as when it is paused. */
    UNRESPONSIVE,
    DOWN;

    public static NodeState convertStorageState(StorageNodeStatus.State state) {
        return state == StorageNodeStatus.State.UP ? UP : RECOVERING;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
