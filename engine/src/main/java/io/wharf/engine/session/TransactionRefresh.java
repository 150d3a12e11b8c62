package io.wharf.engine.session;

import io.wharf.data.TableDefinition;
import io.wharf.engine.transaction.ChangeRanges;
import io.wharf.engine.views.RefreshSession;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import io.wharf.table.write.TableErrors;
import io.wharf.table.write.UploadScope;
import io.wharf.table.write.Workspace;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives a refresh the positions and changes of its transaction. */
record TransactionRefresh(ChangeRanges ranges, @Nullable Cycle cycle, long requiredVersion, String timeZoneName)
        implements RefreshSession {
    @Override
    public long getRequiredVersion() {
        return requiredVersion;
    }

    @Override
    public String getTimeZoneName() {
        return timeZoneName;
    }

    @Override
    public @Nullable Cycle findCycle() {
        return cycle;
    }

    @Override
    public long readClockMicros() {
        return ranges.readClockMicros();
    }

    @Override
    public Optional<DatabaseState> loadPosition(DatabaseState base, ChangePositions.Key key) {
        return ranges.loadPosition(
                base, key, () -> TableErrors.createSerializationFailure(ChangePositions.CONCURRENT_CONSUMER));
    }

    @Override
    public TableState selectRows(
            long tableId, DatabaseState state, DatabaseState other, TableDefinition definition, UploadScope scope) {
        return ranges.selectRows(tableId, state, other, definition, scope);
    }

    @Override
    public Workspace setPosition(Workspace workspace, ChangePositions.Key key, @Nullable DatabaseState state) {
        return ranges.setPosition(workspace, key, state);
    }
}
