package io.wharf.executor.local.summary;

import com.google.common.base.Equivalence;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSnapshot;
import io.wharf.table.state.TableDifference;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A join from a column of a rollup's table to the primary key of another table, whose columns then count as those of the row.
 *
 * @param factSymbol the joining column, as a symbol of a {@link RollupSource}
 * @param table the definition of the joined table, whose identity is its {@linkplain TableDifference#getLineage lineage}
 */
record RollupJoin(Symbol factSymbol, Equivalence.Wrapper<TableDefinition> table) {
    private static final int COLUMN_BITS = 16;

    /** Returns the symbol of the column at {@code columnIndex} of the table that {@code factSymbol} joins. */
    static Symbol createSymbol(Symbol factSymbol, int columnIndex, SqlType type) {
        return new Symbol((factSymbol.id() + 1) << COLUMN_BITS | columnIndex, type);
    }

    /** Returns the symbol of the flag that tells whether the table that {@code factSymbol} joins has a matching row. */
    static Symbol createMatchSymbol(Symbol factSymbol) {
        return createSymbol(factSymbol, (1 << COLUMN_BITS) - 1, SqlType.BOOLEAN);
    }

    /** Returns null if the joined table is absent from {@code snapshot}, or has another lineage there. */
    @Nullable
    TableSnapshot findTable(DatabaseSnapshot snapshot) {
        return TableDifference.findTable(snapshot, getDefinition());
    }

    TableDefinition getDefinition() {
        return Objects.requireNonNull(table.get());
    }

    static boolean isJoinedBy(Symbol symbol, Symbol factSymbol) {
        return symbol.id() >> COLUMN_BITS == factSymbol.id() + 1;
    }
}
