package io.wharf.table.state;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.data.SqlType;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.proto.FileShapeRecord;
import io.wharf.table.proto.FileStatistics;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;

/** What the {@link PackedDescriptor descriptors} of many files have in common. A process has one instance for each content. */
public final class FileShape {
    private static final LoadingCache<ByteString, FileShape> INSTANCES =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build(FileShape::new);

    final FileShapeRecord record;

    /** The ids and the encoded types, in the order in which a descriptor has the columns. */
    final List<FileStatistics.Column> columns;

    final List<SqlType> types;

    private final ByteString encoded;
    private final Int2IntOpenHashMap indexesByColumnId = new Int2IntOpenHashMap();

    private FileShape(ByteString encoded) throws InvalidProtocolBufferException {
        this.encoded = encoded;
        record = FileShapeRecord.parseFrom(encoded);
        columns = FileStatistics.parseFrom(record.getColumnTypes()).getColumnsList();
        types = columns.stream()
                .map(column -> DefinitionEncoding.decodeType(column.getType()))
                .toList();
        for (int index = 0; index < columns.size(); index++) {
            indexesByColumnId.put(columns.get(index).getColumnId(), index);
        }
    }

    /** {@code encoded} is a serialized {@link FileShapeRecord}, which shares no memory with a larger message. */
    public static FileShape internShape(ByteString encoded) {
        return INSTANCES.get(encoded);
    }

    public ByteString getEncodedShape() {
        return encoded;
    }

    /** Returns -1 if the files lack the column. */
    int findColumnIndex(int columnId) {
        return indexesByColumnId.getOrDefault(columnId, -1);
    }
}
