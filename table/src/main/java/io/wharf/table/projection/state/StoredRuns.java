package io.wharf.table.projection.state;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.wharf.table.projection.run.RunRecords;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.ProjectionMergeStep;
import io.wharf.table.proto.ProjectionRunRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The stored runs of one projection. Immutable; compared by identity. */
final class StoredRuns {
    static final StoredRuns EMPTY = new StoredRuns(List.of());

    private static final int OVERHEAD_BYTES_PER_PART = 300;

    private final List<ProjectionRunRecord> runs;
    private final long heapBytes;

    StoredRuns(List<ProjectionRunRecord> runs) {
        this.runs = List.copyOf(runs);
        heapBytes = runs.stream()
                .mapToLong(run -> run.getSerializedSize() + (long) OVERHEAD_BYTES_PER_PART * run.getPartsCount())
                .sum();
    }

    List<ProjectionRunRecord> getRuns() {
        return runs;
    }

    long getHeapBytes() {
        return heapBytes;
    }

    StoredRuns addRuns(List<ProjectionRunRecord> added) {
        if (added.isEmpty()) {
            return this;
        }
        List<ProjectionRunRecord> all = new ArrayList<>(runs);
        added.forEach(run -> all.add(detachMessage(run, ProjectionRunRecord.parser())));
        return new StoredRuns(all);
    }

    StoredRuns removeRuns(Collection<Long> runIds) {
        return new StoredRuns(
                runs.stream().filter(run -> !runIds.contains(run.getId())).toList());
    }

    StoredRuns applyStep(ProjectionMergeStep step) {
        return new StoredRuns(RunRecords.applyStep(runs, detachMessage(step, ProjectionMergeStep.parser()))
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
