package io.wharf.table.state;

import com.google.protobuf.ByteString;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.proto.CheckpointChunk;
import io.wharf.table.proto.MaskLayerRecord;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.PackedFile;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.StoredSetRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Encodes files as the heap has them, for checkpoints and for other nodes, so that their reader parses no statistics, and no object key twice. */
public final class PackedFiles {
    private PackedFiles() {}

    public static CheckpointChunk encodeChunk(List<TableSegment> files) {
        CheckpointChunk.Builder chunk =
                CheckpointChunk.newBuilder().setFormatVersion(FormatVersions.LATEST_CHECKPOINT_CHUNK);
        Map<ByteString, Integer> shapeIndexes = new LinkedHashMap<>();
        Map<ObjectReference, Integer> objectIndexes = new LinkedHashMap<>();
        for (TableSegment file : files) {
            PackedDescriptor descriptor = ((StoredFile) file.getRows()).getPackedDescriptor();
            SegmentRecord.Builder record = SegmentEncoding.encodeSets(file)
                    .setPackedFile(PackedFile.newBuilder()
                            .setShapeIndex(shapeIndexes.computeIfAbsent(
                                    descriptor.getShape().getEncodedShape(), _ -> shapeIndexes.size()))
                            .setContent(descriptor.getContent()));
            chunk.addSegments(replaceSets(
                    record,
                    set -> set.toBuilder()
                            .setObjectIndex(objectIndexes.computeIfAbsent(set.getObject(), _ -> objectIndexes.size()))
                            .clearObject()));
        }
        return chunk.addAllFileShapes(shapeIndexes.keySet())
                .addAllSetObjects(objectIndexes.keySet())
                .build();
    }

    /** {@code chunk} is a result of {@link #encodeChunk}. */
    public static Stream<TableSegment> decodeChunk(TableStorage storage, TableState table, CheckpointChunk chunk) {
        List<FileShape> shapes =
                chunk.getFileShapesList().stream().map(FileShape::internShape).toList();
        return chunk.getSegmentsList().stream().map(packed -> {
            SegmentRecord record = replaceSets(
                    packed.toBuilder(), set -> set.toBuilder().setObject(chunk.getSetObjects(set.getObjectIndex())));
            PackedDescriptor descriptor = PackedDescriptor.restoreDescriptor(
                    shapes.get(packed.getPackedFile().getShapeIndex()),
                    packed.getPackedFile().getContent());
            return new TableSegment(
                    new StoredFile(
                            storage, descriptor, SegmentSetEncoding.decodeIds(storage, record), table.getKeyColumns()),
                    SegmentSetEncoding.decodeMask(storage, record, table.getChangeCount()));
        });
    }

    private static SegmentRecord replaceSets(
            SegmentRecord.Builder record, Function<StoredSetRecord, StoredSetRecord.Builder> replacer) {
        if (record.hasStoredRowIds()) {
            record.setStoredRowIds(replacer.apply(record.getStoredRowIds()));
        }
        for (int index = 0; index < record.getMaskLayersCount(); index++) {
            MaskLayerRecord layer = record.getMaskLayers(index);
            if (layer.hasPositions()) {
                record.setMaskLayers(index, layer.toBuilder().setPositions(replacer.apply(layer.getPositions())));
            }
        }
        return record.build();
    }
}
