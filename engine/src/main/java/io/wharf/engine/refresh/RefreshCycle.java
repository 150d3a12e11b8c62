package io.wharf.engine.refresh;

import io.wharf.catalog.Catalog;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.Cancellation;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.TableDefinition;
import io.wharf.engine.api.InternalSession;
import io.wharf.engine.api.SqlService;
import io.wharf.engine.views.RefreshRecords;
import io.wharf.engine.views.RefreshSession;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.TableErrors;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Refreshes dependent views, each in its own transaction, so that all reflect the version that was the head when the cycle began. */
public final class RefreshCycle implements AutoCloseable {
    private static final Map<String, String> SETTINGS =
            Map.of("application_name", "view refresh", "row_security", "on");

    private final SqlService engine;
    private final Catalog catalog;
    private final Database database;
    private final PinnedSnapshot pin;
    private final RefreshSession.Cycle start;

    RefreshCycle(SqlService engine, Catalog catalog, Database database) {
        this.engine = engine;
        this.catalog = catalog;
        this.database = database;
        long startMicros = database.getHistory().readClockMicros();
        pin = database.acquireSnapshot(0, true);
        start = new RefreshSession.Cycle(pin.getState(), startMicros);
    }

    public RefreshSession.Cycle getStart() {
        return start;
    }

    DatabaseState getState() {
        return start.state();
    }

    /** It is error 40001 if {@code view} has another definition by now, or if another refresh of it commits first. */
    void refreshView(TableDefinition view, Cancellation cancellation) {
        Map<String, String> settings = new HashMap<>(SETTINGS);
        String timeZone =
                RefreshRecords.getPosition(getState(), view.id()).getRefresh().getTimeZone();
        if (!timeZone.isEmpty()) {
            settings.put("timezone", timeZone);
        }
        AccessList access = getState().getCatalog().getAccessLists().get(new AccessKey.Relation(view.id()));
        try (InternalSession session = new CycleSession(access == null ? null : access.owner(), settings);
                Cancellation.Registration _ = cancellation.addListener(session::closeConnection)) {
            // In a block, the name means one view until the commit.
            session.beginChanges("pg_catalog.generate_series(1, 1)");
            if (!session.peekCatalog().findRelation(view.id()).equals(Optional.of(view))) {
                throw TableErrors.createSerializationFailure("concurrent schema change");
            }
            cancellation.throwIfCancelled();
            session.executeSql("REFRESH MATERIALIZED VIEW " + InternalSession.formatName(view));
            session.executeSql("COMMIT");
        }
    }

    @Override
    public void close() {
        pin.close();
    }

    /** It logs in as the owner if it can, and so has that role's limits and defaults. */
    private final class CycleSession extends InternalSession {
        CycleSession(@Nullable String ownerId, Map<String, String> settings) {
            super(engine, catalog::readAccessPolicy, role -> role.id().equals(ownerId), database.getName(), settings);
        }

        @Override
        public boolean actsForUser() {
            return false;
        }

        @Override
        public RefreshSession.Cycle findRefreshCycle() {
            return start;
        }
    }
}
