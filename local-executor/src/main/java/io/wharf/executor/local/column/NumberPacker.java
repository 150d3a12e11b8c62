package io.wharf.executor.local.column;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.ObjectVector;
import java.util.List;

/** Builds a {@link PackedNumberColumn}. It rejects numerics that are not {@link DecimalSlots}. */
final class NumberPacker extends ColumnPacker {
    private final LongPacker slots = new LongPacker();

    NumberPacker(SqlType type) {
        super(type);
    }

    static boolean supportsType(SqlType type) {
        return type.getVectorKind() == VectorKind.LONG
                || type.getVectorKind() == VectorKind.DOUBLE
                || type.kind() == TypeKind.NUMERIC;
    }

    @Override
    public boolean addValues(ColumnVector values) {
        if (values instanceof LongVector longs) {
            return addSlots(values, longs.getValues());
        }
        if (!(values instanceof DoubleVector doubles)) {
            long[] decimalSlots = ((ObjectVector) values).findDecimalSlots();
            return decimalSlots != null && addSlots(values, decimalSlots);
        }
        long[] partSlots = new long[values.size()];
        for (int index = 0; index < values.size(); index++) {
            partSlots[index] = Double.doubleToRawLongBits(doubles.getDouble(index));
        }
        return addSlots(values, partSlots);
    }

    @Override
    ColumnPacker.Result finishColumn(BufferStore store) {
        StoredColumn values =
                new PackedNumberColumn(this, store.storeBuffers(List.of(packNullFlags(), slots.finishBuffer())));
        return new ColumnPacker.Result(
                values, getType().getVectorKind() == VectorKind.LONG ? slots.createZoneMap() : ZoneMap.EMPTY);
    }

    private boolean addSlots(ColumnVector values, long[] valueSlots) {
        addNullFlags(values);
        slots.addLongs(valueSlots, values.getNulls(), values.size());
        return true;
    }
}
