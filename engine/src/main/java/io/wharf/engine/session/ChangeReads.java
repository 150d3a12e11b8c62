package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.engine.transaction.ChangeRanges;
import io.wharf.engine.transaction.Transaction;
import io.wharf.sql.binder.SchemaHistory;
import io.wharf.sql.command.ChangeAccess;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.ChangeValidator;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableSubsets;
import io.wharf.table.write.TableErrors;
import io.wharf.table.write.Workspace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The changes of tables that one execution of a statement reads, and the positions that it moves. Each of its runs gets the same changes. */
final class ChangeReads {
    private final Transaction transaction;
    private final Map<ChangePositions.Key, ChangeRanges.Range> rangesByKey = new HashMap<>();
    private SchemaHistory.@Nullable PastCatalog snapshotVersion;

    ChangeReads(Transaction transaction) {
        this.transaction = transaction;
    }

    SchemaHistory.PastCatalog openSnapshotVersion() {
        if (snapshotVersion == null) {
            snapshotVersion = describeState(transaction.pinSnapshotVersion());
        }
        return snapshotVersion;
    }

    SchemaHistory.ChangeBounds openPosition(RelationDefinition holder, long tableId) {
        ChangeRanges.Range range = openRange(holder, tableId);
        try {
            return new SchemaHistory.ChangeBounds(
                    range.findStart().map(ChangeReads::describeState).orElse(null), describeState(range.getEnd()));
        } catch (StoreUnavailableException e) {
            throw StorageErrors.translateError(e);
        }
    }

    private ChangeRanges.Range openRange(RelationDefinition holder, long tableId) {
        return rangesByKey.computeIfAbsent(
                new ChangePositions.Key(holder.id(), tableId), _ -> transaction.openChangeRange(holder, tableId));
    }

    private static SchemaHistory.PastCatalog describeState(DatabaseState state) {
        return new SchemaHistory.PastCatalog(state.getVersion(), state.getCatalog());
    }

    /** Returns {@code snapshot} with the removed and the added rows of {@code scans}. */
    DatabaseSnapshot addTables(DatabaseSnapshot snapshot, List<ChangeAccess.Scan> scans) {
        DatabaseSnapshot result = snapshot;
        for (ChangeAccess.Scan scan : scans) {
            ChangeRanges.Range range = rangesByKey.get(new ChangePositions.Key(scan.holderId(), scan.tableId()));
            DatabaseState end = range == null ? transaction.pinPastVersion(scan.endVersion()) : range.getEnd();
            DatabaseState start = scan.start() == null
                    ? null
                    : range == null
                            ? transaction.pinPastVersion(scan.start().version())
                            : range.findStart().orElseThrow();
            ChangeRanges ranges = transaction.getChangeRanges();
            result = TableSubsets.replaceTable(
                    result, ranges.selectRows(scan.tableId(), end, start, scan.addedRows(), end.getUploadScope()));
            if (scan.removedRows() != null) {
                result = TableSubsets.replaceTable(
                        result,
                        ranges.selectRows(scan.tableId(), start, end, scan.removedRows(), end.getUploadScope()));
            }
        }
        return result;
    }

    /** A position is a committed version, so a stream would return the rows that its transaction wrote before creating it. */
    private static void rejectEarlierWrites(Workspace workspace, ChangeAccess.Move move) {
        RelationDefinition holder = workspace
                .getSnapshot()
                .getCatalog()
                .findRelation(move.holderId())
                .orElseThrow();
        if (holder.isStream() && workspace.changesRows(move.tableId())) {
            throw new WharfException(
                            SqlState.ACTIVE_SQL_TRANSACTION,
                            "cannot create stream \"%s\" after the same transaction has changed rows of its table"
                                    .formatted(holder.name()))
                    .withHint(
                            "Commit first. To include those changes in the stream, create it before them, or use SHOW_INITIAL_ROWS.");
        }
    }

    Workspace applyMove(Workspace workspace, ChangeAccess.Move move) {
        ChangePositions.Key key = new ChangePositions.Key(move.holderId(), move.tableId());
        ChangeRanges ranges = transaction.getChangeRanges();
        return switch (move.target()) {
            case END_OF_CHANGES ->
                openRange(
                                workspace
                                        .getSnapshot()
                                        .getCatalog()
                                        .findRelation(move.holderId())
                                        .orElseThrow(() -> TableErrors.createSerializationFailure(
                                                ChangeValidator.CONCURRENT_SCHEMA_CHANGE)),
                                move.tableId())
                        .consumeChanges(workspace);
            case SNAPSHOT -> {
                rejectEarlierWrites(workspace, move);
                yield ranges.setPosition(workspace, key, workspace.getBase());
            }
            case PAST_VERSION -> ranges.setPosition(workspace, key, transaction.pinPastVersion(move.version()));
            case EMPTY_TABLE -> ranges.setPosition(workspace, key, null);
        };
    }
}
