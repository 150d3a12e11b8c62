package io.wharf.executor.rowwise;

import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.sql.plan.Symbol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of one run of a {@link RowByRowQuery}.
 *
 * @param values the current value of each symbol
 * @param relations the collected rows that the ordinary queries read, by the name of their input relation
 */
record RowState(ExecutionContext context, Map<Symbol, @Nullable Object> values, Map<String, List<RowBatch>> relations) {
    RowState(ExecutionContext context) {
        this(context, new HashMap<>(), new HashMap<>());
    }
}
