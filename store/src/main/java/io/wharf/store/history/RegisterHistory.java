package io.wharf.store.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/** The operations on one key, and a search for a linearization of them. A state is a write's number, or ABSENT. */
public final class RegisterHistory {
    static final int ABSENT = 0;
    static final int IMPOSSIBLE = -1;

    /** The end time of a write with unknown outcome: it may take effect at any later time, or never. */
    static final long UNKNOWN_END = Long.MAX_VALUE;

    /** {@code transition} maps a state to the next one, or to IMPOSSIBLE if the operation's result contradicts it. */
    public record Operation(String description, long startTime, long endTime, IntUnaryOperator transition) {
        @Override
        public String toString() {
            return "\n[" + startTime + ", " + (endTime == UNKNOWN_END ? "unknown" : endTime) + "] " + description;
        }
    }

    private record Configuration(BitSet appliedOperations, int state) {}

    private final List<Operation> operations = new ArrayList<>();
    private final Set<String> returnedEtags = new HashSet<>();

    synchronized void addReturnedEtag(String etag) {
        returnedEtags.add(etag);
    }

    /** Returns the ETags that reads and successful writes have returned. Each attempt of a write has its own. */
    public synchronized Set<String> getReturnedEtags() {
        return Set.copyOf(returnedEtags);
    }

    synchronized void addOperation(Operation operation) {
        operations.add(operation);
    }

    public List<Operation> getOperations() {
        return operations;
    }

    public boolean isLinearizable() {
        operations.sort(Comparator.comparingLong(Operation::endTime));
        return findLinearization(new BitSet(), ABSENT, new HashSet<>());
    }

    private boolean findLinearization(BitSet applied, int state, Set<Configuration> visited) {
        int firstPending = applied.nextClearBit(0);
        if (firstPending == operations.size() || operations.get(firstPending).endTime() == UNKNOWN_END) {
            return true;
        }
        if (!visited.add(new Configuration(applied, state))) {
            return false;
        }
        for (int i = firstPending; i < operations.size(); i = applied.nextClearBit(i + 1)) {
            Operation operation = operations.get(i);
            int nextState = operation.transition().applyAsInt(state);
            boolean isRedundant = operation.endTime() == UNKNOWN_END && nextState == state;
            if (operation.startTime() <= operations.get(firstPending).endTime()
                    && nextState != IMPOSSIBLE
                    && !isRedundant) {
                BitSet nextApplied = (BitSet) applied.clone();
                nextApplied.set(i);
                if (findLinearization(nextApplied, nextState, visited)) {
                    return true;
                }
            }
        }
        return false;
    }
}
