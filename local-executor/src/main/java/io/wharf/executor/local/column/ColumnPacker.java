package io.wharf.executor.local.column;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.table.ColumnSource;
import io.wharf.table.parquet.ColumnConsumer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Builds one form of {@link PackedColumn} from the parts of a column, without a vector of all its values. */
public abstract class ColumnPacker implements ColumnConsumer {
    /** {@code zoneMap} is empty unless the column is LONG. */
    public record Result(StoredColumn values, ZoneMap zoneMap) {}

    private final SqlType type;
    private final BitSet nullFlags = new BitSet();
    private int size;

    ColumnPacker(SqlType type) {
        this.type = type;
    }

    /** Copies the {@code rowCount} values of {@code source} into {@code store}, in the most compact form that keeps random access. */
    public static Result packColumn(SqlType type, int rowCount, ColumnSource source, BufferStore store) {
        List<ColumnPacker> packers = new ArrayList<>();
        if (NumberPacker.supportsType(type)) {
            packers.add(new NumberPacker(type));
        }
        packers.addAll(List.of(new DictionaryPacker(type, rowCount), new BytesPacker(type)));
        return packers.stream()
                .filter(source::readValues)
                .findFirst()
                .orElseThrow()
                .finishColumn(store);
    }

    /** Returns one column in the heap with the values of all {@code parts}. */
    public static Result concatenateColumns(List<StoredColumn> parts) {
        ColumnSource source = packer -> {
            for (StoredColumn part : parts) {
                if (!part.streamValues(packer)) {
                    return false;
                }
            }
            return true;
        };
        return packColumn(
                parts.getFirst().getType(),
                parts.stream().mapToInt(StoredColumn::size).sum(),
                source,
                BufferStore.HEAP);
    }

    abstract Result finishColumn(BufferStore store);

    final SqlType getType() {
        return type;
    }

    final int getSize() {
        return size;
    }

    final boolean hasNulls() {
        return !nullFlags.isEmpty();
    }

    /** Counts the values of {@code part}, and records which are NULL. */
    final void addNullFlags(ColumnVector part) {
        boolean[] nulls = part.getNulls();
        for (int index = 0; nulls != null && index < part.size(); index++) {
            if (nulls[index]) {
                nullFlags.set(size + index);
            }
        }
        size += part.size();
    }

    final ByteBuffer packNullFlags() {
        return PackedLongs.packValues(hasNulls() ? size : 0, 0, 1, (start, length, block) -> {
            for (int index = 0; index < length; index++) {
                block[index] = nullFlags.get(start + index) ? 1 : 0;
            }
        });
    }
}
