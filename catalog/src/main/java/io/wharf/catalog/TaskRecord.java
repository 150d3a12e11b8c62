package io.wharf.catalog;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The stored attempts of one background task that have not ended since its last success. See {@link TaskAttempts}.
 *
 * @param description names the task for the operator
 * @param updatedMillis the wall-clock time of the last change, which only reports and the garbage collector use
 * @param suspended whether the last node that wanted to run the task refrained
 */
record TaskRecord(String description, List<Attempt> attempts, long updatedMillis, boolean suspended) {
    static final TaskRecord EMPTY = new TaskRecord("", List.of(), 0, false);

    /** One process that has started the task. {@code exited} keeps the verdict, which later changes of the topology would hide. */
    record Attempt(String nodeId, long incarnation, int processToken, long heapBytes, boolean exited) {
        boolean isMadeBy(NodeRecord node) {
            return nodeId.equals(node.getNodeId())
                    && (incarnation == node.incarnation()
                            || (processToken != 0 && processToken == node.processToken()));
        }

        /** Returns whether the process has ended, or is unreachable, without a graceful shutdown. */
        boolean hasExited(Topology topology) {
            NodeRecord node = topology.nodes().get(nodeId);
            if (exited || node == null) {
                return true;
            }
            if (isMadeBy(node)) {
                return !node.isUp() && node.state() != NodeRecord.State.STOPPED;
            }
            return node.incarnation() > incarnation && (node.incarnation() > incarnation + 1 || node.recovered());
        }
    }

    TaskRecord retainExits(Predicate<Attempt> isExit) {
        return new TaskRecord(
                description,
                attempts.stream()
                        .filter(isExit)
                        .map(exit ->
                                new Attempt(exit.nodeId, exit.incarnation, exit.processToken, exit.heapBytes, true))
                        .toList(),
                updatedMillis,
                suspended);
    }

    TaskRecord addAttempt(Attempt attempt, String newDescription, long nowMillis) {
        return new TaskRecord(
                newDescription,
                Stream.concat(attempts.stream(), Stream.of(attempt)).toList(),
                nowMillis,
                false);
    }

    TaskRecord markSuspended(long nowMillis) {
        return new TaskRecord(description, attempts, nowMillis, true);
    }

    String describeSuspension() {
        return "%s is suspended, because %d nodes exited while they ran it: %s"
                .formatted(
                        description,
                        attempts.size(),
                        String.join(", ", attempts.stream().map(Attempt::nodeId).toList()));
    }
}
