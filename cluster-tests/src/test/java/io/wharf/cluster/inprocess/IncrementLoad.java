package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.Refusals;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.StoreUnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/** Clients that increment a few hot counters in a closed loop, and record the outcome of each commit. */
final class IncrementLoad {
    static final int COUNTER_COUNT = 3;

    private static final Set<SqlState> NOT_APPLIED =
            Set.of(SqlState.CANNOT_CONNECT_NOW, SqlState.SERIALIZATION_FAILURE, SqlState.SNAPSHOT_TOO_OLD);

    private final Map<Long, Long> acknowledgedCounts = new ConcurrentHashMap<>();
    private final Map<Long, Long> unknownCounts = new ConcurrentHashMap<>();
    private final LongAdder refusalCount = new LongAdder();
    private final List<CompletableFuture<?>> clients = new ArrayList<>();
    private volatile boolean stopped;

    IncrementLoad(InProcessCluster cluster, InProcessNode... nodes) {
        for (InProcessNode node : nodes) {
            CounterTable counters = node.openCounters(InProcessCluster.DATABASE);
            clients.add(cluster.runInBackground(() -> runClient(counters)));
            clients.add(cluster.runInBackground(() -> runClient(counters)));
        }
    }

    long getRefusalCount() {
        return refusalCount.sum();
    }

    /** Waits until {@code count} more increments have been acknowledged. */
    void awaitProgress(int count) {
        long expectedCount = countAcknowledged() + count;
        InProcessCluster.waitUntil(
                () -> countAcknowledged() >= expectedCount || clients.stream().anyMatch(CompletableFuture::isDone));
    }

    /** Stops the clients, then checks that storage has each acknowledged increment once and no refused one. */
    void stopAndCheck(InProcessCluster cluster) {
        stopped = true;
        clients.forEach(InProcessCluster::getResult);
        Map<Long, Long> counters = cluster.readFromStorage(InProcessCluster.DATABASE);
        for (long id = 0; id < COUNTER_COUNT; id++) {
            long acknowledgedCount = acknowledgedCounts.getOrDefault(id, 0L);
            assertThat(counters.getOrDefault(id, 0L))
                    .as("counter %d", id)
                    .isBetween(acknowledgedCount, acknowledgedCount + unknownCounts.getOrDefault(id, 0L));
        }
    }

    private long countAcknowledged() {
        return acknowledgedCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    private boolean runClient(CounterTable counters) {
        for (long id = 0; !stopped; id = (id + 1) % COUNTER_COUNT) {
            try {
                counters.incrementCounter(id);
                acknowledgedCounts.merge(id, 1L, Long::sum);
            } catch (WharfException e) {
                if (e.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                    unknownCounts.merge(id, 1L, Long::sum);
                } else if (!NOT_APPLIED.contains(e.getSqlState()) && !Refusals.isSaturatedOwner(e)) {
                    throw e;
                }
                refusalCount.increment();
            } catch (StoreUnavailableException e) {
                refusalCount.increment();
            }
            LockSupport.parkNanos(500_000);
        }
        return true;
    }
}
