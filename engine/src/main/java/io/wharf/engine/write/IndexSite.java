package io.wharf.engine.write;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a {@link Write#keyRestricted} plan that does not read the target. Its rows are the same in every round of a
 * recomputation, so they can be computed once and then be looked up.
 *
 * @param input the part, which its looked-up rows replace
 * @param query yields those rows of {@code input} that can affect the result
 * @param keys expressions over {@code input}. Only the rows in which they equal the probe values are needed; all if it is empty
 * @param probes the probe values as expressions over a changed target row, or null if they are the changed keys
 * @param testsMembership whether {@code input} is the subquery of {@code IN} or {@code NOT IN}
 */
record IndexSite(
        Plan input,
        Plan query,
        List<Expression> keys,
        @Nullable List<Expression> probes,
        boolean testsMembership) {}
