package io.wharf.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableLongArray;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.bench.faults.Write.Outcome;
import io.wharf.bench.harness.Group;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each test builds a history that breaks one promise, and expects exactly that promise to be reported. Times are in seconds. */
class HistoryCheckersTest {
    private static final int COUNTER_COUNT = 10;
    private static final Effect EFFECT = new Effect(2, 14, 7, 7);
    private static final Duration MAX_GAP = Duration.ofSeconds(15);
    private static final LocalNodes.Node INGEST_NODE = new LocalNodes.Node("ingest-0", "compute", "ingest", "", 1);
    private static final LocalNodes.Node STORAGE_NODE = new LocalNodes.Node("storage-0", "storage", "storage", "", 2);

    private final History history = new History("test");
    private final Map<Long, FinalState.Rows> appliedRows = new HashMap<>();
    private final Set<Promise> brokenPromises = EnumSet.noneOf(Promise.class);
    private final Verdicts verdicts = (promise, violation) -> {
        if (violation != null) {
            brokenPromises.add(promise);
        }
    };
    private long duplicateKeyCount;

    @Test
    void acceptsEitherResultOfAnUnknownOutcomeAndBoundedStaleness() {
        Write first = applyWrite(addWrite(1, 0, 1, Outcome.ACKNOWLEDGED));
        addWrite(1, 1, 2, Outcome.REFUSED);
        history.lookups.put(applyWrite(addWrite(1, 2, 3, Outcome.UNKNOWN)).id(), true);
        addWrite(2, 2, 3, Outcome.UNKNOWN);
        addRead(1, 4, null, createSnapshot(0, 0));
        addRead(2, 20, first, createSnapshot(1, 0));
        addRead(2, 21, first, createSnapshot(2, 0));
        assertBroken();
    }

    @Test
    void rejectsLostCommit() {
        addWrite(1, 0, 1, Outcome.ACKNOWLEDGED);
        assertBroken(Promise.ACKNOWLEDGED_COMMITS_SURVIVE);
    }

    @Test
    void rejectsAppliedRefusal() {
        applyWrite(addWrite(1, 0, 1, Outcome.REFUSED));
        assertBroken(Promise.REFUSED_WRITES_ARE_NOT_APPLIED);
    }

    @Test
    void rejectsWrongLookup() {
        history.lookups.put(applyWrite(addWrite(1, 0, 1, Outcome.UNKNOWN)).id(), false);
        assertBroken(Promise.LOOKUPS_ARE_RIGHT);
    }

    @Test
    void rejectsWriteAppliedTwice() {
        appliedRows.put(addWrite(1, 0, 1, Outcome.ACKNOWLEDGED).id(), new FinalState.Rows(2, 28));
        assertBroken(Promise.WRITES_APPLY_WHOLE_AND_ONCE);
    }

    @Test
    void rejectsRowsThatNoClientWrote() {
        appliedRows.put(99L, new FinalState.Rows(1, 1));
        assertBroken(Promise.WRITES_APPLY_WHOLE_AND_ONCE);
    }

    @Test
    void rejectsTwoWinnersOfAKeyRace() {
        applyWrite(addKeyRace(1, Outcome.ACKNOWLEDGED, ""));
        applyWrite(addKeyRace(2, Outcome.ACKNOWLEDGED, ""));
        assertBroken(Promise.KEYS_ARE_UNIQUE);
    }

    @Test
    void rejectsUniqueViolationWithoutAWinner() {
        addKeyRace(1, Outcome.REFUSED, "23505");
        assertBroken(Promise.KEYS_ARE_UNIQUE);
    }

    @Test
    void rejectsDuplicateRows() {
        duplicateKeyCount = 1;
        assertBroken(Promise.KEYS_ARE_UNIQUE);
    }

    @Test
    void rejectsLostIncrement() {
        commitConcurrentWrites();
        addRead(
                1,
                2,
                null,
                new Snapshot(ImmutableLongArray.of(COUNTER_COUNT, 2, 2), ImmutableLongArray.of(7, 14, 14), -14, 14));
        assertBroken(Promise.NO_UPDATE_IS_LOST);
    }

    @Test
    void rejectsLostTransfer() {
        commitConcurrentWrites();
        addRead(
                1,
                2,
                null,
                new Snapshot(ImmutableLongArray.of(COUNTER_COUNT, 2, 2), ImmutableLongArray.of(14, 14, 14), -7, 7));
        assertBroken(Promise.NO_UPDATE_IS_LOST);
    }

    @Test
    void rejectsSnapshotWithSomeRowsOfAWrite() {
        commitConcurrentWrites();
        addRead(1, 2, null, new Snapshot(ImmutableLongArray.of(COUNTER_COUNT, 1), ImmutableLongArray.of(7, 7), -7, 7));
        assertBroken(Promise.SNAPSHOTS_ARE_ATOMIC);
    }

    @Test
    void rejectsSnapshotWithOneSideOfATransfer() {
        commitConcurrentWrites();
        addRead(1, 2, null, new Snapshot(ImmutableLongArray.of(COUNTER_COUNT, 2), ImmutableLongArray.of(7, 14), 0, 7));
        assertBroken(Promise.SNAPSHOTS_ARE_ATOMIC);
    }

    @Test
    void rejectsSnapshotWithAWriteThatDisappearsLater() {
        addWrite(1, 0, 1, Outcome.UNKNOWN);
        addRead(1, 2, null, createSnapshot(1, 0));
        assertBroken(Promise.SNAPSHOTS_ARE_ATOMIC);
    }

    @Test
    void rejectsSnapshotsThatDisagreeOnTheOrder() {
        commitConcurrentWrites();
        addRead(1, 2, null, createSnapshot(1, 0));
        addRead(2, 2, null, createSnapshot(0, 1));
        assertBroken(Promise.COMMITS_HAVE_ONE_ORDER);
    }

    @Test
    void rejectsOrderThatContradictsRealTime() {
        applyWrite(addWrite(1, 0, 1, Outcome.ACKNOWLEDGED));
        applyWrite(addWrite(2, 2, 3, Outcome.ACKNOWLEDGED));
        addRead(1, 4, null, createSnapshot(0, 1));
        assertBroken(Promise.COMMITS_HAVE_ONE_ORDER);
    }

    @Test
    void rejectsSessionThatMissesItsWrite() {
        addRead(1, 2, applyWrite(addWrite(1, 0, 1, Outcome.ACKNOWLEDGED)), createSnapshot(0, 0));
        assertBroken(Promise.SESSIONS_READ_THEIR_WRITES);
    }

    @Test
    void rejectsSessionThatGoesBackwards() {
        commitConcurrentWrites();
        addRead(1, 2, null, createSnapshot(1, 1));
        addRead(1, 3, null, createSnapshot(1, 0));
        assertBroken(Promise.SESSIONS_ARE_MONOTONIC);
    }

    @Test
    void rejectsStaleSnapshot() {
        commitConcurrentWrites();
        addRead(1, 7, null, createSnapshot(1, 0));
        assertBroken(Promise.COMMITS_BECOME_VISIBLE);
    }

    @Test
    void rejectsLongGapsUnlessTheStorageMajorityIsLost() {
        addWrite(1, 0, 1, Outcome.ACKNOWLEDGED);
        addWrite(1, 9, 10, Outcome.REFUSED);
        addRead(1, 1, null, createSnapshot(1, 0));
        AvailabilityChecker checker = new AvailabilityChecker(history, createInterval(0, 20));
        checker.checkGaps(
                MAX_GAP,
                List.of(new Fault(
                        FaultKind.KILL_ALL, List.of(STORAGE_NODE, STORAGE_NODE), createInterval(1, 10), 0, 0)),
                verdicts);
        assertThat(brokenPromises).isEmpty();
        checker.checkGaps(
                MAX_GAP,
                List.of(new Fault(FaultKind.KILL_STORAGE, List.of(STORAGE_NODE), createInterval(1, 10), 0, 0)),
                verdicts);
        assertThat(brokenPromises).containsExactly(Promise.WRITES_RESUME, Promise.READS_CONTINUE);
    }

    @Test
    void rejectsFailedReadOutsideTheGroupOfTheFault() {
        List<Fault> faults =
                List.of(new Fault(FaultKind.KILL_OWNER, List.of(INGEST_NODE), createInterval(1, 10), 0, 0));
        AvailabilityChecker checker = new AvailabilityChecker(history, createInterval(0, 10));
        history.reads.add(new Read(1, Group.INGEST, toNanos(2), toNanos(3), 0, null, null, "08006"));
        checker.checkFailedReads(faults, verdicts);
        assertThat(brokenPromises).isEmpty();
        history.reads.add(new Read(2, Group.DEV, toNanos(2), toNanos(3), 0, null, null, "57P03"));
        checker.checkFailedReads(faults, verdicts);
        assertThat(brokenPromises).containsExactly(Promise.READS_CONTINUE);
    }

    private void assertBroken(Promise... expected) {
        FinalState state = new FinalState(appliedRows, duplicateKeyCount);
        WriteChecker.checkWrites(history, state, verdicts);
        SnapshotChecker.checkReads(history, state, COUNTER_COUNT, verdicts);
        assertThat(brokenPromises).containsExactly(expected);
    }

    private void commitConcurrentWrites() {
        applyWrite(addWrite(1, 0, 1, Outcome.ACKNOWLEDGED));
        applyWrite(addWrite(2, 0, 1, Outcome.ACKNOWLEDGED));
    }

    @CanIgnoreReturnValue
    private Write addWrite(int writerId, int sendTime, int replyTime, Outcome outcome) {
        long id = history.createId();
        Write write = new Write(
                id, writerId, WriteKind.TRANSFER, id, EFFECT, toNanos(sendTime), toNanos(replyTime), outcome, "");
        history.writes.add(write);
        return write;
    }

    @CanIgnoreReturnValue
    private Write addKeyRace(int writerId, Outcome outcome, String sqlState) {
        Write write = new Write(history.createId(), writerId, WriteKind.KEY_RACE, -1, EFFECT, 0, 1, outcome, sqlState);
        history.writes.add(write);
        return write;
    }

    @CanIgnoreReturnValue
    private Write applyWrite(Write write) {
        appliedRows.put(write.id(), new FinalState.Rows(EFFECT.rowCount(), EFFECT.rowAmount()));
        return write;
    }

    private void addRead(long sessionId, int time, @Nullable Write lastOwnWrite, Snapshot snapshot) {
        history.reads.add(new Read(
                sessionId, Group.DEV, toNanos(time), toNanos(time) + 1, toNanos(time - 5), lastOwnWrite, snapshot, ""));
    }

    /** Returns the right sums for the given numbers of writes of writers 1 and 2. */
    private static Snapshot createSnapshot(long firstCount, long secondCount) {
        long total = 7 * (firstCount + secondCount);
        return secondCount == 0
                ? new Snapshot(
                        ImmutableLongArray.of(COUNTER_COUNT, 2 * firstCount),
                        ImmutableLongArray.of(total, 14 * firstCount),
                        -total,
                        total)
                : new Snapshot(
                        ImmutableLongArray.of(COUNTER_COUNT, 2 * firstCount, 2 * secondCount),
                        ImmutableLongArray.of(total, 14 * firstCount, 14 * secondCount),
                        -total,
                        total);
    }

    private static Interval createInterval(int startTime, int endTime) {
        return new Interval(toNanos(startTime), toNanos(endTime));
    }

    private static long toNanos(int seconds) {
        return TimeUnit.SECONDS.toNanos(seconds);
    }
}
