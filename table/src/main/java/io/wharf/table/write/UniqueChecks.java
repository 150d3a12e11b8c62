package io.wharf.table.write;

import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowIdSpace;
import io.wharf.table.RowReader;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.index.IndexBuild;
import io.wharf.table.index.IndexEdits;
import io.wharf.table.index.IndexLayout;
import io.wharf.table.index.IndexRun;
import io.wharf.table.index.KeyProbes;
import io.wharf.table.index.RunBuilder;
import io.wharf.table.index.RunGroup;
import io.wharf.table.index.StoredIndex;
import io.wharf.table.index.TableIndexes;
import io.wharf.table.index.UniqueSearch;
import io.wharf.table.index.UniqueSearch.Violation;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.state.ChangeValidator;
import io.wharf.table.state.RowIdCounters;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** Enforces the unique indexes of {@code table}, a transaction's view. The primary key is checked by {@link ConstraintChecks}. */
record UniqueChecks(TableStorage storage, TableState table) {
    /**
     * Throws 23505 if an uncommitted row from {@code firstAddress} has the key of another live row. It is 21000 if that row is new
     * too, and {@code cardinalityLayoutIds} has the index.
     */
    void checkNewRows(long firstAddress, Set<Long> cardinalityLayoutIds) {
        for (StoredIndex index : table.getIndexes().listUniqueIndexes()) {
            List<TableSegment> uncovered = index.listUncoveredSegments(table.getTree());
            UniqueSearch added = createSearch(
                    index,
                    uncovered.stream()
                            .filter(segment -> segment.getEndRowId() > firstAddress)
                            .toList());
            UniqueSearch earlier = createSearch(
                            index,
                            uncovered.stream()
                                    .filter(segment -> segment.getFirstRowId() < firstAddress)
                                    .toList())
                    .addRuns(index.runs());
            findViolation(
                            index,
                            added,
                            earlier,
                            segment -> Math.clamp(firstAddress - segment.getFirstRowId(), 0, Integer.MAX_VALUE))
                    .ifPresent(violation -> {
                        throw violation.otherAddress() >= firstAddress
                                        && cardinalityLayoutIds.contains(
                                                index.layout().getId())
                                ? TableErrors.createCardinalityViolation()
                                : TableErrors.createUniqueViolation(table, index.layout(), violation.address());
                    });
        }
    }

    /** Compares the rows of {@code added}, from {@code getStartPosition} in its segments, with each other and with all others, which {@code earlier} has. */
    private Optional<Violation> findViolation(
            StoredIndex index, UniqueSearch added, UniqueSearch earlier, ToIntFunction<TableSegment> getStartPosition) {
        return earlier.findViolation(added.runs())
                .or(() -> added.segments().stream()
                        .flatMap(segment -> UniqueSearch.createForTable(storage, table, index)
                                .findViolation(segment, getStartPosition.applyAsInt(segment))
                                .stream())
                        .findFirst());
    }

    /** Throws 40001 if a row that others have committed since {@code validated} has the key of an uncommitted one. */
    void checkConcurrentRows(RowIdCounters validated) {
        for (StoredIndex index : table.getIndexes().listUniqueIndexes()) {
            List<TableSegment> staged = table.listSegments(RowIdSpace.STAGED);
            List<TableSegment> added = staged.isEmpty() ? List.of() : table.listSegmentsAddedSince(validated);
            long addedRowCount = added.stream()
                    .mapToLong(segment -> segment.getRowCount() - segment.findFirstPositionAddedSince(validated))
                    .sum();
            // The smaller side supplies the probes.
            boolean probesStagedRows =
                    staged.stream().mapToLong(TableSegment::getLiveRowCount).sum() < addedRowCount;
            UniqueSearch search =
                    probesStagedRows ? UniqueSearch.createForTable(storage, table, index) : createSearch(index, staged);
            for (TableSegment segment : probesStagedRows ? staged : added) {
                rejectAsConflict(
                        index,
                        search.findViolation(
                                segment, probesStagedRows ? 0 : segment.findFirstPositionAddedSince(validated)));
            }
        }
    }

    /** Throws 40001 if a committed row with one of {@code primaryKeys} has the key of an uncommitted one, as it can once its deletion is undone. */
    void checkRestoredRows(RowBatch primaryKeys) {
        for (StoredIndex index : table.getIndexes().listUniqueIndexes()) {
            long[] addresses = Arrays.stream(table.findKeys(primaryKeys))
                    .filter(address -> address != TableSnapshot.ABSENT)
                    .sorted()
                    .toArray();
            if (addresses.length > 0) {
                RowBatch input = RowReader.readAddresses(
                        table, index.layout().getInputColumns(), addresses, RowReader::readPositions);
                rejectAsConflict(
                        index,
                        createSearch(index, table.listSegments(RowIdSpace.STAGED))
                                .findViolation(KeyProbes.encodeRows(index.layout(), input, row -> addresses[row])));
            }
        }
    }

    private void rejectAsConflict(StoredIndex index, Optional<Violation> violation) {
        if (violation.isPresent()) {
            throw TableErrors.createSerializationFailure(
                    ChangeValidator.CONCURRENT_INSERT,
                    TableErrors.createUniqueViolation(
                            table, index.layout(), violation.get().address()));
        }
    }

    private UniqueSearch createSearch(StoredIndex index, List<TableSegment> segments) {
        return UniqueSearch.createForSegments(storage, table, index.layout(), segments);
    }

    /** Returns {@code table} with runs for the unique indexes that {@code previous} lacks, or throws 23505. */
    static TableState buildAddedIndexes(UploadScope scope, TableIndexes previous, TableState table) {
        TableState result = table;
        for (StoredIndex index : table.getIndexes().listUniqueIndexes()) {
            IndexLayout layout = index.layout();
            if (previous.findIndex(layout.getId()) == null || !layout.isStorable()) {
                layout.requireStorable();
                result = indexStagedFiles(
                        scope, result.withIndexes(result.getIndexes().markUncommitted(layout.getId())), layout);
                result = extendIndex(scope, result, layout, result.getTree().listSegments(), _ -> 0);
            }
        }
        return result;
    }

    /** Adds the rows that others have committed since {@code validated} to the indexes of {@link #buildAddedIndexes}, or throws 23505. */
    static TableState extendAddedIndexes(UploadScope scope, TableState table, RowIdCounters validated) {
        TableState result = table;
        for (StoredIndex index : table.getIndexes().listUncommittedIndexes()) {
            result = extendIndex(
                    scope,
                    result,
                    index.layout(),
                    result.listSegmentsAddedSince(validated),
                    segment -> segment.findFirstPositionAddedSince(validated));
        }
        return result;
    }

    private static TableState indexStagedFiles(UploadScope scope, TableState table, IndexLayout layout) {
        SegmentTree tree = table.getTree();
        for (TableSegment segment : UniqueSearch.createForSegments(
                        scope.storage(), table, layout, table.listSegments(RowIdSpace.STAGED))
                .segments()) {
            if (segment.getRows() instanceof StoredFile file) {
                DataFileDescriptor indexed = file.getDescriptor().toBuilder()
                        .addIndexes(RunBuilder.indexFile(
                                scope, layout, file.readColumns(layout.getInputColumns()), file.getRowCount(), _ -> {}))
                        .build();
                tree = tree.putSegment(segment.withRows(
                        new StoredFile(scope.storage(), indexed, file.getRowIds(), table.getKeyColumns())));
            }
        }
        return table.withTree(tree);
    }

    /** Builds runs for the committed files among {@code unchecked}, and compares the rows of all of them with the whole table. */
    private static TableState extendIndex(
            UploadScope scope,
            TableState table,
            IndexLayout layout,
            List<TableSegment> unchecked,
            ToIntFunction<TableSegment> getStartPosition) {
        Map<Boolean, List<TableSegment>> byBuilding = unchecked.stream()
                .collect(Collectors.partitioningBy(segment -> segment.getRows() instanceof StoredFile
                        && segment.getFirstRowId() < RowIdSpace.STAGED.firstId));
        IndexBuild build = new IndexBuild(scope, table, layout, byBuilding.getOrDefault(true, List.of()));
        List<RunGroup> groups = build.writeRunGroups();
        TableState extended = IndexEdits.applyEdit(
                table.withIndexes(table.getIndexes().addUncommittedGroups(layout.getId(), groups)),
                build.createEdit(groups).build());
        List<IndexRun> earlierRuns = Objects.requireNonNull(table.getIndexes().findIndex(layout.getId()))
                .runs();
        StoredIndex index = Objects.requireNonNull(extended.getIndexes().findIndex(layout.getId()));
        UniqueChecks checks = new UniqueChecks(scope.storage(), extended);
        List<TableSegment> others = byBuilding.getOrDefault(false, List.of());
        UniqueSearch added = checks.createSearch(index, others)
                .addRuns(index.runs().subList(earlierRuns.size(), index.runs().size()));
        List<TableSegment> earlier = new ArrayList<>(index.listUncoveredSegments(extended.getTree()));
        earlier.removeAll(others.stream()
                .filter(segment -> getStartPosition.applyAsInt(segment) == 0)
                .collect(Collectors.toSet()));
        checks.findViolation(index, added, checks.createSearch(index, earlier).addRuns(earlierRuns), getStartPosition)
                .ifPresent(violation -> {
                    throw TableErrors.createExistingDuplicateError(extended, layout, violation.address());
                });
        return extended;
    }
}
