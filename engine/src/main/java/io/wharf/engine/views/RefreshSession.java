package io.wharf.engine.views;

import io.wharf.data.TableDefinition;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import io.wharf.table.write.UploadScope;
import io.wharf.table.write.Workspace;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a refresh needs from its transaction. */
public interface RefreshSession {
    /** The pinned version that a set of dependent views will reflect, and the time at which it was read. */
    record Cycle(DatabaseState state, long epochMicros) {}

    /** Returns null unless the refresh is part of a cycle. */
    @Nullable
    Cycle findCycle();

    /** Returns the version that the statement had to reflect in its first run. */
    long getRequiredVersion();

    /** Returns the value of the setting TimeZone. */
    String getTimeZoneName();

    long readClockMicros();

    /** Returns a state with the table at the position {@code key} of {@code base}, which is not stale. Empty stands for the empty table. */
    Optional<DatabaseState> loadPosition(DatabaseState base, ChangePositions.Key key);

    /** Returns the rows of the table {@code tableId} that {@code state} has and {@code other} lacks. */
    TableState selectRows(
            long tableId, DatabaseState state, DatabaseState other, TableDefinition definition, UploadScope scope);

    /** Returns {@code workspace} with the position {@code key} at {@code state}. Null stands for the empty table. */
    Workspace setPosition(Workspace workspace, ChangePositions.Key key, @Nullable DatabaseState state);
}
