package io.wharf.table.write;

import io.wharf.common.Cancellation;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableVariant;
import io.wharf.data.Values;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.table.RowReader;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableDifference;
import io.wharf.table.state.TableState;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether committed changes of a partitioned table concern one of its partitions. */
final class PartitionBounds {
    private static final int MAX_BATCH_ROW_COUNT = 65_536;

    private final ColumnDefinition column;
    private final boolean isRange;
    private final boolean isDefault;

    /** The partition's own bound, or those of all others for the default partition. */
    private final List<List<Optional<Object>>> bounds;

    private PartitionBounds(SchemaCatalog catalog, TableDefinition partition) {
        TableDefinition parent = catalog.getStorageTable(partition);
        TableVariant.PartitionKey key = (TableVariant.PartitionKey) Objects.requireNonNull(parent.variant());
        column = parent.getColumnById(key.columnId());
        isRange = key.isRange();
        isDefault = getBound(partition).isEmpty();
        bounds = (isDefault ? catalog.listPartitions(parent.id()) : List.of(partition))
                .stream()
                        .map(PartitionBounds::getBound)
                        .filter(bound -> !bound.isEmpty())
                        .map(bound -> bound.stream()
                                .map(value ->
                                        value.map(text -> TextFormat.parseValue(text, column.type(), ZoneOffset.UTC)))
                                .toList())
                        .toList();
    }

    private static List<Optional<String>> getBound(TableDefinition partition) {
        return ((TableVariant.Partition) Objects.requireNonNull(partition.variant())).values();
    }

    /** Returns whether the rows of {@code partition}, which {@code older} has, may differ in {@code newer}. */
    static boolean mayHaveChanged(TableDefinition partition, DatabaseState older, DatabaseState newer) {
        long parentId = older.getCatalog().getStorageTable(partition).id();
        TableState olderTable = older.getTableState(parentId);
        TableState newerTable = newer.findTableState(parentId);
        if (newerTable != null && newerTable.getChangeCount() == olderTable.getChangeCount()) {
            return false;
        } else if (newerTable == null || !TableDifference.containsLineage(newer, olderTable)) {
            return true;
        }
        PartitionBounds bounds = new PartitionBounds(older.getCatalog(), partition);
        TableDifference difference = TableDifference.findDifference(olderTable, newerTable);
        // Only a query knows the order of an enum's labels.
        return (bounds.isRange && bounds.column.type().getEnumId() != 0)
                || Stream.concat(difference.added().stream(), difference.removed().stream())
                        .anyMatch(bounds::containsAnyRow);
    }

    private boolean containsAnyRow(TableDifference.SegmentPositions rows) {
        for (int start = 0; start < rows.positions().size(); start += MAX_BATCH_ROW_COUNT) {
            Cancellation.checkWait();
            int[] positions = rows.positions()
                    .subList(
                            start,
                            Math.min(
                                    start + MAX_BATCH_ROW_COUNT,
                                    rows.positions().size()))
                    .toIntArray();
            ColumnVector keys = RowReader.readPositions(rows.segment().data(), List.of(column), positions)
                    .getColumn(0);
            for (int row = 0; row < positions.length; row++) {
                Object key = keys.getValue(row);
                if (bounds.stream().anyMatch(bound -> containsKey(bound, key)) != isDefault) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean containsKey(List<Optional<Object>> bound, @Nullable Object key) {
        if (key == null) {
            return !isRange && bound.contains(Optional.empty());
        }
        return isRange
                ? bound.getFirst()
                                .map(lower -> Values.compareValues(key, lower) >= 0)
                                .orElse(true)
                        && bound.getLast()
                                .map(upper -> Values.compareValues(key, upper) < 0)
                                .orElse(true)
                : bound.stream().flatMap(Optional::stream).anyMatch(value -> Values.compareValues(key, value) == 0);
    }
}
