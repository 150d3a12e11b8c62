package io.wharf.duckdb;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.ObjectVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads data files with DuckDB. Thread-safe. */
public final class ParquetFiles {
    /** The version of the column layout of new files. Version 1 added the field {@code excess}, and 2 added short decimals. */
    public static final int LAYOUT_VERSION = 2;

    /** Reads either layout, because a cast between structs matches fields by name and makes a missing one NULL. */
    private static final String UPGRADE_NUMERIC =
            "CASE WHEN %1$s IS NOT NULL THEN struct_pack(value := (%1$s)['value'], "
                    + "excess := coalesce(CAST(%1$s AS STRUCT(scale SMALLINT, excess VARCHAR))['excess'], ''), "
                    + "scale := CAST((%1$s)['scale'] AS SMALLINT)) END";

    /** Parquet's own interval type has neither microseconds nor signs, so intervals are stored as a struct. */
    private static final String DECODE_INTERVAL =
            "(to_months((%1$s)['months']) + to_days((%1$s)['days']) + to_microseconds((%1$s)['microseconds']))";

    private final DuckDbInstance instance;

    public ParquetFiles(DuckDbInstance instance) {
        this.instance = instance;
    }

    /** Returns SQL that converts {@code columnSql}, a column of {@code read_parquet}, to the DuckDB type of {@code type}. */
    public static String formatDecodedColumn(String columnSql, SqlType type, int layoutVersion) {
        return layoutVersion == 0 && isOfType(type, SqlType.NUMERIC)
                ? convertValues(columnSql, type, UPGRADE_NUMERIC)
                : decodeIntervals(columnSql, type);
    }

    /** Throws 22003 if a data file cannot hold {@code rows}, so that rows that are written later can be refused now. */
    public static void checkWritable(RowBatch rows) {
        for (ColumnVector column : rows.columns()) {
            // Every decimal slot is in range.
            if (isOfType(column.getType(), SqlType.NUMERIC)
                    && !(column instanceof ObjectVector numerics && numerics.findDecimalSlots() != null)) {
                for (int index = 0; index < rows.rowCount(); index++) {
                    NumericFields.checkRange(column.getValue(index));
                }
            }
        }
    }

    /** Reads the named columns of all rows, in order, from a file of any layout version. */
    public RowStream readColumns(
            long sizeBytes, VirtualFile.Content content, List<String> columnNames, List<SqlType> types) {
        String columns = formatColumns(
                types.size(),
                index -> "CAST("
                        + formatDecodedColumn(
                                "r." + DuckDbTypes.quoteIdentifier(columnNames.get(index)), types.get(index), 0)
                        + " AS " + DuckDbTypes.formatType(types.get(index)) + ")");
        DuckDbConnection connection = instance.connect();
        VirtualFile file = new VirtualFile(VirtualFile.allocatePath(), sizeBytes, content);
        try {
            RowStream rows = connection.query(
                    "SELECT " + columns + " FROM read_parquet(" + DuckDbTypes.quoteString(file.getPath())
                            + ", hive_partitioning = false) r",
                    types);
            return new RowStream() {
                @Override
                public @Nullable RowBatch readBatch() {
                    return rows.readBatch();
                }

                @Override
                public void close() {
                    try (file) {
                        connection.close();
                    }
                }
            };
        } catch (RuntimeException exception) {
            file.close();
            connection.close();
            throw exception;
        }
    }

    private static String formatColumns(int columnCount, IntFunction<String> formatColumn) {
        return columnCount == 0
                ? "true"
                : IntStream.range(0, columnCount).mapToObj(formatColumn).collect(Collectors.joining(", "));
    }

    private static String decodeIntervals(String columnSql, SqlType type) {
        return Objects.requireNonNullElse(type.elementType(), type).kind() == TypeKind.INTERVAL
                ? convertValues(columnSql, type, DECODE_INTERVAL)
                : columnSql;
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
