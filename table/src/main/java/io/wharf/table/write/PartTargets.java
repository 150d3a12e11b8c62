package io.wharf.table.write;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.Cancellation;
import io.wharf.data.TableDefinition;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.KeyCheck;
import io.wharf.table.proto.PartTarget;
import io.wharf.table.proto.RunMergeTask;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import io.wharf.table.state.TableSubsets;
import java.util.function.Supplier;

/** A worker's side of the messages of a {@link PartAssembler}. */
public final class PartTargets {
    /** A workspace that has only {@code table}, and uploads under the coordinator's lease. It cannot be committed. */
    public record Target(TableDefinition table, Workspace workspace) {}

    private PartTargets() {}

    public static Target decodeTarget(TableStorage storage, ByteString bytes) throws InvalidProtocolBufferException {
        PartTarget target = PartTarget.parseFrom(bytes);
        TableState subset = TableSubsets.decodeTable(storage, target.getTable());
        // An address is at most the id of its row, so each final row is final here too.
        TableState table = subset.withCounters(
                subset.getCounters().withBaseLimits(TableState.decodeCounters(target.getCounters())), 0);
        return new Target(
                table.getDefinition(),
                Workspace.begin(DatabaseState.createEmpty(storage, target.getDatabasePrefix())
                        .withVersion(target.getVersion())
                        .withTable(table)));
    }

    /** Returns the action that runs the encoded {@link RunMergeTask} for the encoded target on a worker, and encodes its result. */
    public static Supplier<ByteString> decodeMergeTask(TableStorage storage, ByteString targetBytes, ByteString bytes)
            throws InvalidProtocolBufferException {
        Target target = decodeTarget(storage, targetBytes);
        RunMergeTask task = RunMergeTask.parseFrom(bytes);
        MergeTasks tasks = new MergeTasks(target.workspace.getUploadScope(), target.table);
        return () -> Cancellation.awaitCancellably(storage.getProjectionWorkers()
                        .submitTask(Cancellation.propagateCancellation(() -> tasks.runTask(task))))
                .toByteString();
    }

    /** Throws 23505 or 21000 if a new row of the encoded check has the key of another live row. */
    public static void checkKeys(TableStorage storage, ByteString bytes, TableWriter.RepeatedKeyPolicy policy)
            throws InvalidProtocolBufferException {
        KeyCheck check = KeyCheck.parseFrom(bytes);
        TableState table = TableSubsets.decodeTable(storage, check.getTable());
        ConstraintChecks.checkNewKeys(
                storage,
                table,
                check.getNewFileAddressesList().stream()
                        .map(table::getSegmentOfAddress)
                        .toList(),
                policy);
    }
}
