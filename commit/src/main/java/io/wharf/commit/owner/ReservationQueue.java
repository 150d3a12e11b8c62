package io.wharf.commit.owner;

import com.google.common.base.Ticker;
import io.wharf.commit.node.Responses;
import io.wharf.commit.proto.OwnerRequest;
import io.wharf.commit.proto.OwnerResponse.Status;
import io.wharf.table.state.DatabaseState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The granted and the waiting {@link Reservation}s of one database. A table has one at a time: the groups alternate, and each group's
 * are granted in order of arrival. The commits that one has held are decided before the next is granted. No decision about a commit
 * depends on it. See journal/contended-writes.md. Not thread-safe.
 */
final class ReservationQueue {
    private final Ticker ticker;
    private final Supplier<DatabaseState> headState;
    private final List<Reservation> granted = new ArrayList<>();
    private final List<Reservation> waiting = new ArrayList<>();
    /** By {@link #getCooldownKey}. */
    private final Map<Optional<String>, Long> cooldownEndNanos = new HashMap<>();

    /** The requests that are being decided. */
    private List<PendingRequest> runningBatch = List.of();

    /** {@code headState} supplies the newest committed state. */
    ReservationQueue(Ticker ticker, Supplier<DatabaseState> headState) {
        this.ticker = ticker;
        this.headState = headState;
    }

    /** Takes {@code pending} and returns true if it requests a reservation or ends a granted one. */
    boolean offerRequest(PendingRequest pending) {
        OwnerRequest request = pending.request();
        if (request.hasReserve()) {
            addReservation(pending);
            return true;
        }
        long token =
                request.hasCommit() ? request.getCommit().getReservationToken() : request.getReleasedReservationToken();
        if (token == 0) {
            return false;
        }
        findReservation(waiting, token).ifPresent(waiting::remove);
        Optional<Reservation> ended =
                findReservation(granted, token).filter(reservation -> reservation.findFinalRequest() == null);
        ended.ifPresent(reservation -> reservation.setFinalRequest(pending));
        return ended.isPresent();
    }

    /** A repeated request keeps its position. If its grant was lost, it waits again. */
    private void addReservation(PendingRequest pending) {
        OwnerRequest request = pending.request();
        Optional<Reservation> earlier =
                findReservation(waiting, request.getReserve().getToken());
        if (earlier.isPresent()) {
            earlier.get().setRequest(pending);
        } else if (waiting.stream()
                        .filter(reservation -> reservation.getGroupName().equals(request.getGroupName()))
                        .count()
                < RequestQueue.MAX_QUEUED_REQUESTS) {
            insertReservation(new Reservation(pending, headState));
        } else {
            pending.response().complete(Responses.createResponse(Status.OVERLOADED, "its reservation queue is full"));
        }
    }

    /** Among the waiting reservations of its tables, {@code added} follows those of its group, and then one of each other group. */
    private void insertReservation(Reservation added) {
        Set<String> precedingGroupNames = new HashSet<>();
        int insertionIndex = 0;
        for (int index = 0; index < waiting.size(); index++) {
            Reservation other = waiting.get(index);
            if (!other.overlaps(added)) {
                continue;
            }
            if (other.getGroupName().equals(added.getGroupName())) {
                precedingGroupNames.clear();
            }
            if (precedingGroupNames.add(other.getGroupName())) {
                insertionIndex = index + 1;
            }
        }
        waiting.add(insertionIndex, added);
    }

    private static Optional<Reservation> findReservation(List<Reservation> reservations, long token) {
        return reservations.stream()
                .filter(reservation -> reservation.getReserve().getToken() == token)
                .findFirst();
    }

    /**
     * Returns the next batch: the requests that end reservations, and then those of {@code queue} that no other reservation holds.
     * {@link #finishBatch} follows unless it is empty.
     */
    List<PendingRequest> takeBatch(RequestQueue queue) {
        long nowNanos = ticker.read();
        List<PendingRequest> batch = new ArrayList<>();
        for (Reservation reservation : List.copyOf(granted)) {
            waiting.stream()
                    .filter(reservation::overlaps)
                    .forEach(other -> reservation.recordWait(other.getRequest(), nowNanos));
            PendingRequest finalRequest = reservation.findFinalRequest();
            if (finalRequest != null) {
                queue.recordWriter(finalRequest);
                batch.add(finalRequest);
            }
            if (finalRequest != null || reservation.isExpired(nowNanos)) {
                endReservation(reservation, nowNanos);
            }
        }
        if (!queue.isEmpty()) {
            batch.addAll(queue.takeBatch(pending -> !holdsRequest(pending, nowNanos)));
        }
        runningBatch = batch;
        return batch;
    }

    private boolean holdsRequest(PendingRequest pending, long nowNanos) {
        boolean isHeld = false;
        for (Reservation reservation : granted) {
            if (reservation.conflictsWith(pending)) {
                reservation.recordWait(pending, nowNanos);
                isHeld = true;
            }
        }
        return isHeld;
    }

    private void endReservation(Reservation ended, long nowNanos) {
        granted.remove(ended);
        long endNanos = ended.computeCooldownEndNanos(nowNanos);
        cooldownEndNanos.merge(getCooldownKey(ended), endNanos, (first, second) -> first - second > 0 ? first : second);
    }

    /** The point writes of each group have their own cooldown. All other writers share one. */
    private static Optional<String> getCooldownKey(Reservation reservation) {
        return reservation.getReserve().getForPointWrites()
                ? Optional.of(reservation.getGroupName())
                : Optional.empty();
    }

    /** Notes that the last batch is durable, and in the head. */
    void finishBatch() {
        runningBatch = List.of();
    }

    /** Grants the reservations that can start now. Their writers get {@code headVersion}, which has every commit that they must see. */
    void grantReservations(long headVersion) {
        if (waiting.isEmpty()) {
            return;
        }
        long nowNanos = ticker.read();
        cooldownEndNanos.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
        Set<Long> blockedTableIds = new HashSet<>();
        granted.forEach(
                reservation -> blockedTableIds.addAll(reservation.getReserve().getTableIdsList()));
        for (Iterator<Reservation> iterator = waiting.iterator(); iterator.hasNext(); ) {
            Reservation next = iterator.next();
            if (isInCooldown(next)) {
                continue;
            }
            List<Long> tableIds = next.getReserve().getTableIdsList();
            if (tableIds.stream().noneMatch(blockedTableIds::contains)
                    && runningBatch.stream().noneMatch(next::conflictsWith)) {
                iterator.remove();
                granted.add(next);
                next.startTimeout(nowNanos);
                next.getRequest().response().complete(Responses.addVersion(Responses.OK, headVersion));
            }
            blockedTableIds.addAll(tableIds);
        }
    }

    private boolean isInCooldown(Reservation reservation) {
        return cooldownEndNanos.containsKey(getCooldownKey(reservation));
    }

    boolean isAnyGranted() {
        return !granted.isEmpty();
    }

    /** Returns whether a request waits for an answer. */
    boolean hasRequests() {
        return !waiting.isEmpty() || granted.stream().anyMatch(reservation -> reservation.findFinalRequest() != null);
    }

    /** Ends all reservations, and returns the requests that wait for an answer. */
    List<PendingRequest> takeAll() {
        List<PendingRequest> requests = Stream.concat(
                        waiting.stream().map(Reservation::getRequest),
                        granted.stream().flatMap(reservation -> Stream.ofNullable(reservation.findFinalRequest())))
                .toList();
        waiting.clear();
        granted.clear();
        return requests;
    }
}
