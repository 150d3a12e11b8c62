package io.wharf.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.TransactionOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * What the clients of one database did and saw. Each transaction increments a counter row and inserts marker rows of
 * its own, so every snapshot shows exactly which transactions it contains.
 */
final class History {
    static final int COUNTER_COUNT = 3;
    static final int MAX_MARKER_COUNT = 4;

    private static final Duration MAX_STALENESS = Duration.ofSeconds(3);

    /** Its outcome stays unknown if its client crashes or gets 40003. */
    static final class Transaction {
        final int index;
        final long counterId;
        final int markerCount;
        TransactionOutcome outcome = TransactionOutcome.UNKNOWN;
        long acknowledgedVersion;

        private Transaction(int index, long counterId, int markerCount) {
            this.index = index;
            this.counterId = counterId;
            this.markerCount = markerCount;
        }

        long getFirstMarkerId() {
            return COUNTER_COUNT + (long) index * MAX_MARKER_COUNT;
        }
    }

    private final List<Transaction> transactions = new ArrayList<>();
    private final NavigableMap<Long, BitSet> transactionsByVersion = new TreeMap<>();
    private final NavigableMap<Long, Long> acknowledgedVersionsByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    Transaction beginTransaction(Random random) {
        transactions.add(new Transaction(
                transactions.size(), random.nextInt(COUNTER_COUNT), 1 + random.nextInt(MAX_MARKER_COUNT)));
        return transactions.getLast();
    }

    void recordCommit(Transaction transaction, long version, long nowNanos) {
        transaction.outcome = TransactionOutcome.COMMITTED;
        transaction.acknowledgedVersion = version;
        acknowledgedVersionsByTime.put(
                nowNanos,
                Math.max(version, acknowledgedVersionsByTime.lastEntry().getValue()));
    }

    /** Checks that a snapshot requested at {@code startNanos} has the commits that were acknowledged by then. */
    void checkFreshness(long version, long startNanos, boolean confirmed) {
        long cutoffNanos = startNanos - (confirmed ? 0 : MAX_STALENESS.toNanos());
        assertThat(version)
                .as("version of a snapshot with confirmed=%s", confirmed)
                .isGreaterThanOrEqualTo(
                        acknowledgedVersionsByTime.lowerEntry(cutoffNanos).getValue());
    }

    /** Checks that {@code rows} are the result of whole transactions, with no lost update, and records which. */
    void recordSnapshot(long version, Map<Long, Long> rows) {
        BitSet visible = new BitSet();
        Map<Long, Long> expectedRows = new HashMap<>();
        for (Transaction transaction : transactions) {
            long firstId = transaction.getFirstMarkerId();
            if (rows.containsKey(firstId)) {
                visible.set(transaction.index);
                expectedRows.merge(transaction.counterId, 1L, Long::sum);
                LongStream.range(firstId, firstId + transaction.markerCount)
                        .forEach(id -> expectedRows.put(id, transaction.counterId));
            }
        }
        assertThat(rows).as("rows at version %d", version).isEqualTo(expectedRows);
        assertThat(transactionsByVersion.computeIfAbsent(version, _ -> visible))
                .as("transactions in two snapshots of version %d", version)
                .isEqualTo(visible);
    }

    /** Checks that the snapshots form one order, which agrees with every outcome that a client was told. */
    void checkOrder(boolean hasFinalSnapshot) {
        BitSet previous = new BitSet();
        for (Map.Entry<Long, BitSet> snapshot : transactionsByVersion.entrySet()) {
            long version = snapshot.getKey();
            previous.andNot(snapshot.getValue());
            assertThat(previous.isEmpty())
                    .as("transactions %s are lost at version %d", previous, version)
                    .isTrue();
            previous.or(snapshot.getValue());
            boolean isFinal = hasFinalSnapshot && version == transactionsByVersion.lastKey();
            transactions.forEach(transaction -> checkOutcome(transaction, version, snapshot.getValue(), isFinal));
        }
    }

    private static void checkOutcome(Transaction transaction, long version, BitSet visible, boolean isFinal) {
        boolean isVisible = visible.get(transaction.index);
        boolean isCorrect = switch (transaction.outcome) {
            case COMMITTED ->
                (isVisible || !isFinal)
                        && (transaction.acknowledgedVersion == 0
                                || isVisible == (version >= transaction.acknowledgedVersion));
            case NOT_COMMITTED -> !isVisible;
            case UNKNOWN -> true;
        };
        if (!isCorrect) {
            throw new AssertionError("transaction %d is %s (version %d), but at version %d visible=%s"
                    .formatted(
                            transaction.index,
                            transaction.outcome,
                            transaction.acknowledgedVersion,
                            version,
                            isVisible));
        }
    }
}
