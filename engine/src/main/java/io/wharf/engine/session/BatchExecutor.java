package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.api.SqlSession;
import io.wharf.engine.api.SqlSession.StatementResult;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.statement.StatementHandle;
import io.wharf.engine.write.StatementBatch;
import io.wharf.engine.write.WriteStatement;
import io.wharf.executor.point.PointWrite;
import io.wharf.sql.command.Write;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Executes a session's pipeline of single-row writes as one {@link StatementBatch}. */
record BatchExecutor(SessionState session) {
    /** See {@link SqlSession#canBatch}. */
    static boolean canBatch(StatementHandle previous, StatementHandle next) {
        return findBatchableWrite(next).isPresent()
                && !next.getLastPlan().getQueries().readsStatementTime()
                && !next.getLastPlan().getQueries().changesSettings()
                && previous.getText().equals(next.getText())
                && Objects.equals(previous.getResultColumns(), next.getResultColumns());
    }

    /** See {@link SqlSession#tryExecuteBatch}. */
    List<StatementResult> tryExecuteBatch(List<SqlSession.Execution> executions, boolean endsTransaction) {
        StatementRun run = new StatementRun(
                session,
                (StatementHandle) executions.getFirst().statement(),
                executions.getFirst().parameters());
        session.activeStatement.activateRun(run);
        return run.measureWork(() ->
                run.getCancellation().runWithCancellableWaits(() -> tryExecuteRun(run, executions, endsTransaction)));
    }

    private List<StatementResult> tryExecuteRun(
            StatementRun run, List<SqlSession.Execution> executions, boolean endsTransaction) {
        BoundPlan plan = run.getStatement().getLastPlan();
        run.requireWritable(((Write) plan.getCommand()).kind().name());
        session.getAccess().separateGenerators((Write) plan.getCommand());
        StatementBatch batch = new StatementBatch();
        for (SqlSession.Execution execution : executions) {
            batch.addExecution(
                    findBatchableWrite((StatementHandle) execution.statement()).orElseThrow(),
                    ((StatementHandle) execution.statement()).convertParameters(execution.parameters()),
                    () -> run.createBatchRun((StatementHandle) execution.statement(), execution.parameters()));
        }
        WriteStatement statement = new WriteStatement(
                plan,
                run,
                null,
                session.services.admission().createReservation(),
                session.services.executor(),
                session.services.writeSplitter());
        statement.setBatch(batch);
        try {
            session.transactions.getTransaction().stageStatement(statement, endsTransaction);
        } catch (WharfException e) {
            // statement_timeout applies to each execution, whereas a cancel request ends them all.
            if (!statement.hasThrown(e)
                    || (e.getSqlState() == SqlState.QUERY_CANCELED && !session.activeStatement.hasTimedOut())) {
                throw e;
            }
            run.discardCurrentValues();
            return List.of();
        }
        run.setCallCount(executions.size());
        if (endsTransaction) {
            session.transactions.commitTransaction();
        }
        session.activeStatement.stopTimeout();
        return batch.splitOutcome((Write) statement.getPlan().getCommand(), statement.reportOutcome()).stream()
                .map(outcome -> Results.createBuffered(outcome.commandTag(), outcome.listReturnedRows()))
                .toList();
    }

    private static Optional<PointWrite> findBatchableWrite(StatementHandle statement) {
        return statement
                .getLastPlan()
                .getQueries()
                .findPointWrite()
                .filter(write -> write.isBatchable() && !statement.listsSeveralRows());
    }
}
