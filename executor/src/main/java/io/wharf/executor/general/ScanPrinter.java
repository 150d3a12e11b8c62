package io.wharf.executor.general;

import io.wharf.common.Cancellation;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.duckdb.DuckDbRelation;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.duckdb.ParquetFiles;
import io.wharf.executor.printer.ConstantPrinter;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import io.wharf.table.DeletionMask;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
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
    private record FileGroup(Map<Integer, SqlType> storedTypesByColumnId, boolean hasDeletions, int layoutVersion) {}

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

    /** Prints {@code segments}, whose files a {@link StreamedScan} reads with one query each in {@code fileLane}. */
    String printStreamedSegments(
            List<Segment> segments, DataFileCache cache, Lane fileLane, Cancellation cancellation) {
        List<SqlType> types = listTypes(needsAddress);
        StreamedScan.FileQuery fileQuery = (segment, path) ->
                fileLane.startNestedQuery(nested -> printFiles(List.of(segment), _ -> path, nested), types);
        return printUnion(
                segments,
                files -> printSelect(
                        listOutputNames(),
                        resources.addRelation(new DuckDbRelation(
                                types,
                                files.stream()
                                        .mapToLong(file -> file.data().getRowCount())
                                        .sum(),
                                () -> new StreamedScan(
                                        cache, files, resources.getThreadCount(), fileQuery, cancellation)))));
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
        for (ColumnDefinition column : columns) {
            ColumnStatistics statistics = file.findStatistics(column.id());
            if (statistics != null) {
                storedTypes.put(column.id(), statistics.storedType());
            }
        }
        return new FileGroup(storedTypes, hasDeletions(segment), file.getLayoutVersion());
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
        String paths = printList(
                segments,
                segment -> DuckDbTypes.quoteString(
                        localPaths.apply((DataFile) segment.data()).toString()));
        // Only with union_by_name does DuckDB plan with the row counts and statistics of all files. It then opens them
        // first.
        boolean mergesStatistics = segments.size() > 1 && segments.size() <= MAX_PLANNED_FILE_COUNT;
        String sql = printSelect(
                items,
                "read_parquet(" + paths + ", hive_partitioning = false, union_by_name = " + mergesStatistics + ")");
        if (!group.hasDeletions) {
            return sql;
        }
        DeletionMask[] masks = segments.stream().map(Segment::deletions).toArray(DeletionMask[]::new);
        return sql + " WHERE "
                + fileResources.addCallback(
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

    private static String printColumn(ColumnDefinition column, FileGroup group) {
        SqlType storedType = group.storedTypesByColumnId.get(column.id());
        if (storedType == null) {
            return ConstantPrinter.printConstant(column.type(), column.parseMissingValue());
        }
        String sql = ParquetFiles.formatDecodedColumn("c" + column.id(), storedType, group.layoutVersion);
        return storedType.equals(column.type())
                ? sql
                : "CAST(" + sql + " AS " + DuckDbTypes.formatType(column.type()) + ")";
    }

    /** Scans the vectors in place. If needed, an extra column holds each row's address, or -1 for a deleted row. */
    private String printMemoryRows(List<Segment> segments) {
        boolean hasDeletions = segments.stream().anyMatch(ScanPrinter::hasDeletions);
        boolean hasAddressColumn = needsAddress || hasDeletions || columns.isEmpty();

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
        return printSelect(listOutputNames(), resources.addRelation(listTypes(hasAddressColumn), batches))
                + (hasDeletions ? " WHERE c" + columns.size() + " <> -1" : "");
    }

    private List<SqlType> listTypes(boolean hasAddressColumn) {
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
