package io.wharf.server.subscription;

import com.google.common.base.Splitter;
import io.wharf.server.subscription.ChangeDecoder.RowChange;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads values from one snapshot of the publisher until the stream has passed it, so that the stream reaches the key that a row has in
 * the snapshot however often that key changes. It holds no lock between two reads. One thread at a time uses it.
 */
final class SnapshotReader implements AutoCloseable {
    private static final String RELEASE_LOCKS_SQL = "; ROLLBACK TO unlocked";

    /** {@code transactionId} has written the row. */
    record Value(String text, int transactionId) {}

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
    private @Nullable Snapshot snapshot;

    SnapshotReader(Subscription subscription, PublisherCatalog catalog) {
        this.catalog = catalog;
        this.snapshotSession = new PublisherCatalog(subscription);
    }

    /** Returns the snapshot of the last read. */
    Snapshot getSnapshot() {
        return Objects.requireNonNull(snapshot);
    }

    /** Returns the text in the column {@code columnIndex} of the row with the new key of {@code change}, unless it is NULL or the row is gone. */
    Optional<Value> fetchValue(RowChange change, int columnIndex) {
        if (snapshot == null || !snapshot.includesTransaction(change.transactionId())) {
            beginSnapshot();
        }
        while (true) {
            Optional<Value> value = readValue(change.relation(), Objects.requireNonNull(change.newRow()), columnIndex);
            if (value.isPresent() || !isRewritten(change.relation().oid())) {
                return value;
            }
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
        snapshotSession.runSql("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ");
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
        return snapshotSession
                .runSql(
                        """
                        SELECT octet_length(v), x, CASE WHEN octet_length(v) <= %d THEN v ELSE '' END
                        FROM (SELECT concat(%s), xmin FROM %s %s WHERE %2$s IS DISTINCT FROM NULL AND %s OFFSET 0) s (v, x)""".formatted(
                                        MessageInput.MAX_MESSAGE_BYTES,
                                        TableName.quoteName(
                                                relation.columnNames().get(columnIndex)),
                                        catalog.isPartitioned(relation.oid()) ? "" : "ONLY",
                                        name.formatSql(),
                                        relation.keyIndexes().stream()
                                                .map(index -> TableName.quoteName(relation.columnNames()
                                                                .get(index)) + " = ?")
                                                .collect(Collectors.joining(" AND ")))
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
