package io.wharf.server.subscription;

import com.google.common.collect.Maps;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reduces consecutive changes of one table to their net effect, which a few statements apply. */
final class TableChanges {
    private final LocalSession session;
    private final ChangeDecoder.Relation relation;
    /** Empty if rows are identified by all their values. */
    private final List<Integer> keyIndexes;

    private final List<List<@Nullable String>> deletedRows = new ArrayList<>();
    private final Map<List<@Nullable String>, List<@Nullable String>> updatedRows = new LinkedHashMap<>();
    private final Map<List<@Nullable String>, List<@Nullable String>> insertedRows = new LinkedHashMap<>();
    /** Without a key: the change in the number of copies of each row. */
    private final Map<List<@Nullable String>, Integer> countDeltas = new LinkedHashMap<>();

    TableChanges(LocalSession session, ChangeDecoder.Relation relation) {
        this.session = session;
        this.relation = relation;
        this.keyIndexes = relation.keyIndexes().isEmpty() ? findLocalKey(session, relation) : relation.keyIndexes();
    }

    private static List<Integer> findLocalKey(LocalSession session, ChangeDecoder.Relation relation) {
        session.assumeOwner(relation.name());
        List<Integer> indexes = session.executeSql("""
                SELECT attname::text FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
                WHERE contype = 'p' AND conrelid = $1::text::regclass""", relation.name().formatSql()).stream()
                .map(row -> relation.columnNames().indexOf(String.valueOf(row.getFirst())))
                .toList();
        return indexes.contains(-1) ? List.of() : indexes;
    }

    ChangeDecoder.Relation getRelation() {
        return relation;
    }

    void addChange(@Nullable List<@Nullable String> oldRow, @Nullable List<@Nullable String> sentRow) {
        List<@Nullable String> newRow = oldRow == null || sentRow == null ? sentRow : fillUnchanged(sentRow, oldRow);
        if (keyIndexes.isEmpty()) {
            Optional.ofNullable(oldRow).ifPresent(row -> countDeltas.merge(row, -1, Integer::sum));
            Optional.ofNullable(newRow).ifPresent(row -> countDeltas.merge(row, 1, Integer::sum));
        } else if (oldRow == null) {
            addInsert(Objects.requireNonNull(newRow));
        } else {
            replaceRow(oldRow, newRow);
        }
    }

    private void addInsert(List<@Nullable String> row) {
        List<@Nullable String> key = selectKey(row);
        if (insertedRows.put(key, row) != null || updatedRows.containsKey(key)) {
            throw new WharfException(
                    SqlState.UNIQUE_VIOLATION,
                    "the publisher has two rows of %s with the key %s"
                            .formatted(relation.name().formatSql(), key));
        }
    }

    private void replaceRow(List<@Nullable String> oldRow, @Nullable List<@Nullable String> newRow) {
        List<@Nullable String> key = selectKey(oldRow);
        List<@Nullable String> insertedRow = insertedRows.remove(key);
        if (insertedRow != null) {
            if (newRow != null) {
                addInsert(fillUnchanged(newRow, insertedRow));
            }
        } else if (newRow == null) {
            updatedRows.remove(key);
            deletedRows.add(oldRow);
        } else if (key.equals(selectKey(newRow))) {
            updatedRows.merge(key, newRow, (earlierRow, laterRow) -> fillUnchanged(laterRow, earlierRow));
        } else {
            // The row keeps its unsent values and its local columns, so it cannot be deleted and inserted.
            applyChanges();
            new TargetTable(session, relation).updateRows(keyIndexes, List.of(oldRow), List.of(newRow));
        }
    }

    void applyChanges() {
        if (deletedRows.isEmpty() && updatedRows.isEmpty() && insertedRows.isEmpty() && countDeltas.isEmpty()) {
            return;
        }
        TargetTable table = new TargetTable(session, relation);
        List<List<@Nullable String>> newRows = new ArrayList<>(insertedRows.values());
        countDeltas.forEach((row, delta) -> newRows.addAll(Collections.nCopies(Math.max(delta, 0), row)));
        table.deleteCopies(Maps.transformValues(Maps.filterValues(countDeltas, delta -> delta < 0), delta -> -delta));
        table.deleteRows(keyIndexes, deletedRows);
        table.updateRows(keyIndexes, null, List.copyOf(updatedRows.values()));
        table.insertRows(newRows);
        deletedRows.clear();
        updatedRows.clear();
        insertedRows.clear();
        countDeltas.clear();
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
