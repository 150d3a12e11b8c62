package io.wharf.engine.write;

import io.wharf.engine.admission.WriteAdmission;
import io.wharf.engine.admission.WriteLimits;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.engine.incremental.PlanRunner;
import io.wharf.engine.incremental.SnapshotChange;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.sql.parser.Parser;
import io.wharf.table.DatabaseState;
import io.wharf.table.StatementChanges;
import io.wharf.table.TableStorage;
import io.wharf.table.Workspace;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;

/**
 * Runs bulk writes on synthetic rows of a private database, so that the JIT compiler optimizes their code before a user's
 * statement runs it on all cores. Profiling code shares its counters between threads, which makes it several times slower there.
 * See journal/key-join.md.
 */
public final class BulkWarmup {
    private static final String COLUMNS =
            "id bigint, code int, category text, reference text, amount numeric(12,2), created_at timestamp";

    /** The arguments are the table, and the first value, the last value and the step of its keys. */
    private static final String INSERT =
            "INSERT INTO %s SELECT n, n * 7919 %% 499, 'category ' || n %% 7, 'reference ' || n * 982451653 %% 999999937,"
                    + " n * 31337 %% 99991, timestamp '2000-01-01' FROM generate_series(%d::bigint, %d, %d) n WHERE n %% 1009 > 0";

    private static final String MERGE =
            "MERGE INTO target t USING %s s ON t.id = s.id WHEN MATCHED THEN UPDATE SET amount = t.amount + s.amount"
                    + " WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.code, s.category, s.reference, s.amount, s.created_at)";

    private final QueryExecutor executor;
    private final StatementScope scope = new DetachedScope();
    private final WriteReservation reservation = new WriteAdmission(WriteLimits.createDefault()).createReservation();
    private long rowCount;

    private BulkWarmup(QueryExecutor executor) {
        this.executor = executor;
    }

    /** Returns the number of changed rows. {@code executor} reads the files of {@code storage}, whose store is private. */
    public static long runWarmup(TableStorage storage, QueryExecutor executor, int roundCount) {
        BulkWarmup warmup = new BulkWarmup(executor);
        DatabaseState loaded = DatabaseState.createEmpty(storage, "warmup/");
        for (String sql : List.of(
                "CREATE TABLE target (" + COLUMNS + ", PRIMARY KEY (id))",
                "CREATE TABLE dense (" + COLUMNS + ")",
                "CREATE TABLE sparse (" + COLUMNS + ")",
                "CREATE TABLE hot (" + COLUMNS + ")",
                INSERT.formatted("target", 1, 300_000, 1),
                INSERT.formatted("dense", 270_000, 310_000, 2),
                INSERT.formatted("sparse", 1, 340_000, 37),
                INSERT.formatted("hot", 290_000, 305_000, 5))) {
            loaded = warmup.commitStatement(loaded, sql);
        }
        for (int round = 0; round < roundCount; round++) {
            warmup.mergeWithConflicts(warmup.commitStatement(loaded, MERGE.formatted("sparse")));
        }
        return warmup.rowCount;
    }

    private void mergeWithConflicts(DatabaseState state) {
        BoundStatement merge = bindStatement(state, MERGE.formatted("dense"));
        Workspace changes = runStatement(state, merge.command());
        Write write = (Write) merge.command();
        DatabaseState newer = commitStatement(state, MERGE.formatted("hot"));
        SnapshotChange change =
                new SnapshotChange(write.changes(), state, new PlanRunner(executor, scope::createContext), reservation);
        change.advanceTo(newer);
        var _ = new KeyRecomputation(
                        write,
                        new StatementChanges(
                                Workspace.begin(state), changes, write.table().id()),
                        change,
                        workspace -> new ChangeApplier(write, workspace, reservation, scope))
                .recomputeKeys(Workspace.begin(newer));
        reservation.releaseAll();
    }

    private DatabaseState commitStatement(DatabaseState state, String sql) {
        return state.applyChanges(
                        runStatement(state, bindStatement(state, sql).command()).toChanges())
                .withVersion(state.getVersion() + 1);
    }

    private static BoundStatement bindStatement(DatabaseState state, String sql) {
        return Binder.bindStatement(
                Parser.parseStatements(sql).getFirst(),
                new BindEnvironment(state.getCatalog(), "", List.of("public"), ZoneOffset.UTC),
                List.of(),
                _ -> {
                    throw new UnsupportedOperationException("cannot open a past version outside a session");
                });
    }

    private Workspace runStatement(DatabaseState state, Command command) {
        Workspace workspace = Workspace.begin(state);
        if (!(command instanceof Write write)) {
            return workspace.applySchemaChanges(((Command.ChangeSchema) command).changes());
        }
        try (ChangeApplier applier = new ChangeApplier(write, workspace, reservation, scope)) {
            applier.applyChanges(executor.prepareQuery(write.changes()).execute(scope.createContext(state, Map.of())));
            rowCount += applier.getRowCount();
            return applier.finishChanges();
        }
    }
}
