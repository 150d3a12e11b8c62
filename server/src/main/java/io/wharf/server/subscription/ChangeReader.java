package io.wharf.server.subscription;

import com.google.common.collect.Maps;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryPool;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** Cuts the stream of a publisher into batches. One thread uses it. */
final class ChangeReader {
    /** The estimated heap of one batch. One is read while another is applied. */
    private static final long MAX_BATCH_BYTES = Math.min(16 << 20, MemoryPool.HEAP.getHeapBytes() / 256);

    private static final int BYTES_PER_VALUE = 64;
    private static final long BATCH_NANOS = Duration.ofMillis(50).toNanos();
    private static final long IDLE_BATCH_NANOS = Duration.ofSeconds(10).toNanos();
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    /** {@code commit} is null if the batch ends inside a transaction. */
    record Batch(List<ChangeDecoder.Message> changes, ChangeDecoder.@Nullable Commit commit) {}

    private final PGReplicationStream stream;
    private final ChangeDecoder decoder = new ChangeDecoder();
    private final Map<TableName, Long> copyPositions = new HashMap<>();
    private ChangeDecoder.@Nullable Begin transaction;
    private final Map<Integer, Subscription.Table> tablesByOid;
    private final long lastCopyPosition;
    private long position;

    ChangeReader(PGReplicationStream stream, Subscription subscription, long position) {
        this.stream = stream;
        this.position = position;
        this.lastCopyPosition = subscription.tables().stream()
                .mapToLong(Subscription.Table::copyPosition)
                .max()
                .orElse(0);
        this.tablesByOid = Maps.uniqueIndex(subscription.tables(), Subscription.Table::publisherOid);
        subscription.tables().forEach(table -> copyPositions.put(table.name(), table.copyPosition()));
    }

    /** Without changes, it returns an empty batch from time to time, whose position lets the publisher discard its log. */
    Batch readBatch(BooleanSupplier isConsumerBusy) throws SQLException, InterruptedException {
        List<ChangeDecoder.Message> changes = new ArrayList<>();
        ChangeDecoder.Commit commit = null;
        long sizeBytes = 0;
        boolean continuesTransaction = transaction != null;
        for (long startNanos = System.nanoTime(); ; ) {
            ByteBuffer input = stream.readPending();
            sizeBytes += input == null ? 0 : input.remaining();
            switch (input == null ? null : decoder.decodeMessage(input)) {
                case ChangeDecoder.Begin begin -> transaction = begin;
                case ChangeDecoder.Commit end -> {
                    transaction = null;
                    commit = end;
                    position = end.endPosition();
                }
                case ChangeDecoder.RowChange change -> {
                    if (isApplied(change.relation())) {
                        changes.add(change);
                        sizeBytes += (long) BYTES_PER_VALUE
                                * change.relation().columnNames().size();
                    }
                }
                case ChangeDecoder.Truncation(List<ChangeDecoder.Relation> relations) ->
                    changes.add(new ChangeDecoder.Truncation(
                            relations.stream().filter(this::isApplied).toList()));
                case null -> {}
            }
            if (transaction != null) {
                if (sizeBytes >= MAX_BATCH_BYTES) {
                    return new Batch(changes, null);
                }
            } else {
                long elapsedNanos = System.nanoTime() - startNanos;
                boolean isBusy = isConsumerBusy.getAsBoolean();
                if (commit != null
                        && (continuesTransaction
                                || sizeBytes >= MAX_BATCH_BYTES / 2
                                || (elapsedNanos >= BATCH_NANOS && !isBusy))) {
                    return new Batch(changes, commit);
                } else if (commit == null
                        && input == null
                        && elapsedNanos >= (position < lastCopyPosition ? BATCH_NANOS : IDLE_BATCH_NANOS)) {
                    position = Math.max(position, stream.getLastReceiveLSN().asLong());
                    return new Batch(changes, new ChangeDecoder.Commit(position, SubscriptionStore.readClockMicros()));
                }
            }
            if (input == null) {
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Lets the publisher discard its log before {@code committedPosition}. */
    void confirmPosition(long committedPosition) {
        stream.setAppliedLSN(LogSequenceNumber.valueOf(committedPosition));
        stream.setFlushedLSN(LogSequenceNumber.valueOf(committedPosition));
    }

    private boolean isApplied(ChangeDecoder.Relation relation) {
        long commitPosition = Objects.requireNonNull(transaction).commitPosition();
        Subscription.Table table = tablesByOid.get(relation.oid());
        if (table != null
                && commitPosition >= table.copyPosition()
                && !table.name().equals(relation.name())) {
            throw new WharfException(
                    SqlState.UNDEFINED_TABLE,
                    "table %s is named %s on the publisher; run ALTER SUBSCRIPTION ... REFRESH PUBLICATION"
                            .formatted(table.name().formatSql(), relation.name().formatSql()));
        }
        return commitPosition >= copyPositions.getOrDefault(relation.name(), Long.MAX_VALUE);
    }
}
