package io.wharf.connectors.load;

import com.google.common.base.Throwables;
import io.wharf.common.UsageException;
import io.wharf.data.vector.RowStream;
import io.wharf.sql.command.ResultColumn;
import java.io.EOFException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file that is being read as batches of values in PostgreSQL's text format. A vector of a type other than text has the type of its column. */
interface InputFile extends RowStream {
    /** Returns the table column of each batch column. */
    List<ResultColumn> getColumns();

    /** Returns what {@link #getLineNumber} counts. */
    default String getPositionUnit() {
        return "line";
    }

    /** Returns the 1-based line, or the row of a Parquet file, of {@code rowIndex} in the last batch. */
    long getLineNumber(int rowIndex);

    /** Returns {@code rowIndex} of the last batch as the file has it, or as JSON if the file is binary. */
    String formatRow(int rowIndex);

    /** Returns the rows of the last batch that lack the column at {@code columnIndex}, and have NULL in it. */
    default BitSet getAbsentRows(int columnIndex) {
        return new BitSet();
    }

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
