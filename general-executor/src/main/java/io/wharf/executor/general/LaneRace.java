package io.wharf.executor.general;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.cpu.CpuAccount;
import io.wharf.data.vector.RowStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts a query in both lanes, and keeps the result that has rows first. The heavy lane uses only idle cores, so it wins if there are
 * some, and delays nothing otherwise. Thread-safe.
 */
final class LaneRace {
    private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(20).toNanos();
    private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(20).toNanos();

    private final LongSupplier nanoClock;
    private long lastRaceNanos;
    private long backoffNanos;

    LaneRace(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Returns false for a time that doubles with each consecutive loss of the heavy lane. Without idle cores, its cancelled queries would accumulate. */
    synchronized boolean isDue() {
        return backoffNanos == 0 || nanoClock.getAsLong() - lastRaceNanos >= backoffNanos;
    }

    /** Returns empty if {@code startLight} returns null and {@code startHeavy} fails. Only the errors of {@code startLight} are reported. */
    Optional<RowStream> startQuery(
            Cancellation statement,
            Function<Cancellation, @Nullable RowStream> startLight,
            Function<Cancellation, RowStream> startHeavy) {
        Cancellation light = deriveCancellation(statement);
        Cancellation heavy = deriveCancellation(statement);
        CompletableFuture<RowStream> winner = new CompletableFuture<>();
        CompletableFuture<Boolean> heavyWins = CompletableFuture.supplyAsync(
                () -> offerResult(winner, startHeavy.apply(heavy), light),
                CpuAccount.wrapExecutor(Thread::startVirtualThread));
        try {
            Optional.ofNullable(startLight.apply(light)).ifPresent(rows -> offerResult(winner, rows, heavy));
        } catch (RuntimeException | Error failure) {
            if (winner.completeExceptionally(failure)) {
                cancelLoser(heavy);
                throw failure;
            }
        } finally {
            // The caller may unpin the snapshot once it has closed the winner, so the loser must have ended.
            recordOutcome(heavyWins.exceptionally(_ -> false).join());
        }
        return winner.isDone() ? Optional.of(winner.resultNow()) : Optional.empty();
    }

    private synchronized void recordOutcome(boolean heavyWon) {
        lastRaceNanos = nanoClock.getAsLong();
        backoffNanos = heavyWon ? 0 : Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    }

    /** The result also serves the later reads of rows, so its listener lasts as long as the statement. */
    private static Cancellation deriveCancellation(Cancellation statement) {
        Cancellation derived = statement.createPart();
        var _ = statement.addListener(() -> {
            try {
                statement.throwIfCancelled();
            } catch (WharfException reason) {
                derived.cancel(reason);
            }
        });
        return derived;
    }

    @CanIgnoreReturnValue
    private static boolean offerResult(CompletableFuture<RowStream> winner, RowStream rows, Cancellation opponent) {
        boolean isFirst = winner.complete(rows);
        if (isFirst) {
            cancelLoser(opponent);
        } else {
            rows.close();
        }
        return isFirst;
    }

    private static void cancelLoser(Cancellation loser) {
        loser.cancel(new WharfException(SqlState.QUERY_CANCELED, "the other lane has answered the query"));
    }
}
