package io.wharf.executor.local.runtime;

import io.wharf.common.AllocationBudget;
import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import io.wharf.data.SessionContext;
import io.wharf.data.vector.ColumnVector;
import io.wharf.executor.ExecutionContext;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of one run of a query, or of one run of a correlated subquery. One thread uses it. */
public final class Execution {
    /** About 5 ms of work: below it, a query on DuckDB would cost more. */
    private static final long BASE_ROW_BUDGET = 200_000;
    /** A virtual thread is not preempted, so it lets other sessions run after this many rows. */
    private static final long ROWS_BETWEEN_YIELDS = 16_384;

    private static final long BUDGET_PER_RESULT_ROW = 16;

    private static final class Budget {
        long remainingRowCount = BASE_ROW_BUDGET;
        long chargedRowCount;
        long projectionWork;
        long rowsSinceYield;
        boolean isFixed;
        boolean yields = true;
        final Set<String> searchedIndexNames = new TreeSet<>();

        /** Null for background work, which has limits of its own. */
        ProjectionAdmission.@Nullable Run projectionReads;

        /** Null unless the run is for EXPLAIN. */
        @Nullable
        ProjectionNotes projectionNotes;
    }

    private final ExecutionContext context;
    private final IdentityHashMap<Plan, Subquery> subqueries;
    private final Map<Symbol, ColumnVector> outerValues;
    private final @Nullable Execution parent;
    private final Budget budget;
    private @Nullable IdentityHashMap<Object, Object> memo;

    public Execution(ExecutionContext context, IdentityHashMap<Plan, Subquery> subqueries) {
        this(context, subqueries, Map.of(), null, new Budget());
    }

    private Execution(
            ExecutionContext context,
            IdentityHashMap<Plan, Subquery> subqueries,
            Map<Symbol, ColumnVector> outerValues,
            @Nullable Execution parent,
            Budget budget) {
        this.context = context;
        this.subqueries = subqueries;
        this.outerValues = outerValues;
        this.parent = parent;
        this.budget = budget;
    }

    /** Returns an execution for expressions that read no table and no parameter. */
    @SuppressWarnings("NullAway") // Only a scan reads the snapshot.
    public static Execution createDetached(SessionContext session) {
        return new Execution(
                new ExecutionContext(null, List.of(), _ -> List.of(), session, new Cancellation()),
                new IdentityHashMap<>(0));
    }

    /** Runs {@code work}, and falls back if it allocates more than the node allows one query. */
    public static <T> T runWithinMemoryBudget(Supplier<T> work) {
        return AllocationBudget.NODE.runWithinBudget(
                () -> FallbackException.createCostLimit("the query needs too much memory"), work);
    }

    public ExecutionContext getContext() {
        return context;
    }

    /** Returns an execution on {@code forkContext} with the same outer values and its own budget, for any thread. */
    public Execution forkExecution(ExecutionContext forkContext) {
        return new Execution(forkContext, subqueries, outerValues, null, new Budget());
    }

    /** Returns an execution that shares this one's budget and sees {@code values} as its outer columns. */
    Execution bindOuterValues(Map<Symbol, ColumnVector> values) {
        return new Execution(context, subqueries, values, this, budget);
    }

    /**
     * Runs optional work with a budget of {@code maxRowCount} that cannot be extended. Returns null if {@code work} exceeds it
     * or fails, since it may read rows that the query does not need. {@code work} reads no outer column and no common table.
     */
    public <T> @Nullable T tryWithinBudget(
            long maxRowCount,
            ExecutionContext workContext,
            IdentityHashMap<Plan, Subquery> workSubqueries,
            Function<Execution, T> work) {
        Execution attempt = new Execution(workContext, workSubqueries);
        attempt.budget.remainingRowCount = Math.min(maxRowCount, budget.remainingRowCount);
        attempt.budget.isFixed = true;
        attempt.budget.projectionReads = budget.projectionReads;
        attempt.budget.projectionNotes = budget.projectionNotes;
        T result;
        try {
            result = work.apply(attempt);
        } catch (FallbackException | WharfException failure) {
            context.cancellation().throwIfCancelled();
            return null;
        }
        chargeRows(attempt.getChargedRowCount());
        return result;
    }

    ColumnVector getOuterValue(Symbol symbol) {
        return Objects.requireNonNull(outerValues.get(symbol), () -> "unbound symbol " + symbol);
    }

    /** Returns the execution of the outermost query. */
    public Execution getRoot() {
        return parent == null ? this : parent.getRoot();
    }

    Subquery getSubquery(Plan plan) {
        return Objects.requireNonNull(subqueries.get(plan));
    }

    /** Computes a value once for the identity of {@code key}. */
    public <T> T memoize(Object key, Class<T> type, Supplier<T> supplier) {
        IdentityHashMap<Object, Object> values = memo == null ? new IdentityHashMap<>(4) : memo;
        memo = values;
        Object value = values.get(key);
        if (value == null) {
            value = supplier.get();
            values.put(key, value);
        }
        return type.cast(value);
    }

    public boolean isMemoized(Object key) {
        return memo != null && memo.containsKey(key);
    }

    /** Returns the mutable set of the stored indexes from which the run has taken rows. */
    public Set<String> getSearchedIndexNames() {
        return budget.searchedIndexNames;
    }

    /** Makes the run's reads of projections pass {@code admission}. */
    public void setProjectionAdmission(ProjectionAdmission admission) {
        budget.projectionReads = admission.startRun(context.cancellation());
    }

    /** See {@link ProjectionAdmission.Run#callRead}. */
    public <T> T callProjectionRead(Supplier<T> read) {
        return budget.projectionReads == null ? read.get() : budget.projectionReads.callRead(read);
    }

    /** See {@link ProjectionAdmission.Run#addWork}. */
    public void addProjectionWork(long entryCount) {
        budget.projectionWork += entryCount;
        context.cancellation().throwIfCancelled();
        if (budget.projectionReads != null) {
            budget.projectionReads.addWork(entryCount);
        }
    }

    public long getProjectionWork() {
        return budget.projectionWork;
    }

    /** Makes the run record in {@code notes} how it uses projections. */
    public void recordProjectionNotes(ProjectionNotes notes) {
        budget.projectionNotes = notes;
    }

    public boolean isExplaining() {
        return budget.projectionNotes != null;
    }

    /** {@code source} names what the run has read of the projection {@code name}. */
    public void recordProjectionUse(String name, String source) {
        if (budget.projectionNotes != null) {
            budget.projectionNotes.addUse(name, source);
        }
    }

    public void recordFallback(FallbackException fallback) {
        if (budget.projectionNotes != null) {
            budget.projectionNotes.setFallbackReason(String.valueOf(fallback.getMessage()));
        }
    }

    public void recordProjectionRefusal(String name, String reason) {
        if (budget.projectionNotes != null) {
            budget.projectionNotes.addRefusal(name, reason);
        }
    }

    /** Runs {@code work} with {@code rowCount} more rows of budget, of which nothing remains after it. */
    public <T> T runWithAllowance(long rowCount, Supplier<T> work) {
        long previousRowCount = budget.remainingRowCount;
        extendBudget(rowCount);
        try {
            return work.get();
        } finally {
            budget.remainingRowCount = Math.min(budget.remainingRowCount, previousRowCount);
        }
    }

    /** Lets later operators join and sort a result of {@code rowCount} rows, which the general executor would have to compute again. */
    public void extendBudgetForResult(int rowCount) {
        extendBudget(BUDGET_PER_RESULT_ROW * rowCount);
    }

    public long getChargedRowCount() {
        return budget.chargedRowCount;
    }

    public void extendBudget(long rowCount) {
        budget.remainingRowCount += budget.isFixed ? 0 : rowCount;
    }

    /** Keeps the thread on its carrier, for short work on which other queries wait. */
    public void disableYielding() {
        budget.yields = false;
    }

    public boolean hasBudget(long rowCount) {
        return rowCount <= budget.remainingRowCount;
    }

    /** Falls back at once if work on {@code rowCount} rows would exceed the budget. */
    public void requireBudget(long rowCount) {
        if (!hasBudget(rowCount)) {
            throw FallbackException.createCostLimit("the query reads too many rows");
        }
    }

    /** Accounts for work on {@code rowCount} rows. */
    public void chargeRows(long rowCount) {
        requireBudget(rowCount);
        budget.remainingRowCount -= rowCount;
        budget.chargedRowCount += rowCount;
        budget.rowsSinceYield += rowCount;
        if (budget.rowsSinceYield > ROWS_BETWEEN_YIELDS) {
            budget.rowsSinceYield = 0;
            context.cancellation().throwIfCancelled();
            if (budget.yields) {
                yieldThread();
            }
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // For a virtual thread, this is the only way to give up its carrier.
    private static void yieldThread() {
        if (Thread.currentThread().isVirtual()) {
            Thread.yield();
        }
    }
}
