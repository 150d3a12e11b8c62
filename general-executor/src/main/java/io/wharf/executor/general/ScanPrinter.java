package io.wharf.executor.general;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.duckdb.ParquetFiles;
import io.wharf.executor.printer.ConstantPrinter;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import io.wharf.table.cache.ScannedFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints the live rows of some segments of a table as a union of Parquet scans and a scan of Java vectors. */
final class ScanPrinter {
    /** Files that one {@code read_parquet} call can scan with one projection and one filter. */
    private record FileGroup(
            Map<Integer, SqlType> storedTypesByColumnId,
            Map<Integer, SqlType> shortDecimalTypesByColumnId,
            boolean hasDeletions,
            int layoutVersion) {}

    private static final int MAX_PLANNED_FILE_COUNT = 1000;
    private static final String FILE_INDEX = "CAST(file_index AS BIGINT)";

    private final List<ColumnDefinition> columns;
    private final boolean needsAddress;
    private final QueryResources resources;

    /** {@code symbols} are outputs of {@code scan}, in order. */
    ScanPrinter(Plan.TableScan scan, List<Symbol> symbols, QueryResources resources) {
        this.columns = symbols.stream()
                .filter(symbol -> !symbol.equals(scan.rowAddress()))
                .map(symbol -> scan.table().columns().get(scan.columns().indexOf(symbol)))
                .toList();
        this.needsAddress = symbols.size() > columns.size();
        this.resources = resources;
    }

    /** Prints {@code segments}, whose files are all on local disk. */
    String printSegments(List<Segment> segments, Function<DataFile, Path> localPaths) {
        return printUnion(
                segments,
                files -> files.stream()
                        .collect(Collectors.groupingBy(this::getFileGroup, LinkedHashMap::new, Collectors.toList()))
                        .values()
                        .stream()
                        .map(group -> printFiles(group, localPaths, resources))
                        .collect(Collectors.joining(" UNION ALL ")));
    }

    /** Prints {@code segments}, whose files the worker reads with one query each as they are downloaded. */
    String printStreamedSegments(List<Segment> segments, DataFileCache cache) {
        QueryResources.FilePrinter filePrinter =
                (segment, path, fileResources) -> printFiles(List.of(segment), _ -> path, fileResources);
        return printUnion(
                segments,
                files -> printSelect(
                        listOutputNames(),
                        resources.addStreamedFiles(listTypes(columns, needsAddress), files, cache, filePrinter)));
    }

    private String printUnion(List<Segment> segments, Function<List<Segment>, String> filePrinter) {
        List<Segment> files = segments.stream()
                .filter(segment -> segment.data() instanceof DataFile)
                .toList();
        List<Segment> memorySegments = segments.stream()
                .filter(segment -> segment.data() instanceof MemoryRows)
                .toList();
        if (files.isEmpty()) {
            return printMemoryRows(memorySegments);
        }
        return filePrinter.apply(files)
                + (memorySegments.isEmpty() ? "" : " UNION ALL " + printMemoryRows(memorySegments));
    }

    private FileGroup getFileGroup(Segment segment) {
        DataFile file = (DataFile) segment.data();
        Map<Integer, SqlType> storedTypes = new HashMap<>();
        Map<Integer, SqlType> shortDecimalTypes = new HashMap<>();
        for (ColumnDefinition column : columns) {
            ColumnStatistics statistics = file.findStatistics(column.id());
            if (statistics != null) {
                storedTypes.put(column.id(), statistics.storedType());
                if (statistics.shortDecimalType() != null) {
                    shortDecimalTypes.put(column.id(), statistics.shortDecimalType());
                }
            }
        }
        return new FileGroup(storedTypes, shortDecimalTypes, hasDeletions(segment), file.getLayoutVersion());
    }

    /** Prints {@code segments}, which are of one {@link FileGroup}, for the query that has {@code fileResources}. */
    private String printFiles(
            List<Segment> segments, Function<DataFile, Path> localPaths, QueryResources fileResources) {
        FileGroup group = getFileGroup(segments.getFirst());
        List<String> items = new ArrayList<>();
        for (ColumnDefinition column : columns) {
            items.add(printColumn(column, group));
        }
        if (needsAddress) {
            items.add("CAST("
                    + printList(
                            segments, segment -> Long.toString(segment.data().getFirstRowId())) + " AS BIGINT[])["
                    + FILE_INDEX + " + 1] + file_row_number");
        }
        String paths = printList(segments, segment -> {
            DataFile file = (DataFile) segment.data();
            return fileResources.addScannedFile(ScannedFile.describeScan(file, localPaths.apply(file), columns));
        });
        // Only with union_by_name does DuckDB plan with the row counts and statistics of all files. It then opens them
        // first.
        boolean mergesStatistics = segments.size() > 1 && segments.size() <= MAX_PLANNED_FILE_COUNT;
        String sql = printSelect(
                items,
                "read_parquet(" + paths + ", hive_partitioning = false, union_by_name = " + mergesStatistics + ")");
        if (!group.hasDeletions) {
            return sql;
        }
        return sql + " WHERE " + fileResources.addLivenessTest(segments, FILE_INDEX, "file_row_number");
    }

    private static String printColumn(ColumnDefinition column, FileGroup group) {
        SqlType storedType = group.storedTypesByColumnId.get(column.id());
        if (storedType == null) {
            return printMissingValue(column, "file_row_number");
        }
        String sql = ParquetFiles.formatDecodedColumn("c" + column.id(), storedType, group.layoutVersion);
        return storedType.equals(column.type()) && !group.shortDecimalTypesByColumnId.containsKey(column.id())
                ? sql
                : "CAST(" + sql + " AS " + DuckDbTypes.formatType(column.type()) + ")";
    }

    /**
     * With a constant, DuckDB could prove a scan empty and skip other inputs of the query, so that their errors would reveal
     * whether a view's hidden rows have another value. It cannot fold a reference to {@code nonNullColumnName}.
     */
    private static String printMissingValue(ColumnDefinition column, String nonNullColumnName) {
        return "CASE WHEN " + nonNullColumnName + " IS NOT NULL THEN "
                + ConstantPrinter.printConstant(column.type(), column.parseMissingValue()) + " END";
    }

    private String printMemoryRows(List<Segment> segments) {
        if (segments.isEmpty()) {
            return printMemoryGroup(segments, columns);
        }
        return segments.stream()
                .collect(Collectors.groupingBy(
                        segment -> columns.stream()
                                .filter(((MemoryRows) segment.data())::storesColumn)
                                .toList(),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .entrySet()
                .stream()
                .map(group -> printMemoryGroup(group.getValue(), group.getKey()))
                .collect(Collectors.joining(" UNION ALL "));
    }

    /** If needed, an extra column holds each row's address, or -1 for a deleted row. */
    private String printMemoryGroup(List<Segment> segments, List<ColumnDefinition> storedColumns) {
        boolean hasDeletions = segments.stream().anyMatch(ScanPrinter::hasDeletions);
        boolean hasAddressColumn =
                needsAddress || hasDeletions || columns.isEmpty() || storedColumns.size() < columns.size();
        String addressName = "c" + storedColumns.size();
        List<String> items = new ArrayList<>();
        int storedIndex = 0;
        for (ColumnDefinition column : columns) {
            items.add(
                    storedIndex < storedColumns.size()
                                    && storedColumns.get(storedIndex).id() == column.id()
                            ? "c" + storedIndex++
                            : printMissingValue(column, addressName));
        }
        if (needsAddress) {
            items.add(addressName);
        }
        return printSelect(
                        items,
                        resources.addMemorySegments(
                                listTypes(storedColumns, hasAddressColumn), segments, storedColumns))
                + (hasDeletions ? " WHERE " + addressName + " <> -1" : "");
    }

    private static List<SqlType> listTypes(List<ColumnDefinition> columns, boolean hasAddressColumn) {
        List<SqlType> types =
                new ArrayList<>(columns.stream().map(ColumnDefinition::type).toList());
        if (hasAddressColumn) {
            types.add(SqlType.BIGINT);
        }
        return types;
    }

    private List<String> listOutputNames() {
        return IntStream.range(0, columns.size() + (needsAddress ? 1 : 0))
                .mapToObj(index -> "c" + index)
                .toList();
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
