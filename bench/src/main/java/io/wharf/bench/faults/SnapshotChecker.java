package io.wharf.bench.faults;

import com.google.common.primitives.ImmutableIntArray;
import io.wharf.bench.harness.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks every read. A snapshot must hold a prefix of each writer's applied writes. The writer's row count identifies
 * that prefix, so the set of transactions in the snapshot is known, and all other sums follow from it.
 */
final class SnapshotChecker {
    /** The applied writes of one writer in commit order. {@code totals.get(n)} is the effect of the first n. */
    private record Writer(List<Write> writes, List<Effect> totals) {
        /** Returns the length of the prefix with {@code rowCount} rows, or a negative number if there is none. */
        int findPrefixLength(long rowCount) {
            return Collections.binarySearch(
                    totals, new Effect(rowCount, 0, 0, 0), Comparator.comparingLong(Effect::rowCount));
        }
    }

    /** A read, and the length of its prefix for each writer id. */
    private record Cut(Read read, ImmutableIntArray prefixLengths, int writeCount) {
        boolean includesCut(Cut other) {
            return IntStream.range(0, prefixLengths.length())
                    .allMatch(index -> prefixLengths.get(index) >= other.prefixLengths.get(index));
        }

        @Override
        public String toString() {
            return "the read of session %d in %s at %d ns".formatted(read.sessionId(), read.group(), read.sendTime());
        }
    }

    private final List<Writer> writers;
    private final long counterCount;
    private final Verdicts verdicts;

    private SnapshotChecker(History history, FinalState state, long counterCount, Verdicts verdicts) {
        this.counterCount = counterCount;
        this.verdicts = verdicts;
        int lastWriterId =
                history.writes.stream().mapToInt(Write::writerId).max().orElse(0);
        writers = Stream.generate(() -> new Writer(new ArrayList<>(), new ArrayList<>(List.of(Effect.NONE))))
                .limit(lastWriterId + 1L)
                .toList();
        history.writes.stream()
                .filter(state::isApplied)
                .sorted(Comparator.comparingLong(Write::id))
                .forEach(write -> {
                    Writer writer = writers.get(write.writerId());
                    writer.writes.add(write);
                    writer.totals.add(writer.totals.getLast().addEffect(write.effect()));
                });
    }

    static void checkReads(History history, FinalState state, long counterCount, Verdicts verdicts) {
        SnapshotChecker checker = new SnapshotChecker(history, state, counterCount, verdicts);
        List<Cut> cuts = new ArrayList<>();
        for (Read read : history.reads) {
            if (read.snapshot() != null) {
                checker.findCut(read, read.snapshot()).ifPresent(cuts::add);
            }
        }
        cuts.forEach(checker::checkVisibility);
        checker.checkSessions(cuts);
        checker.checkTotalOrder(cuts);
    }

    /** Returns empty, after reporting it, if the snapshot is not made of whole writes. */
    private Optional<Cut> findCut(Read read, Snapshot snapshot) {
        ImmutableIntArray.Builder prefixLengths =
                ImmutableIntArray.builder(writers.size()).add(0);
        Effect total = Effect.NONE;
        for (int writerId = 1; writerId < writers.size(); writerId++) {
            Writer writer = writers.get(writerId);
            int length = writer.findPrefixLength(snapshot.getRowCount(writerId));
            if (length < 0 || writer.totals.get(length).rowAmount() != snapshot.getRowAmount(writerId)) {
                verdicts.reportVerdict(
                        Promise.SNAPSHOTS_ARE_ATOMIC,
                        "the rows of writer %d are no prefix of its applied writes in %s".formatted(writerId, read));
                return Optional.empty();
            }
            prefixLengths.add(length);
            total = total.addEffect(writer.totals.get(length));
        }
        verdicts.checkPromise(
                Promise.SNAPSHOTS_ARE_ATOMIC,
                snapshot.getRowCount(0) == counterCount
                        && snapshot.rowCounts().length() <= writers.size()
                        && snapshot.checkingBalance() + snapshot.savingsBalance() == 0,
                "expected %d counters, %d writers and balances that cancel in %s",
                counterCount,
                writers.size() - 1,
                read);
        verdicts.checkPromise(
                Promise.NO_UPDATE_IS_LOST,
                snapshot.getRowAmount(0) == total.counterAmount()
                        && snapshot.savingsBalance() == total.transferAmount(),
                "expected %s, but the counters have %d and the savings %d in %s",
                total,
                snapshot.getRowAmount(0),
                snapshot.savingsBalance(),
                read);
        ImmutableIntArray lengths = prefixLengths.build();
        return Optional.of(new Cut(read, lengths, lengths.stream().sum()));
    }

    private void checkVisibility(Cut cut) {
        long lastIncludedSendTime = 0;
        long firstMissingTime = Clock.NEVER;
        Write ownWrite = cut.read.lastOwnWrite();
        for (int writerId = 1; writerId < writers.size(); writerId++) {
            List<Write> writes = writers.get(writerId).writes;
            int length = cut.prefixLengths.get(writerId);
            if (length > 0) {
                lastIncludedSendTime =
                        Math.max(lastIncludedSendTime, writes.get(length - 1).sendTime());
            }
            if (length < writes.size()) {
                firstMissingTime = Math.min(firstMissingTime, writes.get(length).getAcknowledgementTime());
            }
            if (ownWrite != null && ownWrite.writerId() == writerId) {
                verdicts.checkPromise(
                        Promise.SESSIONS_READ_THEIR_WRITES,
                        length > 0 && writes.get(length - 1).id() >= ownWrite.id(),
                        "%s lacks %s",
                        cut,
                        ownWrite);
            }
        }
        verdicts.checkPromise(
                Promise.COMMITS_BECOME_VISIBLE,
                firstMissingTime >= cut.read.visibleTime(),
                "%s lacks a commit acknowledged at %d ns",
                cut,
                firstMissingTime);
        verdicts.checkPromise(
                Promise.COMMITS_HAVE_ONE_ORDER,
                lastIncludedSendTime <= Math.min(firstMissingTime, cut.read.replyTime()),
                "%s holds a write sent at %d ns, which is after its reply or after a commit that it lacks",
                cut,
                lastIncludedSendTime);
    }

    /** {@code cuts} has each session's reads in the order in which they were sent. */
    private void checkSessions(List<Cut> cuts) {
        Map<Long, Cut> previousCuts = new HashMap<>();
        for (Cut cut : cuts) {
            Cut previous = previousCuts.put(cut.read.sessionId(), cut);
            if (previous != null) {
                verdicts.checkPromise(
                        Promise.SESSIONS_ARE_MONOTONIC,
                        cut.includesCut(previous),
                        "%s lacks a commit of %s",
                        cut,
                        previous);
            }
        }
    }

    /** With one commit order, of any two snapshots one includes the other. */
    private void checkTotalOrder(List<Cut> cuts) {
        List<Cut> sorted =
                cuts.stream().sorted(Comparator.comparingInt(Cut::writeCount)).toList();
        for (int index = 1; index < sorted.size(); index++) {
            Cut smaller = sorted.get(index - 1);
            Cut larger = sorted.get(index);
            verdicts.checkPromise(
                    Promise.COMMITS_HAVE_ONE_ORDER,
                    larger.includesCut(smaller),
                    "%s and %s each lack a commit of the other",
                    smaller,
                    larger);
        }
    }
}
