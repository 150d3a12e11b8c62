package io.wharf.engine.write;

import io.wharf.data.vector.RowBatch;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client learns from a statement that writes. */
public record WriteOutcome(String commandTag, long rowCount, List<RowBatch> returnedRows, List<String> notices) {
    static WriteOutcome createForRows(Command command, Write write, long rowCount, List<RowBatch> returnedRows) {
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

    /** Returns whether a client could not tell this outcome from {@code other}. */
    boolean isIndistinguishableFrom(WriteOutcome other) {
        return commandTag.equals(other.commandTag)
                && notices.equals(other.notices)
                && boxReturnedRows().equals(other.boxReturnedRows());
    }

    private List<List<@Nullable Object>> boxReturnedRows() {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (RowBatch batch : returnedRows) {
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                rows.add(batch.getRow(rowIndex));
            }
        }
        return rows;
    }
}
