package io.wharf.table.write;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.ColumnLists;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.TableStorage;
import io.wharf.table.index.KeySearchSources;
import io.wharf.table.index.PrimaryKeyRuns;
import io.wharf.table.index.StoredIndex;
import io.wharf.table.index.UniqueSearch;
import io.wharf.table.key.DuplicateKeySearch;
import io.wharf.table.key.DuplicateKeySearch.Duplicate;
import io.wharf.table.key.KeyRange;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Checks NOT NULL and the primary key on rows and on whole segments. */
final class ConstraintChecks {

    private ConstraintChecks() {}

    /** Throws 23502 for the first of {@code rows} that has a NULL in a column that allows none. */
    static void checkNotNull(TableDefinition table, RowBatch rows) {
        int failingRow = rows.rowCount();
        ColumnDefinition failingColumn = null;
        for (int columnIndex = 0; columnIndex < table.columns().size(); columnIndex++) {
            ColumnVector vector = rows.getColumn(columnIndex);
            int nullIndex = vector.getNulls() != null && isRequired(table, columnIndex) ? findFirstNull(vector) : -1;
            if (nullIndex >= 0 && nullIndex < failingRow) {
                failingRow = nullIndex;
                failingColumn = table.columns().get(columnIndex);
            }
        }
        if (failingColumn != null) {
            throw TableErrors.createNotNullViolation(table, failingColumn, rows, failingRow);
        }
    }

    /** Returns whether rows that are valid for {@code previous} may be invalid for {@code altered}. */
    static boolean addsConstraints(TableDefinition previous, TableDefinition altered) {
        return !previous.equals(altered)
                && (addsPrimaryKey(previous, altered)
                        || !listNewlyRequiredColumns(previous, altered).isEmpty());
    }

    /** Checks the live rows of {@code segments} against the constraints that {@code table} has and {@code previous} lacks. */
    static void checkAddedConstraints(
            TableStorage storage, TableDefinition previous, TableState table, List<TableSegment> segments) {
        TableDefinition altered = table.getDefinition();
        for (ColumnDefinition column : listNewlyRequiredColumns(previous, altered)) {
            if (segments.stream().anyMatch(segment -> hasLiveNull(segment, column))) {
                throw TableErrors.createExistingNullError(altered, column);
            }
        }
        if (addsPrimaryKey(previous, altered)) {
            findDuplicateKey(storage, table, segments).ifPresent(duplicate -> {
                throw TableErrors.createExistingDuplicateError(table, duplicate.address());
            });
        }
    }

    /** Throws 23505, or 21000 if {@code policy} says so, if a row of {@code newFiles} has the key of another live row. */
    static void checkNewKeys(
            TableStorage storage, TableState table, List<TableSegment> newFiles, TableWriter.RepeatedKeyPolicy policy) {
        findDuplicateKey(storage, table, newFiles).ifPresent(duplicate -> {
            throw duplicate.bothUnchecked() && policy == TableWriter.RepeatedKeyPolicy.CARDINALITY_VIOLATION
                    ? TableErrors.createCardinalityViolation()
                    : TableErrors.createUniqueViolation(table, duplicate.address());
        });
    }

    /** Searches for a live row of {@code unchecked}, segments of {@code table}, whose key another live row has. */
    static Optional<Duplicate> findDuplicateKey(TableStorage storage, TableState table, List<TableSegment> unchecked) {
        KeyRange range = unchecked.stream()
                .map(segment -> segment.getRows().getKeyRange())
                .reduce(KeyRange.EMPTY, KeyRange::union);
        StoredIndex index = PrimaryKeyRuns.findIndexForBulkSearch(
                table, unchecked.stream().mapToLong(TableSegment::getRowCount).sum());
        List<TableSegment> others = index == null
                ? table.getTree().listSegments(0, Long.MAX_VALUE, range)
                : index.listUncoveredSegments(table.getTree(), range);
        others.removeAll(new HashSet<>(unchecked));
        Optional<Duplicate> duplicate = findDuplicateKey(storage, unchecked, others);
        if (index == null || duplicate.isPresent()) {
            return duplicate;
        }
        UniqueSearch runs = new UniqueSearch(storage, table, index.layout(), index.runs(), List.of());
        return unchecked.stream()
                .flatMap(segment -> runs.findViolation(segment, 0).stream())
                .findFirst()
                .map(violation -> new Duplicate(violation.address(), false));
    }

    /** Searches for a live row of {@code unchecked} whose key another live row of either list has. */
    static Optional<Duplicate> findDuplicateKey(
            TableStorage storage, List<TableSegment> unchecked, List<TableSegment> others) {
        DuplicateKeySearch search =
                KeySearchSources.createSearch(storage, KeySearchSources.loadKeys(storage, unchecked), others);
        return storage
                .getComputeWorkers()
                .mapInParallel(
                        IntStream.range(0, search.getPartitionCount()).boxed().toList(), search::searchPartition)
                .stream()
                .flatMap(Optional::stream)
                .findFirst();
    }

    private static boolean addsPrimaryKey(TableDefinition previous, TableDefinition altered) {
        return !altered.primaryKey().isEmpty()
                && !ColumnLists.listColumnIds(ColumnLists.listKeyColumns(altered))
                        .equals(ColumnLists.listColumnIds(ColumnLists.listKeyColumns(previous)));
    }

    private static List<ColumnDefinition> listNewlyRequiredColumns(TableDefinition previous, TableDefinition altered) {
        List<Integer> previousIds = ColumnLists.listColumnIds(listRequiredColumns(previous));
        return listRequiredColumns(altered).stream()
                .filter(column -> !previousIds.contains(column.id()))
                .filter(column -> column.id() < previous.nextColumnId() || column.missingValueText() == null)
                .toList();
    }

    private static List<ColumnDefinition> listRequiredColumns(TableDefinition table) {
        return IntStream.range(0, table.columns().size())
                .filter(index -> isRequired(table, index))
                .mapToObj(table.columns()::get)
                .toList();
    }

    private static boolean isRequired(TableDefinition table, int columnIndex) {
        return table.columns().get(columnIndex).notNull() || table.primaryKey().contains(columnIndex);
    }

    private static boolean hasLiveNull(TableSegment segment, ColumnDefinition column) {
        if (segment.getRows() instanceof StoredFile file) {
            ColumnStatistics statistics = file.findStatistics(column.id());
            if (statistics == null ? column.missingValueText() != null : statistics.nullCount() == 0) {
                return false;
            }
        }
        try (RowStream rows = segment.readLiveRows(List.of(column))) {
            for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                if (findFirstNull(batch.getColumn(0)) >= 0) {
                    return true;
                }
            }
            return false;
        }
    }

    private static int findFirstNull(ColumnVector vector) {
        for (int index = 0; index < vector.size(); index++) {
            if (vector.isNull(index)) {
                return index;
            }
        }
        return -1;
    }
}
