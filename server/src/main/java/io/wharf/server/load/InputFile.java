package io.wharf.server.load;

import com.google.common.base.Throwables;
import io.wharf.data.vector.RowStream;
import io.wharf.server.UsageException;
import io.wharf.sql.command.ResultColumn;
import java.io.EOFException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file that is being read as batches of values in PostgreSQL's text format. */
interface InputFile extends RowStream {
    /** Returns the table column of each batch column. */
    List<ResultColumn> getColumns();

    /** Returns the fraction of the file that has been read. */
    double getProgress();

    /** Says where in the file the row with the 1-based {@code rowNumber} is. */
    String describeRow(long rowNumber);

    /** An {@link EOFException} of a decompressor has no message. */
    static @Nullable String describeError(Throwable error) {
        return Throwables.getRootCause(error) instanceof EOFException
                ? "Unexpected end of input: the file is truncated"
                : error.getMessage();
    }

    static UsageException createValueError(String location, ResultColumn column, RuntimeException cause) {
        return new UsageException(location + ", column " + column.name() + ": " + cause.getMessage(), cause);
    }
}
