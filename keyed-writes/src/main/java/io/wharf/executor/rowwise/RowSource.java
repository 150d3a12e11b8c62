package io.wharf.executor.rowwise;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.ValueSizes;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.merge.RowProgram;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Produces rows one at a time, as the values of a {@link RowState}. */
@FunctionalInterface
interface RowSource {
    int BATCH_ROW_COUNT = 1024;

    /** Calls {@code consumer} for each row, until it returns false. Returns false if it did. */
    @CanIgnoreReturnValue
    boolean forEachRow(RowState state, BooleanSupplier consumer);

    /** Returns the values of {@code symbols} in all rows, or throws 53200 if they exceed {@link RowProgram#MAX_OUTPUT_BYTES}. */
    default List<RowBatch> collectRows(List<Symbol> symbols, RowState state) {
        List<SqlType> types = symbols.stream().map(Symbol::type).toList();
        List<RowBatch> batches = new ArrayList<>();
        List<List<@Nullable Object>> rows = new ArrayList<>();
        AtomicLong sizeBytes = new AtomicLong();
        forEachRow(state, () -> {
            List<@Nullable Object> row = new ArrayList<>();
            symbols.forEach(symbol -> row.add(state.values().get(symbol)));
            if (sizeBytes.addAndGet(ValueSizes.estimateSizeBytes(row)) > RowProgram.MAX_OUTPUT_BYTES) {
                throw new WharfException(
                                SqlState.OUT_OF_MEMORY,
                                "the rows for which a statement calls set_config, currval or lastval exceed %d bytes"
                                        .formatted(RowProgram.MAX_OUTPUT_BYTES))
                        .withHint("Call the function in a statement or a subquery of its own.");
            }
            rows.add(row);
            if (rows.size() == BATCH_ROW_COUNT) {
                batches.add(RowBatch.of(types, rows));
                rows.clear();
            }
            return true;
        });
        if (!rows.isEmpty()) {
            batches.add(RowBatch.of(types, rows));
        }
        return batches;
    }
}
