package io.wharf.server.local;

import io.wharf.common.Directories;
import io.wharf.common.UsageException;
import io.wharf.server.node.ComputeNode;
import io.wharf.server.node.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Finds and stops the processes of a local cluster. */
record NodeProcesses(ClusterDirectory directory) {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);

    List<ProcessHandle> findProcesses(List<LocalNode> nodes) throws IOException {
        List<ProcessHandle> processes = new ArrayList<>();
        for (LocalNode node : nodes) {
            directory.getNodeDirectory(node).findProcess().ifPresent(processes::add);
        }
        return processes;
    }

    void stopNodes(List<LocalNode> nodes) throws IOException {
        stopNodes(nodes, STOP_TIMEOUT);
    }

    private void stopNodes(List<LocalNode> nodes, Duration timeout) throws IOException {
        findProcesses(nodes).forEach(ProcessHandle::destroy);
        if (!Polling.waitUntil(() -> findProcesses(nodes).isEmpty(), timeout)) {
            findProcesses(nodes).forEach(ProcessHandle::destroyForcibly);
            if (!Polling.waitUntil(() -> findProcesses(nodes).isEmpty(), STOP_TIMEOUT)) {
                throw new UsageException("the processes " + findProcesses(nodes) + " did not exit");
            }
        }
    }

    /** Like {@link #stopNodes}, but it also waits for the node's open transactions. */
    void drainNode(LocalNode node) throws IOException {
        stopNodes(List.of(node), STOP_TIMEOUT.plusSeconds(ComputeNode.DEFAULT_DRAIN_SECONDS));
    }

    /** Stops and deletes any substitutes of {@code nodes}, which a rolling restart has started. */
    void removeSubstitutes(List<LocalNode> nodes) throws IOException {
        ClusterLayout layout = directory.readLayout();
        for (LocalNode node : nodes) {
            if (node.isCompute()) {
                LocalNode substitute = layout.getSubstitute(node);
                drainNode(substitute);
                Directories.deleteDirectory(
                        directory.getNodeDirectory(substitute).path());
            }
        }
    }
}
