package io.wharf.connectors.load;

import io.wharf.common.UsageException;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.sql.command.ResultColumn;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds to a file the columns of its Hive-style directories, such as {@code region=east}. It does not close the file. */
final class PartitionedFile implements InputFile {
    private static final String NULL_MARKER = "__HIVE_DEFAULT_PARTITION__";

    private record Partition(
            String directoryName,
            ResultColumn column,
            @Nullable String text,
            boolean isBelowArgument) {}

    private final InputFile file;
    private final ZoneId timeZone;
    private final List<Partition> addedPartitions = new ArrayList<>();

    /** The partitions whose columns the file has too. Both must have the same value. */
    private final List<Partition> storedPartitions = new ArrayList<>();

    private final RowErrors errors;

    /** A directory in the command's argument, or above it, only supplies a column of the table that the file lacks. */
    PartitionedFile(
            InputFile file,
            List<String> directoryNames,
            int directoryDepth,
            TargetTable table,
            CsvDialect dialect,
            ZoneId timeZone,
            RowErrors errors) {
        this.errors = errors;
        this.file = file;
        this.timeZone = timeZone;

        Map<ResultColumn, String> directoriesByColumn = new HashMap<>();
        for (int index = 0; index < directoryNames.size(); index++) {
            String directoryName = directoryNames.get(index);
            String[] parts = directoryName.split("=", 2);
            String name = parts.length < 2 ? directoryName : decodeEscapes(parts[0]);
            boolean isBelowArgument = index < directoryDepth;
            if (parts.length < 2
                    || table.isSkipped(name)
                    || (!isBelowArgument
                            && table.findColumn(name)
                                    .map(column -> !(file instanceof JsonLinesFile)
                                            && file.getColumns().contains(column))
                                    .orElse(true))) {
                continue;
            }
            ResultColumn column = table.getColumn(name);
            String otherDirectory = directoriesByColumn.put(column, directoryName);
            if (otherDirectory != null) {
                throw new UsageException("the directories %s and %s both set column %s"
                        .formatted(directoryName, otherDirectory, column.name()));
            }
            try {
                Partition partition =
                        new Partition(directoryName, column, convertValue(parts[1], column, dialect), isBelowArgument);
                parseValue(partition.text(), column);
                (file.getColumns().contains(column) ? storedPartitions : addedPartitions).add(partition);
            } catch (UsageException | WharfException exception) {
                throw InputFile.createValueError("directory " + directoryName, column, exception);
            }
        }
    }

    @Override
    public List<ResultColumn> getColumns() {
        return Stream.concat(
                        file.getColumns().stream(), addedPartitions.stream().map(Partition::column))
                .toList();
    }

    @Override
    public String getPositionUnit() {
        return file.getPositionUnit();
    }

    @Override
    public long getLineNumber(int rowIndex) {
        return file.getLineNumber(rowIndex);
    }

    @Override
    public String formatRow(int rowIndex) {
        return file.formatRow(rowIndex);
    }

    @Override
    public BitSet getAbsentRows(int columnIndex) {
        return columnIndex >= file.getColumns().size()
                        || storedPartitions.stream()
                                .anyMatch(partition -> partition
                                        .column()
                                        .equals(file.getColumns().get(columnIndex)))
                ? new BitSet()
                : file.getAbsentRows(columnIndex);
    }

    @Override
    public @Nullable RowBatch readBatch() {
        RowBatch batch = file.readBatch();
        if (batch == null) {
            return null;
        }
        List<ColumnVector> vectors = new ArrayList<>(batch.columns());
        for (Partition partition : storedPartitions) {
            int columnIndex = file.getColumns().indexOf(partition.column());
            vectors.set(
                    columnIndex,
                    completeValues(batch.getColumn(columnIndex), file.getAbsentRows(columnIndex), partition));
        }
        for (Partition partition : addedPartitions) {
            vectors.add(ColumnVector.of(SqlType.TEXT, Collections.nCopies(batch.rowCount(), partition.text())));
        }
        return new RowBatch(vectors, batch.rowCount());
    }

    /** Returns {@code values} as text, with the value of {@code partition} in {@code absentRows}, and verifies the other rows. */
    private ColumnVector completeValues(ColumnVector values, BitSet absentRows, Partition partition) {
        VectorBuilder texts = new VectorBuilder(SqlType.TEXT, values.size());
        Object expected = parseValue(partition.text(), partition.column());
        for (int index = 0; index < values.size(); index++) {
            Object value = values.getValue(index);
            String text = absentRows.get(index)
                    ? partition.text()
                    : value == null ? null : TextFormat.formatValue(value, values.getType(), timeZone);
            texts.appendValue(text);
            try {
                if (partition.isBelowArgument() && !Objects.equals(parseValue(text, partition.column()), expected)) {
                    throw new UsageException(
                            "the value " + text + " contradicts the directory " + partition.directoryName()
                                    + "; to load the files' values, pass the files instead of their directory");
                }
            } catch (UsageException | WharfException exception) {
                errors.addError(index, getPositionUnit() + " " + getLineNumber(index), partition.column(), exception);
            }
        }
        return texts.build();
    }

    private @Nullable Object parseValue(@Nullable String text, ResultColumn column) {
        return text == null ? null : Values.normalizeValue(TextFormat.parseValue(text, column.type(), timeZone));
    }

    private @Nullable String convertValue(String encodedText, ResultColumn column, CsvDialect dialect) {
        // Some versions of DuckDB write NULL for a null value, and every writer does so for that string.
        if (encodedText.equals("NULL") && TypeFamily.classifyKind(column.type().kind()) == TypeFamily.TEXT) {
            throw new UsageException("NULL is ambiguous; rename it to " + NULL_MARKER
                    + " for a null value, or to %4EULL for the string");
        }
        if (encodedText.equals(NULL_MARKER) || encodedText.equals("NULL")) {
            return null;
        }
        String text = decodeEscapes(encodedText);
        // Programs write a decimal point in directory names even if their files have a decimal comma.
        if (TypeFamily.classifyKind(column.type().kind()).isNumber()
                && dialect.decimalMark() != CsvDialect.DecimalMark.POINT
                && DecimalPointCheck.isAmbiguousNumber(text)) {
            throw new UsageException("the point in \"" + text + "\" may separate thousands; if so, remove it from the"
                    + " name, and otherwise add --decimal-mark point or append 0 to the name");
        }
        return new CsvDialect(dialect.encoding(), dialect.dateOrder(), null)
                .convertField(text, column.type(), timeZone);
    }

    /** A plus sign, and a percent sign that begins no escape, are literal. */
    private static String decodeEscapes(String text) {
        String decoded = URLDecoder.decode(
                text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8);
        if (decoded.indexOf('\uFFFD') >= 0) {
            throw new UsageException("\"" + text + "\" in a directory's name is not valid UTF-8; rename the directory");
        }
        return decoded;
    }
}
