package io.wharf.executor.local.column;

import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.table.encoding.CheckedBuffer;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a {@link PackedBytesColumn} with a dictionary. It rejects a column with too many distinct values. */
final class DictionaryPacker extends ColumnPacker {
    private static final int MAX_DICTIONARY_SIZE = 1 << 16;

    private final int maxEntryCount;
    private final SqlType entryType;
    private final GroupTable entries;
    private final LongPacker codes = new LongPacker();
    private long[] partCodes = {};
    private @Nullable BytesVector sourceDictionary;

    /** The code of each entry of {@link #sourceDictionary}. */
    private int[] entryCodes = {};

    DictionaryPacker(SqlType type, int rowCount) {
        super(type);
        maxEntryCount = Math.min(MAX_DICTIONARY_SIZE, rowCount / 2);
        entryType = type.getVectorKind() == VectorKind.BYTES ? type : SqlType.BYTEA;
        entries = new GroupTable(List.of(entryType));
    }

    @Override
    public boolean addValues(ColumnVector values) {
        int[] groups = findCodes(BytesPacker.serializeValues(values));
        partCodes = LongArrays.ensureCapacity(partCodes, values.size());
        for (int index = 0; index < values.size(); index++) {
            partCodes[index] = groups[index];
        }
        return addPartCodes(values);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Consecutive parts share the instance.
    public boolean addCodes(BytesVector dictionary, LongVector sourceCodes) {
        if (dictionary != sourceDictionary) {
            sourceDictionary = dictionary;
            entryCodes = findCodes(dictionary);
        }
        boolean[] nulls = sourceCodes.getNulls();
        long[] values = sourceCodes.getValues();
        int nullCode = nulls == null ? 0 : findCodes(dictionary.gather(new int[] {-1}, 1))[0];
        partCodes = LongArrays.ensureCapacity(partCodes, sourceCodes.size());
        for (int index = 0; index < sourceCodes.size(); index++) {
            partCodes[index] = nulls != null && nulls[index] ? nullCode : entryCodes[(int) values[index]];
        }
        return addPartCodes(sourceCodes);
    }

    @Override
    ColumnPacker.Result finishColumn(BufferStore store) {
        BytesPacker entryPacker = new BytesPacker(entryType);
        entryPacker.addValues(entries.getKeys().getColumn(0));
        List<ByteBuffer> packedEntries = entryPacker.finishEntries();
        List<CheckedBuffer> buffers = store.storeBuffers(
                List.of(packNullFlags(), packedEntries.get(0), packedEntries.get(1), codes.finishBuffer()));
        return new ColumnPacker.Result(new PackedBytesColumn(this, entries.getGroupCount(), buffers), ZoneMap.EMPTY);
    }

    private int[] findCodes(ColumnVector values) {
        return entries.addGroups(new RowBatch(List.of(values), values.size()));
    }

    private boolean addPartCodes(ColumnVector part) {
        addNullFlags(part);
        codes.addLongs(partCodes, null, part.size());
        return entries.getGroupCount() <= maxEntryCount;
    }
}
