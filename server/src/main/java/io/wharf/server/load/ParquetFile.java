package io.wharf.server.load;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.duckdb.DuckDbConnection;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.sql.command.ResultColumn;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A Parquet file, which DuckDB reads and converts to text. */
final class ParquetFile implements InputFile {
    private static final Pattern FRACTIONAL_TYPE = Pattern.compile("FLOAT|DOUBLE|DECIMAL\\(.*");

    /** A DuckDB expression, whose {@code type} is text or an array of text. */
    private record Conversion(String sql, SqlType type) {}

    private final DuckDbInstance duckDb;
    private final DuckDbConnection connection;
    private final List<ResultColumn> columns;
    private final long totalRowCount;
    private final RowStream rows;
    private long rowCount;

    ParquetFile(Path path, TargetTable table) throws IOException {
        Path file = path.toRealPath();
        Path spillDirectory = Path.of(System.getProperty("java.io.tmpdir"), "wharf-load-" + UUID.randomUUID());
        duckDb = DuckDbInstance.open(new DuckDbSettings(
                Runtime.getRuntime().availableProcessors(),
                Runtime.getRuntime().maxMemory(),
                spillDirectory,
                List.of(Objects.requireNonNull(file.getParent())),
                false));
        connection = duckDb.connect();
        // DuckDB expands patterns in file names, and brackets make a pattern character literal.
        String source =
                " FROM read_parquet(" + DuckDbTypes.quoteString(file.toString().replaceAll("[*?\\[]", "[$0]"))
                        + ", hive_partitioning = false)";
        List<String> names = queryTexts("SELECT column_name FROM (DESCRIBE" + source + ")");
        List<String> sourceTypes = queryTexts("SELECT column_type FROM (DESCRIBE" + source + ")");
        Map<Integer, ResultColumn> columnsByIndex = table.matchColumns(names);
        columns = List.copyOf(columnsByIndex.values());
        totalRowCount =
                Long.parseLong(queryTexts("SELECT count(*)::VARCHAR" + source).getFirst());
        List<Conversion> conversions = columnsByIndex.entrySet().stream()
                .map(entry -> convertValue(
                        DuckDbTypes.quoteIdentifier(names.get(entry.getKey())),
                        sourceTypes.get(entry.getKey()),
                        entry.getValue().type()))
                .toList();
        rows = connection.query(
                "SELECT " + conversions.stream().map(Conversion::sql).collect(Collectors.joining(", ")) + source,
                conversions.stream().map(Conversion::type).toList());
    }

    /** Converts the expression {@code sql}, of the DuckDB type {@code sourceType}, to the input syntax of {@code targetType}. */
    private static Conversion convertValue(String sql, String sourceType, SqlType targetType) {
        if (sourceType.endsWith("[]") && targetType.equals(TargetTable.ARRAY_TYPE)) {
            String elementType = sourceType.substring(0, sourceType.length() - "[]".length());
            if (!elementType.endsWith("[]")) {
                Conversion element =
                        convertValue("element", elementType, elementType.equals("BLOB") ? SqlType.BYTEA : SqlType.TEXT);
                return new Conversion(
                        "list_transform(%s, lambda element: %s)".formatted(sql, element.sql()), targetType);
            }
        }
        String template;
        if (sourceType.endsWith("[]") || sourceType.startsWith("STRUCT(") || sourceType.startsWith("MAP(")) {
            template = "to_json(%s)::VARCHAR";
        } else if (targetType.equals(SqlType.BYTEA)) {
            template = "'\\x' || hex(%s)";
        } else if (targetType.equals(SqlType.BIGINT)
                && FRACTIONAL_TYPE.matcher(sourceType).matches()) {
            // pandas stores an integer column with NULLs as DOUBLE.
            template = "regexp_replace(%s::VARCHAR, '\\.0+$', '')";
        } else {
            template = "%s::VARCHAR";
        }
        return new Conversion(template.formatted(sql), SqlType.TEXT);
    }

    @Override
    public List<ResultColumn> getColumns() {
        return columns;
    }

    @Override
    public double getProgress() {
        return (double) rowCount / (double) Math.max(1, totalRowCount);
    }

    @Override
    public String describeRow(long rowNumber) {
        return "row " + rowNumber;
    }

    @Override
    public @Nullable RowBatch readBatch() {
        RowBatch batch = rows.readBatch();
        rowCount += batch == null ? 0 : batch.rowCount();
        return batch;
    }

    @Override
    public void close() {
        rows.close();
        connection.close();
        duckDb.close();
    }

    private List<String> queryTexts(String sql) {
        List<SqlType> types = List.of(SqlType.TEXT);
        ColumnVector texts = RowBatch.concatenate(
                        types, connection.query(sql, types).readAllBatches())
                .getColumn(0);
        return IntStream.range(0, texts.size())
                .mapToObj(index -> String.valueOf(texts.getValue(index)))
                .toList();
    }
}
