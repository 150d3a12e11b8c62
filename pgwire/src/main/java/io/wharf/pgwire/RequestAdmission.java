package io.wharf.pgwire;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.admission.SessionThread;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Admits the transactions of one connection. The queue delay of a transaction's first request decides, but only a statement
 * that reads or writes is refused. Drivers send statements after {@code BEGIN} without waiting for its result, and they would
 * commit one by one if it failed.
 */
final class RequestAdmission {
    /** For this long, the requests of a transaction block go before those of new transactions. */
    private static final Duration PRIORITY_DURATION = Duration.ofSeconds(1);
    /** A longer message is refused before it is parsed. */
    private static final int MAX_PARSED_MESSAGE_BYTES = 4096;

    private static final int MAX_BACKOFF_FACTOR = 4;

    private final SessionThread thread;
    private long transactionStartNanos;
    private long queueDelayNanos;
    private boolean startsTransaction;
    private boolean refusesTransaction;
    private boolean hasStarted;
    private boolean hasExecute;
    private boolean refusedCheaply;
    private long retryAtNanos = System.nanoTime();
    /** Multiplies the hint. At a fixed interval, refusing a thousand connections would leave a core no time for admitted work. */
    private int backoffFactor = 1;

    RequestAdmission(SessionThread thread) {
        this.thread = thread;
    }

    /** Throws 53300 if the connection has waited too long for a core. */
    void admitLogin() {
        if (!thread.tryAdmitRequest()) {
            WharfException refusal = thread.createRefusal();
            throw new WharfException(SqlState.TOO_MANY_CONNECTIONS, String.valueOf(refusal.getMessage()))
                    .withHint(String.valueOf(refusal.getHint()));
        }
    }

    /** Call it after ReadyForQuery has been sent. */
    void finishRequest(boolean inTransactionBlock) {
        boolean continues =
                inTransactionBlock && System.nanoTime() - transactionStartNanos < PRIORITY_DURATION.toNanos();
        startsTransaction = !inTransactionBlock;
        hasExecute = false;
        refusesTransaction &= continues;
        thread.finishRequest(continues);
    }

    /** Call it before handling each message. It throws 53000 for a long one that starts a refused statement. */
    void admitMessage(char type, MessageReader reader) {
        if (startsTransaction) {
            startsTransaction = false;
            hasStarted = false;
            refusesTransaction = !thread.tryAdmitRequest();
            queueDelayNanos = thread.getDelayNanos();
            transactionStartNanos = System.nanoTime();
        }
        // An earlier Execute may still be deferred, and its response must come first.
        hasExecute |= type == 'E';
        if (refusesTransaction
                && !hasExecute
                && reader.getRemainingLength() > MAX_PARSED_MESSAGE_BYTES
                && (type == 'P' || type == 'B' || type == 'Q')) {
            throw refuseTransaction();
        }
    }

    /** Returns, once, how long the transaction's first request has waited for a core. */
    long takeQueueDelayNanos() {
        long delayNanos = queueDelayNanos;
        queueDelayNanos = 0;
        return delayNanos;
    }

    /** Throws 53000 unless the statement with the text {@code sql} may run. */
    void admitStatement(String sql) {
        if (refusesTransaction || !thread.tryAdmitStatement(sql, hasStarted)) {
            throw refuseTransaction();
        }
        hasStarted = true;
        backoffFactor = 1;
    }

    /**
     * If {@code error} is a refusal, waits until the hint of the previous one has elapsed. Clients that retry at once would
     * otherwise take the cores from the admitted work. A limited share of the refusals that cost no planning is not delayed.
     */
    void paceError(WharfException error) {
        if (error.getRetryAfter().isPositive()) {
            if (!(refusedCheaply && thread.tryAcquireRefusalCredit())) {
                Uninterruptibles.sleepUninterruptibly(retryAtNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                backoffFactor = refusedCheaply ? Math.min(2 * backoffFactor, MAX_BACKOFF_FACTOR) : 1;
            }
            retryAtNanos = System.nanoTime() + error.getRetryAfter().toNanos();
        }
        refusedCheaply = false;
    }

    WharfException refuseTransaction() {
        refusedCheaply = true;
        WharfException refusal = thread.createRefusal();
        return WharfException.createOverloaded(
                String.valueOf(refusal.getMessage()), refusal.getRetryAfter().multipliedBy(backoffFactor));
    }
}
