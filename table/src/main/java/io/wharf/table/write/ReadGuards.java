package io.wharf.table.write;

import io.wharf.data.RelationDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.ChangeValidator;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import org.pcollections.HashTreePMap;
import org.pcollections.HashTreePSet;
import org.pcollections.PMap;
import org.pcollections.PSet;

/**
 * The committed relations that no other transaction may change before the commit.
 *
 * @param relationIds the tables whose rows, and the views whose definitions, are guarded
 * @param lockedIds the relations whose definitions are guarded too
 * @param startCountsByPartitionId for each guarded partition, the change count of its table from which its rows are known to be unchanged
 */
record ReadGuards(PSet<Long> relationIds, PSet<Long> lockedIds, PMap<Long, Long> startCountsByPartitionId) {
    static final ReadGuards EMPTY = new ReadGuards(HashTreePSet.empty(), HashTreePSet.empty(), HashTreePMap.empty());

    /** A partition stores no rows, so its guard concerns those rows of its table that are within its bound. */
    ReadGuards addRelation(DatabaseState base, RelationDefinition relation) {
        PMap<Long, Long> startCounts = startCountsByPartitionId;
        if (relation instanceof TableDefinition table && table.isPartition() && !startCounts.containsKey(table.id())) {
            startCounts = startCounts.plus(
                    table.id(), getStorageState(base, table.id()).getChangeCount());
        }
        return new ReadGuards(relationIds.plus(relation.id()), lockedIds, startCounts);
    }

    ReadGuards addLock(long relationId) {
        return new ReadGuards(relationIds, lockedIds.plus(relationId), startCountsByPartitionId);
    }

    ReadGuards addPartitions(ReadGuards other) {
        return new ReadGuards(relationIds, lockedIds, startCountsByPartitionId.plusAll(other.startCountsByPartitionId));
    }

    /** Returns whether the partition's rows are unchanged since its table had {@code changeCount}. */
    boolean guardsPartitionSince(long partitionId, long changeCount) {
        return startCountsByPartitionId.getOrDefault(partitionId, Long.MAX_VALUE) <= changeCount;
    }

    /** The owner compares no bounds, so each write of the partitioned table makes the writer rebase. */
    void encodePartitions(DatabaseState base, TransactionChanges.Builder changes) {
        for (long partitionId : startCountsByPartitionId.keySet()) {
            TableState table = getStorageState(base, partitionId);
            changes.addReadsBuilder().setTableId(table.getDefinition().id()).setChangeCount(table.getChangeCount());
        }
    }

    /** Throws 40001 if the rows of a guarded partition differ between {@code base} and {@code newer}. */
    void checkPartitions(DatabaseState base, DatabaseState newer) {
        for (long partitionId : startCountsByPartitionId.keySet()) {
            TableDefinition partition = base.getTableState(partitionId).getDefinition();
            if (PartitionBounds.mayHaveChanged(partition, base, newer)) {
                throw TableErrors.createSerializationFailure(ChangeValidator.describeStaleRead(partition));
            }
        }
    }

    static TableState getStorageState(DatabaseState state, long tableId) {
        return state.getTableState(state.getCatalog()
                .getStorageTable(state.getTableState(tableId).getDefinition())
                .id());
    }
}
