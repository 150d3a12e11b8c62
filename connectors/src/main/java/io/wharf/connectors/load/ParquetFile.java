package io.wharf.connectors.load;

import io.wharf.common.SqlState;
import io.wharf.common.UsageException;
import io.wharf.common.WharfException;
import io.wharf.connectors.ParquetScans;
import io.wharf.connectors.export.JsonRowEncoder;
import io.wharf.data.SqlType;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.duckdb.DuckDbConnection;
import io.wharf.sql.command.ResultColumn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A Parquet file, which DuckDB reads and converts to text. */
final class ParquetFile implements InputFile {
    private final DuckDbConnection connection;
    private final String source;
    private final List<ResultColumn> columns;
    private final List<ParquetColumn> sourceColumns = new ArrayList<>();
    private final List<DecimalPointCheck> pointChecks = new ArrayList<>();
    private final long totalRowCount;
    private final RowStream rows;
    private long rowCount;
    private long currentRowNumber;
    private final RowErrors errors;
    private RowBatch lastBatch = new RowBatch(List.of(), 0);

    /** With {@code keepsTypes}, a column that needs no conversion is not read as text. */
    ParquetFile(
            Path path,
            TargetTable table,
            CsvDialect dialect,
            TimeOptions options,
            ParquetWorkspace workspace,
            boolean keepsTypes,
            RowErrors errors)
            throws IOException {
        this.errors = errors;
        if (!Files.isRegularFile(path)) {
            throw new UsageException("Parquet needs random access, so it cannot be read from a pipe");
        }
        ParquetFooter footer = new ParquetFooter(path);
        PageChecksums.verifyChunks(path, footer.listColumnChunks());
        Map<Integer, ResultColumn> columnsByIndex = table.matchColumns(footer.getColumnNames());
        columns = List.copyOf(columnsByIndex.values());
        Path file = path.toRealPath();
        if (columnsByIndex.keySet().stream().anyMatch(footer::needsRawBytes)) {
            file = workspace.getTemporaryFile();
            footer.writeRawCopy(path, file);
        }
        connection = workspace.getConnection();
        source = " FROM " + ParquetScans.formatScan(file);
        List<String> sourceTypes = queryTexts("SELECT column_type FROM (DESCRIBE" + source + ")");
        totalRowCount =
                Long.parseLong(queryTexts("SELECT count(*)::VARCHAR" + source).getFirst());
        List<String> selectItems = new ArrayList<>();
        List<SqlType> vectorTypes = new ArrayList<>();
        columnsByIndex.forEach((index, column) -> {
            try {
                DecimalPointCheck pointCheck = new DecimalPointCheck(column, false, dialect);
                pointChecks.add(pointCheck);
                sourceColumns.add(new ParquetColumn(
                        footer.formatColumnSql(index, totalRowCount),
                        SourceType.parseType(footer.isRangeIndex(index) ? "BIGINT" : sourceTypes.get(index)),
                        footer.getLeaves(index),
                        column.type(),
                        dialect,
                        options,
                        text -> pointCheck.checkField(text, "row", currentRowNumber)));
                String exactSql = keepsTypes
                                && !footer.isRangeIndex(index)
                                && !footer.needsRawBytes(index)
                                && footer.getLeaves(index).getFirst().fastparquetColumn() == null
                        ? ExactCasts.findCastSql(
                                footer.formatColumnSql(index, totalRowCount), sourceTypes.get(index), column.type())
                        : null;
                selectItems.add(exactSql == null ? sourceColumns.getLast().getSql() : exactSql);
                vectorTypes.add(exactSql == null ? SqlType.TEXT : column.type());
            } catch (UsageException exception) {
                throw createColumnError(column, exception);
            }
        });
        try {
            rows = connection.query("SELECT " + String.join(", ", selectItems) + source, vectorTypes);
        } catch (WharfException exception) {
            throw locateError(exception);
        }
    }

    /** DuckDB's errors name no column, so this reads each column alone until one fails. */
    private RuntimeException locateError(WharfException error) {
        for (int index = 0; !isResourceError(error) && index < columns.size(); index++) {
            try {
                connection.execute(
                        "SELECT bit_xor(hash(" + sourceColumns.get(index).getSql() + "))" + source);
            } catch (WharfException exception) {
                return isResourceError(exception) ? exception : createColumnError(columns.get(index), exception);
            }
        }
        return error;
    }

    static boolean isResourceError(WharfException error) {
        return error.getSqlState() == SqlState.OUT_OF_MEMORY || error.getSqlState() == SqlState.DISK_FULL;
    }

    /** The libraries that parse a file's metadata report damage with exceptions of any class. */
    static UsageException createDamageError(Throwable cause) {
        return new UsageException(
                "the Parquet file is corrupt or unsupported: "
                        + Objects.requireNonNullElse(InputFile.describeError(cause), "its metadata is invalid"),
                cause);
    }

    private static UsageException createColumnError(ResultColumn column, RuntimeException cause) {
        return new UsageException("column " + column.name() + ": " + cause.getMessage(), cause);
    }

    @Override
    public List<ResultColumn> getColumns() {
        return columns;
    }

    /** Returns the fraction of the rows that has been read. */
    double getProgress() {
        return (double) rowCount / (double) Math.max(1, totalRowCount);
    }

    @Override
    public String getPositionUnit() {
        return "row";
    }

    @Override
    public long getLineNumber(int rowIndex) {
        return rowCount - lastBatch.rowCount() + rowIndex + 1;
    }

    @Override
    public String formatRow(int rowIndex) {
        List<ColumnVector> values = lastBatch.gather(new int[] {rowIndex}, 1).columns().stream()
                .map(ParquetFile::replaceNulCharacters)
                .toList();
        OutputBuffer json = new OutputBuffer(0);
        new JsonRowEncoder(columns, ZoneOffset.UTC).writeObject(new RowBatch(values, 1), 0, json);
        return json.toString();
    }

    /** JSON text cannot hold U+0000. */
    private static ColumnVector replaceNulCharacters(ColumnVector value) {
        return value.getValue(0) instanceof String text
                ? ColumnVector.of(value.getType(), List.of(text.replace('\0', '\uFFFD')))
                : value;
    }

    @Override
    public @Nullable RowBatch readBatch() {
        RowBatch batch;
        try {
            batch = rows.readBatch();
        } catch (WharfException exception) {
            rows.close();
            throw locateError(exception);
        }
        if (batch == null) {
            pointChecks.forEach(DecimalPointCheck::checkEndOfFile);
            return null;
        }
        lastBatch = new RowBatch(
                batch.columns().stream().map(ExactCasts::convertDistantDates).toList(), batch.rowCount());
        List<ColumnVector> vectors = IntStream.range(0, columns.size())
                .mapToObj(index -> convertVector(lastBatch.getColumn(index), index))
                .toList();
        rowCount += batch.rowCount();
        return new RowBatch(vectors, batch.rowCount());
    }

    @Override
    public void close() {
        rows.close();
    }

    private ColumnVector convertVector(ColumnVector texts, int columnIndex) {
        ParquetColumn sourceColumn = sourceColumns.get(columnIndex);
        if (!sourceColumn.needsConversion() || !texts.getType().equals(SqlType.TEXT)) {
            return texts;
        }
        VectorBuilder builder = new VectorBuilder(SqlType.TEXT, texts.size());
        for (int index = 0; index < texts.size(); index++) {
            String text = (String) texts.getValue(index);
            currentRowNumber = rowCount + index + 1;
            try {
                builder.appendValue(text == null ? null : sourceColumn.convertValue(text));
            } catch (UsageException | WharfException exception) {
                errors.addError(index, "row " + currentRowNumber, columns.get(columnIndex), exception);
                builder.appendNull();
            }
        }
        return builder.build();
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
