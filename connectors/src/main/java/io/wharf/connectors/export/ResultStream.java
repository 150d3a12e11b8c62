package io.wharf.connectors.export;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.data.vector.VectorBuilder;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The batches of a JDBC result in text format. An exception would lose its type in DuckDB's callback, so a
 * failure ends the stream, and {@link #finishReading} throws it.
 */
final class ResultStream implements RowStream {
    static final int BATCH_ROW_COUNT = 2048;

    private final ResultSet rows;
    private final List<SqlType> types;
    private long rowCount;
    private @Nullable SQLException failure;

    ResultStream(ResultSet rows, List<SqlType> types) {
        this.rows = rows;
        this.types = types;
    }

    @Override
    public @Nullable RowBatch readBatch() {
        try {
            return failure == null ? fetchBatch() : null;
        } catch (SQLException exception) {
            failure = exception;
            return null;
        }
    }

    /** Returns the row count. */
    long finishReading() throws SQLException {
        if (failure != null) {
            throw failure;
        }
        return rowCount;
    }

    /** The caller owns the result set. */
    @Override
    public void close() {}

    private @Nullable RowBatch fetchBatch() throws SQLException {
        List<VectorBuilder> builders = types.stream()
                .map(type -> new VectorBuilder(type, BATCH_ROW_COUNT))
                .toList();
        int batchRowCount = 0;
        while (batchRowCount < BATCH_ROW_COUNT && rows.next()) {
            for (int index = 0; index < builders.size(); index++) {
                appendField(rows.getBytes(index + 1), builders.get(index));
            }
            batchRowCount++;
        }
        List<ColumnVector> vectors = builders.stream().map(VectorBuilder::build).toList();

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
