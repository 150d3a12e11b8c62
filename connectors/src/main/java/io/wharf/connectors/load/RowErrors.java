package io.wharf.connectors.load;

import io.wharf.common.SqlState;
import io.wharf.common.UsageException;
import io.wharf.common.WharfException;
import io.wharf.pgwire.copy.RowOrigins.RowError;
import io.wharf.sql.command.ResultColumn;
import org.jspecify.annotations.Nullable;

/** Receives the errors of single rows. If it returns, the row stays in its batch with arbitrary values. */
interface RowErrors {
    /** Ends the reading of the file. */
    RowErrors THROW = (_, position, error) -> {
        throw new UsageException(
                position + (error.columnName() == null ? "" : ", column " + error.columnName()) + ": "
                        + error.error().getMessage(),
                error.error());
    };

    /** {@code position} is a text such as "line 7". */
    void addError(int rowIndex, String position, RowError error);

    default void addError(int rowIndex, String position, @Nullable ResultColumn column, RuntimeException cause) {
        addError(
                rowIndex,
                position,
                new RowError(
                        column == null ? null : column.name(),
                        cause instanceof WharfException error
                                ? error
                                : new WharfException(
                                        SqlState.BAD_COPY_FILE_FORMAT, String.valueOf(cause.getMessage()), cause)));
    }
}
