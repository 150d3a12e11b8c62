package io.wharf.server.export;

import com.google.common.base.Throwables;
import io.wharf.data.TypeKind;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.server.UsageException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The checked batches of a JDBC result in text format. An exception would lose its type in DuckDB's callback, so a
 * failure ends the stream, and {@link #finishReading} throws it.
 */
final class ResultStream implements RowStream {
    static final int BATCH_ROW_COUNT = 2048;

    private final ResultSet rows;
    private final List<ExportColumn> columns;
    private long rowCount;
    private @Nullable Exception failure;

    ResultStream(ResultSet rows, List<ExportColumn> columns) {
        this.rows = rows;
        this.columns = columns;
    }

    @Override
    public @Nullable RowBatch readBatch() {
        try {
            return failure == null ? fetchBatch() : null;
        } catch (SQLException | UsageException exception) {
            failure = exception;
            return null;
        }
    }

    /** Returns the row count. */
    long finishReading() throws SQLException {
        if (failure != null) {
            Throwables.throwIfUnchecked(failure);
            throw (SQLException) failure;
        }
        return rowCount;
    }

    /** The caller owns the result set. */
    @Override
    public void close() {}

    private @Nullable RowBatch fetchBatch() throws SQLException {
        List<VectorBuilder> builders = columns.stream()
                .map(column -> new VectorBuilder(column.getVectorType(), BATCH_ROW_COUNT))
                .toList();
        int batchRowCount = 0;
        while (batchRowCount < BATCH_ROW_COUNT && rows.next()) {
            for (int index = 0; index < builders.size(); index++) {
                appendField(rows.getBytes(index + 1), builders.get(index));
            }
            batchRowCount++;
        }
        List<ColumnVector> vectors = builders.stream().map(VectorBuilder::build).toList();
        for (int index = 0; index < columns.size(); index++) {
            columns.get(index).checkVector(vectors.get(index), rowCount + 1);
        }
        rowCount += batchRowCount;
        return batchRowCount == 0 ? null : new RowBatch(vectors, batchRowCount);
    }

    /** The driver decodes a bytea field, and returns the text of any other. */
    private static void appendField(byte @Nullable [] field, VectorBuilder builder) {
        if (field == null) {
            builder.appendNull();
        } else if (builder.getType().kind() == TypeKind.BYTEA) {
            builder.appendValue(field);
        } else {
            TextFormat.appendValue(field, 0, field.length, builder, ZoneOffset.UTC);
        }
    }
}
