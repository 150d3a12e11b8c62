package io.wharf.executor.general;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.LargeNumerics;
import io.wharf.data.SqlType;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.duckdb.ParquetFiles;
import io.wharf.executor.printer.ConstantPrinter;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Prints the live rows of some segments of a table as a union of Parquet scans and a scan of Java vectors. */
final class ScanPrinter {
    /** Files that one {@code read_parquet} call can scan with one projection and one filter. */
    private record FileGroup(
            Map<Integer, SqlType> storedTypesByColumnId,
            Map<Integer, SqlType> shortDecimalTypesByColumnId,
            Set<Integer> recodedColumnIds,
            boolean hasDeletions,
            int layoutVersion) {}

    private static final int MAX_PLANNED_FILE_COUNT = 1000;
    private static final String FILE_INDEX = "CAST(file_index AS BIGINT)";

    private final List<ColumnDefinition> columns;
    private final boolean needsAddress;
    private final QueryResources resources;
    private final List<String> paths = new ArrayList<>();

    /** {@code symbols} are outputs of {@code scan}, in order. */
    ScanPrinter(Plan.TableScan scan, List<Symbol> symbols, QueryResources resources) {
        this.columns = symbols.stream()
                .filter(symbol -> !symbol.equals(scan.rowAddress()))
                .map(symbol -> scan.table().columns().get(scan.columns().indexOf(symbol)))
                .toList();
        this.needsAddress = symbols.size() > columns.size();
        this.resources = resources;
    }

    /** Returns the paths of the files that {@link #printSegments} has named. */
    List<String> getPaths() {
        return paths;
    }

    String printSegments(List<Segment> tableSegments) {
        List<Segment> segments = resources.splitPartialSegments(tableSegments, columns);
        List<Segment> files = segments.stream()
                .filter(segment -> segment.data() instanceof DataFile)
                .toList();
        List<Segment> memorySegments = segments.stream()
                .filter(segment -> segment.data() instanceof MemoryRows)
                .toList();
        if (files.isEmpty()) {
            return printMemoryRows(memorySegments);
        }
        return files.stream()
                        .collect(Collectors.groupingBy(this::getFileGroup, LinkedHashMap::new, Collectors.toList()))
                        .values()
                        .stream()
                        .map(this::printFiles)
                        .collect(Collectors.joining(" UNION ALL "))
                + (memorySegments.isEmpty() ? "" : " UNION ALL " + printMemoryRows(memorySegments));
    }

    private FileGroup getFileGroup(Segment segment) {
        DataFile file = (DataFile) segment.data();
        Map<Integer, SqlType> storedTypes = new HashMap<>();
        Set<Integer> recodedColumnIds = new HashSet<>();
        Map<Integer, SqlType> shortDecimalTypes = new HashMap<>();
        for (ColumnDefinition column : columns) {
            ColumnStatistics statistics = file.findStatistics(column.id());
            if (statistics != null) {
                storedTypes.put(column.id(), statistics.storedType());
                if (statistics.shortDecimalType() != null) {
                    shortDecimalTypes.put(column.id(), statistics.shortDecimalType());
                } else if (SqlType.NUMERIC.equals(Objects.requireNonNullElse(
                                statistics.storedType().elementType(), statistics.storedType()))
                        && !(statistics.lowerBound() instanceof BigDecimal bound && !LargeNumerics.isLarge(bound))) {
                    recodedColumnIds.add(column.id());
                }
            }
        }
        return new FileGroup(
                storedTypes, shortDecimalTypes, recodedColumnIds, hasDeletions(segment), file.getLayoutVersion());
    }

    /** Prints {@code segments}, which are of one {@link FileGroup}. */
    private String printFiles(List<Segment> segments) {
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
        List<String> groupPaths = resources
                .getScans()
                .addScan(
                        segments.stream()
                                .map(segment -> (DataFile) segment.data())
                                .toList(),
                        columns);
        paths.addAll(groupPaths);
        // Only with union_by_name does DuckDB plan with the row counts and statistics of all files. It then opens them
        // first.
        boolean mergesStatistics = segments.size() > 1 && segments.size() <= MAX_PLANNED_FILE_COUNT;
        String sql = printSelect(
                items,
                "read_parquet(" + printList(groupPaths, DuckDbTypes::quoteString)
                        + ", hive_partitioning = false, union_by_name = " + mergesStatistics + ")");
        if (!group.hasDeletions) {
            return sql;
        }
        return sql + " WHERE " + resources.addLivenessTest(segments, FILE_INDEX, "file_row_number");
    }

    private static String printColumn(ColumnDefinition column, FileGroup group) {
        SqlType storedType = group.storedTypesByColumnId.get(column.id());
        if (storedType == null) {
            return printMissingValue(column, "file_row_number");
        }
        String sql = ParquetFiles.formatDecodedColumn("c" + column.id(), storedType, group.layoutVersion);
        if (group.recodedColumnIds.contains(column.id())) {
            sql = storedType.elementType() == null
                    ? recodeNumeric(sql)
                    : "list_transform(" + sql + ", lambda element: " + recodeNumeric("element") + ")";
        }
        return storedType.hasSameRepresentation(column.type())
                        && !group.shortDecimalTypesByColumnId.containsKey(column.id())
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

    /** Files of cluster format 2 and earlier have the negated {@link LargeNumerics#LIMIT} without its code. */
    private static String recodeNumeric(String sql) {
        BigDecimal number = LargeNumerics.LIMIT.negate();
        return """
                CASE WHEN struct_extract(%1$s, 'value') = %2$s AND struct_extract(%1$s, 'excess') = '' \
                THEN struct_update(%1$s, excess := '%3$s') ELSE %1$s END""".formatted(sql, number, LargeNumerics.encodeNumeric(number));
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

    private static boolean hasDeletions(Segment segment) {
        return segment.deletions().getDeletedCount() > 0;
    }

    private static String printSelect(List<String> items, String fromItem) {
        return "SELECT " + (items.isEmpty() ? "1" : String.join(", ", items)) + " FROM " + fromItem;
    }

    private static <T> String printList(List<T> items, Function<T, String> printer) {
        return items.stream().map(printer).collect(Collectors.joining(", ", "[", "]"));
    }
}
