package io.wharf.server.node;

import com.fasterxml.jackson.annotation.JsonValue;
import io.wharf.store.StorageNodeStatus;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The state of a node process. A node reports all but the last two itself. */
public enum NodeState {
    STARTING("it is starting. If this lasts, its log says what it waits for"),
    RECOVERING("it has not caught up with its peers or verified its disk. Start the other storage nodes"),
    UNAVAILABLE("storage does not answer it, so it refuses statements. Check the storage nodes and its network"),
    DEGRADED(
            "it cannot write to its directory, so other nodes flush in its place. Free space on its disk, or repair it"),
    SLOW(
            "its machine is short of CPU, so the other nodes of its group have taken its work. Find what else uses its cores"),
    REPLACED("another process has started with its --id, so it refuses statements. Stop it"),
    WAITING("it is warm, and another process still listens on its --sql-port. Stop that process"),
    DRAINING("it is shutting down, and waits for its open transactions. Connect to another node"),
    UP(null),
    UNRESPONSIVE("its process does not answer. Check whether it is paused, overloaded or cut off"),
    DOWN("its process is not running. Start it");

    private final @Nullable String problem;

    NodeState(@Nullable String problem) {
        this.problem = problem;
    }

    /** Returns why a node in this state cannot serve and what to do, or null if it serves. */
    public @Nullable String getProblem() {
        return problem;
    }

    public String describeProblem(String nodeName) {
        return nodeName + " cannot serve: " + problem + ".";
    }

    public static NodeState convertStorageState(StorageNodeStatus.State state) {
        return state == StorageNodeStatus.State.UP ? UP : RECOVERING;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
