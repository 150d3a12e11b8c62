package io.wharf.engine;

import static io.wharf.engine.ModelTransaction.CONFLICT;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.WharfException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;

/**
 * One session that runs random transactions a statement at a time, and compares each result with the model's. A commit
 * must equal a serial execution at that moment or, below SERIALIZABLE, a merge that loses no committed change.
 */
final class ModelClient {
    private record Executed(ModelStatement statement, String outcome) {}

    private record Savepoint(ModelTransaction.Changes changes, int statementCount) {}

    private static final List<String> LEVELS = List.of("read committed", "repeatable read", "serializable");
    private static final String ERROR_PREFIX = "error ";

    private final ModelDatabase database;
    private final TestSession session;
    private final String name;
    private final Random random;
    private final Deque<ModelStatement> pendingStatements = new ArrayDeque<>();
    private final List<Executed> executed = new ArrayList<>();
    private final List<Savepoint> savepoints = new ArrayList<>();

    /** Null between transactions. */
    private ModelTransaction transaction;

    private String level;
    private boolean inBlock;
    private int remainingScriptCount;
    private int startCommitCount;

    ModelClient(ModelDatabase database, TestSession session, String name, Random random) {
        this.database = database;
        this.session = session;
        this.name = name;
        this.random = random;
        session.execute("SET read_consistency = strong");
    }

    boolean isInTransaction() {
        return transaction != null;
    }

    void runStep() {
        if (transaction == null) {
            beginTransaction();
        } else if (!pendingStatements.isEmpty()) {
            runStatement(pendingStatements.remove(), false);
        } else if (inBlock && random.nextInt(3) == 0) {
            changeSavepoints();
        } else if (remainingScriptCount-- > 0) {
            pendingStatements.addAll(database.generateScript(transaction));
            runStatement(pendingStatements.remove(), false);
        } else if (inBlock && random.nextInt(6) == 0) {
            rollbackTransaction();
        } else {
            commitTransaction();
        }
    }

    private void beginTransaction() {
        level = LEVELS.get(random.nextInt(LEVELS.size()));
        inBlock = random.nextBoolean();
        remainingScriptCount = random.nextInt(inBlock ? 3 : 2);
        startCommitCount = database.getCommitCount();
        transaction = new ModelTransaction(database.getCommitted());
        executed.clear();
        savepoints.clear();
        pendingStatements.clear();
        pendingStatements.addAll(database.generateScript(transaction));
        runControl("SET default_transaction_isolation = '%s'; SET enable_local_executor = %b"
                .formatted(level, random.nextInt(3) > 0));
        if (inBlock) {
            runControl("BEGIN; SELECT 1");
            if (random.nextBoolean()) {
                changeSavepoints();
            }
        } else {
            runStatement(pendingStatements.remove(), pendingStatements.isEmpty() && random.nextBoolean());
        }
    }

    private void changeSavepoints() {
        if (savepoints.isEmpty() || random.nextInt(4) == 0) {
            runControl("SAVEPOINT s");
            savepoints.add(new Savepoint(transaction.changes, executed.size()));
        } else if (random.nextInt(3) == 0) {
            runControl("RELEASE s");
            savepoints.removeLast();
        } else {
            rollbackToSavepoint();
        }
    }

    private void rollbackToSavepoint() {
        runControl("ROLLBACK TO s");
        transaction.changes = savepoints.getLast().changes;
        executed.subList(savepoints.getLast().statementCount, executed.size()).clear();
        pendingStatements.clear();
    }

    private void runStatement(ModelStatement statement, boolean autocommit) {
        if (level.equals("read committed") && !tryRebase()) {
            commitTransaction();
            return;
        }
        String actual = runSql(
                statement.sql(),
                () -> autocommit ? session.execute(statement.sql()) : session.executeWithoutSync(statement.sql()));
        if (actual.equals(ERROR_PREFIX + CONFLICT)) {
            acceptConflict();
            return;
        }
        assertThat(actual).as("the outcome of the last statement").isEqualTo(runModel(statement, transaction));
        database.countEvent(actual.startsWith(ERROR_PREFIX) ? actual : "statement");
        if (!actual.startsWith(ERROR_PREFIX)) {
            executed.add(new Executed(statement, actual));
            if (autocommit) {
                commitTransaction();
            }
        } else if (savepoints.isEmpty()) {
            rollbackTransaction();
        } else {
            rollbackToSavepoint();
        }
    }

    private void commitTransaction() {
        String outcome = runSql(inBlock ? "COMMIT" : "(Sync)", () -> {
            if (inBlock) {
                return session.execute("COMMIT");
            }
            session.sync();
            return new TestSession.Result("COMMIT", List.of());
        });
        if (outcome.equals(ERROR_PREFIX + CONFLICT)) {
            acceptConflict();
            return;
        }
        ModelTransaction serial = new ModelTransaction(database.getCommitted());
        Optional<String> otherOutcome = replayStatements(serial);
        if (!inBlock && outcome.startsWith(ERROR_PREFIX)) {
            assertThat(otherOutcome).as("the error of a replay").contains(outcome);
            rollbackTransaction();
            return;
        }
        assertThat(outcome).startsWith("COMMIT");
        List<Map<Long, ModelTable>> allowedStates = new ArrayList<>();
        if (otherOutcome.isEmpty()) {
            allowedStates.add(serial.changes.view());
        }
        // A SERIALIZABLE transaction without changes is ordered at its snapshot.
        if (!(level.equals("serializable") && transaction.hasChanges()) && tryRebase()) {
            allowedStates.add(transaction.changes.view());
        }
        if (transaction.hasChanges() && database.getCommitCount() > startCommitCount) {
            database.countEvent("concurrent commit, " + level);
        }
        database.acceptCommit(allowedStates);
        transaction = null;
    }

    /** Runs the statements in {@code serial}, up to the first outcome that differs from the reported one, and returns it. */
    private Optional<String> replayStatements(ModelTransaction serial) {
        for (Executed step : executed) {
            String outcome = runModel(step.statement, serial);
            if (!outcome.equals(step.outcome)) {
                return Optional.of(outcome);
            }
        }
        return Optional.empty();
    }

    private boolean tryRebase() {
        try {
            transaction.rebaseChanges(database.getCommitted());
            return true;
        } catch (ModelTransaction.Failure conflict) {
            return false;
        }
    }

    private void acceptConflict() {
        assertThat(database.getCommitCount())
                .as("40001 requires a concurrent commit")
                .isGreaterThan(startCommitCount);
        database.countEvent("conflict, " + level);
        rollbackTransaction();
    }

    private void rollbackTransaction() {
        runControl("ROLLBACK");
        transaction = null;
    }

    private void runControl(String sql) {
        assertThat(runSql(sql, () -> session.execute(sql))).doesNotStartWith(ERROR_PREFIX);
    }

    private String runSql(String sql, Supplier<TestSession.Result> execution) {
        database.appendTrace(name + ": " + sql);
        try {
            return formatResult(execution.get());
        } catch (WharfException error) {
            database.appendTrace("    " + error.getMessage());
            return formatError(error.getSqlState().getCode());
        }
    }

    private static String runModel(ModelStatement statement, ModelTransaction transaction) {
        try {
            return formatResult(transaction.runStatement(statement));
        } catch (ModelTransaction.Failure failure) {
            return formatError(failure.getMessage());
        }
    }

    private static String formatResult(TestSession.Result result) {
        return result.tag() + " " + result.rows().stream().sorted().toList();
    }

    /** The model does not define which of several unknown names is reported. */
    private static String formatError(String sqlState) {
        return ERROR_PREFIX + (sqlState.equals("42P01") || sqlState.equals("42703") ? "42P01 or 42703" : sqlState);
    }
}
