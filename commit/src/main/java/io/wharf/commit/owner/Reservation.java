package io.wharf.commit.owner;

import com.google.common.base.Ticker;
import io.wharf.commit.proto.OwnerRequest;
import io.wharf.table.Changes;
import java.time.Duration;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * Lets one writer at a time hold back the other writers of its tables, so that its last validation cannot be overtaken.
 * A reservation lasts at most 50 ms, and all of them together at most a fifth of the time. Confined to the commit loop.
 */
final class Reservation {
    static final Duration MAX_DURATION = Duration.ofMillis(50);
    static final int COOLDOWN_FACTOR = 4;

    private final Ticker ticker;
    private OwnerRequest.@Nullable Reserve current;
    private boolean started;
    private long startNanos;
    private long availableAtNanos;

    Reservation(Ticker ticker) {
        this.ticker = ticker;
        this.availableAtNanos = ticker.read();
    }

    /** Returns whether {@code pending} may join the batch now, and if so grants or releases the reservation for it. */
    boolean admitRequest(PendingRequest pending) {
        OwnerRequest request = pending.request();
        if (current != null && started && ticker.read() - startNanos >= MAX_DURATION.toNanos()) {
            releaseReservation();
        }
        if (current == null) {
            if (request.hasReserve() && ticker.read() - availableAtNanos >= 0) {
                current = request.getReserve();
                started = false;
                return true;
            }
            return !request.hasReserve();
        }
        long token =
                request.hasCommit() ? request.getCommit().getReservationToken() : request.getReleasedReservationToken();
        if (started && token == current.getToken()) {
            releaseReservation();
            return true;
        }
        return !request.hasReserve()
                && Collections.disjoint(current.getTableIdsList(), Changes.listWrittenTableIds(pending.changes()));
    }

    /** Starts the time of a reservation that the finished batch granted; its writer could not use it earlier. */
    void finishBatch() {
        if (current != null && !started) {
            started = true;
            startNanos = ticker.read();
        }
    }

    private void releaseReservation() {
        long durationNanos = Math.min(ticker.read() - startNanos, MAX_DURATION.toNanos());
        availableAtNanos = startNanos + (1 + COOLDOWN_FACTOR) * durationNanos;
        current = null;
    }
}
