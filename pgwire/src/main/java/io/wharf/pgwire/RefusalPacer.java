package io.wharf.pgwire;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.WharfException;
import java.util.concurrent.TimeUnit;

/**
 * Enforces the retry hints of one connection. A refusal costs a parse and a plan, so clients that retry at once would take
 * the cores from the admitted queries. A client that follows the hints is never delayed, nor is a statement that succeeds.
 */
final class RefusalPacer {
    private long retryAtNanos = System.nanoTime();

    /** If {@code error} is a refusal, waits until the hint of the previous refusal has elapsed. */
    void paceError(WharfException error) {
        if (error.getRetryAfter().isPositive()) {
            Uninterruptibles.sleepUninterruptibly(retryAtNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            retryAtNanos = System.nanoTime() + error.getRetryAfter().toNanos();
        }
    }
}
