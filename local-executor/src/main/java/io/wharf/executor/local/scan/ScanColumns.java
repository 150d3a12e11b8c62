package io.wharf.executor.local.scan;

import io.wharf.data.ColumnDefinition;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves symbols and expressions to the columns of a scanned table. */
final class ScanColumns {
    private ScanColumns() {}

    /** Returns the column that {@code expression} is, apart from lossless casts, or null. */
    static @Nullable ColumnDefinition findColumn(Plan.TableScan scan, Expression expression) {
        return LosslessCasts.stripCasts(expression) instanceof Expression.Column column
                ? findColumn(scan, column.symbol())
                : null;
    }

    static @Nullable ColumnDefinition findColumn(Plan.TableScan scan, Symbol symbol) {
        List<Symbol> symbols = scan.columns();
        for (int index = 0; index < symbols.size(); index++) {
            if (symbols.get(index).id() == symbol.id()) {
                return scan.table().columns().get(index);
            }
        }
        return null;
    }
}
