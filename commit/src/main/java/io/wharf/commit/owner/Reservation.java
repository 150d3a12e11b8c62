package io.wharf.commit.owner;

import com.google.common.base.Ticker;
import io.wharf.commit.proto.OwnerRequest;
import io.wharf.table.key.KeyRange;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.ReservedKeys;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets one writer at a time hold back the writes to its tables, so that its last validation cannot be overtaken.
 * Inserts outside the range of its own keys continue.
 * A reservation lasts at most 50 ms, and all of them together at most a fifth of the time. Confined to the commit loop.
 */
final class Reservation {
    static final Duration MAX_DURATION = Duration.ofMillis(50);
    static final int COOLDOWN_FACTOR = 4;

    private final Ticker ticker;
    private final Supplier<DatabaseState> headState;
    /** The commit loop asks about each of them again every millisecond. */
    private final Set<PendingRequest> heldRequests = Collections.newSetFromMap(new IdentityHashMap<>());

    private OwnerRequest.@Nullable Reserve current;
    private boolean started;
    private long startNanos;
    private long availableAtNanos;

    /** {@code headState} supplies the newest committed state. */
    Reservation(Ticker ticker, Supplier<DatabaseState> headState) {
        this.headState = headState;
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
        return !request.hasReserve() && !holdsRequest(current, pending);
    }

    private boolean holdsRequest(OwnerRequest.Reserve reserve, PendingRequest pending) {
        if (!heldRequests.contains(pending)
                && pending.changes().getWritesList().stream()
                        .noneMatch(write -> mayInvalidate(reserve, pending.changes(), write))) {
            return false;
        }
        heldRequests.add(pending);
        return true;
    }

    private boolean mayInvalidate(OwnerRequest.Reserve reserve, TransactionChanges changes, TableWrite write) {
        OwnerRequest.KeyBounds bounds = reserve.getKeyRangesMap().get(write.getTableId());
        if (bounds == null) {
            return reserve.getTableIdsList().contains(write.getTableId());
        }
        try {
            return !ReservedKeys.insertsOutside(
                    headState.get(),
                    changes,
                    write,
                    new KeyRange(
                            bounds.getLowerHigh(), bounds.getLowerLow(), bounds.getUpperHigh(), bounds.getUpperLow()));
        } catch (RuntimeException _) {
            // BatchValidator reports a malformed commit to its writer.
            return true;
        }
    }

    boolean isHeld() {
        return current != null;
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
        heldRequests.clear();
    }
}
