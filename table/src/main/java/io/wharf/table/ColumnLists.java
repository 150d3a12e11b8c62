package io.wharf.table;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import java.util.List;

/** Projections of lists of columns. */
final class ColumnLists {
    private ColumnLists() {}

    static List<ColumnDefinition> listKeyColumns(TableDefinition table) {
        return table.primaryKey().stream().map(table.columns()::get).toList();
    }

    static List<Integer> listColumnIds(List<ColumnDefinition> columns) {
        return columns.stream().map(ColumnDefinition::id).toList();
    }

    static List<SqlType> listColumnTypes(List<ColumnDefinition> columns) {
        return columns.stream().map(ColumnDefinition::type).toList();
    }
}
