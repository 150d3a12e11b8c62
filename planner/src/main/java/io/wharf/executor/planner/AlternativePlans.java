package io.wharf.executor.planner;

import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PhysicalPlan;
import io.wharf.executor.QueryProfile;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs {@code second} where {@code first} does not suit. */
record AlternativePlans(PhysicalPlan first, PhysicalPlan second) implements PhysicalPlan {
    @Override
    public @Nullable RowStream tryExecute(ExecutionContext context) {
        return tryInOrder(plan -> plan.tryExecute(context));
    }

    @Override
    public @Nullable List<String> tryExplain(ExecutionContext context) {
        return tryInOrder(plan -> plan.tryExplain(context));
    }

    @Override
    public @Nullable QueryProfile tryProfile(ExecutionContext context) {
        return tryInOrder(plan -> plan.tryProfile(context));
    }

    private <T> @Nullable T tryInOrder(Function<PhysicalPlan, @Nullable T> action) {
        T result = action.apply(first);
        return result == null ? action.apply(second) : result;
    }
}
