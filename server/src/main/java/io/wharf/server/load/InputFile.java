package io.wharf.server.load;

import io.wharf.data.vector.RowStream;
import io.wharf.server.UsageException;
import io.wharf.sql.command.ResultColumn;
import java.util.List;

/** A file that is being read as batches of values in PostgreSQL's text format. */
interface InputFile extends RowStream {
    /** Returns the table column of each batch column. */
    List<ResultColumn> getColumns();

    /** Returns the fraction of the file that has been read. */
    double getProgress();

    /** Says where in the file the row with the 1-based {@code rowNumber} is. */
    String describeRow(long rowNumber);

    static UsageException createValueError(String location, ResultColumn column, RuntimeException cause) {
        return new UsageException(location + ", column " + column.name() + ": " + cause.getMessage(), cause);
    }
}
