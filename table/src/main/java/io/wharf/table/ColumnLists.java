package io.wharf.table;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import java.util.List;
import java.util.stream.IntStream;

/** Projections of lists of columns. */
public final class ColumnLists {
    private ColumnLists() {}

    public static List<ColumnDefinition> listKeyColumns(TableDefinition table) {
        return table.primaryKey().stream().map(table.columns()::get).toList();
    }

    /** Returns the key columns of {@code batches}, which have the columns of {@code table}, as one batch. */
    public static RowBatch concatenateKeys(TableDefinition table, List<RowBatch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst().selectColumns(table.primaryKey());
        }
        return RowBatch.concatenate(
                listColumnTypes(listKeyColumns(table)),
                batches.stream()
                        .map(batch -> batch.selectColumns(table.primaryKey()))
                        .toList());
    }

    public static List<Integer> listColumnIds(List<ColumnDefinition> columns) {
        return columns.stream().map(ColumnDefinition::id).toList();
    }

    public static List<SqlType> listColumnTypes(List<ColumnDefinition> columns) {
        return columns.stream().map(ColumnDefinition::type).toList();
    }

    /** Returns whether a key index that was built for the key columns {@code first} serves {@code second} too. */
    public static boolean haveSameKeyEncoding(List<ColumnDefinition> first, List<ColumnDefinition> second) {
        return listColumnIds(first).equals(listColumnIds(second))
                && IntStream.range(0, first.size())
                        .allMatch(index -> first.get(index).type().getVectorKind()
                                == second.get(index).type().getVectorKind());
    }
}
