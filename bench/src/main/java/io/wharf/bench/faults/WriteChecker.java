package io.wharf.bench.faults;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares the reply to each write with the final state. */
final class WriteChecker {
    private static final String UNIQUE_VIOLATION = "23505";

    private WriteChecker() {}

    static void checkWrites(History history, FinalState state, Verdicts verdicts) {
        Set<Long> unexplainedIds = new HashSet<>(state.rowsByWriteId().keySet());
        Map<Long, Write> keyHolders = new HashMap<>();
        for (Write write : history.writes) {
            checkReply(write, state.isApplied(write), history.lookups.get(write.id()), verdicts);
            FinalState.Rows rows = state.rowsByWriteId().get(write.id());
            if (rows != null) {
                unexplainedIds.remove(write.id());
                verdicts.checkPromise(
                        Promise.WRITES_APPLY_WHOLE_AND_ONCE,
                        rows.equals(new FinalState.Rows(
                                write.effect().rowCount(), write.effect().rowAmount())),
                        "%s left %s",
                        write,
                        rows);
                Write holder = keyHolders.put(write.firstKey(), write);
                verdicts.checkPromise(
                        Promise.KEYS_ARE_UNIQUE, holder == null, "both %s and %s are applied", holder, write);
            }
        }
        for (Write write : history.writes) {
            if (write.sqlState().equals(UNIQUE_VIOLATION)) {
                Write holder = keyHolders.get(write.firstKey());
                verdicts.checkPromise(
                        Promise.KEYS_ARE_UNIQUE,
                        holder != null && holder.sendTime() <= write.replyTime(),
                        "no earlier write holds the key of %s",
                        write);
            }
        }
        verdicts.checkPromise(
                Promise.KEYS_ARE_UNIQUE,
                state.duplicateKeyCount() == 0,
                "%d keys are repeated",
                state.duplicateKeyCount());
        verdicts.checkPromise(
                Promise.WRITES_APPLY_WHOLE_AND_ONCE,
                unexplainedIds.isEmpty(),
                "no client sent the writes %s",
                unexplainedIds);
    }

    private static void checkReply(Write write, boolean applied, @Nullable Boolean lookup, Verdicts verdicts) {
        switch (write.outcome()) {
            case ACKNOWLEDGED ->
                verdicts.checkPromise(Promise.ACKNOWLEDGED_COMMITS_SURVIVE, applied, "%s is lost", write);
            case REFUSED ->
                verdicts.checkPromise(Promise.REFUSED_WRITES_ARE_NOT_APPLIED, !applied, "%s is applied", write);
            case UNKNOWN -> {
                if (lookup != null) {
                    verdicts.checkPromise(
                            Promise.LOOKUPS_ARE_RIGHT,
                            lookup == applied,
                            "the lookup of %s said committed = %s",
                            write,
                            lookup);
                }
            }
        }
    }
}
