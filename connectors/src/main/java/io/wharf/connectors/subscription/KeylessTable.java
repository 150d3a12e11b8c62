package io.wharf.connectors.subscription;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Updates and deletes the rows of a table without a key, which all their published values identify. */
record KeylessTable(TargetTable table) {
    /** Applies {@code changes}, which have old rows, and passes each old row that the table lacks to {@code missingRowConsumer}. */
    void applyChanges(List<KeylessChanges.Change> changes, Consumer<List<@Nullable String>> missingRowConsumer) {
        Map<List<@Nullable String>, List<KeylessChanges.Change>> changesByOldRow = new LinkedHashMap<>();
        changes.forEach(change -> changesByOldRow
                .computeIfAbsent(table.normalizeRow(Objects.requireNonNull(change.oldRow())), _ -> new ArrayList<>())
                .add(change));
        List<List<KeylessChanges.Change>> groups = List.copyOf(changesByOldRow.values());
        if (table.hasLocalColumns()) {
            updateInPlace(groups, missingRowConsumer);
        } else {
            replaceRows(groups, missingRowConsumer);
        }
    }

    /** Equal rows have no address, so it deletes all copies, and inserts the changed and the surplus ones. */
    private void replaceRows(
            List<List<KeylessChanges.Change>> groups, Consumer<List<@Nullable String>> missingRowConsumer) {
        List<List<@Nullable String>> oldRows = listOldRows(Lists.transform(groups, List::getFirst));
        long[] copyCounts = table.deleteCopies(oldRows);
        List<List<List<@Nullable String>>> insertedRows = new ArrayList<>();
        for (int index = 0; index < groups.size(); index++) {
            List<KeylessChanges.Change> group = groups.get(index);
            if (copyCounts[index] == 0) {
                missingRowConsumer.accept(oldRows.get(index));
            }
            insertedRows.add(group.stream()
                    .limit(copyCounts[index])
                    .filter(change -> change.newRow() != null)
                    .map(change -> Objects.requireNonNull(change.newRow()))
                    .toList());
            insertedRows.add(Collections.nCopies(
                    Math.toIntExact(Math.max(0, copyCounts[index] - group.size())), oldRows.get(index)));
        }
        table.insertRows(Iterables.concat(insertedRows).iterator());
    }

    private void updateInPlace(
            List<List<KeylessChanges.Change>> groups, Consumer<List<@Nullable String>> missingRowConsumer) {
        long[] copyCounts = table.countRows(List.of(), listOldRows(Lists.transform(groups, List::getFirst)));
        List<KeylessChanges.Change> deletions = new ArrayList<>();
        List<KeylessChanges.Change> updates = new ArrayList<>();
        List<List<KeylessChanges.Change>> partialGroups = new ArrayList<>();
        for (int index = 0; index < groups.size(); index++) {
            List<KeylessChanges.Change> group = groups.get(index);
            KeylessChanges.Change first = group.getFirst();
            if (copyCounts[index] == 0) {
                missingRowConsumer.accept(Objects.requireNonNull(first.oldRow()));
            } else if (copyCounts[index] > group.size()
                    || group.stream().anyMatch(change -> !Objects.equals(change.newRow(), first.newRow()))
                    || (first.newRow() != null
                            && table.changesIdentity(Objects.requireNonNull(first.oldRow()), first.newRow()))) {
                partialGroups.add(group);
            } else {
                (first.newRow() == null ? deletions : updates).add(first);
            }
        }
        table.deleteRows(List.of(), listOldRows(deletions));
        // The updates must not match the rows that replace copies, and the reverse.
        Runnable insertion = removeCopies(partialGroups);
        table.updateRows(
                List.of(),
                listOldRows(updates),
                Lists.transform(updates, change -> Objects.requireNonNull(change.newRow())));
        insertion.run();
    }

    /**
     * Changes only some copies of rows. Rows that are equal in all local columns have no address, so it deletes all of them, and returns
     * the action that inserts the changed and the surplus ones.
     */
    private Runnable removeCopies(List<List<KeylessChanges.Change>> groups) {
        if (groups.isEmpty()) {
            return () -> {};
        }
        TargetTable wholeTable = table.withAllColumns();
        List<Deque<KeylessChanges.Change>> pendingChanges = groups.stream()
                .<Deque<KeylessChanges.Change>>map(ArrayDeque::new)
                .toList();
        List<List<@Nullable String>> removedRows = new ArrayList<>();
        List<List<List<@Nullable String>>> insertedRows = new ArrayList<>();
        for (TargetTable.Copies copies : table.listCopies(
                listOldRows(Lists.transform(groups, List::getFirst)),
                groups.stream().map(group -> (long) group.size()).toList())) {
            Deque<KeylessChanges.Change> changes = pendingChanges.get(copies.rowIndex());
            if (changes.isEmpty()) {
                continue;
            }
            removedRows.add(copies.wholeRow());
            long surplusCount = copies.count();
            for (; surplusCount > 0 && !changes.isEmpty(); surplusCount--) {
                List<@Nullable String> newRow = changes.remove().newRow();
                if (newRow != null) {
                    insertedRows.add(List.of(table.mergeRow(copies.wholeRow(), newRow)));
                }
            }
            insertedRows.add(Collections.nCopies(Math.toIntExact(surplusCount), copies.wholeRow()));
        }
        wholeTable.deleteRows(List.of(), removedRows);
        return () -> wholeTable.insertRows(Iterables.concat(insertedRows).iterator());
    }

    private static List<List<@Nullable String>> listOldRows(List<KeylessChanges.Change> changes) {
        return changes.stream()
                .map(change -> Objects.requireNonNull(change.oldRow()))
                .toList();
    }
}
