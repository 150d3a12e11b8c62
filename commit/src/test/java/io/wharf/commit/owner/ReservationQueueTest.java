package io.wharf.commit.owner;

import static io.wharf.commit.owner.SchedulingTest.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.wharf.commit.proto.OwnerRequest;
import io.wharf.table.proto.TransactionChanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order, the exclusion and the timeouts of reservations. */
class ReservationQueueTest {
    private static final long TABLE_ID = 1;

    private long nowNanos;
    private long lastToken;
    private long version;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    };
    private final RequestQueue queue = new RequestQueue(ticker);
    private final ReservationQueue reservations = new ReservationQueue(ticker, () -> {
        throw new AssertionError("a reservation without key ranges needs no state");
    });

    @Test
    void holdsOnlyOtherWritersOfTheReservedTablesUntilTheHolderCommits() {
        PendingRequest holder = requestReservation("etl", false, 0, TABLE_ID);
        PendingRequest held = submitRequest(createCommit("ingest", TABLE_ID, 0));
        PendingRequest otherTable = submitRequest(createCommit("ingest", 2, 0));
        assertThat(runBatch()).containsExactly(otherTable);

        PendingRequest commit = submitCommit(holder);
        assertThat(runBatch()).containsExactly(commit, held);
    }

    @Test
    void expiresAReservationAndDelaysTheNextOne() {
        requestReservation("etl", false, 0, TABLE_ID);
        PendingRequest held = submitRequest(createCommit("ingest", TABLE_ID, 0));
        PendingRequest next = requestReservation("dev", false, 0, 2L);
        assertThat(next.response()).isDone();
        next = requestReservation("dev", false, 0, TABLE_ID);
        assertHeldFor(Reservation.TIMEOUT, held);

        PendingRequest pointBatch = requestReservation("ingest", true, 0, TABLE_ID);
        assertThat(pointBatch.response()).as("the cooldown of other writers").isDone();
        submitCommit(pointBatch);
        assertGrantedAfter(Reservation.TIMEOUT.multipliedBy(Reservation.COOLDOWN_FACTOR), next);
    }

    @Test
    void lengthensTheTimeoutOfAWriterThatHasLostReservations() {
        for (int lostCount : List.of(1, 2, 100)) {
            nowNanos += Duration.ofSeconds(1).toNanos();
            requestReservation("etl", false, lostCount, TABLE_ID);
            assertHeldFor(
                    lostCount == 1 ? Reservation.TIMEOUT.multipliedBy(2) : Reservation.MAX_TIMEOUT,
                    submitRequest(createCommit("ingest", TABLE_ID, 0)));
        }
    }

    @Test
    void letsPointWritesDelayOnlyTheirOwnGroupLongerAndWithoutACooldown() {
        requestReservation("dev", true, 0, TABLE_ID);
        assertGrantedAfter(Reservation.GROUP_TIMEOUT, requestReservation("dev", true, 5, TABLE_ID));
        assertGrantedAfter(Reservation.MAX_GROUP_TIMEOUT, requestReservation("dev", true, 0, TABLE_ID));

        PendingRequest next = requestReservation("dev", true, 0, TABLE_ID);
        assertHeldFor(Reservation.TIMEOUT, submitRequest(createCommit("ingest", TABLE_ID, 0)));
        assertGrantedAfter(
                Reservation.TIMEOUT.minus(Reservation.FREE_DELAY).multipliedBy(Reservation.COOLDOWN_FACTOR), next);
    }

    @Test
    void grantsAReservationOnlyAfterTheRunningBatchThatWritesItsTable() {
        submitRequest(createCommit("ingest", TABLE_ID, 0));
        assertThat(reservations.takeBatch(queue)).hasSize(1);
        PendingRequest sameTable = requestReservation("ingest", true, 0, TABLE_ID);
        assertThat(requestReservation("ingest", true, 0, 2L).response()).isDone();
        assertThat(sameTable.response()).isNotDone();

        finishBatch();
        assertThat(sameTable.response().join().getVersion()).isEqualTo(1);
    }

    @Test
    void keepsThePositionOfARepeatedRequestAndForgetsAReleasedOne() {
        PendingRequest holder = requestReservation("ingest", true, 0, TABLE_ID);
        PendingRequest released = requestReservation("ingest", true, 0, TABLE_ID);
        PendingRequest timedOut = requestReservation("ingest", true, 0, TABLE_ID);
        PendingRequest last = requestReservation("ingest", true, 0, TABLE_ID);
        PendingRequest repeated = submitRequest(PendingRequest.parseRequest(timedOut.request()));
        submitRequest(PendingRequest.parseRequest(OwnerRequest.newBuilder()
                .setReleasedReservationToken(released.request().getReserve().getToken())
                .build()));
        submitCommit(holder);
        runBatch();

        assertThat(repeated.response()).isDone();
        assertThat(reservations.takeAll()).containsExactly(last);
    }

    /** A node that reserves one or two tables for each commit, and then runs for a random time within {@code FREE_DELAY}. */
    private final class Writer {
        final String groupName;
        final List<Long> tableIds;
        PendingRequest reserve;

        @Nullable
        PendingRequest commit;

        int commitCount;

        Writer(String groupName, List<Long> tableIds) {
            this.groupName = groupName;
            this.tableIds = tableIds;
            reserve = requestTables();
        }

        PendingRequest requestTables() {
            return requestReservation(groupName, true, 0, tableIds.toArray(Long[]::new));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void givesEachOfManyWritersItsTablesAloneAndInTurn(int seed) {
        Random random = new Random(seed);
        List<Writer> writers = new ArrayList<>(IntStream.range(0, 5 + random.nextInt(40))
                .mapToObj(_ -> new Writer(
                        "dev",
                        List.of(List.of(1L), List.of(2L), List.of(1L, 2L)).get(random.nextInt(3))))
                .toList());
        Writer soleWriter = new Writer("ingest", List.of(1L));
        writers.add(soleWriter);
        long[] lastVersionsByTableId = new long[3];
        int soleWriterWaitCount = 0;
        for (int step = 0; step < 2000; step++) {
            nowNanos += Duration.ofMillis(1).toNanos();
            for (Writer writer : writers) {
                if (writer.reserve.response().isDone() && (step % 5 == 0 || random.nextBoolean())) {
                    writer.commit = submitCommit(writer.reserve);
                }
            }
            submitRequest(createCommit("dev", 1 + random.nextInt(2), 0));
            for (PendingRequest request : runBatch()) {
                Writer writer = writers.stream()
                        .filter(candidate -> request.equals(candidate.commit))
                        .findFirst()
                        .orElse(null);
                List<Long> tableIds = writer != null
                        ? writer.tableIds
                        : List.of(request.changes().getWrites(0).getTableId());
                for (long tableId : tableIds) {
                    if (writer != null) {
                        assertThat(writer.reserve.response().join().getVersion())
                                .as("the version of the grant")
                                .isGreaterThanOrEqualTo(lastVersionsByTableId[(int) tableId]);
                    }
                    lastVersionsByTableId[(int) tableId] = version;
                }
                if (writer != null) {
                    writer.commitCount++;
                    writer.reserve = writer.requestTables();
                    soleWriterWaitCount =
                            writer.equals(soleWriter) ? 0 : soleWriterWaitCount + Collections.frequency(tableIds, 1L);
                    assertThat(soleWriterWaitCount)
                            .as("the commits of another group between two of its own")
                            .isLessThanOrEqualTo(2);
                }
            }
        }
        assertThat(writers)
                .allSatisfy(writer -> assertThat(writer.commitCount).isGreaterThanOrEqualTo(200 / writers.size()));
    }

    private void assertHeldFor(Duration timeout, PendingRequest held) {
        assertThat(runBatch()).isEmpty();
        nowNanos += timeout.toNanos() - 1;
        assertThat(runBatch()).isEmpty();
        nowNanos++;
        assertThat(runBatch()).containsExactly(held);
    }

    private void assertGrantedAfter(Duration delay, PendingRequest reserve) {
        runBatch();
        nowNanos += delay.toNanos() - 1;
        runBatch();
        assertThat(reserve.response()).isNotDone();
        nowNanos++;
        runBatch();
        assertThat(reserve.response()).isDone();
    }

    private PendingRequest requestReservation(
            String groupName, boolean isForPointWrites, int lostCount, Long... tableIds) {
        return submitRequest(PendingRequest.parseRequest(OwnerRequest.newBuilder()
                .setGroupName(groupName)
                .setReserve(OwnerRequest.Reserve.newBuilder()
                        .setToken(++lastToken)
                        .setForPointWrites(isForPointWrites)
                        .setLostCount(lostCount)
                        .addAllTableIds(List.of(tableIds)))
                .build()));
    }

    private PendingRequest submitCommit(PendingRequest reserve) {
        OwnerRequest request = reserve.request();
        TransactionChanges.Builder changes = TransactionChanges.newBuilder();
        request.getReserve()
                .getTableIdsList()
                .forEach(id -> changes.addWritesBuilder().setTableId(id));
        return submitRequest(PendingRequest.parseRequest(request.toBuilder()
                .setCommit(OwnerRequest.Commit.newBuilder()
                        .setReservationToken(request.getReserve().getToken())
                        .setChanges(changes.build().toByteString()))
                .build()));
    }

    private PendingRequest submitRequest(PendingRequest request) {
        assertThat(reservations.offerRequest(request) || queue.offerRequest(request))
                .isTrue();
        reservations.grantReservations(version);
        return request;
    }

    private List<PendingRequest> runBatch() {
        List<PendingRequest> batch = reservations.takeBatch(queue);
        reservations.grantReservations(version);
        if (!batch.isEmpty()) {
            finishBatch();
        }
        return batch;
    }

    private void finishBatch() {
        reservations.finishBatch();
        reservations.grantReservations(++version);
    }
}
