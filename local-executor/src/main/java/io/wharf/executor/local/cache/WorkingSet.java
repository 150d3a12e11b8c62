package io.wharf.executor.local.cache;

import io.wharf.data.TableDefinition;
import io.wharf.table.DataFile;
import io.wharf.table.RowIdSpace;
import java.util.List;
import java.util.Map;

/**
 * The structures of one table that a node uses, in a form that stays valid for another process and a later snapshot.
 *
 * @param firstRowIds the lowest row id of the files in use, for each space that has one
 */
public record WorkingSet(
        List<Structure> scanStructures, List<Structure> lookupStructures, Map<RowIdSpace, Long> firstRowIds) {
    public static final WorkingSet EMPTY = new WorkingSet(List.of(), List.of(), Map.of());

    public record Structure(int columnId, ColumnUse.Kind kind) {}

    static List<Structure> describeUses(List<ColumnUse> uses) {
        return uses.stream()
                .map(use -> new Structure(use.column().id(), use.kind()))
                .toList();
    }

    /** Omits the columns that {@code table} does not have. */
    static List<ColumnUse> resolveUses(List<Structure> structures, TableDefinition table) {
        return structures.stream()
                .flatMap(structure -> table.columns().stream()
                        .filter(column -> column.id() == structure.columnId)
                        .map(column -> new ColumnUse(column, structure.kind)))
                .toList();
    }

    boolean containsFile(DataFile file) {
        return file.getFirstRowId()
                >= firstRowIds.getOrDefault(RowIdSpace.findSpace(file.getFirstRowId()), Long.MAX_VALUE);
    }
}
