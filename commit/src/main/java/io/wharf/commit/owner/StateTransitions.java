package io.wharf.commit.owner;

import io.wharf.table.state.ChangeCheck;
import io.wharf.table.state.DatabaseState;
import java.util.ArrayDeque;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks commits and applies them to a state. During a put, another thread does that speculatively for the queued commits. Both steps
 * depend only on the state and the commit, so a speculative result is used only for the same two objects, and decides nothing
 * by itself. Thread-safe. See journal/ingest-roofline.md.
 */
final class StateTransitions {
    /** No limit of the owner applies to speculative states, and a small commit can copy many unflushed rows. */
    private static final long MAX_SPECULATIVE_BYTES = 32 << 20;

    /** {@code newState} is {@code oldState} unless {@code check} is valid. */
    record Transition(PendingRequest commit, DatabaseState oldState, ChangeCheck check, DatabaseState newState) {}

    private final ReentrantLock lock = new ReentrantLock(true);

    // Guarded by lock.
    private final ArrayDeque<Transition> speculations = new ArrayDeque<>();
    private @Nullable DatabaseState speculativeState;
    private long startTailBytes;

    /** Lets {@link #trySpeculate} continue from {@code state}. */
    void startSpeculation(DatabaseState state) {
        lock.lock();
        try {
            speculativeState = state;
            startTailBytes = state.getTailBytes();
        } finally {
            lock.unlock();
        }
    }

    /** Waits for the transition that is being computed, and prevents further ones. */
    void stopSpeculation() {
        lock.lock();
        try {
            speculativeState = null;
        } finally {
            lock.unlock();
        }
    }

    void discardSpeculations() {
        lock.lock();
        try {
            speculations.clear();
        } finally {
            lock.unlock();
        }
    }

    /** Computes the transition of the commit from {@code nextCommit}. Returns false if that is null, or speculation has stopped. */
    boolean trySpeculate(Supplier<@Nullable PendingRequest> nextCommit) {
        lock.lock();
        try {
            DatabaseState state = speculativeState;
            PendingRequest commit = state == null || state.getTailBytes() - startTailBytes > MAX_SPECULATIVE_BYTES
                    ? null
                    : nextCommit.get();
            if (state == null || commit == null) {
                return false;
            }
            speculativeState = null;
            speculations.add(computeTransition(state, commit));
            speculativeState = speculations.getLast().newState();
            return true;
        } catch (RuntimeException _) {
            // The commit loop gets the same exception, and reports it to the writer.
            return false;
        } finally {
            lock.unlock();
        }
    }

    @SuppressWarnings("ReferenceEquality")
    Transition getTransition(DatabaseState state, PendingRequest commit) {
        lock.lock();
        try {
            Transition first = speculations.peek();
            return first != null && first.commit == commit && first.oldState == state
                    ? speculations.remove()
                    : computeTransition(state, commit);
        } finally {
            lock.unlock();
        }
    }

    private static Transition computeTransition(DatabaseState state, PendingRequest commit) {
        ChangeCheck check = state.checkChanges(commit.changes());
        return new Transition(
                commit,
                state,
                check,
                check instanceof ChangeCheck.Valid ? state.applyChanges(commit.changes()) : state);
    }
}
