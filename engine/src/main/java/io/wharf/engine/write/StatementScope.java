package io.wharf.engine.write;

import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.statement.SharedStatement;
import io.wharf.engine.views.RefreshSession;
import io.wharf.executor.ExecutionContext;
import io.wharf.sql.command.ChangeAccess;
import io.wharf.sql.command.Command;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one execution of a statement needs from its session. The statement may run again on a newer snapshot. */
public interface StatementScope {
    /** Returns the statement's plan for {@code catalog}, after checking the user's privileges. */
    BoundPlan bindPlan(SchemaCatalog catalog);

    /** Repeats the privilege check of the last {@link #bindPlan} if roles or memberships have changed since. Throws 40001 if they select other policies. */
    void checkCurrentRoles();

    /** Returns the id of the role that the statement runs as. */
    String getRoleId();

    /** Returns the changes that {@code command} makes to {@code catalog}, owners and grants included, or null if it is no DDL. */
    Command.@Nullable ChangeSchema planSchemaChange(Command command, SchemaCatalog catalog);

    /** Advances the generators of the table {@code targetId}, which RESTORE TABLE has filled from the table {@code pastId} of {@code past}. */
    void advanceRestoredGenerators(
            SchemaCatalog replacedCatalog,
            SchemaCatalog restoredCatalog,
            long targetId,
            DatabaseSnapshot past,
            long pastId);

    /** Returns the context of one run. {@code inputs} holds input relations besides the system relations. */
    ExecutionContext createContext(DatabaseSnapshot snapshot, Map<String, List<RowBatch>> inputs);

    /** As {@link #createContext}, for the stored expressions of {@code table}, which have its owner's rights and cannot change the session. */
    ExecutionContext createOwnerContext(
            TableDefinition table, DatabaseSnapshot snapshot, Map<String, List<RowBatch>> inputs);

    /** Returns the state of a past version that the last {@link #bindPlan} has resolved. */
    DatabaseState getPastState(long version);

    /** Returns {@code workspace} with {@code move}, which belongs to the last {@link #bindPlan}. */
    default Workspace movePosition(Workspace workspace, ChangeAccess.Move move) {
        throw WharfException.createUnsupported("a stream in this context");
    }

    /** Returns empty if the cluster's format allows a materialized view neither states nor positions. */
    default Optional<RefreshSession> openRefreshSession(Workspace workspace) {
        return Optional.empty();
    }

    /** Returns {@code error} of a query on another node, without the values that a view may hide from the user. */
    WharfException redactError(WharfException error);

    SharedStatement getSharedStatement();

    List<@Nullable Object> getParameters();

    Cancellation getCancellation();

    /** Makes cancel requests and the timeout apply to the statement again, and throws if it is cancelled. The session's thread calls it. */
    default void resumeStatement() {
        getCancellation().throwIfCancelled();
    }

    /** Undoes the effect of the statement's runs so far on currval and lastval. */
    void discardCurrentValues();

    /** Returns the action that undoes the statement's later effects on currval and lastval. It may run several times. */
    Runnable saveCurrentValues();

    /** Returns whether the session replays changes that already include those of foreign key actions, in any order of tables. */
    default boolean isReplica() {
        return false;
    }

    /** Publishes the number of rows that the statement has changed so far. */
    void reportProgress(long rowCount);
}
