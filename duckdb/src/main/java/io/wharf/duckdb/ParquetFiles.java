package io.wharf.duckdb;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes and reads Parquet files in an instance's allowed directories. Thread-safe. */
public final class ParquetFiles {
    /** The version of the column layout that {@link #writeFile} uses. In version 0, numerics lack the field {@code excess}. */
    public static final int LAYOUT_VERSION = 1;

    /** Reads either layout, because a cast between structs matches fields by name and makes a missing one NULL. */
    private static final String UPGRADE_NUMERIC =
            "CASE WHEN %1$s IS NOT NULL THEN struct_pack(value := (%1$s)['value'], "
                    + "excess := coalesce(CAST(%1$s AS STRUCT(scale SMALLINT, excess VARCHAR))['excess'], ''), "
                    + "scale := CAST((%1$s)['scale'] AS SMALLINT)) END";

    /** Parquet's own interval type has neither microseconds nor signs, so intervals are stored as a struct. */
    private static final String ENCODE_INTERVAL = "CASE WHEN %1$s IS NOT NULL THEN struct_pack("
            + "months := CAST(datepart('year', %1$s) * 12 + datepart('month', %1$s) AS INTEGER), "
            + "days := CAST(datepart('day', %1$s) AS INTEGER), "
            + "microseconds := datepart('hour', %1$s) * 3600000000 + datepart('minute', %1$s) * 60000000 + datepart('microsecond', %1$s)) END";

    private static final String DECODE_INTERVAL =
            "(to_months((%1$s)['months']) + to_days((%1$s)['days']) + to_microseconds((%1$s)['microseconds']))";

    private final DuckDbInstance instance;

    public ParquetFiles(DuckDbInstance instance) {
        this.instance = instance;
    }

    /** Returns SQL that converts {@code columnSql}, a column of {@code read_parquet}, to the DuckDB type of {@code type}. */
    public static String formatDecodedColumn(String columnSql, SqlType type, int layoutVersion) {
        return layoutVersion < LAYOUT_VERSION && isOfType(type, SqlType.NUMERIC)
                ? convertValues(columnSql, type, UPGRADE_NUMERIC)
                : convertIntervals(columnSql, type, DECODE_INTERVAL);
    }

    /** Throws 22003 if {@link #writeFile} would, so that rows that are written later can be refused now. */
    public static void checkWritable(RowBatch rows) {
        for (ColumnVector column : rows.columns()) {
            if (isOfType(column.getType(), SqlType.NUMERIC)) {
                for (int index = 0; index < rows.rowCount(); index++) {
                    NumericFields.checkRange(column.getValue(index));
                }
            }
        }
    }

    /** Writes {@code rows} in order, and closes the stream. An exception from the stream reaches the caller. */
    public void writeFile(Path file, List<String> columnNames, List<SqlType> types, RowStream rows) {
        try (rows;
                DuckDbRelation relation =
                        new DuckDbRelation(types, DuckDbRelation.UNKNOWN_ROW_COUNT, () -> new BatchSource(rows));
                DuckDbConnection connection = instance.connect()) {
            String columns = formatColumns(
                    types.size(),
                    index -> convertIntervals("r.c" + index, types.get(index), ENCODE_INTERVAL) + " AS "
                            + DuckDbTypes.quoteIdentifier(columnNames.get(index)));
            connection.execute(
                    "COPY (SELECT " + columns + " FROM " + relation.getSql() + " r) TO "
                            + DuckDbSettings.quotePath(file)
                            + " (FORMAT parquet, PARQUET_VERSION v2, COMPRESSION zstd, COMPRESSION_LEVEL 1, USE_TMP_FILE false)");
        }
    }

    /** Reads the named columns of all rows, in order, from a file of any layout version. */
    public RowStream readColumns(Path file, List<String> columnNames, List<SqlType> types) {
        String columns = formatColumns(
                types.size(),
                index -> formatDecodedColumn(
                        "r." + DuckDbTypes.quoteIdentifier(columnNames.get(index)), types.get(index), 0));
        DuckDbConnection connection = instance.connect();
        try {
            RowStream rows = connection.query(
                    "SELECT " + columns + " FROM read_parquet(" + DuckDbSettings.quotePath(file)
                            + ", hive_partitioning = false) r",
                    types);
            return new RowStream() {
                @Override
                public @Nullable RowBatch readBatch() {
                    return rows.readBatch();
                }

                @Override
                public void close() {
                    connection.close();
                }
            };
        } catch (RuntimeException exception) {
            connection.close();
            throw exception;
        }
    }

    private static String formatColumns(int columnCount, IntFunction<String> formatColumn) {
        return columnCount == 0
                ? "true"
                : IntStream.range(0, columnCount).mapToObj(formatColumn).collect(Collectors.joining(", "));
    }

    private static String convertIntervals(String columnSql, SqlType type, String template) {
        return isOfType(type, SqlType.INTERVAL) ? convertValues(columnSql, type, template) : columnSql;
    }

    private static String convertValues(String columnSql, SqlType type, String template) {
        return type.kind() == TypeKind.ARRAY
                ? "list_transform(" + columnSql + ", lambda element: " + template.formatted("element") + ")"
                : template.formatted(columnSql);
    }

    /** Returns whether {@code type} is {@code scalarType} or an array of it. */
    private static boolean isOfType(SqlType type, SqlType scalarType) {
        return Objects.requireNonNullElse(type.elementType(), type).equals(scalarType);
    }
}
