package io.wharf.engine.retention;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.commit.CommitService;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.RetentionRegistry;
import io.wharf.commit.log.RetentionRegistry.Content;
import io.wharf.commit.log.RetentionRegistry.Progress;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RowRetention;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.engine.api.SqlService;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Schedules the {@link RetentionStep steps} of one database's tables, and stores their progress. One thread at a time uses it. */
final class DatabaseRetention {
    private static final Logger LOG = LoggerFactory.getLogger(DatabaseRetention.class);

    /** A table has about this many steps in its period, within the limits on their interval. */
    private static final int STEPS_PER_PERIOD = 1000;

    /** A bulk write that catches up across a step compares all its rows, so steps stay small. */
    private static final int MAX_INTERVAL_FACTOR = 3;

    /** Without a backlog, the steps of a table take at most this fraction of the time. */
    private static final int IDLE_FACTOR = 20;

    private static final class TableSchedule {
        final RetentionClock clock;
        Progress progress;
        long dueNanos;

        TableSchedule(Progress progress, long nowNanos, long dueNanos) {
            this.clock = new RetentionClock(progress.clockMicros(), nowNanos);
            this.progress = progress;
            this.dueNanos = dueNanos;
        }
    }

    private final SqlService engine;
    private final CommitService commits;
    private final DatabaseRecord database;
    private final Duration startDelay;
    private final RetentionRegistry registry;
    private final Ticker ticker;
    private final Map<Long, TableSchedule> schedulesByTableId = new HashMap<>();

    /** The catalog that {@link #schedulesByTableId} describes. */
    private @Nullable SchemaCatalog catalog;

    private long retryNanos;

    DatabaseRetention(SqlService engine, CommitService commits, DatabaseRecord database, Duration startDelay) {
        this.engine = engine;
        this.commits = commits;
        this.database = database;
        this.startDelay = startDelay;
        registry =
                new RetentionRegistry(new ManifestLog(commits.getEnvironment().store(), database.id()));
        ticker = commits.getEnvironment().ticker();
        retryNanos = ticker.read();
    }

    /** It reads no storage. Maintenance follows a database after each commit, so no DDL escapes it. */
    boolean isDue() {
        long nowNanos = ticker.read();
        return nowNanos - retryNanos >= 0
                && (catalog == null
                        || commits.findFollowedState(database.id())
                                .filter(state -> !state.getCatalog().equals(catalog))
                                .isPresent()
                        || schedulesByTableId.values().stream()
                                .anyMatch(schedule -> nowNanos - schedule.dueNanos >= 0));
    }

    void runDueSteps() {
        retryNanos = ticker.read() + startDelay.toNanos() / MAX_INTERVAL_FACTOR;
        for (TableDefinition table : updateSchedules()) {
            TableSchedule schedule = Objects.requireNonNull(schedulesByTableId.get(table.id()));
            if (ticker.read() - schedule.dueNanos >= 0) {
                runStep(table, schedule);
                storeProgress();
            }
        }
        retryNanos = ticker.read();
    }

    /** Returns the tables whose retention is enabled. */
    private List<TableDefinition> updateSchedules() {
        Content stored = catalog == null ? registry.readContent() : Content.EMPTY;
        if (stored.isRestored()) {
            disableRestoredTables();
        }
        SchemaCatalog newCatalog;
        try (PinnedSnapshot pin = commits.getDatabase(database).acquireSnapshot(0, catalog == null)) {
            newCatalog = pin.getState().getCatalog();
        }
        List<TableDefinition> tables = listEnabledTables(newCatalog);
        boolean isChanged = schedulesByTableId
                .keySet()
                .retainAll(tables.stream().map(TableDefinition::id).toList());
        for (TableDefinition table : tables) {
            String declaration = RetentionViews.describeDeclaration(table);
            TableSchedule schedule = schedulesByTableId.get(table.id());
            if (schedule == null || !schedule.progress.declaration().equals(declaration)) {
                Progress progress = stored.progressByTableId().get(table.id());
                if (progress == null || !progress.declaration().equals(declaration)) {
                    progress = new Progress(declaration, readWallMicros(), 0, 0, "", 0, "");
                }
                schedulesByTableId.put(
                        table.id(), new TableSchedule(progress, ticker.read(), ticker.read() + startDelay.toNanos()));
                isChanged = true;
            }
        }
        if (isChanged || !stored.equals(Content.EMPTY)) {
            storeProgress();
        }
        catalog = newCatalog;
        return tables;
    }

    /** A backup is often restored to recover rows that have expired since. */
    private void disableRestoredTables() {
        try (PinnedSnapshot pin = commits.getDatabase(database).acquireSnapshot(0, true)) {
            commits.getDatabase(database)
                    .commitTransaction(stageDisabling(pin.getState()), (_, newer) -> stageDisabling(newer));
            listEnabledTables(pin.getState().getCatalog())
                    .forEach(table -> LOG.warn(
                            "the retention of table {} in the restored database {} is disabled",
                            table.name(),
                            database.name()));
        }
    }

    private static Workspace stageDisabling(DatabaseState state) {
        return Workspace.begin(state)
                .applySchemaChanges(listEnabledTables(state.getCatalog()).stream()
                        .<SchemaChange>map(table -> new SchemaChange.AlterRelation(table.withRetention(
                                Objects.requireNonNull(table.retention()).disableDeletes())))
                        .toList());
    }

    private static List<TableDefinition> listEnabledTables(SchemaCatalog catalog) {
        return catalog.getRelations().stream()
                .filter(relation -> relation instanceof TableDefinition table
                        && table.retention() != null
                        && table.retention().isEnabled())
                .map(TableDefinition.class::cast)
                .toList();
    }

    private void runStep(TableDefinition table, TableSchedule schedule) {
        long startNanos = ticker.read();
        long wallMicros = readWallMicros();
        long nowMicros = schedule.clock.advanceClock(wallMicros, startNanos);
        Progress last = schedule.progress;
        RetentionStep.Result result = new RetentionStep.Result(last.cutoff(), 0, false);
        String error = "";
        Duration interval = startDelay;
        try {
            result = commits.getTaskAttempts()
                    .runTask(
                            "%s/retention-%d".formatted(database.id(), table.id()),
                            "the retention of table %s in database %s".formatted(table.name(), database.name()),
                            () -> new RetentionStep(engine, commits, database, table).deleteRows(nowMicros));
            interval = chooseInterval(Objects.requireNonNull(table.retention()), nowMicros);
        } catch (RuntimeException failure) {
            SqlState state = failure instanceof WharfException known ? known.getSqlState() : SqlState.INTERNAL_ERROR;
            error = state.getCode() + ": " + failure.getMessage();
            if (!error.equals(last.error())) {
                LOG.warn(
                        "cannot delete the expired rows of table {} in database {}: {}",
                        table.name(),
                        database.name(),
                        error,
                        state == SqlState.INTERNAL_ERROR ? failure : null);
            }
        }
        long endNanos = ticker.read();
        schedule.dueNanos = result.hasBacklog()
                ? endNanos
                : startNanos + Math.max(interval.toNanos(), IDLE_FACTOR * (endNanos - startNanos));
        schedule.progress = new Progress(
                last.declaration(),
                schedule.clock.getStoredMicros(),
                wallMicros - nowMicros,
                wallMicros,
                result.cutoff(),
                last.deletedRowCount() + result.rowCount(),
                error);
    }

    private Duration chooseInterval(RowRetention retention, long nowMicros) {
        long periodNanos =
                TimeUnit.MICROSECONDS.toNanos(nowMicros - retention.computeCutoff(TypeKind.TIMESTAMPTZ, nowMicros));
        return Duration.ofNanos(Math.clamp(
                periodNanos / STEPS_PER_PERIOD, startDelay.toNanos(), MAX_INTERVAL_FACTOR * startDelay.toNanos()));
    }

    /** Returns the earliest time that the clocks of the cluster allow. */
    private long readWallMicros() {
        return commits.getEnvironment().clock().readTime().getEarliestMicros();
    }

    private void storeProgress() {
        Content content =
                new Content(false, Map.copyOf(Maps.transformValues(schedulesByTableId, schedule -> schedule.progress)));
        var _ = registry.updateContent(_ -> content);
    }
}
