package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.admission.WriteAdmission;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.api.SqlSession.Retention;
import io.wharf.sql.command.ResultColumn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The forward-only cursors of one session. A cursor WITH HOLD reads its remaining rows into memory at commit. The portals of the protocol share the namespace. */
final class Cursors {
    private static final int MAX_CURSOR_COUNT = 1000;

    private static final class Cursor {
        final long number;
        final List<ResultColumn> columns;
        final boolean withHold;
        final Retention retention;
        RowStream rows;
        /** Present once the cursor has outlived its transaction. */
        @Nullable
        WriteReservation heldRows;

        RowBatch batch = new RowBatch(List.of(), 0);
        int nextRowIndex;
        /** Whether the cursor is closed or a read has thrown, after which the position in the result is unknown. */
        boolean failed;

        @Nullable
        Fetch lastFetch;

        Cursor(long number, List<ResultColumn> columns, boolean withHold, Retention retention, RowStream rows) {
            this.retention = retention;
            this.number = number;
            this.columns = columns;
            this.withHold = withHold;
            this.rows = rows;
        }

        @Nullable
        RowBatch readRows(long maxRowCount) {
            failed = true;
            RowBatch nextRows = readNextRows(maxRowCount);
            failed = false;
            return nextRows;
        }

        private @Nullable RowBatch readNextRows(long maxRowCount) {
            while (nextRowIndex == batch.rowCount()) {
                RowBatch nextBatch = rows.readBatch();
                if (nextBatch == null) {
                    return null;
                }
                batch = nextBatch;
                nextRowIndex = 0;
            }
            int rowCount = (int) Math.min(maxRowCount, batch.rowCount() - nextRowIndex);
            int[] rowIndexes =
                    IntStream.range(nextRowIndex, nextRowIndex + rowCount).toArray();
            nextRowIndex += rowCount;
            return rowCount == batch.rowCount() ? batch : batch.gather(rowIndexes, rowCount);
        }

        void finishFetch() {
            if (lastFetch != null) {
                lastFetch.readRemainingRows();
                lastFetch = null;
            }
        }

        void close() {
            failed = true;
            retention.close();
            rows.close();
            if (heldRows != null) {
                heldRows.releaseAll();
            }
        }
    }

    /** The rows of one FETCH, which a portal with a row limit may read in part. */
    private final class Fetch implements RowStream {
        private final String cursorName;
        private final Cursor cursor;
        private final Deque<RowBatch> unreadBatches = new ArrayDeque<>(0);
        private final WriteReservation reservation = admission.createReservation();
        private long remainingCount;
        private boolean closed;

        Fetch(String cursorName, Cursor cursor, long rowCount) {
            this.cursorName = cursorName;
            this.cursor = cursor;
            this.remainingCount = rowCount;
        }

        @Override
        public @Nullable RowBatch readBatch() {
            return unreadBatches.isEmpty() ? readCursor() : unreadBatches.remove();
        }

        @Override
        public void close() {
            closed = true;
            unreadBatches.clear();
            reservation.releaseAll();
        }

        /** Moves the cursor past the rows of this FETCH. */
        void readRemainingRows() {
            for (RowBatch batch = readCursor(); batch != null; batch = readCursor()) {
                if (!closed) {
                    unreadBatches.add(batch);
                    reservation.addRetainedRows(batch.getSizeBytes());
                }
            }
        }

        private @Nullable RowBatch readCursor() {
            if (remainingCount == 0) {
                return null;
            }
            requireUsable(cursorName, cursor);
            RowBatch batch = cursor.readRows(remainingCount);
            remainingCount = batch == null ? 0 : remainingCount - batch.rowCount();
            return batch;
        }
    }

    private final WriteAdmission admission;
    private final SessionClient client;
    private final Map<String, Cursor> cursorsByName = new HashMap<>();
    private final Set<Cursor> uncommittedCursors = new HashSet<>();
    private long declaredCount;

    Cursors(WriteAdmission admission, SessionClient client) {
        this.client = client;
        this.admission = admission;
    }

    void declareCursor(
            String name,
            List<ResultColumn> columns,
            boolean withHold,
            Supplier<Retention> retain,
            Supplier<RowStream> query) {
        if (cursorsByName.containsKey(name) || client.findPortal(name) != null) {
            throw new WharfException(SqlState.DUPLICATE_CURSOR, "cursor \"%s\" already exists".formatted(name));
        }
        if (cursorsByName.size() == MAX_CURSOR_COUNT) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a session can have at most " + MAX_CURSOR_COUNT + " cursors");
        }
        Retention retention = retain.get();
        Cursor cursor;
        try {
            cursor = new Cursor(++declaredCount, columns, withHold, retention, query.get());
        } catch (RuntimeException | Error e) {
            retention.close();
            throw e;
        }
        cursorsByName.put(name, cursor);
        uncommittedCursors.add(cursor);
    }

    /** Returns null if there is no such cursor or portal of a query. */
    @Nullable
    List<ResultColumn> findColumns(String name) {
        SessionClient.NamedPortal portal = client.findPortal(name);
        return portal == null ? findDeclaredColumns(name) : portal.findQueryColumns();
    }

    @Nullable
    List<ResultColumn> findDeclaredColumns(String name) {
        Cursor cursor = cursorsByName.get(name);
        return cursor == null ? null : cursor.columns;
    }

    /** Returns the rows of {@code pg_cursors}. */
    List<Map<String, Object>> describeCursors() {
        return cursorsByName.entrySet().stream()
                .map(entry -> Map.<String, Object>of("name", entry.getKey(), "is_holdable", entry.getValue().withHold))
                .toList();
    }

    /** Returns the next {@code maxRowCount} rows. The cursor advances as they are read. */
    RowStream fetchRows(String name, long maxRowCount) {
        SessionClient.NamedPortal portal = client.findPortal(name);
        if (portal != null) {
            return portal.fetchRows(maxRowCount);
        }
        Cursor cursor = getCursor(name);
        requireUsable(name, cursor);
        cursor.finishFetch();
        cursor.lastFetch = new Fetch(name, cursor, maxRowCount);
        return cursor.lastFetch;
    }

    void closeCursor(String name) {
        if (!cursorsByName.containsKey(name) && client.findPortal(name) != null) {
            client.closePortal(name);
            return;
        }
        Cursor cursor = getCursor(name);
        cursorsByName.remove(name);
        uncommittedCursors.remove(cursor);
        cursor.close();
    }

    void closeAllCursors() {
        closeCursorsAfter(0);
    }

    long getDeclaredCount() {
        return declaredCount;
    }

    /** Closes the cursors that were declared since {@link #getDeclaredCount} returned {@code cursorCount}. */
    void closeCursorsAfter(long cursorCount) {
        Map.copyOf(cursorsByName).forEach((name, cursor) -> {
            if (cursor.number > cursorCount) {
                closeCursor(name);
            }
        });
    }

    void prepareCommit() {
        if (uncommittedCursors.isEmpty()) {
            return;
        }
        for (Cursor cursor : uncommittedCursors) {
            if (cursor.withHold && !cursor.failed) {
                cursor.finishFetch();
                cursor.heldRows = admission.createReservation();
                List<RowBatch> batches = new ArrayList<>();
                for (RowBatch batch = cursor.rows.readBatch(); batch != null; batch = cursor.rows.readBatch()) {
                    cursor.heldRows.addRetainedRows(batch.getSizeBytes());
                    batches.add(batch);
                }
                cursor.rows = RowStream.of(batches);
            }
        }
    }

    void finishTransaction(boolean committed) {
        if (uncommittedCursors.isEmpty()) {
            return;
        }
        Map.copyOf(cursorsByName).forEach((name, cursor) -> {
            if (uncommittedCursors.remove(cursor) && !(committed && cursor.withHold && !cursor.failed)) {
                closeCursor(name);
            }
        });
    }

    private static void requireUsable(String name, Cursor cursor) {
        if (cursor.failed) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"%s\" cannot be run".formatted(name));
        }
    }

    private Cursor getCursor(String name) {
        Cursor cursor = cursorsByName.get(name);
        if (cursor == null) {
            throw new WharfException(SqlState.INVALID_CURSOR_NAME, "cursor \"%s\" does not exist".formatted(name));
        }
        return cursor;
    }
}
