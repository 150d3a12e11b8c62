package io.wharf.connectors.load;

import io.wharf.common.UsageException;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import io.wharf.data.format.Utf8;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.bucket.BucketStore;
import io.wharf.executor.bucket.BucketStore.BadRow;
import io.wharf.pgwire.copy.RowOrigins.RowError;
import io.wharf.sql.command.ResultColumn;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Converts the batches of an {@link InputFile} to the input relation of a COPY, and separates the bad rows. */
final class RowConverter implements RowErrors {
    private final BucketStore.LoadTask task;
    private final ZoneId timeZone;

    /** The first error of each bad row of the current batch. */
    private final Map<Integer, RowError> errors = new TreeMap<>();

    RowConverter(BucketStore.LoadTask task, ZoneId timeZone) {
        this.task = task;
        this.timeZone = timeZone;
    }

    @Override
    public void addError(int rowIndex, String position, RowError error) {
        errors.putIfAbsent(rowIndex, translateError(error));
    }

    /** Returns {@code error} with the options of COPY in place of those of {@code wharf load}. */
    static RowError translateError(RowError error) {
        return error.error().getCause() instanceof UsageException cause
                ? new RowError(
                        error.columnName(),
                        new WharfException(
                                error.error().getSqlState(), BucketReader.translateOptions(cause.getMessage())))
                : error;
    }

    /** {@code batch} is the last one of {@code file}, before whose first line there are {@code precedingLineCount} others. */
    void convertBatch(
            InputFile file,
            RowBatch batch,
            long precedingLineCount,
            ObjectMeter meter,
            BucketStore.RowConsumer consumer) {
        int rowCount = batch.rowCount();
        Map<ResultColumn, Integer> fileIndexes = new HashMap<>();
        for (ResultColumn column : file.getColumns()) {
            if (fileIndexes.put(column, fileIndexes.size()) != null) {
                throw new UsageException("the file has the column " + column.name() + " more than once");
            }
        }
        meter.reserveObjects(countElements(file, batch));
        List<ColumnVector> vectors = new ArrayList<>();
        for (ResultColumn column : task.columns()) {
            Integer fileIndex = fileIndexes.get(column);
            vectors.add(
                    fileIndex == null
                            ? ColumnVector.of(column.type(), Collections.nCopies(rowCount, null))
                            : parseVector(batch.getColumn(fileIndex), column));
        }
        for (int columnIndex : task.defaultIndexes()) {
            Integer fileIndex = fileIndexes.get(task.columns().get(columnIndex));
            long[] flags = new long[rowCount];
            (fileIndex == null ? IntStream.range(0, rowCount) : file.getAbsentRows(fileIndex).stream())
                    .forEach(rowIndex -> flags[rowIndex] = 1);
            vectors.add(new LongVector(SqlType.BOOLEAN, rowCount, null, flags));
        }
        errors.forEach((rowIndex, error) -> consumer.rejectRow(new BadRow(
                precedingLineCount + file.getLineNumber(rowIndex),
                file.formatRow(rowIndex),
                error.columnName(),
                error.error())));
        int[] validIndexes = errors.isEmpty()
                ? IntStream.range(0, rowCount).toArray()
                : IntStream.range(0, rowCount)
                        .filter(rowIndex -> !errors.containsKey(rowIndex))
                        .toArray();
        RowBatch rows = new RowBatch(vectors, rowCount);
        if (validIndexes.length > 0) {
            consumer.acceptRows(
                    errors.isEmpty() ? rows : rows.gather(validIndexes, validIndexes.length),
                    (index, error) -> new BadRow(
                            precedingLineCount + file.getLineNumber(validIndexes[index]),
                            file.formatRow(validIndexes[index]),
                            error.getSubject() == null
                                    ? null
                                    : error.getSubject().columnName(),
                            error));
        }
        errors.clear();
    }

    private static long countElements(InputFile file, RowBatch batch) {
        long elementCount = 0;
        List<ResultColumn> columns = file.getColumns();
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            if (ObjectMeter.hasElements(columns.get(columnIndex).type())
                    && batch.getColumn(columnIndex) instanceof BytesVector texts) {
                byte[] bytes = texts.getBytes();
                int[] offsets = texts.getOffsets();
                for (int rowIndex = 0; rowIndex < texts.size(); rowIndex++) {
                    elementCount +=
                            ObjectMeter.countElements(index -> bytes[index], offsets[rowIndex], offsets[rowIndex + 1]);
                }
            }
        }
        return elementCount;
    }

    private ColumnVector parseVector(ColumnVector vector, ResultColumn column) {
        if (!vector.getType().hasSameRepresentation(SqlType.TEXT)) {
            return vector;
        }
        BytesVector texts = (BytesVector) vector;
        int[] offsets = texts.getOffsets();
        if (column.type().hasSameRepresentation(SqlType.TEXT)
                && Utf8.isValidText(texts.getBytes(), offsets[0], offsets[texts.size()] - offsets[0])) {
            return texts;
        }
        VectorBuilder builder = new VectorBuilder(column.type(), texts.size());
        for (int index = 0; index < texts.size(); index++) {
            if (texts.isNull(index)) {
                builder.appendNull();
                continue;
            }
            try {
                TextFormat.appendValue(texts.getBytes(), offsets[index], texts.getLength(index), builder, timeZone);
            } catch (WharfException error) {
                errors.putIfAbsent(index, new RowError(column.name(), error));
                builder.appendNull();
            }
        }
        return builder.build();
    }
}
