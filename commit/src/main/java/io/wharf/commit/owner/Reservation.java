package io.wharf.commit.owner;

import io.wharf.commit.proto.OwnerRequest;
import io.wharf.table.key.KeyRange;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.ReservedKeys;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One writer's exclusive use of some tables, so that its last validation cannot be overtaken. Inserts outside the range of its own
 * keys continue. It is requested, granted, and ended by the writer's next request or by a timeout. Not thread-safe.
 */
final class Reservation {
    /** The first timeout, which doubles with each reservation that the writer has lost. */
    static final Duration TIMEOUT = Duration.ofMillis(50);

    static final Duration MAX_TIMEOUT = Duration.ofMillis(150);

    /** The timeouts of a batch of point writes that delays only its own group, whose next batch would need the same rows. */
    static final Duration GROUP_TIMEOUT = Duration.ofMillis(200);

    static final Duration MAX_GROUP_TIMEOUT = Duration.ofMillis(800);

    /** A batch of point writes may delay another group this long without a cooldown, so that two groups can alternate. */
    static final Duration FREE_DELAY = Duration.ofMillis(10);

    /** A reservation is followed by this multiple of its duration without one of its kind. Point writes count only the delay of other groups. */
    static final int COOLDOWN_FACTOR = 4;

    private static final int MAX_DOUBLING_COUNT = 2;

    private final Supplier<DatabaseState> headState;
    /** The commit loop asks about each of them again every millisecond. */
    private final Set<PendingRequest> heldRequests = Collections.newSetFromMap(new IdentityHashMap<>());

    private PendingRequest request;
    private @Nullable PendingRequest finalRequest;
    private long startNanos;
    /** Since when a request of another group has been waiting for this reservation. */
    private OptionalLong otherGroupWaitStartNanos = OptionalLong.empty();

    /** {@code headState} supplies the newest committed state. */
    Reservation(PendingRequest request, Supplier<DatabaseState> headState) {
        this.request = request;
        this.headState = headState;
    }

    PendingRequest getRequest() {
        return request;
    }

    /** The writer has repeated its request after a timeout. */
    void setRequest(PendingRequest repeatedRequest) {
        request = repeatedRequest;
    }

    /** Returns the writer's commit or release, if it has arrived. */
    @Nullable
    PendingRequest findFinalRequest() {
        return finalRequest;
    }

    void setFinalRequest(PendingRequest commitOrRelease) {
        finalRequest = commitOrRelease;
    }

    OwnerRequest.Reserve getReserve() {
        return request.request().getReserve();
    }

    String getGroupName() {
        return request.request().getGroupName();
    }

    boolean overlaps(Reservation other) {
        return !Collections.disjoint(
                getReserve().getTableIdsList(), other.getReserve().getTableIdsList());
    }

    void startTimeout(long nowNanos) {
        startNanos = nowNanos;
        heldRequests.clear();
    }

    /** Notes that {@code waiting} waits for this granted reservation. */
    void recordWait(PendingRequest waiting, long nowNanos) {
        if (otherGroupWaitStartNanos.isEmpty()
                && !waiting.request().getGroupName().equals(getGroupName())) {
            otherGroupWaitStartNanos = OptionalLong.of(nowNanos);
        }
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - startNanos >= computeTimeoutNanos();
    }

    private long computeTimeoutNanos() {
        int doublingCount = Math.clamp(getReserve().getLostCount(), 0, MAX_DOUBLING_COUNT);
        return getReserve().getForPointWrites() && otherGroupWaitStartNanos.isEmpty()
                ? Math.min(GROUP_TIMEOUT.toNanos() << doublingCount, MAX_GROUP_TIMEOUT.toNanos())
                : Math.min(TIMEOUT.toNanos() << doublingCount, MAX_TIMEOUT.toNanos());
    }

    /** Returns when the next reservation of this kind may start, if this one ends at {@code nowNanos}. */
    long computeCooldownEndNanos(long nowNanos) {
        long endNanos = startNanos + Math.min(nowNanos - startNanos, computeTimeoutNanos());
        long chargedNanos = getReserve().getForPointWrites()
                ? endNanos - otherGroupWaitStartNanos.orElse(endNanos) - FREE_DELAY.toNanos()
                : endNanos - startNanos;
        return endNanos + COOLDOWN_FACTOR * Math.max(0, chargedNanos);
    }

    /** Returns whether {@code pending} may make the writer's commit stale. */
    boolean conflictsWith(PendingRequest pending) {
        if (!heldRequests.contains(pending)
                && pending.changes().getWritesList().stream()
                        .noneMatch(write -> mayInvalidate(pending.changes(), write))) {
            return false;
        }
        heldRequests.add(pending);
        return true;
    }

    private boolean mayInvalidate(TransactionChanges changes, TableWrite write) {
        OwnerRequest.KeyBounds bounds = getReserve().getKeyRangesMap().get(write.getTableId());
        if (bounds == null) {
            return getReserve().getTableIdsList().contains(write.getTableId());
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
}
