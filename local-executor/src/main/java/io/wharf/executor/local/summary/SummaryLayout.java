package io.wharf.executor.local.summary;

import io.wharf.executor.local.operator.Step;
import io.wharf.sql.plan.Symbol;
import java.util.List;

/** What a {@link Summary} computes from its rows. */
interface SummaryLayout {
    /** Returns a value that is equal for the layouts of equal statements. */
    Object getDefinition();

    /** Returns the columns that {@link Summary#addRows} reads. */
    List<Symbol> listInputs();

    /** Returns whether all inputs may be evaluated for every row that {@code steps} yield. */
    boolean canEvaluateInputs(List<Step> steps);

    /** Returns whether a subtraction can force a recomputation, whose cost buckets then limit. */
    boolean canBeInexact();
}
