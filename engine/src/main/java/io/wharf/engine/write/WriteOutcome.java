package io.wharf.engine.write;

import io.wharf.data.vector.RowBatch;
import io.wharf.engine.incremental.ResultRows;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client learns from a statement that writes. */
public record WriteOutcome(
        String commandTag, long rowCount, @Nullable ReturnedRows returnedRows, List<String> notices) {
    static WriteOutcome createForRows(Command command, Write write, long rowCount, ReturnedRows returnedRows) {
        if (command instanceof Command.RewriteTable rewrite) {
            return new WriteOutcome(
                    rewrite.change().commandTag(),
                    rowCount,
                    returnedRows,
                    rewrite.change().notices());
        }
        String tagPrefix = switch (command) {
            case Command.CopyFrom _ -> "COPY ";
            case Command.CreateTableAs _ -> "SELECT ";
            default -> write.kind() == Write.Kind.INSERT ? "INSERT 0 " : write.kind() + " ";
        };
        return new WriteOutcome(tagPrefix + rowCount, rowCount, returnedRows, List.of());
    }

    public List<RowBatch> listReturnedRows() {
        return returnedRows == null ? List.of() : returnedRows.listRows();
    }

    /** Returns whether a client could not tell this outcome from {@code other}. */
    boolean isIndistinguishableFrom(WriteOutcome other, boolean ordered) {
        return commandTag.equals(other.commandTag)
                && notices.equals(other.notices)
                && ResultRows.areEqual(listReturnedRows(), other.listReturnedRows(), ordered);
    }
}
