package io.wharf.executor;

import io.wharf.common.Cancellation;
import io.wharf.data.SessionContext;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.DatabaseSnapshot;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one execution of a plan reads.
 *
 * @param parameters the boxed values of {@code $1}, {@code $2} and so on
 * @param inputs returns the rows of a {@link io.wharf.sql.plan.Plan.InputRelation} by its name
 * @param pagedInputs takes precedence over {@code inputs}. Only the general executor reads it
 */
public record ExecutionContext(
        DatabaseSnapshot snapshot,
        List<@Nullable Object> parameters,
        Function<String, List<RowBatch>> inputs,
        SessionContext session,
        Cancellation cancellation,
        Map<String, PagedRows> pagedInputs) {
    public ExecutionContext(
            DatabaseSnapshot snapshot,
            List<@Nullable Object> parameters,
            Function<String, List<RowBatch>> inputs,
            SessionContext session,
            Cancellation cancellation) {
        this(snapshot, parameters, inputs, session, cancellation, Map.of());
    }

    /** Returns this context with {@code rows} as every input relation. */
    public ExecutionContext withInput(RowBatch rows) {
        return withInputs(_ -> List.of(rows));
    }

    public ExecutionContext withSnapshot(DatabaseSnapshot otherSnapshot) {
        return new ExecutionContext(otherSnapshot, parameters, inputs, session, cancellation, pagedInputs);
    }

    public ExecutionContext withInputs(Function<String, List<RowBatch>> otherInputs) {
        return new ExecutionContext(snapshot, parameters, otherInputs, session, cancellation, pagedInputs);
    }
}
