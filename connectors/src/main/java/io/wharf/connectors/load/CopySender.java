package io.wharf.connectors.load;

import com.google.common.collect.Maps;
import io.wharf.common.UsageException;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.vector.RowBatch;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.pgwire.copy.CopyEncoder;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * Sends the batches of one file with COPY FROM STDIN. A row that lacks a column with a default needs a COPY without that column, so rows are
 * buffered by the set of such columns, and a COPY continues until another set is sent.
 */
final class CopySender {
    private static final CopyOptions TEXT_FORMAT = new CopyOptions(
            CopyOptions.Format.TEXT, '\t', "\\N", CopyOptions.Header.ABSENT, '"', '"', Set.of(), Set.of(), Set.of());
    private static final Pattern COPY_CONTEXT = Pattern.compile("COPY .*?, line (\\d+)(, column [^:]*)?");
    private static final int MAX_BUFFERED_BYTES = 32 << 20;

    private record RowGroup(
            List<Integer> columnIndexes, CopyEncoder encoder, OutputBuffer bytes, LongArrayList lineNumbers) {}

    private final PGConnection connection;
    private final String tableName;
    private final InputFile file;
    private final List<ResultColumn> columns;
    private final List<Integer> defaultIndexes;
    private final Map<BitSet, RowGroup> groupsByOmittedColumns = new LinkedHashMap<>();

    /** The line number minus the row number in the open COPY, at each row where that difference changes. */
    private final TreeMap<Long, Long> lineOffsets = new TreeMap<>();

    private @Nullable CopyIn copy;
    private List<Integer> copiedIndexes = List.of();
    private long copiedRowCount;
    private long totalRowCount;

    CopySender(PGConnection connection, String tableName, InputFile file, Set<String> defaultColumnNames) {
        this.connection = connection;
        this.tableName = tableName;
        this.file = file;
        columns = file.getColumns();
        defaultIndexes = IntStream.range(0, columns.size())
                .filter(index -> defaultColumnNames.contains(columns.get(index).name()))
                .boxed()
                .toList();
    }

    /** {@code batch} is the last one of the file. */
    void sendBatch(RowBatch batch) {
        Map<Integer, BitSet> absentRows = Maps.toMap(defaultIndexes, file::getAbsentRows);
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            BitSet omittedColumns = new BitSet();
            for (Map.Entry<Integer, BitSet> entry : absentRows.entrySet()) {
                omittedColumns.set(entry.getKey(), entry.getValue().get(rowIndex));
            }
            if (omittedColumns.cardinality() == columns.size()) {
                throw new UsageException("line " + file.getLineNumber(rowIndex) + ": the object names no column");
            }
            RowGroup group = groupsByOmittedColumns.computeIfAbsent(omittedColumns, this::createGroup);
            group.encoder()
                    .writeRow(
                            omittedColumns.isEmpty() ? batch : batch.selectColumns(group.columnIndexes()),
                            rowIndex,
                            group.bytes());
            group.lineNumbers().add(file.getLineNumber(rowIndex));
        }
        if (groupsByOmittedColumns.size() == 1
                || groupsByOmittedColumns.values().stream()
                                .mapToLong(group -> group.bytes().size())
                                .sum()
                        > MAX_BUFFERED_BYTES) {
            sendGroups();
        }
    }

    /** Returns the row count. */
    long finishRows() {
        sendGroups();
        endCopy();
        return totalRowCount;
    }

    private RowGroup createGroup(BitSet omittedColumns) {
        List<Integer> indexes = IntStream.range(0, columns.size())
                .filter(index -> !omittedColumns.get(index))
                .boxed()
                .toList();
        return new RowGroup(
                indexes,
                new CopyEncoder(indexes.stream().map(columns::get).toList(), TEXT_FORMAT, ZoneOffset.UTC),
                new OutputBuffer(0),
                new LongArrayList());
    }

    private void sendGroups() {
        try {
            for (RowGroup group : groupsByOmittedColumns.values()) {
                if (copy == null || !copiedIndexes.equals(group.columnIndexes())) {
                    endCopy();
                    copiedIndexes = group.columnIndexes();
                    copy = connection
                            .getCopyAPI()
                            .copyIn(copiedIndexes.stream()
                                    .map(index -> DuckDbTypes.quoteIdentifier(
                                            columns.get(index).name()))
                                    .collect(Collectors.joining(", ", "COPY " + tableName + " (", ") FROM STDIN")));
                }
                for (long lineNumber : group.lineNumbers()) {
                    long offset = lineNumber - ++copiedRowCount;
                    if (lineOffsets.isEmpty() || lineOffsets.lastEntry().getValue() != offset) {
                        lineOffsets.put(copiedRowCount, offset);
                    }
                }
                copy.writeToCopy(group.bytes().getBytes(), 0, group.bytes().size());
            }
        } catch (SQLException exception) {
            throw createError(exception);
        }
        groupsByOmittedColumns.clear();
    }

    private void endCopy() {
        try {
            totalRowCount += copy == null ? 0 : copy.endCopy();
        } catch (SQLException exception) {
            throw createError(exception);
        }
        copy = null;
        copiedRowCount = 0;
        lineOffsets.clear();
    }

    private UsageException createError(SQLException exception) {
        ServerErrorMessage error =
                exception instanceof PSQLException driverError ? driverError.getServerErrorMessage() : null;
        Matcher context = COPY_CONTEXT.matcher(error == null ? "" : Objects.toString(error.getWhere(), ""));
        if (error == null || !context.lookingAt() || lineOffsets.isEmpty()) {
            return new UsageException(String.valueOf(exception.getMessage()), exception);
        }
        long rowNumber = Math.max(1, Long.parseLong(context.group(1)));
        return new UsageException(
                file.getPositionUnit() + " "
                        + (rowNumber + lineOffsets.floorEntry(rowNumber).getValue())
                        + Objects.toString(context.group(2), "") + ": " + error.getMessage(),
                exception);
    }
}
