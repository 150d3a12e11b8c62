package io.wharf.connectors.subscription;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Completes the rows that an update moves into a row filter. They arrive as inserts without the large values that the update has not
 * changed, and the publisher only has the current values. Those are right once the stream has reached the snapshot of their read, or
 * the transaction that wrote them, so no commit is allowed until then while the row exists. One thread at a time uses it.
 */
final class FetchedValues implements AutoCloseable {
    private record RowKey(int oid, List<@Nullable String> values) {}

    /** {@code position} follows the read. {@code transactionId} has written the row that was read, or is 0 if there was none. */
    private record PendingRead(long position, int transactionId) {}

    private final SnapshotReader reader;
    /** The rows that were completed since the last commit, or could not be, with the snapshots of their reads. */
    private final Map<RowKey, SnapshotReader.Snapshot> snapshotsByKey = new HashMap<>();
    /** The rows that are not inserted, with the reasons. A later change must delete or replace them. */
    private final Map<RowKey, Supplier<WharfException>> absentValues = new HashMap<>();
    /** The reads that may have seen a later state than the applied one. */
    private final Map<RowKey, PendingRead> pendingReads = new HashMap<>();

    FetchedValues(SnapshotReader reader) {
        this.reader = reader;
    }

    /** Any thread may call this. */
    boolean isBlocked() {
        return reader.isBlocked();
    }

    /** Returns whether the new row of {@code change} may have values from a later change. */
    boolean hasFetchedValues(ChangeDecoder.RowChange change) {
        return snapshotsByKey.containsKey(createKey(change.relation(), Objects.requireNonNull(change.newRow())));
    }

    /** Records that the table lacks the new row of {@code change}, whose fetched values violate a constraint unless a later change replaces it. */
    void rejectRow(ChangeDecoder.RowChange change, WharfException violation) {
        omitRow(createKey(change.relation(), Objects.requireNonNull(change.newRow())), () -> violation);
    }

    /** Returns whether the publisher's row with the key of {@code row} is not inserted. */
    boolean isOmitted(ChangeDecoder.Relation relation, List<@Nullable String> row) {
        return !absentValues.isEmpty() && absentValues.containsKey(createKey(relation, row));
    }

    private void omitRow(RowKey key, Supplier<WharfException> reason) {
        absentValues.put(key, reason);
        pendingReads.put(
                key,
                new PendingRead(Objects.requireNonNull(snapshotsByKey.get(key)).position(), 0));
    }

    /** Returns the position that the stream must reach before the next commit. */
    long getMinCommitPosition() {
        return pendingReads.values().stream()
                .mapToLong(PendingRead::position)
                .max()
                .orElse(0);
    }

    /** Returns whether {@code change} updates a completed row after its read or without changing its key, so that the earlier read still applies to it. */
    boolean retainRow(ChangeDecoder.RowChange change) {
        List<@Nullable String> oldRow = change.oldRow();
        List<@Nullable String> newRow = change.newRow();
        if (snapshotsByKey.isEmpty() || oldRow == null || newRow == null || !newRow.contains(ChangeDecoder.UNCHANGED)) {
            return false;
        }
        RowKey key = createKey(change.relation(), oldRow);
        SnapshotReader.Snapshot snapshot = snapshotsByKey.get(key);
        if (snapshot == null || absentValues.containsKey(key)) {
            return false;
        } else if (snapshot.excludesTransaction(change.transactionId())) {
            return removeRow(change.relation(), oldRow);
        } else if (!key.equals(createKey(change.relation(), newRow))) {
            return false;
        }
        PendingRead read = pendingReads.get(key);
        if (read != null && read.transactionId() == change.transactionId()) {
            pendingReads.remove(key);
        }
        return true;
    }

    /** Returns whether {@code oldRow} had fetched values. Its key may have belonged to another row at the time of their read. */
    boolean removeRow(ChangeDecoder.Relation relation, List<@Nullable String> oldRow) {
        if (snapshotsByKey.isEmpty()) {
            return false;
        }
        RowKey key = createKey(relation, oldRow);
        absentValues.remove(key);
        pendingReads.remove(key);
        return snapshotsByKey.remove(key) != null;
    }

    void removeTable(int oid) {
        snapshotsByKey.keySet().removeIf(key -> key.oid() == oid);
        absentValues.keySet().removeIf(key -> key.oid() == oid);
        pendingReads.keySet().removeIf(key -> key.oid() == oid);
    }

    /** Returns the new row of {@code change} with all values, or empty if the publisher no longer has one of them. */
    Optional<List<@Nullable String>> completeRow(ChangeDecoder.RowChange change) {
        ChangeDecoder.Relation relation = change.relation();
        List<@Nullable String> sentRow = Objects.requireNonNull(change.newRow());
        RowKey key = createKey(relation, sentRow);
        List<@Nullable String> row = new ArrayList<>(sentRow);
        long sizeBytes = 0;
        boolean mayBeLater = false;
        int transactionId = 0;
        for (int index = 0; index < row.size(); index++) {
            if (!ChangeDecoder.UNCHANGED.equals(row.get(index))) {
                continue;
            }
            Optional<SnapshotReader.Value> value = reader.fetchValue(change, index);
            snapshotsByKey.put(key, reader.getSnapshot());
            if (value.isEmpty()) {
                String columnName = relation.columnNames().get(index);
                omitRow(key, () -> createAbsenceError(relation.name(), columnName));
                return Optional.empty();
            }
            String text = value.get().text();
            if (text == null) {
                row.set(index, null);
                continue;
            }
            sizeBytes += text.length();
            if (sizeBytes > MessageInput.MAX_MESSAGE_BYTES) {
                throw MessageInput.createSizeError(relation.name(), Math.toIntExact(sizeBytes));
            }
            row.set(index, text);
            transactionId = value.get().transactionId();
            mayBeLater |= transactionId != change.transactionId();
        }
        if (mayBeLater) {
            pendingReads.put(key, new PendingRead(reader.getSnapshot().position(), transactionId));
        }
        return Optional.of(row);
    }

    /** Precedes each commit. Throws if a row is still not inserted. */
    void finishTransaction() {
        if (!absentValues.isEmpty()) {
            throw absentValues.values().iterator().next().get();
        }
        snapshotsByKey.clear();
        pendingReads.clear();
        reader.endSnapshot();
    }

    @Override
    public void close() {
        reader.close();
    }

    private static WharfException createAbsenceError(TableName table, String columnName) {
        return new WharfException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the publisher sent a row of %s that enters its row filter without the large value of column \"%s\", and no longer has that value, or DDL has made that column or the key ambiguous"
                                .formatted(table.formatSql(), columnName))
                .withHint("Use REPLICA IDENTITY FULL on the publisher, and copy the table again.");
    }

    private static RowKey createKey(ChangeDecoder.Relation relation, List<@Nullable String> row) {
        return new RowKey(
                relation.oid(),
                relation.keyIndexes().stream().<@Nullable String>map(row::get).toList());
    }
}
