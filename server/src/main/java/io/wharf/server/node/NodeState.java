package io.wharf.server.node;

import com.fasterxml.jackson.annotation.JsonValue;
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

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
