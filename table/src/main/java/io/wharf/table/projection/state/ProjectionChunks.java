package io.wharf.table.projection.state;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.wharf.table.index.IndexChunks;
import io.wharf.table.proto.CheckpointChunk;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.PendingRows;
import io.wharf.table.proto.ProjectionContent;
import io.wharf.table.proto.ProjectionPart;
import io.wharf.table.proto.ProjectionRecord;
import io.wharf.table.proto.ProjectionRunRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Stores projections in a checkpoint. Long runs and pending lists are in chunks, which later checkpoints reuse while they are unchanged. */
public final class ProjectionChunks {
    private static final int MAX_ROOT_PART_COUNT = 16;
    private static final int AVERAGE_PARTS_PER_CHUNK = 256;
    private static final int MAX_ROOT_PENDING_BYTES = 16 << 10;
    private static final int PENDING_BYTES_PER_CHUNK = 4 << 20;

    private ProjectionChunks() {}

    public static List<ProjectionRecord> writeProjections(TableProjections projections, IndexChunks.ChunkStore store) {
        return projections.listProjections().stream()
                .map(projection -> writeProjection(projection, store))
                .toList();
    }

    /** Returns {@code empty} with the content of {@code records}, and of the chunks that {@code readChunks} returns. */
    public static TableProjections readProjections(
            TableProjections empty,
            List<ProjectionRecord> records,
            Function<List<ObjectReference>, List<CheckpointChunk>> readChunks) {
        return empty.mapProjections(projection -> records.stream()
                .filter(record -> record.getLayoutId() == projection.layout().getId())
                .findFirst()
                .map(record -> readProjection(projection, record, readChunks.apply(record.getChunksList())))
                .orElseGet(() -> StoredProjection.createEmpty(projection.layout(), false)));
    }

    /** Passes the hash and the object of each chunk of {@code records} to {@code consumer}. */
    public static void visitChunks(List<ProjectionRecord> records, BiConsumer<ByteString, ObjectReference> consumer) {
        for (ProjectionRecord record : records) {
            for (int index = 0; index < record.getChunksCount(); index++) {
                consumer.accept(record.getChunkHashes(index), record.getChunks(index));
            }
        }
    }

    private static ProjectionRecord writeProjection(StoredProjection projection, IndexChunks.ChunkStore store) {
        ProjectionRecord.Builder record = ProjectionRecord.newBuilder()
                .setLayoutId(projection.layout().getId())
                .setIsIncomplete(!projection.isComplete())
                .setEditCount(projection.editCount())
                .setFloorChangeCount(projection.changeCounts().floor())
                .setUploadChangeCount(projection.changeCounts().upload())
                .setFirstPendingNumber(projection.pending().getFirstNumber());
        if (projection.build() != null) {
            record.setBuild(projection.build());
        }
        for (ProjectionRunRecord run : projection.runs().getRecords()) {
            if (run.getPartsCount() <= MAX_ROOT_PART_COUNT) {
                record.getContentBuilder().addRuns(run);
                continue;
            }
            record.getContentBuilder().addRuns(run.toBuilder().clearParts());
            List<ProjectionPart> parts = run.getPartsList();
            for (int start = 0, end = 1; end <= parts.size(); end++) {
                // The boundaries stay while a merge consumes the first parts, or a floor drops some.
                if (end == parts.size() || parts.get(end).getChecksumSeed() % AVERAGE_PARTS_PER_CHUNK == 0) {
                    addParts(run.getId(), parts.subList(start, end), store, record);
                    start = end;
                }
            }
        }
        ProjectionContent.Builder content = ProjectionContent.newBuilder();
        long sizeBytes = 0;
        for (PendingRows delta : projection.pending().getDeltas()) {
            content.addPendingRows(delta);
            sizeBytes += delta.getSerializedSize();
            if (sizeBytes >= PENDING_BYTES_PER_CHUNK) {
                addChunk(content, store, record);
                content = ProjectionContent.newBuilder();
                sizeBytes = 0;
            }
        }
        if (sizeBytes > MAX_ROOT_PENDING_BYTES) {
            addChunk(content, store, record);
        } else {
            record.getContentBuilder().addAllPendingRows(content.getPendingRowsList());
        }
        return record.build();
    }

    /** The random seeds identify the objects of the parts and their spans, so an unchanged chunk is not encoded. */
    private static void addParts(
            long runId, List<ProjectionPart> parts, IndexChunks.ChunkStore store, ProjectionRecord.Builder record) {
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putLong(runId)
                .putBytes(parts.getFirst().toByteArray())
                .putBytes(parts.getLast().toByteArray());
        for (ProjectionPart part : parts) {
            hasher.putInt(part.getChecksumSeed()).putInt(part.getFirstOrdinal());
            part.getSpansList().forEach(span -> hasher.putInt(span.getChecksumSeed()));
        }
        ByteString hash = ByteString.copyFrom(hasher.hash().asBytes());
        record.addChunkHashes(hash)
                .addChunks(store.storeChunk(
                        hash,
                        () -> CheckpointChunk.newBuilder()
                                .setProjectionContent(ProjectionContent.newBuilder()
                                        .addRuns(ProjectionRunRecord.newBuilder()
                                                .setId(runId)
                                                .addAllParts(parts)))));
    }

    private static void addChunk(
            ProjectionContent.Builder builder, IndexChunks.ChunkStore store, ProjectionRecord.Builder record) {
        ProjectionContent content = builder.build();
        ByteString hash = ByteString.copyFrom(
                Hashing.sha256().hashBytes(content.toByteArray()).asBytes());
        record.addChunkHashes(hash)
                .addChunks(store.storeChunk(
                        hash, () -> CheckpointChunk.newBuilder().setProjectionContent(content)));
    }

    private static StoredProjection readProjection(
            StoredProjection empty, ProjectionRecord record, List<CheckpointChunk> chunks) {
        List<ProjectionContent> contents =
                new ArrayList<>(Lists.transform(chunks, CheckpointChunk::getProjectionContent));
        contents.add(record.getContent());
        Map<Long, ProjectionRunRecord.Builder> runsById = new LinkedHashMap<>();
        record.getContent()
                .getRunsList()
                .forEach(run -> runsById.put(run.getId(), run.toBuilder().clearParts()));
        PendingList pending = PendingList.createEmpty(record.getFirstPendingNumber());
        for (ProjectionContent content : contents) {
            for (ProjectionRunRecord slice : content.getRunsList()) {
                runsById.computeIfAbsent(slice.getId(), _ -> slice.toBuilder().clearParts())
                        .addAllParts(slice.getPartsList());
            }
            for (PendingRows delta : content.getPendingRowsList()) {
                pending = pending.appendDelta(delta);
            }
        }
        return new StoredProjection(
                empty.layout(),
                empty.runs()
                        .replaceRecords(runsById.values().stream()
                                .map(ProjectionRunRecord.Builder::build)
                                .toList()),
                pending,
                !record.getIsIncomplete(),
                record.hasBuild() ? record.getBuild() : null,
                record.getEditCount(),
                new StoredProjection.ChangeCounts(record.getFloorChangeCount(), record.getUploadChangeCount()));
    }
}
