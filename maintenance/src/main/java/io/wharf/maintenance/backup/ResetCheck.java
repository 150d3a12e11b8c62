package io.wharf.maintenance.backup;

import com.google.common.base.Stopwatch;
import io.wharf.catalog.PolicyPause;
import io.wharf.commit.CounterSnapshot;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import java.time.Duration;
import java.util.List;

/** Decides whether the counters that were read before and after a snapshot bound its values, despite concurrent calls of {@code setval}. */
final class ResetCheck implements AutoCloseable {
    /** Earlier passes are accepted only without any reset, because they then restore each sequence's exact state. */
    private static final int MIN_INEXACT_PASS_COUNT = 3;

    private static final int PAUSED_PASS_COUNT = 4;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    record Reads(CounterSnapshot earlier, CounterSnapshot later) {}

    private final PolicyPause pause;
    private final Stopwatch passTime = Stopwatch.createStarted();
    private final Stopwatch pauseTime = Stopwatch.createUnstarted();
    private int passCount;

    ResetCheck(ObjectStore store) {
        this.pause = new PolicyPause(store);
    }

    /** If it returns false, the caller reads the snapshots and the counters again. Throws 40001 if no pass succeeds in time. */
    boolean acceptPass(List<Reads> databases) {
        boolean allowsReset = ++passCount >= MIN_INEXACT_PASS_COUNT;
        if (databases.stream()
                .noneMatch(reads -> allowsReset
                        ? reads.later().mayHaveSeveralResetsSince(reads.earlier())
                        : reads.later().hasResetSince(reads.earlier()))) {
            pause.close();
            pauseTime.reset();
            return true;
        }
        if (allowsReset) {
            if (!pauseTime.isRunning()) {
                pauseTime.start();
            } else if (pauseTime.elapsed().compareTo(TIMEOUT) >= 0) {
                throw new WharfException(
                        SqlState.SERIALIZATION_FAILURE,
                        "sequences were reset without a pause for %d s; repeat the backup"
                                .formatted(TIMEOUT.toSeconds()));
            }
            pause.requestPause(
                    passTime.elapsed().multipliedBy(PAUSED_PASS_COUNT).plusSeconds(1));
        }
        passTime.reset().start();
        return false;
    }

    @Override
    public void close() {
        pause.close();
    }
}
