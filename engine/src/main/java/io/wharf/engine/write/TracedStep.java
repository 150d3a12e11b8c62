package io.wharf.engine.write;

import com.google.common.base.Suppliers;
import io.wharf.common.WharfException;
import io.wharf.data.ForeignKey;
import io.wharf.data.SchemaCatalog;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.engine.incremental.PlanRunner;
import io.wharf.engine.incremental.RerunRequiredException;
import io.wharf.engine.incremental.SnapshotChange;
import io.wharf.executor.QueryExecutor;
import io.wharf.optimizer.rewrite.SourceOrder;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.PlanInliner;
import io.wharf.sql.plan.Plans;
import io.wharf.table.write.StatementChanges;
import io.wharf.table.write.Workspace;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The first step of a statement with writes in WITH, if it is a bulk write of which a catch-up can compute only the affected keys. */
final class TracedStep {
    private final Write write;
    private final StatementScope scope;
    private final Supplier<SnapshotChange> change;
    private final Supplier<KeyRecomputation> recomputation;
    private WriteOutcome outcome;

    /** {@code write} has made {@code changes}, with {@code outcome}. */
    TracedStep(
            Write write,
            StatementChanges changes,
            WriteOutcome outcome,
            StatementScope scope,
            WriteReservation reservation,
            QueryExecutor executor) {
        this.write = write;
        this.scope = scope;
        this.outcome = outcome;
        change = Suppliers.memoize(() -> new SnapshotChange(
                PlanInliner.inlineSubplans(write.changes()),
                changes.before().getSnapshot(),
                new PlanRunner(executor, scope::createContext),
                reservation));
        recomputation = Suppliers.memoize(() -> new KeyRecomputation(
                write, changes, change.get(), workspace -> new ChangeStager(write, workspace, reservation, scope)));
    }

    /** The changed rows must need no action or check of a foreign key, and no generated values or order. */
    static boolean canTrace(Write write, SchemaCatalog catalog) {
        return write.arbiterNames().isEmpty()
                && !Plans.isVolatile(write.changes())
                && !SourceOrder.needsNumbers(write)
                && catalog.listReferences(write.table().id()).stream()
                        .allMatch(reference -> write.kind() == Write.Kind.DELETE
                                && reference.parent().id() != write.table().id()
                                && reference.key().state() == ForeignKey.State.VALID);
    }

    WriteOutcome getOutcome() {
        return outcome;
    }

    /** Returns {@code before} with the changes of a run on it, or null if only a complete run can tell. This is then unusable. */
    @Nullable
    Workspace tryCatchUp(Workspace before) {
        try {
            change.get().advanceTo(before.getSnapshot());
            KeyRecomputation.Result result = recomputation.get().recomputeKeys(before);
            ReturnedRows rows = Objects.requireNonNull(outcome.returnedRows());
            var _ = rows.replaceRows(result.primaryKeys(), result.returnedRows());
            outcome = WriteOutcome.createForRows(write, write, outcome.rowCount() + result.rowCountDelta(), rows);
            return result.workspace();
        } catch (RerunRequiredException | WharfException _) {
            // A lookup evaluates expressions for rows that the write may skip, so only a complete run reports an error.
            scope.getCancellation().throwIfCancelled();
            return null;
        }
    }
}
