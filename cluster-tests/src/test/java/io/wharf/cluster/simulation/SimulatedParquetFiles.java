package io.wharf.cluster.simulation;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.duckdb.DuckDbInstance;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Replaces {@link ParquetFiles} for bigint columns without nulls, because DuckDB has threads of its own. */
public final class SimulatedParquetFiles {
    public SimulatedParquetFiles(DuckDbInstance instance) {}

    /** Every bigint is writable. */
    public static void checkWritable(RowBatch rows) {}

    /** Writes the row count, and then the values column by column. */
    public void writeFile(Path file, List<String> columnNames, List<SqlType> types, RowStream stream)
            throws IOException {
        RowBatch rows = RowBatch.concatenate(types, stream.readAllBatches());
        ByteBuffer content = ByteBuffer.allocate(Long.BYTES * (1 + types.size() * rows.rowCount()))
                .putLong(rows.rowCount());
        for (ColumnVector column : rows.columns()) {
            IntStream.range(0, rows.rowCount()).forEach(index -> content.putLong((Long) column.getValue(index)));
        }
        Files.write(file, content.array());
    }

    /** The names are {@code c1}, {@code c2} and so on, in the order of writing. */
    public RowStream readColumns(Path file, List<String> columnNames, List<SqlType> types) throws IOException {
        LongBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).asLongBuffer();
        int rowCount = (int) content.get(0);
        List<ColumnVector> columns = new ArrayList<>();
        for (String name : columnNames) {
            long[] values = new long[rowCount];
            content.get(1 + (Integer.parseInt(name.substring(1)) - 1) * rowCount, values);
            columns.add(new LongVector(SqlType.BIGINT, rowCount, null, values));
        }
        return RowStream.of(List.of(new RowBatch(columns, rowCount)));
    }
}
