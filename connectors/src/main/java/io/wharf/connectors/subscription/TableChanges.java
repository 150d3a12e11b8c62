package io.wharf.connectors.subscription;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.TableDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reduces consecutive changes of one table to their net effect, which a few statements apply. */
final class TableChanges {
    private static final String CONSTRAINT_VIOLATION_CLASS = "23";

    private record Update(List<@Nullable String> oldRow, List<@Nullable String> newRow) {}

    private final LocalSession session;
    private final ChangeDecoder.Relation relation;
    private final TableDefinition local;
    /** See {@link TableMapping#listUnsubscribedSiblings}. */
    private final List<TableDefinition> unsubscribedSiblings;
    /** Empty if rows are identified by all their values. */
    private final List<Integer> keyIndexes;

    private final List<ChangeDecoder.RowChange> unmergedChanges = new ArrayList<>();
    /** The keys of the stored rows that the pending changes update or delete. */
    private final Set<List<@Nullable String>> replacedKeys = new HashSet<>();

    private final List<List<@Nullable String>> deletedRows = new ArrayList<>();
    /** By the new key. An updated row keeps its unsent values and its local columns, so it cannot be deleted and inserted. */
    private final Map<List<@Nullable String>, Update> updatedRows = new LinkedHashMap<>();

    private final Map<List<@Nullable String>, List<@Nullable String>> insertedRows = new LinkedHashMap<>();
    /** Old rows that differ from the pending row with their key. The table must have them. */
    private final List<List<@Nullable String>> supersededRows = new ArrayList<>();

    /** Like {@code supersededRows}, but they differ only by NULLs, and may be partial rows. The table must have them with all their values. */
    private final List<List<@Nullable String>> ambiguousRows = new ArrayList<>();

    private final KeylessChanges keylessChanges = new KeylessChanges();
    /** Whether an update has come without its old row, although the publisher's table has no key. Its partitions then have keys. */
    private boolean assumesUnchangedKeys;

    private final Supplier<Boolean> isPartitioned;
    private @Nullable TargetTable target;

    TableChanges(
            LocalSession session,
            PublisherCatalog publisher,
            ChangeDecoder.Relation relation,
            TableDefinition local,
            List<TableDefinition> unsubscribedSiblings) {
        this.session = session;
        this.relation = relation;
        this.local = local;
        this.unsubscribedSiblings = unsubscribedSiblings;
        this.isPartitioned = Suppliers.memoize(() -> publisher.isPartitioned(relation.oid()));
        this.keyIndexes = relation.keyIndexes().isEmpty()
                ? findLocalKey(session.peekCatalog().getStorageTable(local), relation)
                : relation.keyIndexes();
    }

    private static List<Integer> findLocalKey(TableDefinition table, ChangeDecoder.Relation relation) {
        List<Integer> indexes = table.primaryKey().stream()
                .map(index -> relation.columnNames()
                        .indexOf(table.columns().get(index).name()))
                .toList();
        return indexes.contains(-1) ? List.of() : indexes;
    }

    ChangeDecoder.Relation getRelation() {
        return relation;
    }

    void addChange(ChangeDecoder.RowChange change) {
        unmergedChanges.add(change);
    }

    private void mergeChanges() {
        List<ChangeDecoder.RowChange> changes = List.copyOf(unmergedChanges);
        unmergedChanges.clear();
        Supplier<Set<List<@Nullable String>>> storedKeys = Suppliers.memoize(() -> findStoredKeys(changes));
        changes.forEach(change -> mergeChange(change, storedKeys));
    }

    /** Returns the keys of the old rows of {@code changes} that the table has. */
    private Set<List<@Nullable String>> findStoredKeys(List<ChangeDecoder.RowChange> changes) {
        List<List<@Nullable String>> oldRows = changes.stream()
                .filter(change -> change.oldRow() != null && !change.omitsOldRow())
                .map(change -> Objects.requireNonNull(change.oldRow()))
                .toList();
        long[] rowCounts = openTable().countRows(keyIndexes, oldRows);
        return IntStream.range(0, oldRows.size())
                .filter(index -> rowCounts[index] > 0)
                .mapToObj(index -> selectKey(oldRows.get(index)))
                .collect(Collectors.toSet());
    }

    private void mergeChange(ChangeDecoder.RowChange change, Supplier<Set<List<@Nullable String>>> storedKeys) {
        List<@Nullable String> oldRow = change.oldRow();
        List<@Nullable String> sentRow = change.newRow();
        if (oldRow == null) {
            List<@Nullable String> row = Objects.requireNonNull(sentRow);
            if (keyIndexes.isEmpty()) {
                keylessChanges.addChange(null, row);
            } else {
                addInsert(row);
            }
            return;
        }
        List<@Nullable String> newRow = sentRow == null ? null : fillUnchanged(sentRow, oldRow);
        if (keyIndexes.isEmpty()) {
            if (change.omitsOldRow()) {
                throw createIdentityError();
            }
            keylessChanges.addChange(oldRow, newRow);
        } else {
            rejectPartialRow(selectKey(oldRow));
            assumesUnchangedKeys |=
                    change.omitsOldRow() && relation.keyIndexes().isEmpty();
            if (relation.keyIndexes().isEmpty() && !change.omitsOldRow() && supersedeStoredRow(oldRow, storedKeys)) {
                replaceStoredRow(oldRow, newRow);
            } else {
                replaceRow(oldRow, newRow);
            }
        }
    }

    /**
     * Returns whether {@code oldRow} is the stored row although a pending row has its key, and then records that the table must have it. The
     * publisher does not enforce a key that only Wharf's table has, so two of its rows can have that key for a time.
     */
    private boolean supersedeStoredRow(
            List<@Nullable String> oldRow, Supplier<Set<List<@Nullable String>>> storedKeys) {
        List<@Nullable String> key = selectKey(oldRow);
        Update update = updatedRows.get(key);
        List<@Nullable String> pendingRow = update == null ? insertedRows.get(key) : update.newRow();
        if (pendingRow == null) {
            return false;
        }
        int[] differentIndexes = IntStream.range(0, oldRow.size())
                .filter(index -> !Objects.equals(oldRow.get(index), pendingRow.get(index))
                        && !ChangeDecoder.UNCHANGED.equals(pendingRow.get(index)))
                .toArray();
        if (differentIndexes.length == 0) {
            return false;
        } else if (IntStream.of(differentIndexes).allMatch(index -> oldRow.get(index) == null) && isPartitioned.get()) {
            // The NULLs may be values that the partition has not sent. They are if no other row has the key.
            if (replacedKeys.contains(key) || !storedKeys.get().contains(key)) {
                return false;
            }
            ambiguousRows.add(oldRow);
        } else {
            supersededRows.add(oldRow);
        }
        return true;
    }

    /** Throws unless the table has each of {@code rows}, compared by {@code columnIndexes}, or by all columns if there are none. */
    private void requireStoredRows(List<Integer> columnIndexes, List<List<@Nullable String>> rows) {
        int missingIndex = Longs.indexOf(openTable().countRows(columnIndexes, rows), 0);
        if (missingIndex >= 0) {
            throw createDuplicateKeyError(selectKey(rows.get(missingIndex)));
        }
    }

    /** The old row of a partition has only the partition's own replica identity, and NULL for the other columns. */
    private void rejectPartialRow(List<@Nullable String> values) {
        if (values.stream().anyMatch(Objects::isNull) && isPartitioned.get()) {
            throw createIdentityError();
        }
    }

    private WharfException createIdentityError() {
        return new WharfException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "cannot identify a changed row of %s, because the publisher sends only the replica identity of its partition"
                                .formatted(relation.name().formatSql()))
                .withHint(
                        "Give the table in Wharf the primary key of the partitions, or use REPLICA IDENTITY FULL on them and copy the table again.");
    }

    private void addInsert(List<@Nullable String> row) {
        insertedRows.put(selectUnusedKey(row), row);
    }

    private List<@Nullable String> selectUnusedKey(List<@Nullable String> row) {
        List<@Nullable String> key = selectKey(row);
        if (insertedRows.containsKey(key) || updatedRows.containsKey(key)) {
            throw createDuplicateKeyError(key);
        }
        return key;
    }

    private WharfException createDuplicateKeyError(List<@Nullable String> key) {
        return new WharfException(
                SqlState.UNIQUE_VIOLATION,
                "the publisher has two rows of %s with the key %s"
                        .formatted(relation.name().formatSql(), key));
    }

    private void replaceRow(List<@Nullable String> oldRow, @Nullable List<@Nullable String> newRow) {
        List<@Nullable String> key = selectKey(oldRow);
        List<@Nullable String> insertedRow = insertedRows.remove(key);
        if (insertedRow != null) {
            if (newRow != null) {
                addInsert(fillUnchanged(newRow, insertedRow));
            }
            return;
        }
        Update earlier = updatedRows.remove(key);
        if (earlier == null) {
            replaceStoredRow(oldRow, newRow);
        } else {
            replaceStoredRow(earlier.oldRow(), newRow == null ? null : fillUnchanged(newRow, earlier.newRow()));
        }
    }

    private void replaceStoredRow(List<@Nullable String> storedRow, @Nullable List<@Nullable String> newRow) {
        replacedKeys.add(selectKey(storedRow));
        if (newRow == null) {
            deletedRows.add(storedRow);
        } else {
            updatedRows.put(selectUnusedKey(newRow), new Update(storedRow, newRow));
        }
    }

    void applyChanges() {
        mergeChanges();
        List<KeylessChanges.Change> changes = keylessChanges.takeChanges();
        if (deletedRows.isEmpty() && updatedRows.isEmpty() && insertedRows.isEmpty() && changes.isEmpty()) {
            return;
        }
        TargetTable table = openTable();
        rejectTakenOverRows(changes);
        List<List<@Nullable String>> newRows = new ArrayList<>(insertedRows.values());
        changes.stream()
                .filter(change -> change.oldRow() == null)
                .forEach(change -> newRows.add(Objects.requireNonNull(change.newRow())));
        new KeylessTable(table)
                .applyChanges(
                        changes.stream()
                                .filter(change -> change.oldRow() != null)
                                .toList(),
                        this::rejectPartialRow);
        List<List<@Nullable String>> oldRows =
                updatedRows.values().stream().map(Update::oldRow).toList();
        boolean changesKeys = updatedRows.entrySet().stream()
                .anyMatch(update ->
                        !update.getKey().equals(selectKey(update.getValue().oldRow())));
        // A missing row may have had another key.
        if (assumesUnchangedKeys && Longs.contains(table.countRows(keyIndexes, oldRows), 0)) {
            throw createIdentityError();
        }
        requireStoredRows(keyIndexes, supersededRows);
        requireStoredRows(List.of(), ambiguousRows);
        table.deleteRows(keyIndexes, deletedRows);
        table.updateRows(
                keyIndexes,
                changesKeys ? oldRows : null,
                updatedRows.values().stream().map(Update::newRow).toList());
        table.insertRows(newRows.iterator());
        clearRows();
    }

    /** Applies the pending changes and then {@code change}. If that violates a constraint, it has no effect, and the error is returned. */
    Optional<WharfException> tryChange(ChangeDecoder.RowChange change) {
        applyChanges();
        // A rollback must not revert the role.
        session.assumeOwner(local);
        session.executeSql("SAVEPOINT fetched_row");
        Optional<WharfException> violation = Optional.empty();
        try {
            addChange(change);
            applyChanges();
        } catch (WharfException error) {
            if (!error.getSqlState().getCode().startsWith(CONSTRAINT_VIOLATION_CLASS)) {
                throw error;
            }
            session.executeSql("ROLLBACK TO fetched_row");
            clearRows();
            violation = Optional.of(error);
        }
        session.executeSql("RELEASE fetched_row");
        return violation;
    }

    private void clearRows() {
        supersededRows.clear();
        ambiguousRows.clear();
        replacedKeys.clear();
        deletedRows.clear();
        updatedRows.clear();
        insertedRows.clear();
    }

    /** Throws 55000 if a partition that was created in Wharf has a row that the pending changes would miss in this default partition. */
    private void rejectTakenOverRows(List<KeylessChanges.Change> changes) {
        if (unsubscribedSiblings.isEmpty()) {
            return;
        }
        List<List<@Nullable String>> oldRows = new ArrayList<>(deletedRows);
        updatedRows.values().forEach(update -> oldRows.add(update.oldRow()));
        changes.forEach(change -> Optional.ofNullable(change.oldRow()).ifPresent(oldRows::add));
        long[] rowCounts = openTable().countRows(keyIndexes, oldRows);
        List<List<@Nullable String>> missingRows = IntStream.range(0, oldRows.size())
                .filter(index -> rowCounts[index] == 0)
                .mapToObj(oldRows::get)
                .toList();
        for (TableDefinition sibling : missingRows.isEmpty() ? List.<TableDefinition>of() : unsubscribedSiblings) {
            if (Longs.max(new TargetTable(session, sibling, relation.columnNames()).countRows(keyIndexes, missingRows))
                    > 0) {
                throw new WharfException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "partition %s has taken over a row that the publisher has changed in %s"
                                        .formatted(
                                                TableName.of(sibling).formatSql(),
                                                TableName.of(local).formatSql()))
                        .withHint(
                                "If the publisher has that partition too, empty it in Wharf and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION. Otherwise return its rows to the default partition.");
            }
        }
    }

    private TargetTable openTable() {
        session.assumeOwner(local);
        if (target == null) {
            target = new TargetTable(session, local, relation.columnNames());
        }
        return target;
    }

    private List<@Nullable String> selectKey(List<@Nullable String> row) {
        List<@Nullable String> key = new ArrayList<>(keyIndexes.size());
        keyIndexes.forEach(index -> key.add(row.get(index)));
        return key;
    }

    /** An unchanged value is not NULL, so a NULL in {@code earlierRow} is a value that was not sent. */
    private static List<@Nullable String> fillUnchanged(List<@Nullable String> row, List<@Nullable String> earlierRow) {
        return !row.contains(ChangeDecoder.UNCHANGED)
                ? row
                : IntStream.range(0, row.size())
                        .<@Nullable String>mapToObj(index -> (ChangeDecoder.UNCHANGED.equals(row.get(index))
                                                && earlierRow.get(index) != null
                                        ? earlierRow
                                        : row)
                                .get(index))
                        .toList();
    }
}
