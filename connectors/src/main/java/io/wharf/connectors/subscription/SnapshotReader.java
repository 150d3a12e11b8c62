package io.wharf.connectors.subscription;

import com.google.common.base.Splitter;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.connectors.subscription.ChangeDecoder.RowChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Reads values from one snapshot of the publisher until the stream has passed it, so that the stream reaches the key that a row has in
 * the snapshot however often that key changes. It holds no lock between two reads. One thread at a time uses it.
 */
final class SnapshotReader implements AutoCloseable {
    private static final String RELEASE_LOCKS_SQL = "; ROLLBACK TO unlocked";
    /** An idle standby sends its status every 10 s by default. Only then does it take over as the synchronous one. */
    private static final Duration VISIBILITY_TIMEOUT = Duration.ofSeconds(15);

    private static final long POLL_NANOS = Duration.ofMillis(5).toNanos();
    private static final long MIN_BLOCKED_NANOS = Duration.ofSeconds(1).toNanos();

    /** {@code text} is null if the column was dropped. {@code transactionId} has written the row, or is 0 if that is unknown. */
    record Value(@Nullable String text, int transactionId) {}

    /**
     * @param position follows each commit in the snapshot
     * @param isStandby whether {@code activeIds} is incomplete
     */
    record Snapshot(long position, int minActiveId, int nextId, Set<Integer> activeIds, boolean isStandby) {
        boolean excludesTransaction(int id) {
            return id - nextId >= 0 || activeIds.contains(id);
        }

        boolean includesTransaction(int id) {
            return isStandby ? id - minActiveId < 0 : !excludesTransaction(id);
        }
    }

    private final PublisherCatalog catalog;
    private final PublisherCatalog snapshotSession;
    private final SubscriptionStore.Entry entry;
    private @Nullable Snapshot snapshot;
    private volatile @Nullable Long fetchStartNanos;

    SnapshotReader(SubscriptionStore.Entry entry, PublisherCatalog catalog) {
        this.entry = entry;
        this.catalog = catalog;
        this.snapshotSession = new PublisherCatalog(entry.definition());
    }

    /** Returns the snapshot of the last read. */
    Snapshot getSnapshot() {
        return Objects.requireNonNull(snapshot);
    }

    /** Returns the text in the column {@code columnIndex} of the row with the new key of {@code change}, unless it is NULL or the row is gone. */
    Optional<Value> fetchValue(RowChange change, int columnIndex) {
        long startNanos = System.nanoTime();
        fetchStartNanos = startNanos;
        try {
            if (snapshot == null || !snapshot.includesTransaction(change.transactionId())) {
                beginSnapshotAfter(change, startNanos);
            }
            while (true) {
                Optional<Value> value =
                        readValue(change.relation(), Objects.requireNonNull(change.newRow()), columnIndex);
                if (value.isPresent() || !isRewritten(change.relation().oid())) {
                    return value;
                }
                beginSnapshot();
            }
        } finally {
            fetchStartNanos = null;
        }
    }

    /** Returns whether a read has been waiting for the publisher for {@link #MIN_BLOCKED_NANOS}. Any thread may call this. */
    boolean isBlocked() {
        Long startNanos = fetchStartNanos;
        return startNanos != null && System.nanoTime() - startNanos >= MIN_BLOCKED_NANOS;
    }

    /** The publisher streams a commit once it is flushed. Other sessions see it later, after the acknowledgement of a synchronous standby. */
    private void beginSnapshotAfter(RowChange change, long startNanos) {
        beginSnapshot();
        while (getSnapshot().excludesTransaction(change.transactionId())) {
            if (System.nanoTime() - startNanos >= VISIBILITY_TIMEOUT.toNanos()) {
                throw new WharfException(
                                SqlState.LOCK_NOT_AVAILABLE,
                                "cannot read a large value of %s, because the publisher's transaction %s is not visible %d s after its commit"
                                        .formatted(
                                                change.relation().name().formatSql(),
                                                Integer.toUnsignedString(change.transactionId()),
                                                VISIBILITY_TIMEOUT.toSeconds()))
                        .withHint(
                                "Check the publisher's synchronous standbys. Its synchronous_standby_names must be satisfied without this subscription.");
            }
            LockSupport.parkNanos(POLL_NANOS);
            beginSnapshot();
        }
    }

    /** Lets the publisher remove the row versions of the snapshot. */
    void endSnapshot() {
        if (snapshot != null) {
            snapshot = null;
            snapshotSession.runSql("ROLLBACK");
        }
    }

    private void beginSnapshot() {
        endSnapshot();
        snapshotSession.runSql("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SET LOCAL application_name = '%s'"
                .formatted(Publisher.formatSnapshotName(entry)));
        List<String> row = snapshotSession
                .runSql("SELECT pg_current_snapshot(), pg_is_in_recovery(); SAVEPOINT unlocked")
                .getFirst();
        List<Integer> ids = Splitter.onPattern("[:,]")
                .omitEmptyStrings()
                .splitToStream(row.getFirst())
                .map(fullId -> (int) Long.parseLong(fullId))
                .toList();
        snapshot = new Snapshot(
                snapshotSession.readInsertPosition(),
                ids.get(0),
                ids.get(1),
                Set.copyOf(ids.subList(2, ids.size())),
                row.getLast().equals("t"));
    }

    /** A table that was rewritten or truncated since the snapshot appears empty. */
    private boolean isRewritten(int oid) {
        String oidText = Integer.toUnsignedString(oid);
        return !snapshotSession
                .runSql("""
                        SELECT 1 FROM pg_class WHERE oid = ANY (?::oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(?::oid)))
                            AND relfilenode <> coalesce(pg_relation_filenode(oid), 0)""" + RELEASE_LOCKS_SQL, oidText, oidText)
                .isEmpty();
    }

    private Optional<Value> readValue(ChangeDecoder.Relation relation, List<@Nullable String> row, int columnIndex) {
        TableName name =
                catalog.listTableNames(List.of(relation.oid()), List.of()).get(relation.oid());
        if (name == null || relation.keyIndexes().isEmpty()) {
            return Optional.empty();
        }
        PublisherColumns columns = PublisherColumns.readColumns(catalog, entry.definition(), relation.oid());
        Optional<PublisherColumns.Column> column = columns.findColumn(relation.columnNames(), columnIndex);
        if (column.isEmpty() || column.get().isDropped()) {
            return column.map(_ -> new Value(null, 0));
        }
        List<String> keyConditions = new ArrayList<>();
        for (int index : relation.keyIndexes()) {
            Optional<PublisherColumns.Column> keyColumn = columns.findColumn(relation.columnNames(), index);
            if (keyColumn.isEmpty() || keyColumn.get().isDropped()) {
                return Optional.empty();
            }
            keyConditions.add(TableName.quoteName(keyColumn.get().name()) + " = ?");
        }
        return snapshotSession
                .runSql(
                        """
                        SELECT octet_length(v), x, CASE WHEN octet_length(v) <= %d THEN v ELSE '' END
                        FROM (SELECT concat(%s), %s FROM %s %s WHERE %2$s IS DISTINCT FROM NULL AND %s OFFSET 0) s (v, x)""".formatted(
                                                MessageInput.MAX_MESSAGE_BYTES,
                                                TableName.quoteName(column.get().name()),
                                                columns.hasTablePrivilege() ? "xmin" : "0",
                                                catalog.isPartitioned(relation.oid()) ? "" : "ONLY",
                                                name.formatSql(),
                                                String.join(" AND ", keyConditions))
                                + RELEASE_LOCKS_SQL,
                        relation.keyIndexes().stream().map(row::get).toArray(String[]::new))
                .stream()
                .findAny()
                .map(result -> {
                    int sizeBytes = Integer.parseInt(result.getFirst());
                    if (sizeBytes > MessageInput.MAX_MESSAGE_BYTES) {
                        throw MessageInput.createSizeError(name, sizeBytes);
                    }
                    return new Value(result.getLast(), Integer.parseUnsignedInt(result.get(1)));
                });
    }

    @Override
    public void close() {
        snapshotSession.close();
    }
}
