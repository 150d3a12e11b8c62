package io.wharf.table.projection.state;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.wharf.table.projection.run.PartMoves;
import io.wharf.table.projection.run.RunRecords;
import io.wharf.table.projection.run.StoredRun;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.ProjectionMergeShare;
import io.wharf.table.proto.ProjectionMergeStep;
import io.wharf.table.proto.ProjectionPartMove;
import io.wharf.table.proto.ProjectionRunRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;

/** The stored runs of one projection. Immutable; compared by identity. */
final class StoredRuns {
    static final StoredRuns EMPTY = new StoredRuns(List.of());

    private static final int OVERHEAD_BYTES_PER_PART = 420;

    private final List<StoredRun> runs;
    private final List<ProjectionRunRecord> records;
    private final long heapBytes;

    private StoredRuns(List<StoredRun> runs) {
        this.runs = runs;
        records = runs.stream().map(StoredRun::getRecord).toList();
        heapBytes = records.stream()
                .mapToLong(run -> run.getSerializedSize() + (long) OVERHEAD_BYTES_PER_PART * run.getPartsCount())
                .sum();
    }

    List<StoredRun> getRuns() {
        return runs;
    }

    List<ProjectionRunRecord> getRecords() {
        return records;
    }

    /** Returns the runs of {@code newRecords}. An unchanged one keeps what it has decoded. */
    StoredRuns replaceRecords(List<ProjectionRunRecord> newRecords) {
        IdentityHashMap<ProjectionRunRecord, StoredRun> runsByRecord = new IdentityHashMap<>();
        runs.forEach(run -> runsByRecord.put(run.getRecord(), run));
        return new StoredRuns(newRecords.stream()
                .map(record -> runsByRecord.computeIfAbsent(record, StoredRun::new))
                .toList());
    }

    long getHeapBytes() {
        return heapBytes;
    }

    StoredRuns addRuns(List<ProjectionRunRecord> added) {
        if (added.isEmpty()) {
            return this;
        }
        List<ProjectionRunRecord> all = new ArrayList<>(records);
        added.forEach(run -> all.add(detachMessage(run, ProjectionRunRecord.parser())));
        return replaceRecords(all);
    }

    StoredRuns removeRuns(Collection<Long> runIds) {
        return replaceRecords(
                records.stream().filter(run -> !runIds.contains(run.getId())).toList());
    }

    StoredRuns applyStep(ProjectionMergeStep step) {
        return replaceRecords(RunRecords.applyStep(records, detachMessage(step, ProjectionMergeStep.parser()))
                .orElseThrow());
    }

    StoredRuns applyMove(ProjectionPartMove move) {
        return replaceRecords(PartMoves.applyMove(records, detachMessage(move, ProjectionPartMove.parser()))
                .orElseThrow());
    }

    StoredRuns stageShare(ProjectionMergeShare share) {
        return replaceRecords(RunRecords.stageShare(records, detachMessage(share, ProjectionMergeShare.parser()))
                .orElseThrow());
    }

    static List<ObjectReference> listObjects(List<ProjectionRunRecord> runs) {
        return runs.stream()
                .flatMap(run -> RunRecords.listObjects(run).stream())
                .toList();
    }

    /** The byte fields of a parsed commit share the memory of its whole log entry, which a run must not retain. */
    private static <T extends MessageLite> T detachMessage(T message, Parser<T> parser) {
        try {
            return parser.parseFrom(message.toByteArray());
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
