package io.wharf.executor.distributed;

import org.jspecify.annotations.Nullable;

/** A task's output cannot be read from the node that computed it, so that task must run again. */
final class OutputLostException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String nodeId;

    OutputLostException(String nodeId, @Nullable Throwable cause) {
        super("cannot read a task output from node " + nodeId, cause);
        this.nodeId = nodeId;
    }

    String getNodeId() {
        return nodeId;
    }
}
