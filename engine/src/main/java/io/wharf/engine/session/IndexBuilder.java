package io.wharf.engine.session;

import com.google.common.collect.Multimap;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.ProjectionBuilder;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.IndexDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.command.Command;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.index.IndexLayout;
import io.wharf.table.index.IndexMaintenance;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.state.ProjectionMaintenance;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds stored indexes and projections on the session's node, so that its group pays. It conflicts with no write. */
final class IndexBuilder {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexBuilder.class);

    /** A statement leaves the merges of this many runs to maintenance, which has new ones for as long as writes continue. */
    private static final int MAX_UNMERGED_RUN_COUNT = 8;

    private final SessionState session;
    private final Database database;

    IndexBuilder(SessionState session) {
        this.session = session;
        this.database = session.database.getDatabase();
    }

    /** Builds the indexes that a commit has just declared. The commit stands whatever happens, and maintenance finishes what is left. */
    void buildNewIndexes(Multimap<Long, Long> layoutIdsByTableId) {
        try {
            var _ = session.activeStatement.runPhase(session.getStatementTimeoutMillis(), () -> {
                layoutIdsByTableId.forEach(this::completeIndex);
                layoutIdsByTableId.forEach((tableId, layoutId) -> buildProjection(tableId, layoutId, false));
                return true;
            });
        } catch (WharfException | StoreUnavailableException failure) {
            LOGGER.debug("An index build is left to maintenance", failure);
            session.sendNotice("the index exists, and its build continues in the background: " + failure.getMessage());
        }
    }

    /** REINDEX. */
    void rebuildIndexes(Command.Reindex command) {
        session.transactions.rejectBlock("REINDEX");
        SchemaCatalog catalog = session.database.getCatalog(true);
        List<TableDefinition> tables = session.bindInEnvironment(
                catalog,
                session.settings.getValues(),
                new SearchPathFilter(session.getAccess(), false),
                environment -> Binder.resolveReindexTargets(command, environment));
        for (TableDefinition table : tables) {
            if (session.getAccess()
                    .ownsObject(session.getAccess().getDatabase().getRelation(catalog, table), table.schemaName())) {
                Predicate<IndexDefinition> isTarget = index -> command.target() != Command.Reindex.Target.INDEX
                        || index.name().equals(command.nameParts().getLast());
                Set<Long> layoutIds = Stream.concat(
                                IndexLayout.listNamedLayouts(table).stream()
                                        .filter(layout -> isTarget.test(layout.getDefinition()))
                                        .map(IndexLayout::getId),
                                ProjectionLayout.listNamedLayouts(table).stream()
                                        .filter(layout -> isTarget.test(layout.getDefinition()))
                                        .map(ProjectionLayout::getId))
                        .collect(Collectors.toSet());
                rebuildIndexes(table.id(), layoutIds::contains);
            } else if (command.target() == Command.Reindex.Target.INDEX
                    || command.target() == Command.Reindex.Target.TABLE) {
                throw new WharfException(
                        SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for table " + table.name());
            }
        }
    }

    /** Replaces the runs of the selected indexes with ones that hold only the rows that are live now. Queries use the old ones until then. */
    void rebuildIndexes(long tableId, LongPredicate layoutIdFilter) {
        List<Long> layoutIds;
        try (PinnedSnapshot pin = session.database.acquireSnapshot(true)) {
            IndexMaintenance indexes = new IndexMaintenance(pin.getState(), tableId);
            layoutIds = indexes.listLayoutIds().stream()
                    .filter(layoutIdFilter::test)
                    .toList();
            for (long layoutId : layoutIds) {
                commitRebuild(indexes.rebuildIndex(layoutId));
            }
        }
        layoutIds.forEach(layoutId -> completeIndex(tableId, layoutId));
        applyToNewestState(state -> ProjectionMaintenance.listProjections(state, tableId).stream()
                        .map(ProjectionMaintenance::getLayoutId)
                        .filter(layoutIdFilter::test)
                        .toList())
                .forEach(layoutId -> buildProjection(tableId, layoutId, true));
    }

    /** Returns once the projection is complete and has few runs, or if {@code layoutId} is not that of a projection. */
    private void buildProjection(long tableId, long layoutId, boolean restartsBuild) {
        try (ProjectionBuilder builder = new ProjectionBuilder(
                database,
                tableId,
                layoutId,
                IndexMaintenance.BuildOrder.OLDEST_FIRST,
                step -> database.commitRewrite(step.get()))) {
            while (restartsBuild && !builder.tryStartBuild()) {
                session.activeStatement.checkPhase();
            }
            while (builder.advanceBuild() || builder.advanceMerge(MAX_UNMERGED_RUN_COUNT)) {
                session.activeStatement.checkPhase();
            }
        }
    }

    /** Retries after a conflict with a rewrite. Each retry has fewer source files, so the number of retries is bounded. */
    private void commitRebuild(Function<DatabaseState, TransactionChanges> createCommit) {
        TransactionChanges changes = applyToNewestState(createCommit);
        while (true) {
            session.activeStatement.checkPhase();
            try {
                var _ = database.commitRewrite(changes);
                return;
            } catch (WharfException exception) {
                if (exception.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                    throw exception;
                }
                TransactionChanges rejected = changes;
                changes = applyToNewestState(createCommit);
                if (changes.equals(rejected)) {
                    throw exception;
                }
            }
        }
    }

    private <T> T applyToNewestState(Function<DatabaseState, T> function) {
        try (PinnedSnapshot pin = session.database.acquireSnapshot(true)) {
            return function.apply(pin.getState());
        }
    }

    /** Returns once the index covers all files and no merge is due. */
    private void completeIndex(long tableId, long layoutId) {
        while (true) {
            session.activeStatement.checkPhase();
            try (PinnedSnapshot pin = session.database.acquireSnapshot(true)) {
                Optional<Supplier<TransactionChanges>> step = new IndexMaintenance(pin.getState(), tableId)
                        .findNextStep(layoutId, IndexMaintenance.BuildOrder.OLDEST_FIRST);
                if (step.isEmpty()) {
                    return;
                }
                var _ = database.commitRewrite(step.get().get());
            } catch (WharfException exception) {
                // Maintenance may have done the same step, or compacted its files.
                if (exception.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                    throw exception;
                }
            }
        }
    }
}
