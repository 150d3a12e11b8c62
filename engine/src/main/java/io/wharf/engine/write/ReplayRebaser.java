package io.wharf.engine.write;

import io.wharf.commit.Rebaser;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.DatabaseState;
import io.wharf.table.Workspace;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Moves an implicit transaction that consists only of writes to a newer snapshot. After a conflict it runs the
 * statements again, which the client cannot observe because each must repeat any outcome that it already reported.
 */
public final class ReplayRebaser implements Rebaser {
    /** A replay that takes longer does not fit the owner's reservation, so it can lose indefinitely. */
    private static final Duration MAX_FAST_REPLAY_DURATION = Duration.ofMillis(40);

    private static final int MAX_SLOW_REPLAY_COUNT = 2;

    private final List<WriteStatement> statements;
    private final UnaryOperator<Workspace> readRecorder;
    private int slowReplayCount;

    /** {@code readRecorder} adds the reads that the isolation level validates. */
    public ReplayRebaser(List<WriteStatement> statements, UnaryOperator<Workspace> readRecorder) {
        this.statements = statements;
        this.readRecorder = readRecorder;
    }

    /** Runs {@code statements} in sequence, and returns {@code workspace} with their changes. */
    public static Workspace runStatements(List<WriteStatement> statements, Workspace workspace) {
        Workspace changed = workspace;
        for (WriteStatement statement : statements) {
            changed = statement.runStatement(changed);
        }
        return changed;
    }

    /** Runs {@code statements} again on {@code newer}. One that concurrent DDL has made unsupported, as by changing its result type, is 40001. */
    public static Workspace rerunStatements(List<WriteStatement> statements, DatabaseState newer) {
        try {
            return runStatements(statements, Workspace.begin(newer));
        } catch (WharfException e) {
            throw e.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED
                    ? new WharfException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access due to concurrent schema change: " + e.getMessage(),
                            e)
                    : e;
        }
    }

    @Override
    public Workspace rebase(Workspace workspace, DatabaseState newer) {
        statements.getLast().getCancellation().throwIfCancelled();
        Workspace recomputed =
                statements.size() == 1 ? statements.getFirst().recomputeChangedKeys(workspace, newer) : null;
        if (recomputed != null) {
            return recomputed;
        }
        try {
            return workspace.rebase(newer);
        } catch (WharfException e) {
            if (!WriteStatement.isConflict(e)) {
                throw e;
            }
            if (!statements.stream().allMatch(WriteStatement::canRunAgain)) {
                throw statements.size() == 1 ? unwrapDuplicateKey(e) : e;
            }
            if (slowReplayCount == MAX_SLOW_REPLAY_COUNT) {
                throw e.withHint("The statement lost a conflict in each of %d runs. Change fewer rows at a time."
                        .formatted(slowReplayCount + 1));
            }
            return replayStatements(newer);
        }
    }

    /** A streamed COPY only inserts, so a run on the newer snapshot would meet the same live key. */
    private static WharfException unwrapDuplicateKey(WharfException conflict) {
        return conflict.getCause() instanceof WharfException cause && cause.getSqlState() == SqlState.UNIQUE_VIOLATION
                ? cause
                : conflict;
    }

    private Workspace replayStatements(DatabaseState newer) {
        long startNanos = System.nanoTime();
        Workspace workspace = rerunStatements(statements, newer);
        if (System.nanoTime() - startNanos > MAX_FAST_REPLAY_DURATION.toNanos()
                && !statements.stream().allMatch(WriteStatement::isSmall)) {
            slowReplayCount++;
        }
        return readRecorder.apply(workspace);
    }
}
