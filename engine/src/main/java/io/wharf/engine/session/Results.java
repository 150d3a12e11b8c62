package io.wharf.engine.session;

import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.api.SqlSession.StatementResult;
import io.wharf.engine.write.LockingStatement;
import io.wharf.engine.write.LoggedQuery;
import io.wharf.engine.write.WriteOutcome;
import io.wharf.engine.write.WriteStatement;
import java.util.Collections;
import java.util.List;

/** Creates {@link StatementResult}s. */
final class Results {
    private static final RowStream NO_ROWS = () -> null;

    private record Result(RowStream rows, String tag, boolean appendsRowCount) implements StatementResult {
        @Override
        public RowStream getRows() {
            return rows;
        }

        @Override
        public String getCommandTag(long sentRowCount) {
            return appendsRowCount ? tag + ' ' + sentRowCount : tag;
        }

        @Override
        public boolean tryWithhold() {
            return rows instanceof LoggedQuery query && query.tryBufferRows();
        }
    }

    private record WithheldWrite(WriteStatement statement) implements StatementResult {
        @Override
        public RowStream getRows() {
            return RowStream.of(statement.reportOutcome().listReturnedRows());
        }

        @Override
        public String getCommandTag(long sentRowCount) {
            return statement.reportOutcome().commandTag();
        }

        @Override
        public boolean tryWithhold() {
            return true;
        }
    }

    private record LockingQuery(LockingStatement statement, RowStream rows) implements StatementResult {
        @Override
        public RowStream getRows() {
            return rows;
        }

        @Override
        public String getCommandTag(long sentRowCount) {
            return "SELECT " + sentRowCount;
        }

        @Override
        public boolean tryWithhold() {
            return statement.hasSmallResult();
        }
    }

    private Results() {}

    static StatementResult createEmpty(String commandTag) {
        return new Result(NO_ROWS, commandTag, false);
    }

    static StatementResult createBuffered(String commandTag, List<RowBatch> batches) {
        return new Result(RowStream.of(batches), commandTag, false);
    }

    static StatementResult createForWrite(WriteStatement statement, boolean withheld) {
        if (withheld && statement.getOutcome().notices().isEmpty()) {
            return new WithheldWrite(statement);
        }
        WriteOutcome outcome = statement.reportOutcome();
        return createBuffered(outcome.commandTag(), outcome.listReturnedRows());
    }

    /** {@code rows} reads the result of {@code statement}. */
    static StatementResult createForLockingQuery(LockingStatement statement, RowStream rows) {
        return new LockingQuery(statement, rows);
    }

    /** The tag is {@code commandName} followed by the number of rows that were sent. */
    static StatementResult createCounted(String commandName, RowStream rows) {
        return new Result(rows, commandName, true);
    }

    static StatementResult createText(String commandTag, int columnCount, List<List<String>> rows) {
        return createBuffered(commandTag, List.of(RowBatch.of(Collections.nCopies(columnCount, SqlType.TEXT), rows)));
    }
}
