package io.wharf.table.write;

import io.wharf.data.vector.RowBatch;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.RowIdSpace;
import io.wharf.table.RowReader;
import io.wharf.table.TableSnapshot;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.state.ChangeValidator;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.RowDifference;
import io.wharf.table.state.RowIdCounters;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.state.TableSubsets;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rows that one statement wrote to one table: those in which {@code after} differs from {@code before}. Both have one base. */
public record StatementChanges(Workspace before, Workspace after, long tableId) {
    /** Returns the indexes of those of {@code keys} whose rows the statement inserted, updated or deleted. */
    public BitSet findWrittenKeys(RowBatch keys) {
        long[] oldAddresses = getView(before).findKeys(keys);
        long[] newAddresses = getView(after).findKeys(keys);
        StagedTable staged = after.getStagedTable(tableId);
        BitSet written = new BitSet();
        for (int index = 0; index < oldAddresses.length; index++) {
            if (oldAddresses[index] != newAddresses[index] && !staged.isMovedRow(oldAddresses[index])) {
                written.set(index);
            }
        }
        return written;
    }

    /** Returns the indexes of those of {@code keys} whose rows earlier statements wrote, in {@code before} or in {@code newBefore}. */
    public BitSet findEarlierWrittenKeys(Workspace newBefore, RowBatch keys) {
        BitSet written = new BitSet();
        if (after.getStagedTable(tableId).replacesRows()) {
            written.set(0, keys.rowCount());
            return written;
        }
        for (Workspace earlier : List.of(before, newBefore)) {
            if (hasWrites(earlier)) {
                written.or(new StatementChanges(Workspace.begin(earlier.getBase()), earlier, tableId)
                        .findWrittenKeys(keys));
            }
        }
        return written;
    }

    /** Returns those of {@code addresses}, which are live in {@code before}, whose rows are uncommitted, or which the statement updated or deleted. */
    public LongList selectDeletedAddresses(long[] addresses) {
        TableState table = getView(after);
        return LongList.of(Arrays.stream(addresses)
                .filter(address -> address >= RowIdSpace.STAGED.firstId || !table.isLive(address))
                .toArray());
    }

    /** Returns the changes without the deletes of the committed rows at {@code addresses}. */
    public StatementChanges undoDeletes(LongList addresses) {
        if (addresses.isEmpty()) {
            return this;
        }
        MaskEdits edits = new MaskEdits(getView(after));
        addresses.longStream().forEach(edits::restoreRow);
        TableState restored = edits.buildTable();
        StagedTable staged = after.getStagedTable(tableId);
        return new StatementChanges(
                before,
                after.withStagedTable(
                        restored, staged.withDeletes(staged.deletes().restoreRows(getView(after), restored))),
                tableId);
    }

    /** Returns the number of committed rows that the statement updated or deleted. */
    public long countDeletedRows() {
        long[] rowCount = {0};
        MaskDeletes.visitChangedSegments(
                getView(after).getTree(),
                getView(before).getTree(),
                (segment, earlier) -> rowCount[0] += segment.getMask().getDeletedCount() - earlier.getDeletedCount());
        return rowCount[0];
    }

    /** Returns the counters of the table that the statement read. */
    public RowIdCounters getCounters() {
        return getView(before).getCounters();
    }

    /** Returns whether the statement deleted a committed row whose id had not been assigned at {@code earlier}. */
    public boolean deletesRowAddedSince(RowIdCounters earlier) {
        return getView(after).listSegmentsAddedSince(earlier).stream().anyMatch(segment -> {
            int[] positions = segment.getMask()
                    .subtractMask(getView(before)
                            .getSegmentOfAddress(segment.getFirstRowId())
                            .getMask());
            return positions.length > 0
                    && positions[positions.length - 1] >= segment.findFirstPositionAddedSince(earlier);
        });
    }

    /** Returns a test of whether the committed rows that the statement updated or deleted are still live in a later state. */
    public Predicate<DatabaseState> createLivenessTest() {
        long id = tableId;
        RowIdSet rowIds =
                MaskEdits.findDeletedIds(getView(after), getView(before)).union(findIdsBehindStagedRows());
        return state -> rowIds.isEmpty()
                || (state.findTableState(id) != null
                        && state.getTableState(id).deleteIds(rowIds).isPresent());
    }

    /** Returns the ids of the committed rows whose keys the statement changed after an earlier statement had. */
    private RowIdSet findIdsBehindStagedRows() {
        StagedTable staged = after.getStagedTable(tableId);
        if (!hasEarlierRows() || !staged.sharesKeys(before.getBase().findTableState(tableId), getView(before))) {
            return RowIdSet.EMPTY;
        }
        TableState committed = getCommitted(before);
        MaskEdits edits = new MaskEdits(committed);
        for (TableSegment previous : getView(before).listSegments(RowIdSpace.STAGED)) {
            TableSegment current = Objects.requireNonNullElse(
                    getView(after).getTree().findSegment(previous.getFirstRowId()),
                    Objects.requireNonNullElse(staged.movedChunk(), previous));
            // A batch can append a row to the segment and delete it again.
            int[] positions = Arrays.stream(current.getMask().subtractMask(previous.getMask()))
                    .filter(position -> position < previous.getRowCount())
                    .toArray();
            if (positions.length > 0) {
                RowBatch keys = RowReader.readPositions(
                        previous.asSegment().data(), getView(before).getKeyColumns(), positions);
                Arrays.stream(RowReader.findAddresses(committed, keys)).forEach(edits::deleteRow);
            }
        }
        return MaskEdits.findDeletedIds(edits.buildTable(), committed);
    }

    /** Returns whether earlier statements have uncommitted rows in the table. */
    public boolean hasEarlierRows() {
        return !getView(before).listSegments(RowIdSpace.STAGED).isEmpty();
    }

    /** Returns whether earlier statements uploaded files for the table that {@code newBefore} lacks, so that all their keys count as changed. */
    public boolean hasReplacedEarlierFiles(Workspace newBefore) {
        return !listStagedFileKeys(newBefore).containsAll(listStagedFileKeys(before));
    }

    private Set<String> listStagedFileKeys(Workspace workspace) {
        return getView(workspace).listSegments(RowIdSpace.STAGED).stream()
                .flatMap(segment ->
                        segment.getRows() instanceof StoredFile file ? Stream.of(file.getObjectKey()) : Stream.empty())
                .collect(Collectors.toSet());
    }

    /** Returns the snapshot of {@code after} with only the uncommitted rows in the table. */
    public DatabaseSnapshot selectStagedRows() {
        return TableSubsets.restrictTable(
                after.getSnapshot(),
                tableId,
                getView(after).listSegments(RowIdSpace.STAGED).stream()
                        .map(TableSegment::asSegment)
                        .toList());
    }

    /**
     * Returns the primary keys whose committed or uncommitted rows differ between {@code before} and {@code newBefore}. A table that was
     * altered, truncated or dropped in between is error 40001.
     *
     * @param includesAllDeletes false may omit a key that another transaction has deleted and this one has not written, which saves a read of its row
     */
    public KeyChanges findChangedKeys(Workspace newBefore, boolean includesAllDeletes) {
        checkDefinition(newBefore);
        if (!getView(before).hasPrimaryKey()) {
            return new KeyChanges(new RowBatch(List.of(), 0), new RowBatch(List.of(), 0));
        }
        return before.getStagedTable(tableId).replacesRows()
                ? KeyChanges.findOwnChanges(getView(before), getView(newBefore))
                : KeyChanges.findChanges(
                        describeInput(before), getView(after), describeInput(newBefore), includesAllDeletes);
    }

    private KeyChanges.Input describeInput(Workspace workspace) {
        TableState view = getView(workspace);
        return new KeyChanges.Input(hasWrites(workspace) ? getCommitted(workspace) : view, view);
    }

    /**
     * Returns {@code newBefore} with the statement's changes, except those of {@code keys}, in time that does not depend on
     * the size of the changes. {@code keys} includes those of {@link #findChangedKeys} that this or an earlier statement wrote.
     * If the table has no primary key, and the
     * earlier statements' changes to it differ, it is error 40001.
     */
    public Workspace moveOnto(Workspace newBefore, RowBatch keys) {
        Workspace moved = moveWithoutUniqueChecks(newBefore, keys);
        checkUniqueIndexes(moved, keys);
        return moved;
    }

    /** Throws 40001 if a concurrent row of {@code moved}, or one with one of {@code keys}, has the unique key of an uncommitted row. */
    public void checkUniqueIndexes(Workspace moved, RowBatch keys) {
        UniqueChecks checks = new UniqueChecks(before.getBase().getStorage(), getView(moved));
        if (!after.getStagedTable(tableId).replacesRows()
                && getCommitted(before).getChangeCount() != getCommitted(moved).getChangeCount()) {
            checks.checkConcurrentRows(getCommitted(before).getCounters());
        }
        if (keys.rowCount() > 0) {
            checks.checkRestoredRows(keys);
        }
    }

    /**
     * Like {@link #moveOnto}, for a caller that writes {@code keys} again and then calls {@link #checkUniqueIndexes}. Until then, their rows may
     * have a unique key that the statement has moved to another row.
     */
    public Workspace moveWithoutUniqueChecks(Workspace newBefore, RowBatch keys) {
        checkDefinition(newBefore);
        TableState table = getView(after);
        StagedTable staged = after.getStagedTable(tableId)
                .addReplacedChunkKeys(newBefore.getStagedTable(tableId).replacedChunkKeys());
        staged = staged.withStepKeys(
                staged.stepKeys().union(newBefore.getStagedTable(tableId).stepKeys()));
        if (!table.hasPrimaryKey()
                && (!before.getStagedTable(tableId)
                                .deletes()
                                .equals(newBefore.getStagedTable(tableId).deletes())
                        || new RowDifference(getView(before), getView(newBefore)).hasStagedRows())) {
            throw TableErrors.createSerializationFailure(ChangeValidator.CONCURRENT_UPDATE);
        }
        if (keys.rowCount() == 0) {
            return rebaseTable(table, staged, newBefore);
        }
        if (!staged.replacesRows()) {
            TableState restored = restoreCommittedRows(table, keys);
            staged = staged.withDeletes(staged.deletes().restoreRows(table, restored));
            table = restored;
        }
        Workspace moved = rebaseTable(table, staged, newBefore);
        return staged.replacesRows() || hasWrites(newBefore) ? copyRows(getView(newBefore), keys, moved) : moved;
    }

    private Workspace rebaseTable(TableState table, StagedTable staged, Workspace newBefore) {
        if (staged.replacesRows()) {
            return newBefore.withStagedTable(table, staged);
        }
        TableRebase rebase =
                new TableRebase(before.getBase().getStorage(), getCommitted(before), getCommitted(newBefore));
        return newBefore.withStagedTable(rebase.rebaseRows(table), staged).finishRebase(tableId, rebase);
    }

    private TableState restoreCommittedRows(TableState table, RowBatch keys) {
        long[] committedAddresses = getCommitted(before).findKeys(keys);
        long[] viewAddresses = table.findKeys(keys);
        BitSet repeated = KeyBatch.encodeKeys(keys).findRepeatedKeys();
        MaskEdits edits = new MaskEdits(table);
        for (int index = 0; index < viewAddresses.length; index++) {
            if (committedAddresses[index] != viewAddresses[index] && !repeated.get(index)) {
                if (viewAddresses[index] != TableSnapshot.ABSENT) {
                    edits.deleteRow(viewAddresses[index]);
                }
                if (committedAddresses[index] != TableSnapshot.ABSENT) {
                    edits.restoreRow(committedAddresses[index]);
                }
            }
        }
        return edits.buildTable();
    }

    /** Makes the rows with {@code keys} in {@code target} equal to those in {@code source}, which has the same base. */
    private Workspace copyRows(TableState source, RowBatch keys, Workspace target) {
        long[] sourceAddresses = source.findKeys(keys);
        long[] deletedAddresses = getView(target).findKeys(keys);
        for (int index = 0; index < sourceAddresses.length; index++) {
            if (sourceAddresses[index] != TableSnapshot.ABSENT && sourceAddresses[index] < RowIdSpace.STAGED.firstId) {
                deletedAddresses[index] = TableSnapshot.ABSENT;
            }
        }
        long[] copiedAddresses = Arrays.stream(sourceAddresses)
                .filter(address -> address >= RowIdSpace.STAGED.firstId)
                .sorted()
                .distinct()
                .toArray();
        try (TableWriter writer = target.openWriter(tableId, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            writer.assumeVacantKeys();
            writer.skipUniqueChecks();
            writer.extendInlineLimit();
            writer.deleteRows(deletedAddresses, deletedAddresses.length);
            if (copiedAddresses.length > 0) {
                writer.appendRows(RowReader.readAddresses(
                        source, source.getDefinition().columns(), copiedAddresses, RowReader::readPositions));
            }
            return writer.finish();
        }
    }

    private void checkDefinition(Workspace newBefore) {
        boolean replacesRows = before.getStagedTable(tableId).replacesRows();
        if (before.getBase().getPersistentCatalog().getDefinitionVersion(tableId)
                        != newBefore.getBase().getPersistentCatalog().getDefinitionVersion(tableId)
                || !getView(before).getDefinition().equals(getView(newBefore).getDefinition())
                || (!replacesRows
                        && !getView(before)
                                .getIndexes()
                                .listUncommittedIndexes()
                                .isEmpty())
                || replacesRows != newBefore.getStagedTable(tableId).replacesRows()
                || !(replacesRows
                        || getView(before)
                                .getKeyColumns()
                                .equals(getCommitted(before).getKeyColumns()))) {
            throw TableErrors.createSerializationFailure(ChangeValidator.CONCURRENT_SCHEMA_CHANGE);
        }
    }

    private boolean hasWrites(Workspace workspace) {
        return !workspace.getStagedTable(tableId).deletes().isEmpty()
                || !getView(workspace).listSegments(RowIdSpace.STAGED).isEmpty();
    }

    private TableState getView(Workspace workspace) {
        return (TableState) workspace.getSnapshot().getTable(tableId);
    }

    private TableState getCommitted(Workspace workspace) {
        return workspace.getBase().getTableState(tableId);
    }
}
