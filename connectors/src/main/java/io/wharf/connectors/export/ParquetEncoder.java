package io.wharf.connectors.export;

import io.wharf.common.UsageException;
import io.wharf.common.WharfException;
import io.wharf.connectors.ParquetScans;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.duckdb.BatchSource;
import io.wharf.duckdb.DuckDbConnection;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbRelation;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.sql.command.ResultColumn;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes one Parquet file for other programs, with DuckDB. */
final class ParquetEncoder {
    private final List<ExportColumn> columns;
    private final String codecName;
    private final long memoryLimitBytes;
    private long rowCount;

    ParquetEncoder(List<ResultColumn> resultColumns, String codecName, long memoryLimitBytes) {
        checkNames(resultColumns);
        columns = resultColumns.stream().map(ExportColumn::new).toList();
        this.codecName = codecName;
        this.memoryLimitBytes = memoryLimitBytes;
    }

    /** DuckDB would rename a column whose name differs from another only in letter case. */
    static void checkNames(List<ResultColumn> columns) {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (ResultColumn column : columns) {
            if (!names.add(column.name())) {
                throw new ExportColumn(column).createError("the name is not unique; rename the column with AS");
            }
        }
    }

    List<SqlType> getVectorTypes() {
        return columns.stream().map(ExportColumn::getVectorType).toList();
    }

    /** Returns a new file in {@code directory}. Each vector of {@code rows} has the type of its column, or that of {@link #getVectorTypes}. */
    Path writeFile(RowStream rows, Path directory) {
        try (DuckDbInstance duckDb = DuckDbInstance.open(new DuckDbSettings(
                        1,
                        memoryLimitBytes,
                        directory.resolve("spill"),
                        ParquetScans.listAllowedPaths(directory),
                        false));
                DuckDbConnection connection = duckDb.connect();
                DuckDbRelation relation = new DuckDbRelation(
                        getVectorTypes(),
                        ResultStream.BATCH_ROW_COUNT,
                        () -> new BatchSource(() -> convertBatch(rows.readBatch())))) {
            // ROW_GROUP_SIZE_BYTES requires this setting. The instance's single thread still writes the rows in order.
            connection.setOrderPreserved(false);
            Path file = directory.resolve("rows.parquet");
            connection.execute(formatCopy(ExportColumn::formatConversion, relation.getSql(), file));
            if (columns.stream().anyMatch(ExportColumn::isUnconstrainedNumeric)) {
                String source = ParquetScans.formatScan(file);
                file = directory.resolve("decimals.parquet");
                connection.execute(formatCopy(ExportColumn::formatDecimalConversion, source, file));
            }
            return file;
        } catch (WharfException error) {
            // DuckDB's callback has wrapped the error of a value.
            throw error.getCause() instanceof UsageException cause ? cause : error;
        }
    }

    private @Nullable RowBatch convertBatch(@Nullable RowBatch batch) {
        if (batch == null) {
            return null;
        }
        List<ColumnVector> vectors = new ArrayList<>();
        for (ExportColumn column : columns) {
            vectors.add(column.convertVector(batch.getColumn(vectors.size())));
            column.checkVector(vectors.getLast(), rowCount + 1);
        }
        rowCount += batch.rowCount();
        return new RowBatch(vectors, batch.rowCount());
    }

    private String formatCopy(BiFunction<ExportColumn, String, String> conversion, String source, Path file) {
        String selectList = IntStream.range(0, columns.size())
                .mapToObj(index -> conversion.apply(columns.get(index), "#" + (index + 1)))
                .collect(Collectors.joining(", "));
        return "COPY (SELECT %s FROM %s) TO %s (FORMAT parquet, COMPRESSION %s, ROW_GROUP_SIZE_BYTES '128MB')"
                .formatted(selectList, source, DuckDbTypes.quoteString(file.toString()), codecName);
    }
}
