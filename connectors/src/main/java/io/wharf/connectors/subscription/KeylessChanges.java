package io.wharf.connectors.subscription;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The net effect of consecutive changes of a table without a key. It follows each row through its updates, so that the row keeps its local columns. */
final class KeylessChanges {
    /** The change of one copy of a row. An insert has no {@code oldRow}, and a delete no {@code newRow}. */
    record Change(
            @Nullable List<@Nullable String> oldRow,
            @Nullable List<@Nullable String> newRow) {}

    private final ListMultimap<List<@Nullable String>, Change> changesByNewRow = ArrayListMultimap.create();
    private final List<Change> deletions = new ArrayList<>();

    void addChange(@Nullable List<@Nullable String> oldRow, @Nullable List<@Nullable String> newRow) {
        List<@Nullable String> storedRow = oldRow != null && changesByNewRow.containsKey(oldRow)
                ? changesByNewRow.get(oldRow).removeLast().oldRow()
                : oldRow;
        if (newRow != null) {
            changesByNewRow.put(newRow, new Change(storedRow, newRow));
        } else if (storedRow != null) {
            deletions.add(new Change(storedRow, null));
        }
    }

    /** Returns the changes since the last call. */
    List<Change> takeChanges() {
        List<Change> changes = new ArrayList<>(deletions);
        changes.addAll(changesByNewRow.values());
        deletions.clear();
        changesByNewRow.clear();
        return changes;
    }
}
