package io.wharf.executor.general;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.duckdb.ParquetFiles;
import io.wharf.executor.printer.ConstantPrinter;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DataFile;
import io.wharf.table.DeletionMask;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints the live rows of some segments of a table as a union of Parquet scans and a scan of Java vectors. */
final class ScanPrinter {
    /** Files that one {@code read_parquet} call can scan with one projection and one filter. */
    private record FileGroup(Set<Integer> missingColumnIds, boolean hasDeletions) {}

    private static final String FILE_INDEX = "CAST(file_index AS BIGINT)";

    private final List<ColumnDefinition> columns;
    private final boolean needsAddress;
    private final QueryResources resources;
    private final Function<DataFile, Path> localPaths;

    /** {@code symbols} are outputs of {@code scan}, in order. */
    ScanPrinter(
            Plan.TableScan scan, List<Symbol> symbols, QueryResources resources, Function<DataFile, Path> localPaths) {
        this.columns = symbols.stream()
                .filter(symbol -> !symbol.equals(scan.rowAddress()))
                .map(symbol -> scan.table().columns().get(scan.columns().indexOf(symbol)))
                .toList();
        this.needsAddress = symbols.size() > columns.size();
        this.resources = resources;
        this.localPaths = localPaths;
    }

    String printSegments(List<Segment> segments) {
        Map<FileGroup, List<Segment>> fileGroups = new LinkedHashMap<>();
        List<Segment> memorySegments = new ArrayList<>();
        for (Segment segment : segments) {
            if (segment.data() instanceof DataFile file) {
                Set<Integer> missingIds = columns.stream()
                        .map(ColumnDefinition::id)
                        .filter(id -> file.findStatistics(id) == null)
                        .collect(Collectors.toSet());
                fileGroups
                        .computeIfAbsent(new FileGroup(missingIds, hasDeletions(segment)), _ -> new ArrayList<>())
                        .add(segment);
            } else {
                memorySegments.add(segment);
            }
        }
        List<String> branches = new ArrayList<>();
        fileGroups.forEach((group, files) -> branches.add(printFiles(group, files)));
        if (branches.isEmpty() || !memorySegments.isEmpty()) {
            branches.add(printMemoryRows(memorySegments));
        }
        return String.join(" UNION ALL ", branches);
    }

    private String printFiles(FileGroup group, List<Segment> segments) {
        List<String> items = new ArrayList<>();
        for (ColumnDefinition column : columns) {
            items.add(
                    group.missingColumnIds.contains(column.id())
                            ? printMissingValue(column)
                            : ParquetFiles.formatDecodedColumn("c" + column.id(), column.type()));
        }
        if (needsAddress) {
            items.add("CAST("
                    + printList(
                            segments, segment -> Long.toString(segment.data().getFirstRowId())) + " AS BIGINT[])["
                    + FILE_INDEX + " + 1] + file_row_number");
        }
        String paths = printList(
                segments,
                segment -> DuckDbTypes.quoteString(
                        localPaths.apply((DataFile) segment.data()).toString()));
        String sql = printSelect(items, "read_parquet(" + paths + ", hive_partitioning = false)");
        if (!group.hasDeletions) {
            return sql;
        }
        DeletionMask[] masks = segments.stream().map(Segment::deletions).toArray(DeletionMask[]::new);
        return sql + " WHERE "
                + resources.addCallback(
                        List.of(SqlType.BIGINT, SqlType.BIGINT),
                        SqlType.BOOLEAN,
                        false,
                        List.of(FILE_INDEX, "file_row_number"),
                        arguments -> testLiveness(masks, arguments));
    }

    private static ColumnVector testLiveness(DeletionMask[] masks, RowBatch arguments) {
        long[] fileIndexes = ((LongVector) arguments.getColumn(QueryResources.FIRST_ARGUMENT_INDEX)).getValues();
        long[] positions = ((LongVector) arguments.getColumn(QueryResources.FIRST_ARGUMENT_INDEX + 1)).getValues();
        long[] flags = new long[arguments.rowCount()];
        int index = 0;
        while (index < flags.length) {
            long fileIndex = fileIndexes[index];
            long wordIndex = positions[index] >>> 6;
            long liveFlags = ~masks[(int) fileIndex].getWord((int) wordIndex);
            for (;
                    index < flags.length && positions[index] >>> 6 == wordIndex && fileIndexes[index] == fileIndex;
                    index++) {
                flags[index] = liveFlags >>> positions[index] & 1;
            }
        }
        return new LongVector(SqlType.BOOLEAN, flags.length, null, flags);
    }

    private static String printMissingValue(ColumnDefinition column) {
        String text = column.missingValueText();
        return ConstantPrinter.printConstant(
                column.type(), text == null ? null : TextFormat.parseValue(text, column.type(), ZoneOffset.UTC));
    }

    /** Scans the vectors in place. If needed, an extra column holds each row's address, or -1 for a deleted row. */
    private String printMemoryRows(List<Segment> segments) {
        boolean hasDeletions = segments.stream().anyMatch(ScanPrinter::hasDeletions);
        boolean hasAddressColumn = needsAddress || hasDeletions || columns.isEmpty();
        List<SqlType> types =
                new ArrayList<>(columns.stream().map(ColumnDefinition::type).toList());
        if (hasAddressColumn) {
            types.add(SqlType.BIGINT);
        }
        List<RowBatch> batches = new ArrayList<>();
        for (Segment segment : segments) {
            MemoryRows rows = (MemoryRows) segment.data();
            List<ColumnVector> vectors =
                    new ArrayList<>(columns.stream().map(rows::getColumn).toList());
            if (hasAddressColumn) {
                vectors.add(createAddresses(segment));
            }
            batches.add(new RowBatch(vectors, rows.getRowCount()));
        }
        List<String> items = IntStream.range(0, columns.size() + (needsAddress ? 1 : 0))
                .mapToObj(index -> "c" + index)
                .toList();
        return printSelect(items, resources.addRelation(types, batches))
                + (hasDeletions ? " WHERE c" + columns.size() + " <> -1" : "");
    }

    private static ColumnVector createAddresses(Segment segment) {
        long firstRowId = segment.data().getFirstRowId();
        long[] addresses = new long[segment.data().getRowCount()];
        long deletedFlags = 0;
        for (int position = 0; position < addresses.length; position++) {
            if (position % Long.SIZE == 0) {
                deletedFlags = segment.deletions().getWord(position / Long.SIZE);
            }
            addresses[position] = (deletedFlags >>> position & 1) == 0 ? firstRowId + position : -1;
        }
        return new LongVector(SqlType.BIGINT, addresses.length, null, addresses);
    }

    private static boolean hasDeletions(Segment segment) {
        return segment.deletions().getDeletedCount() > 0;
    }

    private static String printSelect(List<String> items, String fromItem) {
        return "SELECT " + (items.isEmpty() ? "1" : String.join(", ", items)) + " FROM " + fromItem;
    }

    private static String printList(List<Segment> segments, Function<Segment, String> printer) {
        return segments.stream().map(printer).collect(Collectors.joining(", ", "[", "]"));
    }
}
