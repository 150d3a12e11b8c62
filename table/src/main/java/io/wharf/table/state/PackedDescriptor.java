package io.wharf.table.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.FileShapeRecord;
import io.wharf.table.proto.FileStatistics;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link DataFileDescriptor} in a fraction of its heap: a shared {@link FileShape} and one array, whose parts are decoded on use. The
 * array has the size of the head, the head and the columns. Thread-safe. See docs/internals/formats.md.
 */
public final class PackedDescriptor {
    /** This object and the header of its array. */
    private static final int OVERHEAD_BYTES = 60;

    private static final int DECODED_HEAD_BYTES = 600;
    private static final int DECODED_COLUMN_BYTES = 100;

    /** What readers have needed. A race only decodes a field twice. */
    private static final class DecodedFields {
        final @Nullable ColumnStatistics[] statistics;
        volatile @Nullable DataFileDescriptor head;
        volatile @Nullable DataFileDescriptor whole;

        DecodedFields(int columnCount) {
            statistics = new ColumnStatistics[columnCount];
        }
    }

    private final FileShape shape;
    private final byte[] content;

    /** {@link DecodedDescriptors} accounts for them. */
    private volatile @Nullable DecodedFields decoded;

    private PackedDescriptor(FileShape shape, byte[] content) {
        this.shape = shape;
        this.content = content;
    }

    /** {@code content} is the result of {@link #getContent} for a descriptor of that {@code shape}. */
    public static PackedDescriptor restoreDescriptor(FileShape shape, ByteString content) {
        return new PackedDescriptor(shape, content.toByteArray());
    }

    /** The result shares no memory with {@code descriptor}. */
    static PackedDescriptor packDescriptor(DataFileDescriptor descriptor) {
        List<FileStatistics.Column> columns = FileStatisticsEncoding.parseColumns(descriptor.getStatistics());
        FileShapeRecord.Builder record = FileShapeRecord.newBuilder()
                .setColumnTypes(FileStatisticsEncoding.selectColumnTypes(columns))
                .setFull(descriptor.getFull())
                .setHasBases(descriptor.hasBases());
        ByteWriter head = new ByteWriter(256);
        DataFileDescriptor.Builder remainder = descriptor.toBuilder().clearStatistics();
        PackedKey objectKey = PackedKey.packKey(descriptor.getObject().getKey());
        if (objectKey.tryWriteKey(head)) {
            record.setObjectKey(objectKey.pattern());
            remainder.getObjectBuilder().clearKey();
        }
        PackedKey keyIndexKey =
                PackedKey.packKey(descriptor.getKeyIndex().getObject().getKey());
        if (keyIndexKey.tryWriteKey(head)) {
            record.setKeyIndexKey(keyIndexKey.pattern());
            remainder.getKeyIndexBuilder().getObjectBuilder().clearKey();
        }
        FileShape shape = FileShape.internShape(record.build().toByteString());
        ByteWriter output = new ByteWriter(256 + descriptor.getStatistics().size() / 2);
        output.writeSizedBytes(head.finishBytes().concat(remainder.build().toByteString()));
        for (int index = 0; index < columns.size(); index++) {
            PackedColumns.writeColumn(columns.get(index), shape.types.get(index), output);
        }
        return new PackedDescriptor(shape, output.finishBytes().toByteArray());
    }

    public FileShape getShape() {
        return shape;
    }

    public ByteString getContent() {
        return UnsafeByteOperations.unsafeWrap(content);
    }

    long getHeapBytes() {
        return (long) OVERHEAD_BYTES + content.length;
    }

    long estimateDecodedBytes() {
        return DECODED_HEAD_BYTES + (long) DECODED_COLUMN_BYTES * shape.columns.size() + 3L * content.length;
    }

    void dropDecodedFields() {
        decoded = null;
    }

    /** Caches the result of {@link #unpackDescriptor}, which each round of a bulk commit needs again. */
    DataFileDescriptor getDescriptor() {
        DecodedFields fields = getDecodedFields();
        DataFileDescriptor whole = fields.whole;
        if (whole == null) {
            whole = unpackDescriptor();
            fields.whole = whole;
        }
        return whole;
    }

    /** Returns the whole descriptor, in time that grows with its columns. */
    DataFileDescriptor unpackDescriptor() {
        FileStatistics.Builder statistics = FileStatistics.newBuilder();
        ByteReader input = openColumns();
        try {
            for (int index = 0; index < shape.columns.size(); index++) {
                FileStatistics.Column.Builder column = shape.columns.get(index).toBuilder();
                PackedColumns.readColumn(input, shape.types.get(index), column);
                statistics.addColumns(column);
            }
        } catch (InvalidProtocolBufferException exception) {
            throw createParseError(exception);
        }
        return readHead().toBuilder()
                .setStatistics(statistics.build().toByteString())
                .build();
    }

    /** Returns the descriptor without its statistics, and caches it. */
    DataFileDescriptor getHead() {
        DecodedFields fields = getDecodedFields();
        DataFileDescriptor head = fields.head;
        if (head == null) {
            head = readHead();
            fields.head = head;
        }
        return head;
    }

    /** Like {@link #getHead}, but adds nothing to the heap. */
    DataFileDescriptor readHead() {
        DecodedFields fields = decoded;
        DataFileDescriptor cached = fields == null ? null : fields.head;
        if (cached != null) {
            return cached;
        }
        ByteReader input = new ByteReader(ByteBuffer.wrap(content));
        int headBytes = input.readCount();
        int endOffset = input.getBuffer().position() + headBytes;
        String objectKey = shape.record.hasObjectKey()
                ? PackedKey.readKey(shape.record.getObjectKey(), input).formatKey()
                : null;
        String keyIndexKey = shape.record.hasKeyIndexKey()
                ? PackedKey.readKey(shape.record.getKeyIndexKey(), input).formatKey()
                : null;
        DataFileDescriptor.Builder head = DataFileDescriptor.newBuilder();
        try {
            head.mergeFrom(
                    content,
                    input.getBuffer().position(),
                    endOffset - input.getBuffer().position());
        } catch (InvalidProtocolBufferException exception) {
            throw createParseError(exception);
        }
        if (objectKey != null) {
            head.setObject(head.getObject().toBuilder().setKey(objectKey));
        }
        if (keyIndexKey != null) {
            head.getKeyIndexBuilder().getObjectBuilder().setKey(keyIndexKey);
        }
        return head.build();
    }

    /** Returns null if the file lacks the column. It caches the result. */
    @Nullable
    ColumnStatistics findStatistics(int columnId) {
        int columnIndex = shape.findColumnIndex(columnId);
        if (columnIndex < 0) {
            return null;
        }
        @Nullable ColumnStatistics[] cached = getDecodedFields().statistics;
        ColumnStatistics statistics = cached[columnIndex];
        if (statistics == null) {
            statistics = readStatistics(columnId);
            cached[columnIndex] = statistics;
        }
        return statistics;
    }

    /** Like {@link #findStatistics}, but adds nothing to the heap. */
    @Nullable
    ColumnStatistics readStatistics(int columnId) {
        int columnIndex = shape.findColumnIndex(columnId);
        if (columnIndex < 0) {
            return null;
        }
        ByteReader input = openColumns();
        for (int index = 0; index < columnIndex; index++) {
            PackedColumns.skipColumn(input);
        }
        try {
            return PackedColumns.readStatistics(input, shape.types.get(columnIndex));
        } catch (InvalidProtocolBufferException exception) {
            throw createParseError(exception);
        }
    }

    private ByteReader openColumns() {
        ByteReader input = new ByteReader(ByteBuffer.wrap(content));
        input.skipBytes(input.readCount());
        return input;
    }

    private DecodedFields getDecodedFields() {
        DecodedFields fields = decoded;
        if (fields == null) {
            fields = new DecodedFields(shape.columns.size());
            decoded = fields;
            DecodedDescriptors.INSTANCE.addDescriptor(this);
        }
        return fields;
    }

    private static WharfException createParseError(InvalidProtocolBufferException cause) {
        return new WharfException(SqlState.DATA_CORRUPTED, "a packed file descriptor cannot be parsed", cause);
    }
}
